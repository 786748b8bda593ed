# Changes to the audit

| Test | Change | Reason |
|---|---|---|
| `readers` | Beside a lost node and with no manager, the reader must be served while the owner runs. It must still wait once the owner has been killed | From level 3 the owner is its second witness (C22) |
| Every trial | `--machines vm` gives each node a boot id. The default is as before | No trial ran in the safe mode |
| Every trial over TCP | The gateways' state directory is one that they can make | The link to the program had its name |
