//! MariaDB under sysbench.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use parvol_testbed::run;
use rustix::process::Signal;

use super::{Commits, Confirmed, Engine, Figures, Home, files_named, number_after};
use crate::Options;
use crate::site::unprivileged;

const TABLES: u64 = 4;
const ROWS_PER_MIB: u64 = 4000;

pub struct Mariadb {
    pub options: Options,
}

impl Mariadb {
    /// Of each table.
    fn rows(&self) -> u64 {
        self.options.mib * ROWS_PER_MIB / TABLES
    }

    fn sysbench(&self, home: &Home, script: &str, arguments: &str) -> Command {
        let mut sysbench = Command::new("sysbench");
        sysbench.arg(script).arg(option("mysql-socket", &home.run.join("socket"))).current_dir(&home.run);
        sysbench.args([
            "--mysql-user=root",
            "--mysql-db=test",
            &format!("--threads={}", self.options.clients),
        ]);
        sysbench.args([format!("--tables={TABLES}"), format!("--table-size={}", self.rows())]);
        sysbench.args(arguments.split(' '));
        sysbench
    }
}

impl Engine for Mariadb {
    fn name(&self) -> &'static str {
        "MariaDB"
    }

    fn create(&self, home: &Home) -> Result<()> {
        let mut install = unprivileged(Command::new("mariadb-install-db"));
        install.args(["--no-defaults", "--skip-name-resolve", "--auth-root-authentication-method=normal"]);
        run(install.arg(option("datadir", &home.data))).map(drop)
    }

    fn server(&self, home: &Home, commits: Commits) -> Command {
        let mut server = unprivileged(Command::new("/usr/sbin/mariadbd"));
        server.args(["--no-defaults", "--skip-networking", "--innodb-buffer-pool-load-at-startup=0"]);
        server.args([option("datadir", &home.data), option("socket", &home.run.join("socket"))]);
        server.args([option("tmpdir", &home.run), option("pid-file", &home.run.join("pid"))]);
        server.arg(format!("--innodb-buffer-pool-size={}M", self.options.cache_mib()));
        if commits == Commits::Careless {
            server.arg("--innodb-flush-log-at-trx-commit=0");
        }
        server
    }

    fn stop_signal(&self) -> Signal {
        Signal::TERM
    }

    fn shell(&self, home: &Home) -> Command {
        let mut shell = Command::new("mariadb");
        shell.args(["--no-defaults", "--batch", "--unbuffered", "--skip-column-names", "--skip-reconnect"]);
        shell.arg(option("socket", &home.run.join("socket"))).args(["--user=root", "test"]);
        shell
    }

    fn query(&self, home: &Home, sql: &str) -> Command {
        let mut shell = self.shell(home);
        shell.args(["--execute", sql]);
        shell
    }

    fn fill(&self, home: &Home) -> Command {
        self.sysbench(home, "oltp_write_only", "prepare")
    }

    fn timed_load(&self, home: &Home, seconds: u64) -> Command {
        self.sysbench(home, "oltp_write_only", &format!("--percentile=99 --time={seconds} run"))
    }

    fn mixed_load(&self, home: &Home, seconds: u64) -> Command {
        self.sysbench(home, "oltp_read_write", &format!("--percentile=99 --time={seconds} run"))
    }

    fn figures(&self, _: &Home, output: &str) -> Result<Figures> {
        let seconds = number_after("total time:", &output.replace("s\n", "\n"))?;
        Ok(Figures {
            per_second: number_after("transactions:", output)? / seconds,
            p99: Duration::from_secs_f64(number_after("99th percentile:", output)? / 1e3),
        })
    }

    fn recorded_load(&self, home: &Home, round: u32) -> Result<Command> {
        fs::write(home.run.join("recorded.lua"), include_str!("recorded.lua"))?;
        let mut sysbench = self.sysbench(home, "./recorded.lua", "--time=3600 run");
        sysbench.env("ROUND", round.to_string());
        Ok(sysbench)
    }

    fn confirmed(&self, home: &Home) -> Result<Confirmed> {
        let files = files_named(&home.run, "confirmed.")?.into_iter();
        files.map(|(client, file)| Ok((client.parse()?, file.metadata()?.len()))).collect()
    }

    fn check(&self, home: &Home) -> Result<()> {
        let loaded = || (1..=TABLES).map(|table| format!("sbtest{table}"));
        for table in loaded().chain(["receipts".into()]) {
            let verdict = run(&mut self.query(home, &format!("CHECK TABLE {table}")))?;
            ensure!(verdict == format!("test.{table}\tcheck\tstatus\tOK\n"), "CHECK TABLE says: {verdict}");
        }
        // Every transaction deletes a row and puts it back.
        for table in loaded() {
            let rows = run(&mut self.query(home, &format!("SELECT count(*) FROM {table}")))?;
            ensure!(rows.trim().parse() == Ok(self.rows()), "{table} has {} rows", rows.trim());
        }
        Ok(())
    }

    fn page_bytes(&self) -> u64 {
        16 << 10
    }

    fn holds_pages(&self, file: &Path) -> bool {
        file.extension().is_some_and(|it| it == "ibd") || file.ends_with("ibdata1")
    }

    fn log_files(&self, home: &Home) -> Result<Vec<PathBuf>> {
        Ok(vec![home.data.join("ib_logfile0")])
    }
}

fn option(name: &str, path: &Path) -> String {
    format!("--{name}={}", path.display())
}
