//! The units in deploy/, with Debian's own for PostgreSQL and MariaDB, under systemd.

use crate::harness::{Cluster, Signal, wait_until};
use crate::machine::Guest;

struct Database {
    unit: String,
    volume: String,
    /// Where the package made its first data directory.
    local_data: String,
    /// Shell that makes `$data` the data directory.
    configure: String,
    /// Shell that runs the SQL which follows it.
    client: &'static str,
    process: &'static str,
    /// The shipped unit that runs it with `--standby`.
    standby_unit: &'static str,
}

fn signal_all(cluster: &Cluster, signal: Signal) {
    ["manager", "node-1", "node-2", "node-3"].iter().for_each(|name| cluster.signal(name, signal));
}

/// Bug 2662. Restarts a unit in an outage, which must not let its processes run. `log` prints the mount's log.
fn restart_while_frozen(cluster: &Cluster, guest: &mut Guest, unit: &str, log: &str) {
    guest.run(&format!(
        "group=/sys/fs/cgroup$(systemctl show --value -p ControlGroup {unit}); rm -f /run/ran"
    ));
    signal_all(cluster, Signal::STOP);
    guest.await_that(&format!("{log} | grep -E 'are frozen|users go on' | tail -n 1 | grep -q frozen"));
    guest.run(r#"(trap '' TERM; echo 0 >$group/cgroup.procs; : >/run/ran) & witness=$!"#);
    guest.await_that("grep -qx $witness $group/cgroup.procs");
    guest.run(&format!("systemctl restart --no-block {unit}"));
    guest.await_that(&format!("systemctl is-active {unit} | grep -qx deactivating"));
    guest.fail("ls /run/ran");
    signal_all(cluster, Signal::CONT);
    guest.run(&format!("wait $witness; systemctl start {unit}"));
}

/// Moves the database to a volume, and takes it through a slow start, an outage, a stop, a takeover, a crash and a shutdown.
fn exercise(cluster: &Cluster, mut guest: Guest, database: &Database) {
    let Database { unit, volume, local_data, configure, client, process, standby_unit } = database;
    let mount = format!("parvol-mount@{volume}");
    let is_released = || cluster.json(&format!("volume show {volume}"))["owner"].is_null();
    let balance = format!("{client} 'select balance from account'");
    let has_stopped = format!("systemctl is-active {unit} | grep -qxE 'inactive|failed'");
    let find_process = format!("grep -sx {process} /proc/[0-9]*/comm | grep .");
    cluster.run(&format!("volume create {volume} --size 1G"));

    guest.run(&format!("data=/srv/{volume}/data; systemctl start {mount} && mountpoint /srv/{volume}"));
    guest.run(&format!("cp -a {local_data} $data"));
    guest.fail(&format!("systemctl start {unit}"));
    guest.await_that("journalctl | grep -q ') is not on the volume'");
    guest.run(&format!("{configure} && systemctl stop {mount}"));

    cluster.signal("manager", Signal::STOP);
    guest.run(&format!("systemctl start --no-block {unit}"));
    guest.await_that(&format!("journalctl -u {mount} | grep -q 'the attachment waits'"));
    guest.run(&format!("systemctl list-jobs {unit}.service | grep waiting"));
    guest.fail(&find_process);
    cluster.signal("manager", Signal::CONT);
    guest.run(&format!("systemctl start {unit}"));
    guest.run(&format!("{client} 'create table account as select 100 as balance'"));

    let owner = || cluster.json(&format!("volume show {volume}"))["owner"].to_string();
    wait_until("the drop-in has given the mount its cgroup", || owner().contains("with a cgroup"));
    let freeze = format!("/sys/fs/cgroup$(systemctl show --value -p ControlGroup {unit})/cgroup.freeze");
    signal_all(cluster, Signal::STOP);
    guest.await_that(&format!("grep -q 1 {freeze}"));
    signal_all(cluster, Signal::CONT);
    assert_eq!(guest.run(&balance), "100");
    // systemd makes the cgroup anew.
    guest.run(&format!("systemctl restart {unit} && {balance}"));
    restart_while_frozen(cluster, &mut guest, unit, &format!("journalctl -u {mount}"));
    assert_eq!(guest.run(&balance), "100");

    // The mount would wait for ever if the database were not stopped first.
    guest.run(&format!("systemctl stop {mount}"));
    assert_eq!(guest.fail(&format!("systemctl is-active {unit} {mount}")), "inactive\ninactive");
    assert!(is_released());

    // Bug 2648.
    guest.run(&format!(
        "program=$(ls /usr/sbin/{process} /usr/lib/*/*/bin/{process} 2>/dev/null); mv $program /away"
    ));
    guest.fail(&format!("systemctl start {standby_unit}@{volume}"));
    guest.run(&format!("systemctl stop {standby_unit}@{volume} && mv /away $program"));

    // The unit for standby hosts runs the same data.
    guest.run(&format!("systemctl start {standby_unit}@{volume}"));
    guest.await_that(&format!("{balance} | grep -qx 100"));
    guest.run(&format!("systemctl stop {standby_unit}@{volume}"));
    assert_eq!(guest.run(&format!("systemctl show --value -p Result {standby_unit}@{volume}")), "success");
    assert!(is_released());

    // This shell keeps the mount from ending, and the database must stop all the same.
    assert_eq!(guest.run(&format!("systemctl start {unit} && cd /srv/{volume} && {balance}")), "100");
    wait_until("the drop-in has given the mount its cgroup", || owner().contains("with a cgroup"));
    let mut successor = cluster.attach(volume, "--force");
    guest.await_that(&has_stopped);
    guest.fail(&find_process);
    guest.await_that(&format!("cd / && systemctl is-failed --quiet {mount}"));
    guest.fail(&format!("systemctl start {unit}"));
    successor.process.stop();

    assert_eq!(guest.run(&format!("systemctl start {unit} && {balance}")), "100");
    guest.run(&format!("kill -KILL $(systemctl show --value -p MainPID {mount})"));
    guest.await_that(&has_stopped);
    guest.fail(&find_process);
    // Whatever has killed the database may still have the file system open.
    guest.unmount_once_idle(&format!("/srv/{volume}"));

    assert_eq!(guest.run(&format!("systemctl start {unit} && {balance}")), "100");
    guest.power_off();
    assert!(is_released());
}

#[test]
fn postgresql_runs_only_while_its_volume_is_mounted() {
    let cluster = Cluster::start("");
    let mut guest = Guest::boot_systemd(&cluster);
    let version = guest.run("ls /etc/postgresql");
    let database = Database {
        unit: format!("postgresql@{version}-main"),
        volume: format!("postgresql-{version}-main"),
        local_data: format!("/var/lib/postgresql/{version}/main"),
        configure: "pg_conftool set data_directory $data && pg_conftool set listen_addresses '*'".into(),
        client: "setpriv --reuid postgres psql -Atc",
        process: "postgres",
        standby_unit: "parvol-postgresql",
    };
    exercise(&cluster, guest, &database);
}

#[test]
fn mariadb_runs_only_while_its_volume_is_mounted() {
    let cluster = Cluster::start("");
    let database = Database {
        unit: "mariadb".into(),
        volume: "mariadb".into(),
        local_data: "/var/lib/mysql".into(),
        configure: r"printf '[mariadbd]\ndatadir = %s\n' $data >/etc/mysql/mariadb.conf.d/90-parvol.cnf"
            .into(),
        client: "mariadb mysql -NBe",
        process: "mariadbd",
        standby_unit: "parvol-mariadb",
    };
    exercise(&cluster, Guest::boot_systemd(&cluster), &database);
}

/// As the CSI driver's holder is. Without the host's PID namespace it could not reach systemd's mounts.
#[test]
fn systemd_thaws_no_unit_of_a_mount_in_a_container() {
    let cluster = crate::cluster();
    let mut guest = Guest::boot_systemd(&cluster);
    guest.run("systemd-run --unit db --slice pod sleep infinity");
    let mount = "parvol mount db /mnt --format --config /etc/parvol/db.toml --cgroup /pod.slice";
    let refusal = guest.fail(&format!("unshare --pid --fork --mount-proc {mount}"));
    assert!(refusal.contains("cannot keep systemd from thawing"), "{refusal}");
    guest.run(&format!("unshare --mount {mount} >/tmp/log 2>&1 & mount=$!"));
    guest.await_that("grep -q 'is mounted' /tmp/log");
    restart_while_frozen(&cluster, &mut guest, "db", "cat /tmp/log");
    guest.run("kill $mount && wait $mount");
    guest.fail("grep pod.slice /proc/1/mounts");
}

#[test]
fn an_attachment_has_started_when_its_socket_accepts() {
    let cluster = crate::cluster();
    let mut guest = Guest::boot_systemd(&cluster);
    let size = "nbdinfo --size 'nbd+unix:///db?socket=/run/parvol-db/nbd.sock'";
    assert_eq!(guest.run(&format!("systemctl start parvol-attach@db && {size}")), (256 << 20).to_string());
    guest.run("systemctl stop parvol-attach@db");
    assert!(cluster.json("volume show db")["owner"].is_null());
}

#[test]
fn the_units_do_what_the_page_on_volumes_says() {
    let cluster = crate::cluster();
    let mut guest = Guest::boot_systemd(&cluster);
    let page = include_str!("../../../../docs/volumes.md");
    let drop_in = page.split("```ini\n").nth(1).unwrap().split("```").next().unwrap();
    let drop_in = drop_in.replace("libvirt-qemu", "nobody").replace('\n', "\\n");
    guest
        .run("unit=parvol-attach@db; dir=/etc/systemd/system/$unit.service.d; chmod a+r /etc/parvol/db.toml");
    guest.run(&format!(
        "mkdir $dir && printf '{drop_in}' >$dir/override.conf && systemctl enable --now $unit"
    ));
    let connect = "runuser -u nobody -- nbdinfo --size 'nbd+unix:///db?socket=/run/parvol-db/nbd.sock'";
    guest.run(connect);
    guest.run("systemctl kill --signal=KILL $unit");
    guest.await_that(&format!("systemctl show -p NRestarts $unit | grep -q =1 && {connect}"));

    let mut successor = cluster.attach("db", "--force");
    guest.await_that("systemctl is-failed --quiet $unit");
    assert_eq!(guest.run("systemctl show --value -p NRestarts $unit"), "1");
    successor.process.stop();

    guest.run("systemctl disable $unit && systemctl enable parvol-mount@db");
    guest.run("systemctl start --no-block multi-user.target");
    guest.await_that("mountpoint -q /srv/db");
    guest.run("systemctl stop parvol-mount@db && systemctl mask parvol-mount@db");
    guest.fail("systemctl start parvol-mount@db");
}
