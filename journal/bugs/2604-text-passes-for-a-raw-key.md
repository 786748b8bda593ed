# 2604. Text passed for a raw key

## How it showed
An independent test against outside reports made volumes with a key's hex in UTF-16 without a mark, with a final NUL, or beside a comment in Latin-1. Each became another key than its hex, so the copy that its owner kept opened nothing. An error message in colour was taken too.
The hex of a key of 4,096 bytes was refused as too long.

## Cause
Whatever was not clean text was taken for random bytes. Hex with a label, such as `0x`, passed for base64, which writing the fix showed. The limit on length was applied to the file, and not to the key.

## Fix
What a file gives is unchanged, since 0.4.0 made volumes with these. But one that is plainly text is marked: it wraps nothing, and opens with a warning.
It is plainly text if 30 of any 32 bytes in a row are ASCII, or if its bytes repeat as the letters of an alphabet do.

Reading such a file as the key that it spells lost: a host that still runs 0.4.0, or goes back to it, would read the same file as another key, and could not open a new volume.

## Test
`text_that_spells_another_key_or_none_wraps_nothing_and_opens_what_the_last_release_made_with_it` and `random_keys_of_every_length_are_taken_raw_and_as_hex` in `encryption/tests`.
