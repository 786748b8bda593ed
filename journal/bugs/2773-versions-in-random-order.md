# 2773. `cluster versions` listed gateways in a random order

## How it showed
`postgresql_commits_all_through_a_rolling_upgrade_to_a_further_level` passed in one run of `make test`, and in the next it waited in vain for the gateways of `db` and `raw` to be behind. Both were, but `raw` came first. At first the test only looked slow.

## Cause
The list had the order of the volumes' ids. One manager used to count those up. Each id now has the random stamp of its decision, so that a resumed manager does not give one out twice.

## Fix
One walk by name, `volumes_by_name`, serves this list, the refusal of `cluster upgrade`, and what `status` says of fills, rollbacks and standbys. Its findings about chunks and gateways still have the order of the ids, so no test may rely on theirs.

## Test
`gateways_are_listed_by_the_names_of_their_volumes`.
