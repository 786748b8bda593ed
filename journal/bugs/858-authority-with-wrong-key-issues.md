# 858. `tls issue` signs with a key that is not its authority's

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
The authority's key does not match its first certificate, as by a slip while it is replaced. `tls issue` overwrites a sound credential with one that everyone refuses.

## Cause
Verified: `authority.rs` takes the first certificate, and never compares it with the key.

## Fix
An authority opens only if its key is that of its first certificate. Choosing the certificate that matches was rejected, since the slip may be in the key, and a round of the replacement would then be skipped.

## Tests
`testing/cases/outside/authority-with-wrong-key-issues.py`, which failed without the fix.
