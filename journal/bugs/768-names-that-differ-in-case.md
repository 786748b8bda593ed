# 768. Where case is ignored, one volume's backup was deleted for another's

## How it showed
An independent test of the services that parvol relies on suspected it from reading 0.2.0. On exFAT, `backup delete DB@monday` deleted `db@monday`.

## Cause
Both volumes have one directory there, and a record's name does not hold its volume's.

## Fix
A listing fails if the volume's directory exists only in another spelling.

## Tests
`testing/cases/backups/names-that-differ-in-case.py`.

## Cost
Each listing also reads the names of the volumes.
