# 2704. An interrupted copy of a data directory is started

## How it showed
An independent test of the manual pressed Ctrl-C in `cp -a`, and pasted the block again. The second copy landed in `data/main`, and the unit was started on the partial one.

## Cause
`cp -a` copies into a directory that exists. Three pages had that line, and one went on after a failure. It also copies links, so a log on another local disk stayed behind on the first host.

## Fix
The blocks copy to `partial`, sync, and rename, and only if there is no `data`. They refuse a directory that has links. standby.md now refers to postgresql.md, and has no block of its own.

## Test
`recipes::the_recipes_for_a_first_postgresql_work_as_written` and `the_recipe_for_debians_unit_works_as_written` interrupt the copy, and paste again after later commits.
