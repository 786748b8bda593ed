# 328. Common spellings of a size were refused

## How it showed
`10Gi`, as Kubernetes writes it, `1.5G`, as `parvol status` prints it, `+500G` for a resize, and a plain number of bytes in a configuration.

## Cause
The parser was our own.

## Fix
It is `parse-size` now. A fraction is rounded up to whole sectors, or `1.1G` could never be a volume's size. The library overflows on some numbers of 21 digits, so those are refused first.

`+500G` reads the size and asks for the sum, so a request that is repeated adds nothing. Two such commands at the same moment may add it only once.

## Test
`parvol/tests/environment/spellings.rs` fails without the fix.
