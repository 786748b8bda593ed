# Moves a cluster under Debian's unit to its volume, as docs/databases.md says.
source "$(dirname "$0")/database-host.sh"

dev c
main=$!
parvol volume create postgresql-15-main --size 1G --chunk-size 256M
install_postgresql
start_debians
sql 'create table payments (id int primary key)'
pay 1 10

step
ln -s "$PWD/mnt" "$DEBIAN_DATA/pg_tblspc/16400"
refused 'Under systemd'
rm "$DEBIAN_DATA/pg_tblspc/16400"
interrupted 'Under systemd'
recipe 'Under systemd'
gives "$PWD/srv/postgresql-15-main/data" 'show data_directory'

step
pay 11 20
echo '# edited' >> etc/systemd/system/postgresql@.service.d/parvol.conf
recipe 'Under systemd'
stop_debians
recipe 'Under systemd'
has_payments 20
grep '# edited' etc/systemd/system/postgresql@.service.d/parvol.conf
[ "$(ls srv/postgresql-15-main | xargs)" = 'data lost+found' ]

step
stop_debians
systemctl stop parvol-mount@postgresql-15-main
kill $main; wait $main
finish
