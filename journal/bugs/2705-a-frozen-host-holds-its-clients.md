# 2705. A frozen host holds its clients

## How it showed
An independent test of the manual found it. `db1` lost the cluster but not its clients, and `db2` took over. A new client with `host=db1,db2` had no answer in 60 s.

## Cause
The kernel accepts connections for a frozen PostgreSQL, and libpq has no timeout by default.

## Fix
Both pages give `connect_timeout=3`, and postgresql.md says that open sessions need a timeout of their own.

## Test
`recipes::the_recipes_for_a_first_postgresql_work_as_written` connects with the page's settings while the first host accepts and never answers.
