# Revoking and renewing credentials

## The problem
A stolen key, or an operator who left, meant a new authority: three rounds of restarts of every process. The yearly renewal needed a restart of each manager and node too.

The options were judged on paper. Nothing here was measured.

## Revocation
| Option | Verdict |
|---|---|
| Short-lived credentials | The authority's key would have to be on line, and an outage of the issuer would become one of the data path (C12). |
| A standard CRL, signed by the authority | rustls checks those itself. But an admin could not revoke without the authority's key, and the file would still have to be carried around. |
| A list of ids in the metadata, sent with node specs and layouts | Chosen. Nodes already store their last spec in order, and refuse an older one. |

**The id is a hash of the public key.** A fingerprint of the certificate was the first thought, and would have been a hole: anyone can turn an ECDSA signature (r, s) into (r, -s),
which gives a valid certificate with another fingerprint. Credentials of 0.1.0 have such an id too.

**One check covers every door.** It wraps rustls's verifiers, so it holds for managers, nodes, NBD and metrics, in both directions, and for a grant's signer. The other end gets TLS's own alert.
Open connections are swept when the count of revocations changes, which costs an event loop two atomic loads a turn. Connections on worker threads are recalled first.
A server verifies a certificate one message before rustls shows it, so a caller could hold its handshake open across the sweep. Admission therefore checks again.

**The list is one record,** so a standby can follow it with one read. It must: a standby whose own credential is revoked would otherwise take a seat in which nobody listens to it.
A node saves its whole state with each spec, which is why the list is limited to 1,024 ids, or 10 KB.

**Not built:** nodes do not pass the list to each other. One that was down during a revocation and starts with no manager accepts the credential, so the command names such nodes.

## Renewal
| Option | Verdict |
|---|---|
| SIGHUP | Tools that renew certificates only write files, and the signal means other things to a mount and a server. |
| Swap the key inside a shared credential | A gateway's grant is tied to its certificate, so the two must change together. |
| Each credential is immutable, and knows the one that replaced it | Chosen. A connection is made with the latest, and a gateway adopts one only once it has the grant. |

A gateway can try a credential out on a manager. A node must renew with the managers down, and a manager has nobody to ask. So they check it against the present one:
the same role, not expired, and each trusts the other's issuer. The last rule admits exactly the three rounds of a change of authority. It refuses a file from another cluster,
which would have closed every connection as no longer trusted.

Gateways used to get a new grant from each new manager, which covered renewals only because those needed a restart. Layouts now name the signer.
