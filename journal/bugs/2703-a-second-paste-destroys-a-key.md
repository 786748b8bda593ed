# 2703. A second paste destroys a key, or a member of etcd

## How it showed
An independent test of the manual pasted "Make one" again. It replaced `db.key` before `volume create` objected. A reading of the other blocks then found that deploy.md's `rm -r /var/lib/etcd/default` deletes a real member's data when it is pasted again, and that an export overwrites whatever `IMAGE` names, such as the source of an import.

## Cause
The blocks assumed that they run once.

## Fix
The key is written under `set -C`, and synced before a volume depends on it. The block for etcd stops if the member has been configured. An export refuses a file that exists, and gets its name only when it is whole.

## Test
`recipes::a_second_paste_keeps_a_key_and_a_member_of_etcd`, and `the_recipes_for_volumes_work_as_written`.
