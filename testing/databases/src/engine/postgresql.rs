//! PostgreSQL under pgbench.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_testbed::run;
use rustix::process::Signal;

use super::{Commits, Confirmed, Engine, Figures, Home, files_named, number_after};
use crate::Options;
use crate::probe::p99;
use crate::site::{MountPoint, Site, unprivileged};

const MIB_PER_SCALE: u64 = 15;
/// Every transaction adds the same amount to each of these.
const SUMS: &str = "SELECT (SELECT sum(abalance) FROM pgbench_accounts), \
    (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches), \
    (SELECT coalesce(sum(delta), 0) FROM pgbench_history)";

pub struct Postgresql {
    options: Options,
    programs: PathBuf,
    packages: MountPoint,
}

impl Postgresql {
    pub fn new(site: &Site) -> Result<Self> {
        let packages = MountPoint::showing(site, &site.options.postgresql)
            .context("PostgreSQL is missing; run `make need-databases`")?;
        let version = packages.0.join("usr/lib/postgresql").read_dir()?.next().context("no PostgreSQL")??;
        Ok(Self { options: site.options.clone(), programs: version.path().join("bin"), packages })
    }

    fn program(&self, name: &str, home: &Home) -> Command {
        let libraries = self.packages.0.join(format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH));
        let mut command = Command::new(self.programs.join(name));
        command.env_clear().env("LD_LIBRARY_PATH", libraries).env("PGDATA", &home.data);
        command.env("PGHOST", &home.run).env("PGUSER", "postgres");
        command
    }

    fn pgbench(&self, home: &Home, seconds: u64) -> Command {
        let (mut command, clients) = (self.program("pgbench", home), self.options.clients);
        command.args(["--no-vacuum", "--protocol=prepared", "--log", &format!("--time={seconds}")]);
        command.args([format!("--client={clients}"), format!("--jobs={clients}")]).current_dir(&home.run);
        command
    }

    fn scale(&self) -> String {
        format!("--scale={}", self.options.mib / MIB_PER_SCALE)
    }
}

impl Engine for Postgresql {
    fn name(&self) -> &'static str {
        "PostgreSQL"
    }

    fn create(&self, home: &Home) -> Result<()> {
        let mut initdb = unprivileged(self.program("initdb", home));
        run(initdb.args(["--data-checksums", "--auth=trust", "--username=postgres"])).map(drop)
    }

    fn server(&self, home: &Home, commits: Commits) -> Command {
        let mut server = unprivileged(self.program("postgres", home));
        server.arg("--listen_addresses=").arg("-k").arg(&home.run);
        // A short log, so that checkpoints write pages all through a short run.
        server.arg("--max_wal_size=128MB").arg(format!("--shared_buffers={}MB", self.options.cache_mib()));
        // A killed server would leave these in the machine's memory.
        server.arg("--dynamic_shared_memory_type=mmap");
        if commits == Commits::Careless {
            server.args(["--synchronous_commit=off", "--wal_writer_delay=10s"]);
        }
        server
    }

    fn stop_signal(&self) -> Signal {
        Signal::INT
    }

    fn shell(&self, home: &Home) -> Command {
        let mut psql = self.program("psql", home);
        psql.args(["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--field-separator=\t"]);
        psql.arg("--set=ON_ERROR_STOP=1");
        psql
    }

    fn query(&self, home: &Home, sql: &str) -> Command {
        let mut psql = self.shell(home);
        psql.args(["--command", sql]);
        psql
    }

    fn fill(&self, home: &Home) -> Command {
        let mut pgbench = self.program("pgbench", home);
        pgbench.args(["--initialize", "--quiet", &self.scale()]);
        pgbench
    }

    fn timed_load(&self, home: &Home, seconds: u64) -> Command {
        self.pgbench(home, seconds)
    }

    fn figures(&self, home: &Home, output: &str) -> Result<Figures> {
        let waits = transactions(home)?.into_iter().map(|(_, wait)| wait).collect();
        Ok(Figures { per_second: number_after("tps =", output)?, p99: p99(waits)? })
    }

    fn recorded_load(&self, home: &Home, round: u32) -> Result<Command> {
        fs::write(home.run.join("recorded.sql"), include_str!("recorded.sql"))?;
        let mut pgbench = self.pgbench(home, 3600);
        pgbench.args(["--file=recorded.sql", "--define=number=0", &format!("--define=round={round}")]);
        pgbench.arg(self.scale());
        Ok(pgbench)
    }

    fn confirmed(&self, home: &Home) -> Result<Confirmed> {
        let mut confirmed = Confirmed::new();
        transactions(home)?.into_iter().for_each(|(client, _)| *confirmed.entry(client).or_default() += 1);
        Ok(confirmed)
    }

    fn check(&self, home: &Home) -> Result<()> {
        let thorough = ["--install-missing", "--heapallindexed", "--parent-check", "--rootdescend"];
        run(self.program("pg_amcheck", home).args(thorough))?;
        let sums = run(&mut self.query(home, SUMS))?;
        let each: Vec<_> = sums.split_whitespace().collect();
        ensure!(each == [each[0]; 4], "accounts, tellers, branches and history add up to {sums}");
        Ok(())
    }

    fn page_bytes(&self) -> u64 {
        8 << 10
    }

    fn holds_pages(&self, file: &Path) -> bool {
        let numbered = |name: &str| name.starts_with(|first: char| first.is_ascii_digit());
        file.ancestors().nth(2).is_some_and(|above| above.ends_with("base"))
            && file.file_name().and_then(|name| name.to_str()).is_some_and(numbered)
    }

    /// A segment's name begins with its timeline. One that is still being zeroed has another name.
    fn log_files(&self, home: &Home) -> Result<Vec<PathBuf>> {
        Ok(files_named(&home.data.join("pg_wal"), "0000")?.into_iter().map(|(_, file)| file).collect())
    }
}

/// The client and the duration of each transaction that pgbench saw confirmed.
fn transactions(home: &Home) -> Result<Vec<(u32, Duration)>> {
    let parse = |line: &str| {
        let mut fields = line.split(' ');
        Some((fields.next()?.parse().ok()?, Duration::from_micros(fields.nth(1)?.parse().ok()?)))
    };
    let mut transactions = Vec::new();
    for (_, log) in files_named(&home.run, "pgbench_log.")? {
        for line in fs::read_to_string(log)?.lines() {
            transactions.push(parse(line).with_context(|| format!("pgbench logged {line}"))?);
        }
    }
    Ok(transactions)
}
