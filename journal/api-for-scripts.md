# An API that a script can use

## The problem
An independent review drove the API with curl. Create and resize answered `null`, so a second call had to find the id, and could find another volume's.
Errors of the HTTP library were plain text. A standby's 503 named the active manager only inside a sentence. And `volume detach` had no call at all:
the command ran a whole gateway on a private socket, and stopped it once it was ready.

All options below were judged on paper. Nothing here was measured.

## Detach
| Option | Verdict |
|---|---|
| Clear the owner in the metadata | An owner that is only cut off goes on writing to a volume that is listed as free. Rejected: a detach promises C6. |
| Send the new epoch in the node specs | It needs no new connection, but is a second way to fence, and leaves cross-chunk writes unsettled. |
| Run the gateway library in the manager, calling its own API | A manager's credential would need a client's rights at every manager. |
| Run the volume library's takeover in the manager | Chosen. It is the code of every attach, and the session with the manager is a function call. |

The cost is that managers must reach the nodes' ports, and that nodes accept a manager with a grant. A manager could already sign one for anybody.

A takeover can wait for ever, and a request cannot. So it runs on a thread, under an owner with a fixed name, and the request polls it. After a failover the new manager
recognises that name and begins again in a new epoch, since an epoch must never serve two takeovers.

The first design dropped the command's four seconds of watching, and asked for eight seconds of silence. That is weaker: to a manager that was paused,
every owner has been silent for long. The watch moved into the manager instead, and starts with the first request.

## Redirects
307 keeps the method and the body. parvol's own client does not follow it, but tries its next address: a standby asks whether the holder of the lock lives with that
client, and the advertised address may be one that the caller cannot reach. `/v1/ping` stays at 503, because load balancers count 3xx as healthy.

The first run of the test found a standby that redirected to itself. Two managers had raced for an empty lock, and the loser named the holder that it had proposed.
That had been only a wrong line in the log. The loser now reads the lock again.

## Errors
Wrapping each extractor would have to be remembered in every new route. One layer rewrites any error that is not JSON. It is applied twice: at the listener, which covers
unknown paths and the metrics ports, and inside the checksum, which must cover the final body.

## Codes
A restart loop never ended for a mistyped host, since "no such host" and "not now" both exited with 1. `Rejection::code` now sorts every refusal, and the HTTP status follows from the code, so the two cannot disagree.
The API's `error` stays a string, because scripts and 0.3.0 read it. "Not now" is 75, `EX_TEMPFAIL`: 2 and 3 are `status --check`'s.

A create that succeeds for any volume of the name would hand a script someone else's data, so it takes a flag and compares the shape.
The cluster's id could not become a string in the API, which 0.3.0 reads as a number. New ids have 53 bits, and the command adds a string for the old ones.
