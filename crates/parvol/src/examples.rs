//! The examples at the foot of each command's help.

use clap::Command;

/// Each command by its words, and lines that a shell can run.
const EXAMPLES: &[(&str, &[&str])] = &[
    (
        "",
        &[
            "parvol dev --dir demo &",
            "export PARVOL_CONFIG=demo/client.toml",
            "parvol volume create db --size 2T",
            "parvol attach db --socket db.sock &",
            "nbdinfo 'nbd+unix:///db?socket=db.sock'",
            "parvol status",
        ],
    ),
    (
        "dev",
        &["parvol dev --dir demo --attach db", "parvol dev --dir large --nodes 12 --disks 2 --racks 3 --tls"],
    ),
    (
        "status",
        &["parvol status", "parvol status --wait 10m", "parvol status --check", "parvol status --json"],
    ),
    (
        "events",
        &[
            "parvol events",
            "parvol events --kind delete --subject db",
            "parvol events --after 0 --limit 0 --json",
        ],
    ),
    ("cluster versions", &["parvol cluster versions"]),
    ("cluster upgrade", &["parvol cluster upgrade", "parvol cluster upgrade --json"]),
    ("cluster events", &["parvol cluster events --kind upgrade"]),
    ("top", &["parvol top", "parvol top --once"]),
    (
        "volume create",
        &[
            "parvol volume create db --size 2T",
            "parvol volume create small --size 1G --chunk-size 64M",
            "openssl rand -hex 32 > db.key",
            "parvol volume create db --size 2T --encrypt --key-file db.key",
        ],
    ),
    ("volume list", &["parvol volume list --json"]),
    ("volume show", &["parvol volume show db"]),
    ("volume resize", &["parvol volume resize db --size 3T", "parvol volume resize db --size +500G"]),
    ("volume set", &["parvol volume set db --iops 20000 --bandwidth 200M", "parvol volume set db --iops 0"]),
    ("volume rekey", &["parvol volume rekey db --key-file old.key --new-key-file new.key"]),
    ("volume verify", &["parvol volume verify db"]),
    (
        "volume rollback",
        &[
            "parvol volume rollback db@monday",
            "parvol volume rollback db@monday wal@monday --delete-later-snapshots --yes",
        ],
    ),
    ("volume assign", &["parvol volume assign db host-a"]),
    ("volume unassign", &["parvol volume unassign db host-a"]),
    ("volume rename", &["parvol volume rename restored db"]),
    (
        "volume clone",
        &[
            "parvol volume clone db@monday staging",
            "parvol volume clone db@monday encrypted --encrypt --key-file db.key",
        ],
    ),
    (
        "backup create",
        &[
            "parvol backup create db@monday --to s3://backups/parvol",
            "parvol backup create db@monday --to file:///mnt/backups --bandwidth 100M",
        ],
    ),
    ("backup restore", &["parvol backup restore db@monday db --from s3://backups/parvol"]),
    ("backup list", &["parvol backup list --from s3://backups/parvol"]),
    ("backup verify", &["parvol backup verify db@monday --from s3://backups/parvol"]),
    ("backup prune", &["parvol backup prune db --keep 7 --from s3://backups/parvol --yes"]),
    ("backup delete", &["parvol backup delete db@monday --from s3://backups/parvol --yes"]),
    ("volume salvage", &["parvol volume salvage db db-salvaged --yes"]),
    (
        "node maintenance",
        &["parvol node maintenance --host s4 --for 2h", "parvol node maintenance --host s4 --for 0"],
    ),
    ("manager forget", &["parvol manager forget 10.0.0.3:7100"]),
    ("volume move", &["parvol volume move db", "parvol volume move db --to host-b"]),
    ("volume detach", &["parvol volume detach db"]),
    ("volume delete", &["parvol volume delete db", "parvol volume delete db --force --yes"]),
    ("snapshot create", &["parvol snapshot create db@monday", "parvol snapshot create db@monday wal@monday"]),
    ("snapshot list", &["parvol snapshot list", "parvol snapshot list db --json"]),
    ("snapshot delete", &["parvol snapshot delete db@monday --yes"]),
    (
        "attach",
        &[
            "parvol attach db --socket /run/db.sock",
            "parvol attach scratch --socket /run/scratch.sock --shared",
            "parvol attach db --socket /run/db-reader.sock --read-only",
            "parvol attach db@monday --socket /run/monday.sock",
            "parvol attach db --listen 127.0.0.1:10809 --force --metrics 127.0.0.1:7300",
        ],
    ),
    (
        "mount",
        &[
            "parvol mount db /var/lib/db --format",
            "parvol mount db /srv/db -- setpriv --reuid postgres --regid postgres --init-groups postgres -D /srv/db/data",
            "parvol mount db /var/lib/db --cgroup /sys/fs/cgroup/db --force",
            "parvol mount db /var/lib/db --force --host-is-off",
            "parvol mount db /srv/db --standby --with wal=/srv/wal -- ./run-database",
            "parvol mount db@monday /mnt/monday",
        ],
    ),
    ("cgroup remove", &["parvol cgroup remove /srv/db /sys/fs/cgroup/db"]),
    ("cgroup add", &["parvol cgroup add /srv/db /sys/fs/cgroup/db", "parvol cgroup add /srv/db --own"]),
    ("node run", &["parvol node run --config node-7.toml"]),
    (
        "node format",
        &["parvol node format --config node-7.toml", "parvol node format 7 --config node-7.toml --force"],
    ),
    ("node list", &["parvol node list"]),
    ("node ok-to-stop", &["parvol node ok-to-stop 7 8", "parvol node ok-to-stop --host storage3"]),
    ("node drain", &["parvol node drain 7", "parvol node drain --host storage3 --no-wait"]),
    ("node remove", &["parvol node remove 7"]),
    ("node resume", &["parvol node resume 7"]),
    ("node reserve release", &["parvol node reserve release", "parvol node reserve release 2 3"]),
    ("node reserve hold", &["parvol node reserve hold"]),
    ("node trust", &["parvol node trust --without 7", "parvol node trust 2 3"]),
    ("node discard-lost-writes", &["parvol node discard-lost-writes 7"]),
    ("manager run", &["parvol manager run --config manager.toml"]),
    ("manager recover", &["parvol manager recover --config manager.toml"]),
    ("manager open-file", &["parvol manager open-file manager.redb"]),
    ("dashboard", &["parvol dashboard --port 8080"]),
    ("tls list", &["parvol tls list --authority ca"]),
    (
        "tls revoke",
        &[
            "parvol tls revoke 5c1f0e9a47d2b386",
            "parvol tls revoke db-tls",
            "parvol tls revoke --name alice --authority ca",
        ],
    ),
    ("tls init", &["parvol tls init ca"]),
    (
        "tls issue",
        &[
            "parvol tls issue node 7 --authority ca --out node-7",
            "parvol tls issue node 11 12 13 14 --authority ca --out server-1",
            "parvol tls issue admin --name alice --authority ca --out admin-tls",
            "parvol tls issue client db --authority ca --out db-tls",
        ],
    ),
    ("man-pages", &["parvol man-pages ~/.local/share/man/man1"]),
    (
        "completions",
        &[
            "parvol completions bash > ~/.local/share/bash-completion/completions/parvol",
            "parvol completions fish > ~/.config/fish/completions/parvol.fish",
        ],
    ),
];

/// Adds the examples to the command and all below it.
pub fn add(command: Command) -> Command {
    EXAMPLES.iter().fold(command, |command, (words, lines)| add_at(command, words, lines))
}

fn add_at(command: Command, words: &str, lines: &[&str]) -> Command {
    match words.split_once(' ').unwrap_or((words, "")) {
        ("", _) => command.after_help(format!("Examples:\n  {}", lines.join("\n  "))),
        (first, rest) => command
            .mut_subcommands(|each| if each.get_name() == first { add_at(each, rest, lines) } else { each }),
    }
}

#[cfg(test)]
mod tests;
