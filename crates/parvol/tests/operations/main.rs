//! What running a cluster for a long time needs: an API for scripts, guards, and a record of who did what.

mod api;
#[path = "../clients/mod.rs"]
mod clients;
mod events;
mod guards;
#[path = "../harness/mod.rs"]
mod harness;
mod maintenance;
mod renewal;
mod revocation;
mod scripts;

use harness::Cluster;

impl Cluster {
    /// The names of two managers, the active one first.
    fn active_and_standby(&self) -> [&'static str; 2] {
        let first_is_active =
            self.json("status")["dashboard"].as_str().unwrap().contains(&self.listen("manager"));
        if first_is_active { ["manager", "manager-2"] } else { ["manager-2", "manager"] }
    }

    /// Runs `parvol tls issue HOLDER` into `tls/NAME`. Gives the credential's id, and the option that uses it.
    fn issue(&self, name: &str, holder: &str) -> (String, String) {
        let (out, authority) = (self.path("tls").join(name), self.path("tls/authority"));
        let (out, authority) = (out.display(), authority.display());
        let issued =
            self.json(&format!("tls issue {holder} --host 127.0.0.1 --out {out} --authority {authority}"));
        let mut config: toml::Table =
            std::fs::read_to_string(self.path("client.toml")).unwrap().parse().unwrap();
        config["credential"] = name.into();
        std::fs::write(format!("{out}.toml"), config.to_string()).unwrap();
        (issued["id"].as_str().unwrap().into(), format!("--config {out}.toml"))
    }

    /// Waits until the manager lists the credential as in use, or no longer does.
    fn wait_until_in_use(&self, id: &str, is_in_use: bool) {
        harness::wait_until(&format!("{id} is in use: {is_in_use}"), || {
            let listed = self.json("tls list");
            listed.as_array().unwrap().iter().any(|it| it["id"] == id && it["state"] == "in_use") == is_in_use
        });
    }

    /// What a process that `parvol dev` started has logged.
    fn log_of(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }

    fn listen(&self, name: &str) -> String {
        let config = std::fs::read_to_string(self.path(&format!("{name}.toml"))).unwrap();
        config.parse::<toml::Table>().unwrap()["listen"].as_str().unwrap().into()
    }
}
