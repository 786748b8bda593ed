# 2724. An outage of the managers during `attach --listen` barred every writer for good

## Who found it
An independent test of the core. It was a lead of an earlier one.

## How it showed
The manager died just after it had given the epoch, and stayed away for over 5 s. The gateway then said that it was ready, health was ok, and every write got `EPERM`.

## Cause
The managers' list of replaced clients was asked for once. Without it nobody may write.

## The fix
The gateway asks until a manager answers, or it is stopped. It has fenced nothing by then.

## Test
`a_gateway_whose_manager_fails_during_the_attachment_takes_writes_afterwards`.
