# 2573. The filter of replaced NBD clients fills across outages, and refuses new names

**This bug is open.** It loses no data.

## How it showed
An independent check had 20 outages of the manager. In each, three clients were replaced, the gateway died, and its address moved to a new host. New names then got `EPERM`.

## Cause
A gateway that knows some clients only from a note's Bloom filter cannot take them out of it. So it adds the whole filter to its own notes, until the managers have it and 8 more clients have been replaced.
If the next outage and move come sooner, the filter only grows.

## Options
| Option | |
|---|---|
| Leave a filter out of the notes once the managers have it | After a loss of the metadata, the last 8 would no longer be refused ([2162](2162-gateway-address-moves.md)). That trades a refusal for lost data. Nor does it help if they never get it, as in this check |
| Put the clients' hashes in the note, or the whole list | It would work, and changes what chunks store. Not built |

## Test
`known_issue_the_filter_of_the_notes_fills_across_outages` in `client_file.rs`.
