# Pastes again those blocks of other pages that make or remove something which cannot be replaced.
source "$(dirname "$0")/common.sh"

dev c
main=$!
parvol() { if [ "$1" = mount ]; then root parvol "$@" -- sh -c "$command"; else command parvol "$@"; fi; }
root() { if [ "$(id -u)" = 0 ]; then env "$@"; else sudo env PATH="$PATH" PARVOL_CONFIG="$PARVOL_CONFIG" "$@"; fi; }
command='echo precious > srv/db/file' from_page encryption recipe 'Make one'
command='cat srv/db/file' from_page encryption paste_again 'Make one' > read
grep precious read
[ "$(stat -c %a db.key)" = 600 ]

step
systemctl() { :; }
mkdir -p etc/default var/lib/etcd/default
touch etc/default/etcd
from_page deploy recipe '3. etcd'
[ ! -e var/lib/etcd/default ]
from_page deploy read_block '3. etcd' 2
echo "$code" > etc/default/etcd
mkdir var/lib/etcd/default
from_page deploy refused '3. etcd'
[ -e var/lib/etcd/default ]

step
from_page deploy recipe '2. Credentials'
find ca etcd-ca -name '*key*' -type f | xargs sha256sum > keys
from_page deploy paste_again '2. Credentials'
sha256sum --check keys

kill $main; wait $main
touch passed
