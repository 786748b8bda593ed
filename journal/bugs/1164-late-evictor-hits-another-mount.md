# 1164. A slow `mount-evict` shut another mount's file system down

## How it showed
The mount tests ran on an overloaded machine, beside a database with hundreds of thousands of open files. One test's file system was shut down 2 s after its loop device had been another mount's.

## Cause
Inferred from the kernel's log: a mount waits 5 s for `mount-evict`, and may then give its device back. `mount-evict` knows its target by the device's number, which the next mount gets.

## Fix
`mount-evict` keeps the device open, which reserves its number.

## Test
By hand: while `mount-evict` is paused and its mount has ended, the device now stays reserved. The repository has no test of it, since pausing that process in time is a race.
