# 651. The model let peers confirm a host that they could not hear

## How it showed
Walk 3000008397 of `make prove` ended with two leaders of one term.

## Cause
Both were the same host. Its snapshot was taken after it had decided how the term before ends, and before a peer had confirmed that. It was elected, and later resumed, and its peers noticed.
The walk then declared the decision confirmed again. A real confirmation is an echo on a connection, which such a host no longer has. Its messages were dropped, and no answer was wrong.

## Fix
In the model, no decision of such a host becomes confirmed. The invariant and the product are unchanged.

## Test
That seed, in `the_walks_that_once_failed_pass`.
