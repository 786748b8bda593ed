# 230. A proper restart of a gateway gave QEMU an I/O error

## How it showed
An independent review restarted `attach` under a QEMU with `reconnect-delay`. SIGKILL cost it nothing, but 7 of 20 restarts by SIGTERM failed a write.

## Cause
While it finished the requests in progress, the gateway answered new ones with `ESHUTDOWN`, as the NBD specification suggests. QEMU repeats a request only if its connection is lost. It passes any
error in a reply on to the guest.

## Fix
A stopping gateway leaves new commands unread, and its exit closes the connection. A client that does not reconnect fails those commands either way. The cost is that it cannot tell them from
commands whose outcome is unknown.

## Test
`qemu_gets_no_error_when_its_gateway_is_restarted` in `parvol/tests/real_clients.rs`. Before the fix it failed with "Cannot send after transport endpoint shutdown".
