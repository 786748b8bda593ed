# 841. About a hundred readers of one volume disconnect each other

**This bug is open.**

## How it showed
An independent test of the clients found it in 0.2.0.
A volume has about 100 busy or 145 idle read-only attachments. They keep losing their connections, and a long read may never end.

## Cause
From reading the code: a volume's readers share 144 connections at a node (`READER_CONNECTIONS`). One more closes the oldest, whose reader dials again and evicts the next.

## Fix
None yet. What could be tried: count connections for each attachment, or refuse the newcomer clearly.

## Tests
`testing/cases/clients/many-readers-stall.py` is expected to fail.
