# 176. A token that was repeated with other contents was answered as a repeat

## How it showed
A create with an earlier one's name and token, but another size or chunk size, got 200 and changed nothing. With another name it made a second volume
under that token. An owner's token with another name or volume counted as a new owner.

## Cause
A token was compared only within the volume that the request named, and the rest of a create was not compared at all.

## Fix
A token is looked up among all volumes, and the request must match. Comparing with the present size would be wrong both ways once the volume has grown,
so version 4 of the metadata keeps the size that it grew from. A volume that 0.1.0 grew has no such record, and counts as made with its size at the upgrade.

`force` is not compared: like `id` and `epoch`, it says when an attach may go ahead, and not what it makes. An owner's token is forgotten when it loses the volume,
and the epoch that its request names then refuses a repeat.

## Test
`a_token_repeats_only_the_same_create_even_after_the_volume_has_grown` and `an_owners_token_is_refused_with_another_name_or_volume` (`manager/tests/strict_requests`).
Both failed before the fix.
