# Following the manual, and auditing encryption

An independent run of a development build of 0.4.0, by a model that wrote none of it. Nothing was lost, and no plain text or key was found where C27 forbids it.

## The manual

Three emulated Debian 12 guests had systemd and the package. One ran etcd, a manager and a node, and two were the databases' hosts.
The other two members, managers and nodes were plain processes in network namespaces. All used TLS and the pages' own settings, on a busy machine.

| Step | Result |
|---|---|
| The README's first volume, from `parvol dev` | Works |
| `deploy.md`: etcd, the units, an attachment | Works |
| PostgreSQL on 2 TiB, a standby, a planned move | Works |
| A power cut of the database's host, during inserts | The standby answered after 30 s of emulation, with all 59 rows that were seen to commit, and two later ones |
| Backup, verify, restore, a database on the copy | Works |
| Encrypting that volume, and another power cut | Works, although the standby's key file had been deleted after its start |
| `rekey`, and then a reload of the unit | Works with the old key file gone |
| A reboot of the machine with etcd, a manager, a node and a disk in `fstab` | Healthy again by itself |

| Corrected in the manual | What went wrong |
|---|---|
| The upgrade reloads the standby units too | It reloaded only `parvol-mount@*`, succeeded, and left their gateways running |
| The first start's lines are joined with `&&`, and its wait has a limit | After a failed mount it went on, and waited for ever |
| `etcd-server` is installed in step 1 | Step 2 gave files to its user before that existed |
| Host names, etcd's data directory, the lines that differ between members, and the first member's wait | They were left to guess |
| Keys for units, after a `rekey`, and under a new name | `key_command` by `$PARVOL_VOLUME` opened no clone or restored volume |

## Encryption

| Tried | Result |
|---|---|
| A search for plain text, users' keys and data keys, as bytes, hex, base64 and lists of numbers | None in stores, etcd, the metadata file, unpacked backups, logs, metrics, `/run`, command lines, environments, or the memory of nodes, managers and etcd, apart from mappings of 64 MiB or more. A plain volume's text was found in stores, a backup and a node's memory |
| The documented format, with another library | It unwraps the data key, and gives the sector that the backup holds |
| 2,500 random writes, trims, zeroes and reads, from 512 bytes and across chunks | All as in a model. Unaligned requests are refused |
| Wrong and missing keys; a key saved in 18 other ways, and as raw bytes | Refused with the cause; the same key |
| `rekey`, then snapshots, clones and backups; a restore in another cluster | As documented |
| `manager recover` from no metadata and from before a `rekey`; salvage with two disks gone | The same data, under the latest key only |
| 0.3.0 against the cluster and the backups | It refuses to attach, verify, restore or delete |

## Faults in that build

| Fault | Evidence |
|---|---|
| A planned move leaves no event if the target takes over 2 s to attach | Once in the guests, and twice of two with the target paused for 3 s; not without the pause. From the code: `request_move` stops renewing the request once the target starts |
| A passphrase without spaces, or a key of zeroes, is accepted | `ThisIsMyVeryLongDatabasePassword` is valid base64 |
| Against a manager of 0.3.0, `--encrypt` and an encrypted restore print "unknown field `wrapped_key`" | They should name the version. No volume is made |

## Not run

`make run`, `make package` and `cargo install`; `apt` itself, since the guests used `dpkg`; MariaDB; S3; block devices; a real key service; and encryption under heavy load.
The corrected steps for etcd and the first start were not run again as a whole.
