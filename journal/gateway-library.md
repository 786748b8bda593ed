# The gateway as a library

## Problem

`nbd::Gateway` owned the volume and the order of a step, and the binary owned attaching, the event loop and the following of the layout.
A second front end, such as FUSE or a backup, would have had to copy all of that or speak NBD to it. The reactor also ignored any
descriptor that was not a socket, a disk or its waker: epoll reported it, and the wait went on.

## Options

| Question | Options | Choice |
|---|---|---|
| Who owns the volume | the front end; the gateway, which lends it for each call | The gateway. It must pass on layouts and fences whatever the front end is |
| How requests arrive | the front end returns them; it calls `Volume::submit` | It calls. NBD must know whether there is room before it reads a payload, and abandons the requests of a closed connection, so a queue between the two would repeat `Volume`'s interface |
| A foreign descriptor | adopt it as a `Conn`; a level-triggered watch; an edge-triggered watch | Edge-triggered. `/dev/fuse` gives one request for each read, so it is no byte stream. A level-triggered watch spins while the volume has no room, unless each pause costs two calls of `epoll_ctl` |

`DataPath` has no clock or socket of its own, so a front end's tests run the shipping step in virtual time.
A watch is removed from epoll when it is dropped, since closing it is not enough while another process holds a copy.

None of this was measured: the calls are the same, in the same order, and are dispatched statically.
