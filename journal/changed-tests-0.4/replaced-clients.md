# Tests that changed when addresses stopped telling NBD clients apart

| Test | Change | Why |
|---|---|---|
| `successors.py`, `replaced_host.py`, the case `tool` and the script of bug 1309 | Their later clients have names | One that was replaced now bars all without. What each refuses, and what must stay on the volume, is unchanged. |
| The case `addresses` | The lone client has a name | Without one it is bug 1572. |
| The cases `reading` and `paused` | No nameless client writes after the refusal | The same. |
| The case `gone` (bug 1590) | The old client's connection hangs or breaks, and no longer closes in order | A client that closes with everything answered has nothing to repeat. |
| Two expected failures of bug 1572 | One, `twice_broken` | Addresses no longer matter. |
| `a_replaced_client_is_recognised_by_its_credential` | Its clients end with a reset | The same reason as for `gone`. |
| `a_full_gateway_turns_newcomers_away…` | Its clients have names | They write one after another. |
| `the_late_write_of_a_replaced_client_is_not_taken` | The write gets `EPERM`, where its connection was closed | An idle connection is left open, so that the source of a live migration can say goodbye. |
| The audit's `clients-tcp` | On the gateway without `--shared`, all its connections give one name | Without it they are refused, as in bug 1572. One name for all bars nobody, so the order of connections is judged as before. No check, time or seed has changed. |
| `the_printed_uri_has_a_name_that_outlives_broken_connections` | Replaced by `a_replaced_client_is_refused_although_its_successor_shares_the_printed_uri` | It demanded that the run of bug 2161 be served. |
| `a_gateway_that_was_killed_still_refuses…` | Uses a helper | Its steps are the same. |
| `names_are_recalled_for_the_same_volume…` | Every kind of client must be recalled | Bug 2161. |
