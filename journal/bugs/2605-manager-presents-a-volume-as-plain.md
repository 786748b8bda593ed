# 2605. A manager could make a client write plain text

## How it showed
The manual admitted it as a limit, and a review of the promises counted it against C27. With `key_command`, which the units use, a client that was started again believed a manager that left the wrapped key out.

## Cause
One configuration serves plain and encrypted volumes, so the command is run only when the managers show a key. Nothing outlasted the process that had seen one.

## Fix
The client keeps a file for each name that it has made, renamed or opened as encrypted, and refuses that name as plain. Only its user's own `create`, `clone`, `restore` or `rename` of a plain volume removes the file.

| Not chosen | Why |
|---|---|
| Run the command for every volume, and refuse a plain one if it prints a key | `cat db.key`, as the manual has it, prints one for all |
| A setting that demands encryption | No existing host would have it |
| Remember the cluster's and the volume's id | The managers give both |

## What it costs
A name that passes from an encrypted volume to a plain one is refused on the other hosts until the file is deleted. A client's first use of a name is still on trust, and so is each use on a host where it can write nothing, which it says.

## Test
`no_manager_presents_a_volume_as_plain_to_a_client_that_has_opened_it_with_its_command` in `parvol/tests/copies/encryption.rs`, and `a_name_that_a_command_has_opened_is_refused_as_plain_until_the_user_says_otherwise` in `encryption/tests`.
