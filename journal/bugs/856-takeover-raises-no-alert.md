# 856. `ParvolRequestsFailing` did not fire for a takeover

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
A fenced gateway fails requests, but `gateway_failures_total` stays 0, and no alert fires.

## Cause
From reading the code: a fenced volume refuses a request before counting it, and the manager drops a fenced gateway's reports (`cluster/gateways.rs`).

## Fix
The gateway counts those refusals, and the manager adds a fenced gateway's count to the present owner's.
A takeover that fails no request raises no alert. Nor does a mount or a service that exits before its next report, and a volume with no owner has no series at the manager.

## Tests
`testing/cases/outside/takeover-raises-no-alert.py`.
