# 621. A gateway's old report could replace a later one

## How it showed
An independent review read it in the call that carries a gateway's report with its query. No release had it.

## Cause
The manager took in the report only after it had answered the query, which can wait for the metadata. Meanwhile the gateway sends later reports by themselves.
The old one then replaced them, so a gateway that had stalled or broken passed for serving until its next report, about a second later (C18).

## Fix
The manager takes in the report first.

## Test
`a_report_whose_query_is_slow_does_not_replace_a_later_one` in `manager/tests/traffic`. Without the fix, a broken gateway is shown as serving.
