# Does each job of docs/volumes.md, and checks that the data comes through.
source "$(dirname "$0")/common.sh"

dev c
main=$!
VOLUME=db
parvol volume create db --size 128M --chunk-size 64M
recipe 'Mount at boot'
echo precious | root dd of=srv/db/file conv=fsync

# The file system's own growth needs a capability that containers lack, so tests/guest checks that.
step
SIZE=+64M recipe 'Grow a volume'
has_grown() { [ "$(root blockdev --getsize64 "$(findmnt -no SOURCE srv/db)")" = $((192 << 20)) ]; }
await has_grown

step
echo unsynced | root dd of=srv/db/last
OLD=one NEW=two recipe 'Move a database to another host'
grep unsynced srv/db/last

step
stop_unit parvol-mount@db -KILL
# The sentinel uses it until it has shut it down.
until error=$(root env LC_ALL=C umount srv/db 2>&1); do [[ $error == *'target is busy'* ]]; sleep 0.2; done
root rmdir srv/db               # so that the next mount makes it, and can free the copies in other tests' mount namespaces
await says 'parvol volume detach db'
NEW=one recipe 'Move a database to another host' 2
NEW=two refused 'Move a database to another host' 2
grep precious srv/db/file

step
IMAGE=db.qcow2
recipe_in_background 'Export an image'
await test -S export.sock
echo earlier > earlier.qcow2
IMAGE=earlier.qcow2 refused 'Export an image' 2
grep -x earlier earlier.qcow2
twice 'Export an image' 2
wait $! || true
stop_unit parvol-mount@db

step
VOLUME=copy SIZE=192M
recipe_in_background 'Import an image'
await test -S import.sock
recipe 'Import an image' 2
[ "$(nbdinfo --map --totals 'nbd+unix:///?socket=import.sock' | awk '/data/ { print $1 }')" -lt $((32 << 20)) ]
kill $!; wait $!
refused 'Import an image'
refused 'Import an image' 2
start_unit parvol-mount@copy
grep precious srv/copy/file
stop_unit parvol-mount@copy

# QEMU's monitor stands in for a guest. Each write is issued while there is no gateway.
step
recipe "A virtual machine's disk"
mkfifo monitor.in
touch monitor.out
VM_OPTIONS='-nodefaults -display none -S -monitor pipe:monitor'
recipe_in_background "A virtual machine's disk" 2 > qemu.log 2>&1
qemu=$!
guest() { echo "qemu-io disk \"$1\"" > monitor.in; }
# QEMU prompts once at its start, and again after each command.
has_done() { [ "$(grep -c '^(qemu)' monitor.out)" -gt "$1" ]; }
guest 'write -P 1 1M 1M'
await has_done 1
number=1
for signal in -TERM -KILL; do
    stop_unit parvol-attach@copy $signal
    guest "write -P $((++number)) ${number}M 1M"
    start_unit parvol-attach@copy
    await has_done $number
done
echo quit > monitor.in
wait $qemu
qemu-io -f raw 'nbd+unix:///?socket=run/parvol-copy/nbd.sock' -c 'read -P 1 1M 1M' -c 'read -P 2 2M 1M' -c 'read -P 3 3M 1M'

step
stop_unit parvol-attach@copy
kill $main; wait $main
finish
