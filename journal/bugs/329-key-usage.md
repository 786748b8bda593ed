# 329. QEMU 7.2.18 refused our certificates

## How it showed
It said that the certificate's usage does not permit key encipherment.

## Cause
Our certificates had a critical key usage of `digitalSignature` alone. That QEMU demands `keyEncipherment` too, whatever the kind of key.

## Fix
They have no key usage, which RFC 5280 requires only of an authority. The extended key usage stays. Adding the bit would satisfy QEMU, but RFC 8813 forbids it for such a key.

## Test
`parvol/tests/security/standards.rs` fails without the fix. Debian's QEMU 7.2.18 was run by hand: it refuses the old certificate, and reads with the new one.
