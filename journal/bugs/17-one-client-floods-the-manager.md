# 17. One client locked everybody out of the manager

## How it showed
One client credential repeated `release` on 1,000 connections. No `parvol status` was answered for a minute, and takeovers of other volumes failed.

## Cause
All callers shared one unbounded queue for the blocking threads, and the four threads that run handlers. A request stayed queued after its caller had gone.

## Fix
Each credential but an admin's has two queues of its own (`manager/src/server/holders.rs`). Its handlers run on one thread at a time, and one of its
requests at a time waits for a decision. So a flood of any route, also of costly reads, takes one place among the other callers. A waiting request ends
with its connection, and a long poll holds no turn.

## Test
`a_client_that_floods_the_manager_delays_only_itself` in `parvol/tests/security/crowds.rs`. Without the fix, `status` fails with "no manager could answer".
