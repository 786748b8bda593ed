# Rolling upgrades

## The problem
0.1.0 works with no other version, so an upgrade stops every database and has no way back. 0.2.0 will be the *older* side of the first rolling upgrade, and cannot be changed by then.
So it must already hold everything that the older side needs, although no newer side exists to try it against.

Reading both versions showed how easily this goes wrong. Most messages had changed since 0.1.0, yet the frames still carried its version, 3. A forgotten node would have been dropped for a malformed hello,
with nothing in the log, where the documents promised a sentence. No test pinned a byte of the wire.

## The design
One number, the cluster's *level*, gates messages and stored formats alike. Each program names the range of levels at which it works. [compatibility.md](../docs/internals/compatibility.md) has the rules.
The alternatives below were weighed by reasoning. Only the first row of "Additions" was built and dropped.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What decides what is sent | The cluster's level. The hello only checks that two ranges overlap | A version for each connection: the hello has no reply, so it would add a round trip to each failover. And an entry that two new nodes commit must reach the old third, and survive going back |
| One number or feature flags | One number | Flags make every subset a configuration to test |
| Where a node keeps it | In the superblocks, and it counts only once both are durable | In the node's state, which is read only after the journal has been replayed and written to. An older program takes an unknown journal record for damage |
| How it spreads | With node specs and layouts | From peer to peer: one wrong hello could then take the way back from a whole cluster. Nothing needs it, since everyone can read the new level before it is raised |
| A node that is down | Its version is in its record | Refusing while any node is down: among 600 servers one always is |
| An owner that is silent | Counts as too old | Ignoring it: it may be serving with no manager (C12), and the nodes would refuse its next connection |
| A standby or a reader that is silent | Does not count, and is refused when it returns | A stored list, which would need a command to remove the dead ones |
| A new cluster's level | The program's oldest | Its newest: a manager on lost metadata would then refuse the old nodes whose reports show that it is lost (C16). A later release can raise it with the first volume |

### Additions, and an API that refuses what it does not know
A manager that ignored an unknown field of a command would half obey it. A report that cannot grow would need a level for each new metric. Both hold if the direction decides:

| | Rule |
|---|---|
| The first try | Ignore bytes after any postcard request. An existing test of strictness failed, rightly |
| Reports | Bytes left over are skipped only if the caller's header names a newer version |
| Commands | Always strict. An unknown call with a sound checksum gets a sentence. It used to be taken for damage to the path, and was retried until it timed out |
| Answers | Unknown fields are ignored |

A self-describing format for reports would let inner types grow too. It was not tried, because the manager's time goes to decoding reports.

## The newer side for the tests
| Option | Verdict |
|---|---|
| A cargo feature | It would put `cfg` in some twenty files that ship, and still rebuild every crate |
| An environment variable that claims a level | The older side would be the same program, and could read everything |
| A patch on a copy of the tree | Chosen. It is also the worked example. It can stop applying, which `make test` reports |

Each of the two other programs takes 7 to 9 processor-minutes to build at optimisation level 1, and the patched one about a minute on 32 cores once its dependencies are built.

The golden files come from a deserializer that invents a value for each variant that it meets. `serde-reflection` was read and not used: each nested enum must be listed by hand, which is how one gets left out,
and it keys types by bare names, which repeat here.

## What the scenario shows
`parvol-databases upgrade-to` takes 2 min 19 s with PostgreSQL, on a machine that was busy with other work. In that run 186,047 commits and 81,221 recorded NBD requests were all sound, and no commit failed.

It found one bug before the first release of this code: `cluster upgrade` within 4 s of a failover failed, because "try again shortly" had the status 409.

Two mistakes were planted in the patch by hand, to see it fail:

| Mistake | Caught |
|---|---|
| The new message is sent at level 1 | The older nodes close each connection, the newer one never catches up, and `status --wait` fails |
| The new field is stored at level 1 | The node that goes back does not start |

## Left open
- `parvol attach` has no supervisor, so upgrading it closes its NBD connections.
- The layouts of the memory that a mount's gateways share are not in a golden file. Only `PROTOCOL` guards them, and a developer must remember to raise it.
- The simulator runs one version, and the example adds no consensus message.
- 0.1.0, under TLS, blames a 0.2.0 caller's grant and not its version. The other end and the managers name the version.
