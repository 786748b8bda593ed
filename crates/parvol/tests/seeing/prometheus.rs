//! Metrics and alerts, with a real Prometheus and under TLS.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::browser::http;
use crate::clients::program;
use crate::harness::{Cluster, Process, Signal, free_port, qemu_io, succeed, wait_until};
use crate::{cluster_with, in_tree};

fn tool(name: &str) -> Command {
    Command::new(in_tree("target/debian/prometheus/usr/bin").join(name))
}

struct Prometheus {
    port: u16,
    process: Process,
}

impl Prometheus {
    /// Each job is a name, a TLS server name and an address.
    fn start(cluster: &Cluster, jobs: &[(&str, &str, String)]) -> Self {
        let job = |(name, server_name, address): &(&str, &str, String)| {
            let tls = json!({ "server_name": server_name, "ca_file": "viewer/ca-cert.pem",
                              "cert_file": "viewer/client-cert.pem", "key_file": "viewer/client-key.pem" });
            json!({ "job_name": name, "scheme": "https", "tls_config": tls, "static_configs": [{ "targets": [address] }] })
        };
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [in_tree("monitoring/alerts.yml")],
            "scrape_configs": jobs.iter().map(job).collect::<Vec<_>>(),
        });
        fs::write(cluster.path("prometheus.yml"), config.to_string()).unwrap();
        let (mut command, port) = (tool("prometheus"), free_port());
        command
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"])
            .current_dir(cluster.path(""));
        command.arg(format!("--web.listen-address=127.0.0.1:{port}"));
        Self { port, process: Process::spawn(&mut command, cluster.path("prometheus.log")) }
    }

    /// Waits until the expression has any result.
    #[track_caller]
    fn wait_for(&mut self, expression: &str) {
        wait_until(expression, || {
            assert!(self.process.is_running(), "{}", self.process.log());
            let url = format!("http://127.0.0.1:{}/api/v1/query", self.port);
            let answer = http().post(url).send_form([("query", expression)]);
            let text = answer.and_then(|answer| answer.into_body().read_to_string()).unwrap_or_default();
            serde_json::from_str::<Value>(&text).is_ok_and(|answer| answer["data"]["result"][0].is_object())
        });
    }
}

fn issue(cluster: &Cluster, holder: &str, name: &str) {
    let mut command = cluster.command(&format!("tls issue {holder} --host 127.0.0.1 --out"));
    succeed(command.arg(cluster.path(name)).arg("--authority").arg(cluster.path("tls/authority")));
}

/// The page with the HTTP status after it, which is 000 if TLS fails.
fn scrape(cluster: &Cluster, port: u16, credential: Option<&str>, header: &str) -> String {
    let mut curl =
        program(&format!("curl -sk -w %{{http_code}} -H {header} https://127.0.0.1:{port}/metrics"));
    if let Some(dir) = credential.map(|name| cluster.path(name)) {
        curl.arg("--cert").arg(dir.join("client-cert.pem")).arg("--key").arg(dir.join("client-key.pem"));
    }
    String::from_utf8(curl.output().unwrap().stdout).unwrap()
}

#[test]
fn promtool_accepts_the_rules_and_each_fires_only_when_it_should() {
    succeed(tool("promtool").args(["check", "config"]).arg(in_tree("monitoring/prometheus.yml")));
    succeed(tool("promtool").args(["test", "rules"]).arg(in_tree("monitoring/alerts_test.yml")));
    let [rules, tests] = ["alerts", "alerts_test"]
        .map(|name| fs::read_to_string(in_tree(&format!("monitoring/{name}.yml"))).unwrap());
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("- alertname: {alert}\n")), "{alert} has no test");
    }
}

#[test]
fn every_role_is_scraped_and_a_stall_raises_an_alert_with_no_manager() {
    let (node_port, gateway_port) = (free_port(), free_port());
    let setting = |id| if id == 1 { format!("metrics = '127.0.0.1:{node_port}'\n") } else { String::new() };
    let mut cluster = cluster_with("--tls", 3, setting);
    cluster.run("volume create db --size 4G --chunk-size 64M");
    issue(&cluster, "viewer", "viewer");
    issue(&cluster, "client db", "client");
    let manager = cluster.json("status")["dashboard"].as_str().unwrap().split('/').nth(2).unwrap().to_owned();
    let config = cluster.path("gateway.toml");
    fs::write(&config, format!("managers = ['{manager}']\ncredential = 'client'\n")).unwrap();
    let disk =
        cluster.attach("db", &format!("--metrics 127.0.0.1:{gateway_port} --config {}", config.display()));
    let jobs = [
        ("manager", "manager.parvol.invalid", manager),
        ("node", "node-1.parvol.invalid", format!("127.0.0.1:{node_port}")),
        ("gateway", "127.0.0.1", format!("127.0.0.1:{gateway_port}")),
    ];
    let mut prometheus = Prometheus::start(&cluster, &jobs);
    qemu_io(&disk.uri, &["write 0 16k", "write 100M 16k", "write 200M 32k", "read 0 4k"]);

    for job in ["manager", "gateway"] {
        let own = format!("{{job='{job}', volume='db'}}");
        prometheus.wait_for(&format!("parvol_gateway_write_seconds_count{own} == 3"));
        prometheus.wait_for(&format!("parvol_gateway_write_bytes_total{own} == 65536"));
        prometheus.wait_for(&format!("parvol_gateway_read_bytes_total{own} == 4096"));
        prometheus.wait_for(&format!("histogram_quantile(1, parvol_gateway_write_seconds_bucket{own}) >= ignoring(le) parvol_gateway_write_seconds_sum{own} / 3"));
    }
    prometheus.wait_for("sum(parvol_node_write_bytes_total{job='manager'}) == 65536");
    prometheus.wait_for("sum(parvol_node_elections_total{job='manager'}) >= 64");
    prometheus.wait_for("parvol_node_replicas{job='node', node='1'} == 64");
    prometheus.wait_for("parvol_node_stored_bytes_total{job='node'} >= 65536");
    prometheus.wait_for("parvol_node_disk_sync_seconds_sum{job='node'} > 0");
    prometheus.wait_for("scrape_samples_scraped{job='node'} > 0 < 128");
    let rules = fs::read_to_string(in_tree("monitoring/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("parvol_")).for_each(|metric| prometheus.wait_for(metric));

    qemu_io(&disk.uri, &["write -z 400M 4k", "write 300M 4k"]);
    for job in ["manager", "gateway"] {
        let own = format!("{{job='{job}', volume='db'}}");
        prometheus.wait_for(&format!("parvol_gateway_urgent_write_bytes_total{own} == 4096"));
        prometheus.wait_for(&format!("parvol_gateway_urgent_write_seconds_count{own} == 1"));
    }

    for port in [node_port, gateway_port] {
        assert!(scrape(&cluster, port, Some("viewer"), "Accept:*/*").ends_with("# EOF\n200"));
        assert_eq!(scrape(&cluster, port, None, "Accept:*/*"), "000");
        assert!(scrape(&cluster, port, Some("client"), "Accept:*/*").ends_with("403"));
        assert!(scrape(&cluster, port, Some("viewer"), "Origin:https://example.com").ends_with("403"));
    }

    let certificate = || {
        let mut curl = program(&format!("curl -skv https://127.0.0.1:{gateway_port}/"));
        let said = String::from_utf8(curl.output().unwrap().stderr).unwrap();
        said.lines().find(|line| line.contains("expire date")).map(String::from)
    };
    let old = certificate();
    issue(&cluster, "client db --valid-for 99d", "client");
    wait_until("the gateway shows its renewed credential", || {
        certificate().is_some_and(|new| Some(new) != old)
    });

    cluster.signal("node-2", Signal::KILL);
    prometheus.wait_for("ALERTS{alertname='ParvolNodeDown', node='2'}");
    cluster.signal("manager", Signal::KILL);
    cluster.signal("node-3", Signal::KILL);
    let mut write = program("qemu-io -f raw");
    let mut write = Process::spawn(write.args([&disk.uri, "-c", "write 0 4k"]), cluster.path("write.log"));
    prometheus.wait_for("ALERTS{alertname='ParvolVolumeStalled', volume='db', alertstate='firing'}");
    prometheus.wait_for("ALERTS{alertname='ParvolNoActiveManager'} and on() up{job='node'} == 1");
    ["node-2", "node-3"].into_iter().for_each(|name| cluster.restart(name));
    assert!(write.wait().success());
    prometheus.wait_for("absent(ALERTS{alertname='ParvolVolumeStalled'})");
}

#[test]
fn without_tls_a_port_for_metrics_stays_on_loopback_and_keeps_web_pages_out() {
    let (cluster, port) = (Cluster::start(""), free_port());
    cluster.run("volume create db --size 64M");
    assert!(cluster.fail("attach db --listen 127.0.0.1:0 --metrics 0.0.0.0:0").contains("--insecure"));
    let _disk = cluster.attach("db", &format!("--metrics 127.0.0.1:{port}"));
    let status = |host: &str| {
        http().get(format!("http://127.0.0.1:{port}/metrics")).header("Host", host).call().unwrap().status()
    };
    assert_eq!((status("127.0.0.1").as_u16(), status("example.com").as_u16()), (200, 403));

    cluster.signal("node-1", Signal::TERM);
    let config = cluster.path("node-1.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + "metrics = '0.0.0.0:0'\n").unwrap();
    assert!(cluster.fail(&format!("node run --config {}", config.display())).contains("--insecure"));
}
