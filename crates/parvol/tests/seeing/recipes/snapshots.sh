# Loses a file and spoils a database, and gets both back as docs/snapshots.md says.
source "$(dirname "$0")/database-host.sh"

dev c
main=$!
set_up_orders
echo precious | dd of=srv/orders/file conv=fsync
pay 1 10

step
twice 'Take one'
rm srv/orders/file
recipe_in_background 'Get files back' > old.log 2>&1
reader=$!
await grep 'is mounted' old.log
cp -a srv/monday/file srv/orders/
grep precious srv/orders/file
umount srv/monday; wait $reader

step
twice 'Delete one'
gone() { ! parvol snapshot list | grep monday; }
await gone

# The snapshots have a segment that is archived only after them.
step
parvol snapshot create orders@first ${LOG_VOLUME:+orders-wal@first}
chmod 500 mnt/wal
sql 'select pg_switch_wal()'
await gives t 'select failed_count > 0 from pg_stat_archiver'
pay 11 20
if [ "$LOG_VOLUME" ]; then
    twice 'Several volumes'
    parvol snapshot list orders | grep orders-wal@tuesday
else
    parvol snapshot create orders@tuesday
    for volume in a b; do parvol volume create $volume --size 64M; done
    VOLUME=a LOG_VOLUME=b recipe 'Several volumes'
fi
chmod 755 mnt/wal
stop_database; start_database
sql "select pg_stat_reset_shared('archiver')"

# The migration fails twice, so the second timeline must not be used again either.
RESTORE="cp $PWD/mnt/wal/%f %p"
for attempt in 1 2; do
    step
    sql 'delete from payments'
    await_archive
    refused 'Undo a migration'
    refused 'Begin a new timeline'
    stop_database
    twice 'Undo a migration'
    recipe 'Begin a new timeline'
    [ $attempt = 1 ] || recipe 'Begin a new timeline'
    start_database
    has_payments 20
done
pay 21 30
await_archive

# A recovery from before it all, to the end of the archive.
step
SNAPSHOT=orders@first COPY=staging
from_page backups recipe 'Clone it for staging'
from_page backups recipe 'Start a copy'
pg touch srv/staging/data/recovery.signal
echo "restore_command = '$RESTORE'" >> srv/staging/data/postgresql.auto.conf
from_page backups recipe 'Start a copy' 2
await gives f 'select pg_is_in_recovery()' 5433
has_payments 30 5433

step
stop_copy staging
stop_database
kill $main; wait $main
finish
