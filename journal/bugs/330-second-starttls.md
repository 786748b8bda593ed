# 330. A second STARTTLS got the wrong error

## How it showed
It got `NBD_REP_ERR_UNSUP`, where the specification demands `NBD_REP_ERR_INVALID`. So should a first one that carries data, which got `NBD_REP_ERR_TLS_REQD`.

## Cause
A connection under TLS was answered like one that needs none.

## Fix
Both get `NBD_REP_ERR_INVALID`.

## Test
`parvol/tests/security/standards.rs` fails without the fix.
