# 42. The README promised more than the guarantees, and several pages quoted older code

## How it showed
The README's promises had no conditions, and named none of the open bugs. Figures for scale, databases, TLS and the model check came from earlier code
without saying so, and a few pages named paths or behaviour that had changed.

## Cause
Bugs had been written into the guarantees as limits, and measurements were not dated.

## Fix
The README now has the conditions that a user must know, and lists every open bug. Limits that were really bugs have been fixed (48), or have a number and
a test that is expected to fail (44, 45, 47, 56, 75 to 77, 88 and 89). Each page of figures names its commit.

## Test
`the_readme_lists_every_open_bug_and_no_other` in `parvol/tests/seeing/known_issues.rs` fails on the old README. The rest was checked by reading.
