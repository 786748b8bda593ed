# A transport of whole frames

## The problem

The node and the client took raw bytes from `Net` and checked each frame themselves. So the thread that decides also
had to checksum every payload, and nothing in their types kept them from depending on where the bytes were.

## Options

| Option | Verdict |
|---|---|
| The transport pushes typed frames as events | Rejected on paper. A node pushes back by leaving a frame untaken, and learns a connection's type of header only from its hello. Both would have needed a second protocol between the threads. |
| Every connection lives on a thread of the transport | Rejected on paper. Each urgent write would cross two more threads at each hop, a pong would no longer show that the deciding thread runs, and 600 idle nodes would start thousands of threads. |
| A threaded transport beside `Net`, for frames only | Rejected on paper. Half of a gateway's bytes are on its NBD socket, which carries no frames, so moving bytes would have been written twice. |
| **The owner pulls frames from `Transport`. Every `Net` is one, and is told how a connection's messages are framed** | Chosen. |

`Net::set_framing` hands down a plain function that delimits and checks one message. A net that has threads runs it there, and says so
with `is_scanned`. Any other net ignores it, and the same function runs when the frame is taken. So the simulator and the product share
all the code that reads a frame, and a payload's checksum is computed once at each hop in either case.

## What had to survive

| Property | How |
|---|---|
| Back-pressure | Frames are pulled. One that is not taken fills a bounded queue, and then the socket. |
| An unauthenticated caller holds little (C15) | An accepted connection has no framing until its hello, of at most 256 bytes, has been taken. |
| A slow link is not taken for a dead one | `Received` also comes for a part of a frame. |
| The proofs of `node::continuity` | They need order within a connection, and number connections as the deciding thread sees them. A frame that waits in the transport is like one that waits in the kernel. |

`parvol-sim fingerprint` gave the same results for 24 seeds before and after.
