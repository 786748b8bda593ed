//! PostgreSQL under load, with the shipped units and the kernel's NBD driver, through each kind of fault.

use std::thread;

use crate::harness::{Cluster, Signal};
use crate::kill_gateway;
use crate::machine::Guest;

/// A guest whose shell has `$version`, `$volume` and `$unit`, and `pg` to run a program as the database's user.
struct Host(Guest);

impl Host {
    fn boot(cluster: &Cluster, machine_id: u128) -> Self {
        let mut guest = Guest::boot_systemd_as(cluster, machine_id);
        guest.run(
            "version=$(ls /etc/postgresql); volume=postgresql-$version-main; unit=postgresql@$version-main",
        );
        guest.run(r#"pg() { setpriv --reuid postgres /usr/lib/postgresql/$version/bin/"$@"; }"#);
        guest.run("pg_conftool set data_directory /srv/$volume/data && pg_conftool set listen_addresses '*'");
        Self(guest)
    }

    /// pgbench moves money, and another client commits numbered receipts and notes each that is confirmed.
    fn start_load(&mut self) {
        self.0.run("pg pgbench --no-vacuum --client 4 --time 3600 >/tmp/pgbench 2>&1 & bank=$!");
        self.0.run(
            ": >/tmp/receipts; seq $(pg psql -Atc 'select count(*) + 1 from receipts') inf | \
             sed 's/.*/insert into receipts values (&) returning id;/' | \
             pg psql -qAt -v ON_ERROR_STOP=1 >>/tmp/receipts 2>/tmp/psql &",
        );
        self.assert_commits();
    }

    #[track_caller]
    fn assert_commits(&mut self) {
        self.0.run("wanted=$(($(wc -l </tmp/receipts) + 20))");
        self.0.await_that("[ $(wc -l </tmp/receipts) -ge $wanted ]");
        self.0.run("kill -0 $bank && ! grep -i 'error\\|abort' /tmp/pgbench && ! dmesg | grep 'I/O error'");
    }

    fn last_receipt(&mut self) -> u64 {
        self.0.run("tail -n 1 /tmp/receipts").parse().unwrap()
    }

    #[track_caller]
    fn assert_is_whole(&mut self, last_receipt: u64) {
        let mut query = |sql: &str| self.0.run(&format!("pg psql -Atc '{sql}'"));
        let kept = query(&format!("select count(*) from receipts where id <= {last_receipt}"));
        assert_eq!(kept, last_receipt.to_string());
        let moved = query("select sum(delta) from pgbench_history");
        for (column, table) in [("abalance", "accounts"), ("bbalance", "branches"), ("tbalance", "tellers")] {
            assert_eq!(query(&format!("select sum({column}) from pgbench_{table}")), moved);
        }
        self.0.run("pg pg_amcheck --install-missing --heapallindexed --schema public postgres");
    }
}

#[test]
fn no_commit_is_lost_to_dead_nodes_and_gateways_a_resize_a_power_cut_or_a_takeover() {
    let mut cluster = Cluster::start("");
    let mut host = Host::boot(&cluster, 1);
    let volume = host.0.run("echo $volume");
    cluster.run(&format!("volume create {volume} --size 512M --chunk-size 128M"));
    host.0.run("systemctl start parvol-mount@$volume && grep \"^/dev/nbd0 /srv/$volume\" /proc/mounts");
    host.0.run("cp -a /var/lib/postgresql/$version/main /srv/$volume/data && sync && systemctl start $unit");
    host.0.run("pg pgbench --initialize --init-steps dtGp && pg psql -c 'create table receipts (id int primary key)'");
    host.0.run("pg psql -c checkpoint");
    host.start_load();

    let node = format!("node-{}", cluster.first_leader(&volume));
    cluster.signal(&node, Signal::KILL);
    host.assert_commits();
    cluster.restart(&node);
    cluster.wait_healthy();

    for _ in 0..3 {
        kill_gateway(&cluster, &mut host.0, &volume);
        host.assert_commits();
    }
    host.0.run("systemctl reload parvol-mount@$volume");
    // The first came with the database's cgroup.
    host.0.await_that("[ $(journalctl -u parvol-mount@$volume | grep -c 'is the gateway now') = 5 ]");
    host.assert_commits();

    cluster.run(&format!("volume resize {volume} --size 1G"));
    host.0.await_that("[ $(($(stat -fc '%b * %S' /srv/$volume) >> 20)) -gt 900 ]");
    host.assert_commits();

    let confirmed = host.last_receipt();
    drop(host);
    let (mut host, mut successor) = thread::scope(|scope| {
        let successor = scope.spawn(|| Host::boot(&cluster, 2));
        (Host::boot(&cluster, 1), successor.join().unwrap())
    });
    successor.0.fail("systemctl start $unit");
    successor.0.await_that("journalctl | grep -q 'not an attachment of this host'");
    host.0.run("systemctl start $unit");
    host.assert_is_whole(confirmed);
    host.start_load();

    successor
        .0
        .run("parvol mount $volume /srv/$volume --force --config /etc/parvol/$volume.toml >/tmp/log 2>&1 &");
    successor.0.await_that("grep -q 'is mounted' /tmp/log");
    successor.0.run("pg_ctlcluster --skip-systemctl-redirect $version main start");
    host.0.await_that("systemctl is-active $unit | grep -qxE 'inactive|failed'");
    successor.assert_is_whole(host.last_receipt());
    successor.0.run("pg_ctlcluster --skip-systemctl-redirect $version main stop && kill $! && wait $!");
    cluster.run(&format!("volume verify {volume}"));
}
