# 70. A paused gateway cannot order connections that took turns

**This bug is open.**

## How it showed
Two clients are connected, and the gateway's process is paused. The second sends any request, the first sends a write and dies without a
close that arrives, and the second then writes the same block. When the gateway goes on, it acknowledges both, and the earlier write wins.
This breaks C3. It does not happen to a successor that connects after the old client's last write, or that sends nothing before it.

## Cause
The kernel tells which socket became ready first, and not when each of its bytes came.

## Fix
Not fixed. The gateway sees the same as if the two writes had come in the other order. Refusing every such pair would turn a pause into I/O
errors. Connect a successor only once the old client has gone, or fence that with `parvol attach --force`.

## Test
`known_issue_a_paused_gateway_cannot_order_two_connections_that_took_turns` in `nbd/tests/gateway/order.rs` reads the earlier write.
