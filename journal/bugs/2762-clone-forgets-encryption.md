# 2762. A clone and a rename erased a host's knowledge that a volume is encrypted

## How it showed
An independent check of the fix of bug 2605 had the managers present an encrypted name as plain. The host refused to attach it, but cloned it, gave the clone that name, and then wrote plain text.

## Cause
A copy reads the sectors as they are stored, so it never looked at the host's notes. It then noted the new volume as plain, on the managers' word.

## Fix
`check_source` judges the source of every clone, salvage and backup. It takes the wrapped key that the copy goes by, since a manager could answer a second question differently.

## Test
`no_manager_presents_a_volume_as_plain_to_a_client_that_has_opened_it_with_its_command` in `parvol/tests/copies/encryption.rs`.
