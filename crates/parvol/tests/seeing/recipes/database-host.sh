# A database's host with Debian's layout of PostgreSQL, for the scripts that run as root. `nobody` stands in for `postgres`.
source "$(dirname "$0")/common.sh"

export PGHOST=$PWD/run PGUSER=postgres PGDATABASE=postgres
SETTINGS=$PWD/etc/postgresql/15/main DEBIAN_DATA=$PWD/var/lib/postgresql/15/main
AS_POSTGRES='setpriv --reuid=nobody --regid=nogroup --clear-groups'
mkdir -p "$SETTINGS" etc/systemd/system "$(dirname "$DEBIAN_DATA")"
install -d -o nobody mnt/wal run/postgresql

pg() { $AS_POSTGRES "$@"; }
runuser() { if [ "$1" = -l ]; then pg sh -c "$4"; else pg "${@:4}"; fi; }
apt() { [ -e "$SETTINGS/postgresql.conf" ] || install_postgresql; }
id() { if [ "$1" = postgres ]; then command id nobody; else command id "$@"; fi; }
pg_conftool() { echo "$4 = '$5'" >> "$SETTINGS/postgresql.conf"; }
sql() { psql -XAtq -v ON_ERROR_STOP=1 -p "${2:-5432}" -c "$1"; }
gives() { [ "$(sql "${@:2}")" = "$1" ]; }

install_postgresql() {
    install -d -o nobody -m 700 "$DEBIAN_DATA"
    pg initdb -D "$DEBIAN_DATA" -U postgres --data-checksums --no-sync --wal-segsize=1
    mv "$DEBIAN_DATA"/pg_{hba,ident}.conf "$SETTINGS"
    rm "$DEBIAN_DATA/postgresql.conf"
    cat > "$SETTINGS/postgresql.conf" <<END
data_directory = '$DEBIAN_DATA'
hba_file = '$SETTINGS/pg_hba.conf'
ident_file = '$SETTINGS/pg_ident.conf'
listen_addresses = ''
unix_socket_directories = '$PGHOST'
shared_buffers = 16MB
END
}
# Debian's unit.
start_debians() { pg pg_ctl start -D "$SETTINGS" -l run/postgresql/log -t 3600; }
stop_debians() { if pg_isready; then pg pg_ctl stop -D "$SETTINGS" -t 3600; fi; }

# Adds the manual's settings for an archive.
archive_the_log() { sed -n '/^```ini/,/^```/p' "$TREE/docs/postgresql.md" | grep -v '```' | relocate >> "$SETTINGS/postgresql.conf"; }
await_archive() {
    local last
    last=$(sql 'select pg_walfile_name(pg_switch_wal())')
    is_archived() { gives 0 'select failed_count from pg_stat_archiver' || exit; [ -e "mnt/wal/$last" ]; }
    await is_archived
}

# As under systemd, a unit that runs is not started again, and one that cannot start fails the command.
is_active() { [ -e "$1.pid" ] && ! flock --nonblock "$1.pid" true; }
activate() {
    is_active "$1" && return
    launch_unit "$1"
    until grep -E 'is mounted at .* from|standing by' "$1.out"; do kill -0 $! || { cat "$1.out"; return 1; }; sleep 0.1; done
}
systemctl() {
    local unit
    case "$*" in
        daemon-reload) ;;
        'mask --now postgresql@15-main' | 'stop postgresql@15-main') stop_debians ;;
        'start postgresql@15-main') pg_isready || start_debians ;;
        'enable --now parvol-postgresql@'*) activate "$3" ;;
        'start parvol-'*) for unit in "${@:2}"; do activate "$unit" || return; done ;;
        'stop parvol-'*) for unit in "${@:2}"; do if is_active "$unit"; then stop_unit "$unit" -INT; fi; done ;;
        *) exit 1 ;;
    esac
}

start_database() { systemctl start parvol-postgresql@orders; await pg_isready; }
stop_database() { systemctl stop parvol-postgresql@orders; }
move_the_log() {
    parvol volume create orders-wal --size 1G --chunk-size 256M
    from_page postgresql recipe 'The log on a second volume' 2
    UNIT_OPTIONS="--with orders-wal=$PWD/srv/orders-wal"
}

# Runs the database `orders` with an archive, as docs/postgresql.md sets it up. It has a second volume if LOG_VOLUME is set.
set_up_orders() {
    VOLUME=orders
    parvol volume create orders --size 1G --chunk-size 256M
    from_page postgresql recipe '2. Both hosts'
    archive_the_log
    from_page postgresql recipe '3. Start it'
    if [ "$LOG_VOLUME" ]; then
        stop_database
        move_the_log
        start_database
    fi
    sql 'create table payments (id int primary key)'
}
pay() { sql "insert into payments select generate_series($1, $2)"; }
# Takes a number, and a port unless that is the live database's.
has_payments() { gives "$1" 'select count(*) from payments' "${@:2}"; }

# Takes a copy's name, and stops its database and its mounts.
stop_copy() {
    pg pg_ctl stop -D "srv/$1/data" -t 3600
    systemctl stop "parvol-mount@$1" "parvol-mount@$1-wal"
}

# Pastes a block whose first `cp -a` is interrupted halfway.
interrupted() {
    cp() {
        command cp "$@"
        [[ $1 = -a* ]] || return 0
        find "${*: -1}" -type f | sed -n '1~2p' | xargs rm
        return 130
    }
    paste_again "$@"
    unset -f cp
}
