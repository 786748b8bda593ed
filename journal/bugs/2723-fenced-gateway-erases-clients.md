# 2723. A fenced gateway erased its successor's file of clients

## Who found it
An independent test of the core, from reading.

## How it showed
A fenced gateway gives up its socket, and lives for as long as a client stays. A new gateway there replaced one client by another. Then the old gateway's client left, and the file was gone.
After the next restart the replaced client overwrote its successor, which was then barred.

## Cause
A gateway saved its list at each goodbye, whether or not the endpoint was still its own. The same held in the 5 s after SIGTERM.

## The fix
A gateway holds open the file that it last read or wrote. Any save by another unlinks that. It then saves no more, if it has left its endpoint or the new file names a later epoch.

The first fix opened the file only on leaving. An independent check paused a gateway and removed its socket, and that gateway then took its successor's file for its own.

Designs that lost:
- Never save after leaving. A client without a name that says goodbye during a stop would then count as broken, and be locked out (bug 1572).
- Only compare epochs in the file. That says nothing if the next gateway serves another volume, and a false refusal would stop the live one.
- A lock. A paused gateway would hold it.

What is left: the check and the rename are two calls. A gateway that is paused exactly between them, for as long as its successor takes to replace a client, still overwrites the file.

## Test
`a_fenced_gateway_leaves_the_file_of_clients_to_its_successor`, and `a_gateway_that_has_hung_leaves_its_successors_file_alone`.
