//! A cluster that is installed from the Debian package and deployed as docs/deploy.md says, all in one guest.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use crate::harness::{Cluster, PARVOL, succeed};
use crate::machine::Guest;

const CLIENT: &str = r#"managers = ["10.0.2.15:7100"]"#;
const DISK: &str = "/dev/disk/by-id/virtio-spare";

/// Boots a guest that has a blank disk, and the package in place of the files that other tests use.
fn boot(cluster: &Cluster) -> Guest {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/package");
    succeed(Command::new(script).arg(PARVOL).arg(cluster.path("package")).arg("--fast"));
    let package = fs::read_dir(cluster.path("package")).unwrap().next().unwrap().unwrap().path();
    File::create(cluster.path("spare")).unwrap().set_len(160 << 20).unwrap();
    let mut guest =
        Guest::boot_systemd_with(cluster, 1, &[("package", &package), ("spare", &cluster.path("spare"))]);
    guest.run("rm -r /usr/bin/parvol /etc/parvol /etc/systemd/system/parvol-*.service && udevadm settle");
    let bytes = package.metadata().unwrap().len();
    guest.run(&format!("head -c {bytes} /dev/disk/by-id/virtio-package >/parvol.deb"));
    guest
}

fn write(guest: &mut Guest, name: &str, lines: &[&str]) {
    guest.run(&format!("printf '%s\\n' '{}' >/etc/parvol/{name}.toml", lines.join("' '")));
}

/// Three servers, each with another kind of disk. Two run from copies of the unit, in place of other machines.
fn configure(guest: &mut Guest) {
    guest.run("cd /etc/parvol && export PARVOL_AUTHORITY=/root/ca PARVOL_CONFIG=$PWD/admin.toml");
    guest.run("parvol tls init /root/ca && parvol tls issue admin --out admin-tls");
    guest.run("parvol tls issue manager --out manager-tls && parvol tls issue node 1 2 3 --out node-tls");
    guest.run("mkdir -p /mnt/parvol/2 && chown -R parvol manager-tls node-tls /mnt/parvol/2");
    write(guest, "admin", &[CLIENT, r#"credential = "admin-tls""#]);
    let manager = [
        r#"listen = "10.0.2.15:7100""#,
        r#"credential = "manager-tls""#,
        r#"metadata = "/var/lib/parvol-manager/metadata""#,
        "allow_shared_hosts = true",
    ];
    write(guest, "manager", &manager);
    for (id, (name, data)) in
        (1..).zip([("node", "/var/lib/parvol"), ("node2", "/mnt/parvol/2"), ("node3", DISK)])
    {
        let disk = format!(r#"disk = [{{ id = {id}, listen = "10.0.2.15:720{id}", data = "{data}" }}]"#);
        write(guest, name, &[CLIENT, r#"credential = "node-tls""#, r#"capacity = "100M""#, &disk]);
    }
    guest.run(
        "for name in node2 node3; do sed s/node.toml/$name.toml/ /usr/lib/systemd/system/parvol-node.service \
         >/etc/systemd/system/parvol-$name.service; done",
    );
}

#[test]
fn a_cluster_runs_from_the_package_and_keeps_its_data_through_a_purge() {
    let cluster = Cluster::start("");
    boot(&cluster).installing(install_and_purge);
}

fn install_and_purge(guest: &mut Guest) {
    guest.run("dpkg -i /parvol.deb");
    guest.run("ls /usr/share/doc/parvol/docs/{deploy,internals/protocol}.md");
    guest.run("dpkg -s parvol | grep '^Depends:' | grep libc6 | grep psmisc");
    guest.run("zgrep -qF '+500G' /usr/share/man/man1/parvol-volume-resize.1.gz");
    guest.run("source /usr/share/bash-completion/completions/parvol && complete -p parvol");
    guest.run("grep -q ParvolNodeDown /usr/share/parvol/alerts.yml");
    guest.run("ls /usr/share/parvol/{mariadb,postgresql@}.service.d/parvol.conf");
    guest.fail("systemctl is-active --quiet parvol-node parvol-manager");

    configure(guest);
    guest.run("touch disks/spare && udevadm trigger --subsystem-match=block --settle");
    assert_eq!(guest.run(&format!("stat -Lc %U {DISK} /dev/vda")), "parvol\nroot");
    guest.run("parvol node format --config node3.toml");
    guest.run("systemctl enable --now parvol-manager parvol-node{,2,3}");
    guest.await_that("parvol status | grep -q '3 up'");
    guest.run("udevadm trigger --subsystem-match=block && udevadm settle --timeout 60");
    guest.run("systemctl reload parvol-node");
    guest.await_that("journalctl -u parvol-node | grep -q reloaded");

    guest.run("parvol volume create db --size 64M && parvol tls issue client db --out db-tls");
    write(guest, "db", &[CLIENT, r#"credential = "db-tls""#]);
    guest.run("systemctl start parvol-mount@db && echo kept >/srv/db/file");

    let processes = "systemctl show --value -p MainPID parvol-manager parvol-node parvol-mount@db";
    let before = guest.run(processes);
    guest.run("dpkg -i /parvol.deb");
    assert!(guest.fail("dpkg -r parvol").contains("parvol-mount@db"));
    assert_eq!(guest.run(processes), before);

    guest.run(
        "systemctl stop parvol-mount@db && systemctl stop parvol-node{,2,3} parvol-manager && dpkg -P parvol",
    );
    guest.run("dpkg -i /parvol.deb && systemctl start parvol-manager parvol-node{,2,3} parvol-mount@db");
    assert_eq!(guest.run("cat /srv/db/file"), "kept");
}
