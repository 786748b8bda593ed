# Follows docs/postgresql.md for a database that has data already, and pastes each block twice.
source "$(dirname "$0")/database-host.sh"

dev c --tls
main=$!
ln -s c/tls c/client.toml .
mv client.toml admin.toml
ln -s tls/authority ca
has_all() { has_payments 10 "$@" && gives 1 'select count(*) from drill' "$@"; }
install_postgresql
start_debians
sql 'create table payments (id int primary key)'
pay 1 10

step
twice '1. A volume'
twice '2. Both hosts'
if start_debians; then exit 1; fi

step
ln -s "$PWD/mnt" "$DEBIAN_DATA.old/pg_tblspc/16400"
refused '3. Start it'
rm "$DEBIAN_DATA.old/pg_tblspc/16400"
interrupted '3. Start it'
recipe '3. Start it'
has_all
sql 'delete from payments where id = 10'
paste_again '3. Start it'
stop_database
paste_again '3. Start it'
has_payments 9
pay 10 10
[ "$(ls srv/orders | xargs)" = 'data lost+found' ]
twice '3. Start it' 2
if start_debians; then exit 1; fi

step
echo "work_mem = 7MB" >> "$SETTINGS/postgresql.conf"
twice 'Change a setting'
await gives 7MB 'show work_mem'

step
twice '5. Back it up'
twice '6. Restore it'
COPY=drill from_page backups recipe 'Start a copy'
COPY=drill from_page backups recipe 'Start a copy' 2
has_all 5433
twice '6. Restore it' 2
twice '6. Restore it' 3
has_all

step
twice 'The log on a second volume'
refused 'The log on a second volume' 2
stop_database
interrupted 'The log on a second volume' 2
twice 'The log on a second volume' 2
UNIT_OPTIONS="--with orders-wal=$PWD/srv/orders-wal"
start_database
has_all
[ "$(realpath srv/orders/data/pg_wal)" = "$PWD/srv/orders-wal/pg_wal" ]

# The second host is this one under another name, with its own mounts.
step
unshare --uts --mount bash -c 'hostname db2 && umount --lazy srv/orders srv/orders-wal && mount -t tmpfs srv srv && exec "$@"' - \
    parvol mount orders srv/orders $UNIT_OPTIONS --standby --stop-signal int -- \
    $AS_POSTGRES postgres -D "$SETTINGS" -c data_directory="$PWD/srv/orders/data" -c port=5434 > db2.out 2>&1 &
db2=$!
await grep 'standing by' db2.out
twice '4. Fail it over'
await pg_isready -p 5434
has_all 5434

# A frozen database accepts connections, and never answers.
step
python3 -c 'import signal, socket; s = socket.socket(socket.AF_UNIX); s.bind("run/.s.PGSQL.5435"); s.listen(); print("listens", flush=True); signal.pause()' > frozen.out &
frozen=$!
await grep listens frozen.out
settings=$(grep -oP '`\Khost=db1,db2[^`]*' "$PAGE")
await psql "${settings/db1,db2/$PGHOST,$PGHOST} port=5435,5434" -c 'table drill'
kill $frozen

step
stop_database
kill -INT $db2; wait $db2
kill $main; wait $main
finish
