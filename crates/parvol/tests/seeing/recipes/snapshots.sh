# Loses a file, and gets it back as docs/snapshots.md says.
source "$(dirname "$0")/common.sh"

dev c
main=$!
VOLUME=db
parvol volume create db --size 1G --chunk-size 64M
start_unit parvol-mount@db
echo precious | root dd of=srv/db/file conv=fsync

step
recipe 'Take one'

step
LOG_VOLUME=wal
parvol volume create wal --size 128M --chunk-size 64M
recipe 'Several volumes'
parvol snapshot list db | grep wal@tuesday

step
root rm srv/db/file
echo done | root dd of=srv/db/migrated conv=fsync
recipe_as_root 'Get files back' > old.log 2>&1 &
reader=$!
await grep 'is mounted' old.log
root cp -a srv/monday/file srv/db/
grep precious srv/db/file
root umount srv/monday; wait $reader

step
recipe 'Delete one'
gone() { ! parvol snapshot list | grep monday; }
await gone

step
stop_unit parvol-mount@db
released() { ! mountpoint -q srv/db && parvol volume show db --json | grep '"owner": null'; }
await released
recipe 'Undo a migration'
start_unit parvol-mount@db
grep precious srv/db/file
test ! -e srv/db/migrated

step
stop_unit parvol-mount@db
await released
kill $main; wait $main
finish
