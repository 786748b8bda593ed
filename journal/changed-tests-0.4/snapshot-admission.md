# Cuts that a manager admits

The simulator's gateways now take snapshots as real ones do at level 3, so a cut's place in the history is where the gateway placed it, and no longer where it was asked for.
While a cut waits for the manager, the control plane steps at least every 100 ms. Its pauses of up to 400 ms stand for those between reports, and a real owner makes none then. Some of its snapshots are now of all volumes together.
