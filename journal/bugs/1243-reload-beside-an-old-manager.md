# 1243. A mount could not reload while the active manager was 0.2.0

## How it showed
An independent test of upgrades found it. The reload failed with "this call has no parameter `to_attach`", and I/O went on. No release has it.

## Cause
The check before a reload always sent that new parameter.

## Fix
It asks again without it if the manager names it as unknown. Any other refusal stands.
The golden file of the API shows no other new parameter or field since 0.2.0. Of the six new calls, two fall back on old ones, three are sent only on the user's request, and one only on the manager's.

## Test
`a_manager_that_lacks_a_parameter_is_asked_without_it` in `manager/tests/other_managers`.
