# 2460. A volume's reported space stayed up to 3% off after writes had ended

## How it showed
A test of clones wrote 60 MiB, and waited 90 s in vain for `volume show` to say so. It failed in CI, and had never failed before.

## Cause
Inferred from the code, and shown by the test below. A node sent a replica's size again only when it had changed by more than a 32nd. If a heartbeat fell between the 59th and the 60th mebibyte, the last one was never reported.

## Fix
A size that was held back is sent once it is the same in two reports running. A replica that keeps growing is in as few heartbeats as before.

## Test
`a_replica_that_stops_growing_is_reported_at_its_true_size` in `manager/tests/space.rs`.
