# 2322. A witness that had restarted could be readmitted without what it had agreed to

## How it showed
On paper, in the argument for [pledges](../pledges.md), and then in the model. It was in no release.

B echoes an entry and restarts. Its readmission begins before the entry has a second witness, so B need not hold it. C then echoes, and stores the entry. B is readmitted, having missed each announcement.
The leader is resumed, and B and the owner agree to another entry in that slot. The log forks.

Real nodes send the announcement and the readmission on one connection nearly always, so B would have heard it.

## Fix
The readmission also waits for that voter's own echo of the chain. It was already being asked.

## Test
`a_voter_is_readmitted_only_once_it_has_echoed_the_chain` in the model's scenarios, with the planted fault `ReadmitWithoutItsEcho`.
