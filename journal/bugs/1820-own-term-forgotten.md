# 1820. A replica that had shortened its term history seemed to have diverged

## How it showed
The model's long walks found it. Walk 4,000,026,303 failed its trial of C1. With one disk lost, the other two replicas did not serve, although both had every entry.
No disk had been rolled back. With all three up, a sound replica would have been reset and copied again.
It takes an overgrown term history, which is 3 items in that walk and 8,192 in the product. 0.2.0 has the same rule.

## Cause
The leader of term 4 forgot every sealed term, and so the term of its last applied slot. It could then name its entries only as "those before term 4".
Term 4 got no entries, so the term history of the next election left it out. An owner had vouched for that election, so the replica had to show that its entries were kept, and could not.
`forget_through` keeps a slot's own term for this reason, but only after the first vouch or trust. The term is needed at that first one too.

## Fix
A replica never forgets the term of its log's base. It costs at most one more term, with its no-ops, until the base moves on. No message or record changes.

The first attempt made `forget_through` keep the slot's own term in every period. That also raised the usual bound of eight terms to nine, which two tests refused.

## Test
`one_that_has_shortened_its_term_history_can_still_tell_that_it_has_not_diverged` in `model/tests/scenarios/mending.rs`, and the walk in `the_walks_that_once_failed_pass`. Both fail without the fix.
