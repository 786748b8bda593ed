# Causes each fault of docs/operate.md, runs the page's cure, and checks the result.
source "$(dirname "$0")/common.sh"

# A record must survive, and every chunk must answer.
mark() { qemu-io -f raw "nbd+unix:///db?socket=$1" -c 'write -P 42 0 1M'; }
check() { qemu-io -f raw "nbd+unix:///db?socket=$1" -c 'read -P 42 0 1M' -c 'read 0 512M'; }
attach() {
    parvol attach "$1" --socket "$2.sock" 2> "$2.log" &
    await test -S "$2.sock"
}
# Takes an id and a capacity.
configure_node() {
    cat > "$cluster/node-$1.toml" <<END
id = $1
listen = "127.0.0.$1:${PORT:-7205}"
host = "node-$1"
data = "node-$1"
allow_volatile_store = true
capacity = "$2"
pid_file = "node-$1.pid"
$(grep ^managers "$PARVOL_CONFIG")
END
}

dev c --nodes 4
main=$!
VOLUME=db SERVERS='node-1 node-2 node-3 node-4'
parvol volume create db --size 512M --chunk-size 64M
attach db a

step
mark a.sock
while [ ! -e enough ]; do
    fio --name=load --ioengine=nbd --uri='nbd+unix:///db?socket=a.sock' --offset=1M --io_size=4M \
        --rw=randwrite --bs=16k --iodepth=16 --rate_iops=500 --verify=crc32c >> load.log || exit
done &
load=$!

step
recipe 'Restart node by node'

step
recipe 'Shut everything down'
recipe 'Shut everything down' 2

step
stop node-2 -KILL
mv c/node-2 broken-disk
SERVER=node-2 recipe 'Replace a disk'
parvol volume verify db

step
configure_node 5 32G
SERVER=node-5 recipe 'Add a node'
await says '5 up'
parvol status --wait 1h

step
NODE=1 SERVER=node-1 recipe 'Drain a node'
NODE=1 recipe 'Drain a node' 2
SERVERS='node-2 node-3 node-4 node-5'

step
dev many --nodes 4 --disks 2
many=$!
parvol volume create logs --size 512M --chunk-size 64M
parvol status --wait 10m

step
mv many/node-10001 worn-disk
SERVER=node-1 recipe 'Servers with several disks'

step
cat >> many/node-1.toml <<END
[[disk]]
id = 20001
listen = "127.0.0.6:${PORT:-7205}"
data = "node-20001"
END
SERVER=node-1 recipe 'Servers with several disks'
await says '9 up'

step
SERVER=node-4 recipe 'Servers with several disks' 2
parvol node list
kill $many; wait $many
use c

step
touch enough; wait $load        # it has met no error so far
parvol volume list
recipe_in_background 'Take over a volume'
owner=$!
await test -S run/db.sock
check run/db.sock
await grep fenced a.log

step
parvol volume create spare --size 64M --chunk-size 64M
attach spare spare
kill -KILL $!
await says 'parvol volume detach spare'
VOLUME=spare recipe 'When an owner has died'
parvol volume delete spare --yes

step
stop node-2 -KILL; stop node-3 -KILL
await says 'stalled without a majority'
recipe 'The nodes are down, and their disks are sound'
check run/db.sock

step
kill $owner; wait $owner        # so that no owner can vouch
stop node-2 -KILL
stop node-3; start node-3
await says 'parvol node trust --without 2'
NODE=2 recipe 'A node restarted while another is down'
attach db b
check b.sock
start node-2
parvol status --wait 10m

step
stop node-2 -KILL; stop node-3 -KILL
mv c/node-2 old-disk; mv c/node-3 dead-disk; start node-2; start node-3
await says 'one of the old disks must come back'
stop node-2; mv c/node-2 new-disk; mv old-disk c/node-2
SERVER=node-2 recipe 'Two disks are gone'
check b.sock
parvol volume verify db
rm -r new-disk dead-disk

step
stop node-2 -KILL; stop node-3 -KILL
rm -r c/node-2 c/node-3; start node-2; start node-3
await says 'one of the old disks must come back'
recipe 'Two disks are gone' 2
attach db-salvaged s
qemu-io -f raw 'nbd+unix:///db-salvaged?socket=s.sock' -c 'read -P 42 0 1M'
parvol volume delete db --force --yes

step
parvol volume delete db-salvaged --force --yes
parvol volume create db --size 512M --chunk-size 64M
parvol status --wait 10m

step
attach db d
mark d.sock
stop manager; rm c/manager.redb; start manager
await says 'parvol manager recover'
stop manager
recipe 'The metadata is lost, damaged or old'
recipe 'The metadata is lost, damaged or old' 2
check d.sock

step
full() { [ "$(parvol node list | grep -c ', full')" = 3 ]; }
held() { ! parvol node list | grep 'reserve released'; }
dev small --node-capacity 272M
small=$!
VOLUME=files
parvol volume create files --size 1G --chunk-size 64M
root parvol mount files srv/files --format 2> mount.log &
mount=$!
await mountpoint -q srv/files
root chmod 777 srv/files
dd if=/dev/urandom of=srv/files/junk bs=1M count=900 &
writer=$!
await full

step
kill $writer
recipe 'If something can be deleted'
wait $writer || true
rm srv/files/junk
recipe_as_root 'If something can be deleted' 2
await held
parvol status --wait 10m

step
dd if=/dev/urandom of=srv/files/wanted bs=1M count=280 conv=fsync &
writer=$!
await full
parvol node reserve release     # a mistake, since the writer is still running and uses it up
configure_node 4 512M
SERVER=node-4 recipe 'Add a node'
added=$!
wait $writer
parvol status --wait 1h
parvol volume verify files
root umount srv/files; wait $mount
kill $added $small; wait $added $small
use c

step
for server in $SERVERS; do stop "$server"; done
stop manager; kill $main; wait $main
finish
