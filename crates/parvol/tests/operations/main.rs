//! What running a cluster for a long time needs: an API for scripts, guards, and a record of who did what.

mod api;
#[path = "../clients/mod.rs"]
mod clients;
mod guards;
#[path = "../harness/mod.rs"]
mod harness;

use harness::Cluster;

impl Cluster {
    /// The names of two managers, the active one first.
    fn active_and_standby(&self) -> [&'static str; 2] {
        let first_is_active =
            self.json("status")["dashboard"].as_str().unwrap().contains(&self.listen("manager"));
        if first_is_active { ["manager", "manager-2"] } else { ["manager-2", "manager"] }
    }

    fn listen(&self, name: &str) -> String {
        let config = std::fs::read_to_string(self.path(&format!("{name}.toml"))).unwrap();
        config.parse::<toml::Table>().unwrap()["listen"].as_str().unwrap().into()
    }
}
