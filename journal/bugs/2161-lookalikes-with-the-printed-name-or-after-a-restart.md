# 2161. A replaced NBD client overwrote its successor if both had the printed name, or after a restart of the gateway

## How it showed
Both were written down as limits of the fix of [1590](1590-successor-whose-connection-has-closed.md), and both reproduce:

- A and B use the URI that `attach --listen` printed. A's connection breaks, B writes, and B's breaks. A returns, and is served.
- A has no name, and B replaces it. The gateway restarts. A returns, and is served.

## Cause
Each was an exception to the rule that nobody may write who looks like a replaced writer, made so that a lone client would not be locked out ([1572](1572-lone-client-locked-out.md)).

## Fix
Both exceptions are deleted. The printed name counts as no name of the client's own, and the gateway's file lists every kind of client. A refusal loses no data, and any client gets past it with a new name.

A file that could not be read or written only caused a warning. It now stops all changes, since a restart would otherwise forget them.

The price is that 1572 is wider: it now holds for the printed URI, and across restarts.

## What is left
| Case | Why |
|---|---|
| The user gives two clients one name | It is the user's word that they are one, and the only way for a client to outlive many breaks |
| A proxy loses answers, and then closes the connection of a client without its own name in good order | The gateway gets the same bytes from fio, whose next run must be served |
| `--shared` without names | C3 promises only NBD's usual rule |
| The gateway's address moves to another host | The file is the host's. That is bug [2162](2162-gateway-address-moves.md) |

## Tests
Those marked with this bug in `parvol/tests/real_clients.rs`.
