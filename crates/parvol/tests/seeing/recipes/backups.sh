# Runs docs/backups.md beside a PostgreSQL under load, and starts the database from each copy.
source "$(dirname "$0")/common.sh"

pg() { root setpriv --reuid=nobody --regid=nogroup --clear-groups env PGHOST="$PWD/run" PGUSER=postgres "$@"; }
# These take a volume and a port.
start_database() { pg pg_ctl start -D "srv/$1/data" -l "srv/$1/data/log" -o "-p $2 -k $PWD/run -c listen_addresses="; }
start_copy() {
    start_unit "parvol-mount@$1"
    root rm "srv/$1/data/postmaster.pid"
    start_database "$@"
}

dev c
VOLUME=db URL=file://$PWD/backups
parvol volume create db --size 2G
start_unit parvol-mount@db
root install -d -o nobody -m 700 srv/db/data
pg initdb -D srv/db/data -U postgres --data-checksums
start_database db 5432
pg pgbench -i -s 2
pg pgbench -c 4 -R 200 -T 3600 > load.log 2>&1 &

step
recipe 'Back up a running database every night'
pg psql -c "create table note as select 'before the second backup' as text"
sleep 1                         # names differ by the second
recipe 'Back up a running database every night'
recipe 'Back up a running database every night' 2
[ "$(parvol snapshot list db | awk '/ ready/ { print $1 }')" = "$SNAPSHOT" ]
[ "$(parvol backup list --from "$URL" | grep -c ' complete')" = 2 ]

step
recipe 'Clone it for staging'
start_copy staging 5433
pg psql -p 5433 -c 'delete from note'

step
dev elsewhere
recipe 'Restore it elsewhere'
start_copy restored 5434
pg psql -p 5434 -c 'table note' | grep 'before the second backup'
pg psql -p 5434 -Atc 'select (select sum(abalance) from pgbench_accounts) = (select sum(delta) from pgbench_history)' | grep t

step
for volume in db staging restored; do
    pg pg_ctl stop -D "srv/$volume/data"
    root umount "srv/$volume"
done
kill $(jobs -p) 2> /dev/null || true
wait
finish
