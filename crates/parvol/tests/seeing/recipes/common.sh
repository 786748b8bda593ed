# Runs the shell blocks of the page that has the calling script's name, in the current directory.
#
# A block runs as it is written, except that the paths in `relocate` lead to directories here. `ssh` and `systemctl`
# are functions that act on local processes. The script ends with `finish`, which fails if it has left a block out.

set -eux
TREE=$(realpath "$(dirname "$0")/../../../../..")
PAGE=$TREE/docs/$(basename "$0" .sh).md
mkdir -m 777 srv run
mkdir ran ran-elsewhere

# Begins a step. The test gives each the same time.
steps=0
step() { touch "step-$((steps++))"; }

await() { until "$@"; do sleep 0.2; done; }
says() { parvol status | grep "$1"; }
root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo env PATH="$PATH:/usr/sbin:/sbin" PARVOL_CONFIG="$PARVOL_CONFIG" "$@"; fi
}

# Makes the cluster in this directory the one that commands and units belong to.
use() { cluster=$1; export PARVOL_CONFIG=$PWD/$1/client.toml; }

# Starts a cluster in a directory and uses it. `$!` is its process.
dev() {
    parvol dev --dir "$@" > "$1.log" 2>&1 &
    use "$1"
    await test -e "$PARVOL_CONFIG"
}

relocate() {
    sed -E "s#/etc/parvol/#$cluster/#g; s#/run/#run/#g; s#/usr/bin/parvol#parvol#; s#/usr/share/parvol/#$TREE/deploy/#g
            s#/usr/lib/postgresql/15/bin/##g; s#/(srv|mnt|var/lib|etc/(default|postgresql|systemd))\\b#$PWD&#g"
}

# Prints each line of each shell block after "HEADING N: ", where N counts the blocks under that heading.
blocks() {
    awk '/^```/ { fenced = !fenced; shell = $0 == "```sh"; number += shell; next }
         shell { print heading " " number ": " $0 }
         !fenced && sub(/^#+ /, "") { heading = $0; number = 0 }' "$PAGE"
}

# Sets `code` to the block under a heading: the first, or the one with the number given.
read_block() {
    local name="$1 ${2:-1}"
    code=$(blocks | sed -n "s/^$name: //p" | relocate)
    [ -n "$code" ]
    touch "${RAN:-ran}/$name"
}

recipe() { read_block "$@"; eval "$code"; }
# Pastes a block as a terminal does, which goes on after a line that fails. What it has done is the caller's to check.
paste_again() { read_block "$@"; (set +e; eval "$code") || true; }
# Pastes a block that must fail.
refused() { read_block "$@"; if (set +e; eval "$code"); then exit 1; fi; }
twice() { recipe "$@"; paste_again "$@"; }
# Runs one of the above on a block of another page.
from_page() { PAGE=$TREE/docs/$1.md RAN=ran-elsewhere "${@:2}"; }
recipe_as_root() { read_block "$@"; root env VOLUME="$VOLUME" bash -euxc "$code"; }
# For a block whose last line stays in the foreground. `$!` is that process.
recipe_in_background() { read_block "$@"; eval "$(sed '$s/^/exec /' <<< "$code")" & }

finish() {
    diff <(blocks | cut -d: -f1 | sort -u) <(ls ran | sort)
    touch passed
}

# These take a role of the cluster, such as node-1 or manager.
start() { parvol "${1%-*}" run --config "$cluster/$1.toml" >> "$cluster/$1.log" 2>&1 & }
stop() { kill "${2:--TERM}" "$(cat "$cluster/$1.pid")" && flock "$cluster/$1.pid" true; }
is_stopped() { flock --nonblock "$cluster/$1.pid" true; }

# These take an instance of a shipped unit, such as parvol-mount@db, and run that unit's own command.
launch_unit() {
    local file=$TREE/deploy/${1%@*}@.service volume=${1#*@} command OPTIONS
    OPTIONS=$(sed -n 's/^Environment=OPTIONS=//p' "$file")
    [[ $1 != parvol-postgresql@* ]] || OPTIONS=${UNIT_OPTIONS-}
    command=$(sed -z 's/\\\n//g' "$file" | sed -n "s/%i/$volume/g; s/\${VERSION}/15/g; s/\${CLUSTER}/main/g; s/^ExecStart=//p" | relocate)
    # This machine may have no user `postgres`.
    command=${command/choom*--init-groups/${AS_POSTGRES-}}
    cp "$PARVOL_CONFIG" "$cluster/$volume.toml"
    mkdir -p "run/parvol-$volume"
    [[ $1 = parvol-attach@* ]] || command="root $command"
    : > "$1.out"
    eval "${command/ --config / --pid-file $1.pid --config }" >> "$1.out" 2>&1 &
}
start_unit() { launch_unit "$1"; await grep -E 'is mounted|nbd\+unix' "$1.out"; }
stop_unit() { root kill "${2:--TERM}" "$(root cat "$1.pid")" && root flock "$1.pid" true; }

ssh() { machine=$1 "${@:2}"; }
runuser() { "${@:4}"; }
# It exits if it fails, because `set -e` does not hold within a block's `&&` or `||`.
systemctl() {
    case "$*" in
        'start parvol-node' | 'enable --now parvol-node') if is_stopped "$machine"; then start "$machine"; fi ;;
        'stop parvol-node') stop "$machine" ;;
        'restart parvol-node') stop "$machine" && start "$machine" ;;
        'reload parvol-node') kill -HUP "$(cat "$cluster/$machine.pid")" ;;
        'start parvol-manager') start manager ;;
        'restart parvol-manager') stop "$machine" && start "$machine" ;;
        'reload parvol-mount@* parvol-postgresql@* parvol-mariadb@*') root kill -USR1 $(root cat parvol-mount@*.pid) ;;
        'enable --now '*@*) start_unit "$3" ;;
        'stop '*@*) stop_unit "$2" ;;
        'mask '*@* | 'unmask '*@*) ;;
        *) false ;;
    esac || exit
}
