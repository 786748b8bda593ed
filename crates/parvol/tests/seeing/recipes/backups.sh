# Runs docs/backups.md beside a PostgreSQL under load, and starts the database from each copy, on the same host.
source "$(dirname "$0")/database-host.sh"

dev c
URL=file://$PWD/backups
set_up_orders
pgbench -i -s 1
pgbench -c 4 -R 100 -T 3600 > load.log 2>&1 &
load=$!
is_balanced() { gives t 'select (select sum(abalance) from pgbench_accounts) = (select coalesce(sum(delta), 0) from pgbench_history)' "$@"; }

step
recipe 'Back up a running database every night'
pay 1 10
sleep 1                         # names differ by the second
recipe 'Back up a running database every night'
twice 'Back up a running database every night' 2
for volume in $VOLUME $LOG_VOLUME; do
    [ "$(parvol snapshot list $volume | awk '/ ready/ { print $1 }')" = "$volume@${SNAPSHOT#*@}" ]
    [ "$(parvol backup list --from "$URL" | grep -c "^$volume@.* complete")" = 2 ]
done
kill $load

step
COPY=staging
twice 'Clone it for staging'
systemctl start parvol-mount@staging
refused 'Start a copy' 2
twice 'Start a copy'
ln -s "$PWD/srv/orders/tablespace" srv/staging/data/pg_tblspc/16400
refused 'Start a copy' 2
rm srv/staging/data/pg_tblspc/16400
recipe 'Start a copy' 2
has_payments 10 5433

step
pay 11 40
sql 'delete from payments where id > 1' 5433
paste_again 'Clone it for staging'
paste_again 'Start a copy'
refused 'Start a copy' 2
has_payments 1 5433
gives off 'show archive_mode' 5433
[[ $(realpath srv/staging/data/pg_wal) = $PWD/srv/staging* ]]
stop_copy staging

# The live database now has to replay its log.
step
await_archive
pay 41 50
sql "copy (select) to program 'kill -QUIT \$(head -n 1 postmaster.pid)'" || true
await eval '! is_active parvol-postgresql@orders'
start_database
has_payments 50
is_balanced
stop_database

step
dev elsewhere
COPY=restored
twice 'Restore it elsewhere'
recipe 'Start a copy'
recipe 'Start a copy' 2
paste_again 'Restore it elsewhere'
has_payments 10 5433
is_balanced 5433

step
stop_copy restored
kill $(jobs -p) 2> /dev/null || true
wait
finish
