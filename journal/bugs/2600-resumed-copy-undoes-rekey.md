# 2600. A resumed clone took back a `rekey`

## How it showed
An independent test of the operator's tools changed the key of a clone that was still being filled, interrupted the clone and repeated it. The source's key opened the volume again, and the new one did not. Nothing was said.
A restore and a salvage resume through the same call.

## Cause
A resumed fill put its source's wrapping over the volume's, whatever their revisions, so that a restore which is resumed with another `--key-file` ends with that key.

## Fix
A fill takes its source's wrapping only if that has a later revision, and is refused if it would end with another wrapping than it asked for. `rekey` is refused until the volume is full.

| Tried | Why it lost |
|---|---|
| A resumed fill never changes the wrapping | If the *source's* key is changed meanwhile, the clone finishes with a key that may have been thrown away |
| Only compare the revisions | A clone and its source count theirs apart. Two changes of the source's key would still replace one of the clone's |

## Test
`a_fill_resumes_only_with_its_data_key_and_takes_the_latest_wrapping` in `manager/tests/keys.rs`. It had asserted that revision 0 replaces revision 5.
