# 2663. The mount of a paused container was not killed, and two databases answered

## How it showed
In an independent test of the database's host. The mount's container was paused, and its database ran outside, in a `--cgroup`. A standby took over and committed, and the old database went on answering.

## Cause
A mount that cannot run is killed by a timer, and its guard then kills the cgroups. Linux drops that signal for the first process of a PID namespace, and under the freezer of cgroups version 1 holds it until the thaw.
The guard also left only the hierarchy of version 2. So a runtime that kills by version 1 killed it with its mount, which the CSI plugin made up for only while it ran.

## Fix
| Case | |
|---|---|
| The mount is a first process | It runs itself again as a child, and stays as an init. That also lets the guard and the sentinel finish after the mount's death |
| It is in a freezer of version 1 | One thread waits at that hierarchy's top. Just before the timer's kill it takes the other threads out, and kills the process. A mount refuses its cgroups if no thread can get there |
| The guard | It also leaves the hierarchies `freezer`, `devices` and `systemd`. A mount whose guard cannot leave its cgroup of version 2 refuses all cgroups but a command's |

Refusing the first two cases would have been shorter, and would have stopped `docker run IMAGE parvol mount` and Kubernetes on such hosts.
The first fix for version 1 took the whole mount out of the freezer. That was safe, but a pause then paused neither the mount nor its command, and no standby took over.
Moving the freezing thread out would not do, since a frozen thread may hold a lock that it needs.

## What is left
A guard cannot leave its PID namespace. If a container that has its own is killed, a `--cgroup` outside it runs on. An empty cgroup does not show from where it will be filled, so this is not refused.

## Tests
`parvol/tests/mount/containers.rs`. Two of them need a host that has cgroups of version 1 too.
