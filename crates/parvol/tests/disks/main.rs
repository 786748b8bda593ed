//! Operators' mistakes with disks, on real processes and loop devices: old copies (C9), devices that
//! hold something else (C17), and disks that are full (C11) or fail (C10). It needs root, or sudo without a password.

#[path = "../clients/mod.rs"]
mod clients;
mod copies;
mod devices;
#[path = "../harness/mod.rs"]
mod harness;
mod memory;
mod servers;
mod space_and_failure;

use std::fs;

use harness::Cluster;

impl Cluster {
    /// Writes the configuration `to` as a copy of `from` with some keys changed. They may be the same.
    fn reconfigure(&self, from: &str, to: &str, changes: &[(&str, toml::Value)]) {
        let text = fs::read_to_string(self.path(&format!("{from}.toml"))).unwrap();
        let mut config: toml::Table = text.parse().unwrap();
        config.insert("pid_file".into(), format!("{to}.pid").into());
        config.extend(changes.iter().map(|(key, value)| (key.to_string(), value.clone())));
        fs::write(self.path(&format!("{to}.toml")), config.to_string()).unwrap();
    }

    /// Runs `parvol node COMMAND` with a configuration, which must fail with one line, and gives that.
    #[track_caller]
    fn refuses(&self, command: &str, config: &str) -> String {
        self.fail(&format!("node {command} --config {}", self.path(&format!("{config}.toml")).display()))
    }

    fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }
}
