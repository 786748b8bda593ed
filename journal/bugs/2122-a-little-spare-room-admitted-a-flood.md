# 2122. A little spare room admitted any number of entries without a payload

## How it showed
A full node stopped with "metadata has outgrown its reserve" during a hostile owner's flood of cancellations. The scenario is old. An unrelated change to the pongs moved its timing.

## Cause
The allowance of [bug 13](13-journal-overrun.md) applied only while the node had no spare room at all. Released entries gave it a little for a moment. The store learns of an entry only when its replica advances,
so that little seemed to last while every replica took a burst. The state grew from 160 to 758 pages in 8 ms, and its checkpoint no longer fitted.

## Fix
Beyond its allowance a replica may use only its share of the spare room. A node with gigabytes to spare never meets that limit.

## Test
`the_longest_saved_states_fit_on_full_nodes_through_takeovers_and_elections`. It failed under seed 1 without the fix, and passed with nothing else changed. It meets the moment only by chance.
