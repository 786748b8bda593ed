# Runs the steps of docs/upgrading.md under a mount. Both versions are this program; testing/databases has two real ones.
source "$(dirname "$0")/common.sh"

dev c
PACKAGE=parvol.deb MANAGERS=manager SERVERS='node-1 node-2 node-3' HOSTS=host
dpkg() { [ "$*" = "--install $PACKAGE" ] && echo "$machine" >> installed; }
processes() { cat c/{manager,node-?}.pid && parvol volume show db --json | grep -oP '"gateway_pid": \K\d+'; }
are_all_new() { processes > after && ! grep -xFf before after; }

parvol volume create db --size 128M --chunk-size 64M
start_unit parvol-mount@db
echo precious | root dd of=srv/db/file conv=fsync
await processes
processes > before

for block in 1 2 3; do
    step
    recipe 'Replace the programs' $block
done
[ "$(xargs < installed)" = "$MANAGERS $SERVERS $HOSTS" ]
await are_all_new

step
recipe 'Raise the level'
root dd if=srv/db/file iflag=direct bs=4096 | grep precious
stop_unit parvol-mount@db
finish
