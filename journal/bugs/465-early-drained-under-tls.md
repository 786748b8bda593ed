# 465: Under TLS, `Drained` could come early or twice

**How it showed.** Once TLS encrypted short messages before long ones, two tests of back-pressure saw `Drained` with 56 KB still queued, and saw it twice.

**Cause.** A socket's `Drained` waits in a queue. A flush could meanwhile encrypt the session's last record and leave it unsent. The old event was passed up
because nothing was left to encrypt. No byte was lost or reordered.

**Fix.** It is passed up only if one is owed, and neither the session nor the socket holds anything.

**Test.** `a_reader_that_stops_pushes_back_and_then_gets_every_byte` in `tls/tests/tls_transport.rs`.
