# 856. `ParvolRequestsFailing` does not fire for a takeover

**This bug is open.**

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
A fenced gateway fails requests, but `gateway_failures_total` stays 0, and no alert fires.

## Cause
From reading the code: a fenced volume refuses a request before counting it, and the manager drops a fenced gateway's reports (`cluster/gateways.rs`).

## Fix
None yet. What could be tried: count those refusals, and let the manager count takeovers.

## Tests
`testing/cases/outside/takeover-raises-no-alert.py` is expected to fail.
