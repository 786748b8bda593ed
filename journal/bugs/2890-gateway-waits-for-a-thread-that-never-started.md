# 2890. A gateway waited for a thread that had never started

## Who found it
An independent check of [the threads that read and answer the kernel](../kernel-threads.md), before any release had them.

## How it showed
A mount's gateway became overloaded with one file descriptor to spare. Its I/O stopped, also after the limit was raised.

## Cause
The loop made its handle to the reading thread first, and then failed to make that thread's epoll. Dropping the handle waits for the thread's last report, and the loop itself still held the sending end.

## Fix
The handle is made once the thread has started.

## Test
`the_loop_reads_on_if_a_thread_gets_too_few_descriptors`, which hung without the fix.
