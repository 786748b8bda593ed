//! What commands show at a terminal, and what they ask there.

use std::fs::{self, File};
use std::process::Command;

use crate::cluster_slow_to_repair;
use crate::harness::{Cluster, PARVOL, Process, Signal, succeed, wait_until};

/// `parvol` on a terminal of 24 lines by 100.
fn at_terminal(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = Command::new("script");
    command.args(["--quiet", "--return", "--flush", "/dev/null", "--command"]);
    command.arg(format!("stty rows 24 cols 100; exec '{PARVOL}' {arguments}"));
    command.env("PARVOL_CONFIG", cluster.path("client.toml")).env("TERM", "xterm").env_remove("NO_COLOR");
    command
}

#[test]
fn deleting_asks_at_a_terminal_and_needs_yes_elsewhere() {
    let cluster = Cluster::start("");
    let answer = |name: &str, answer: &str| {
        fs::write(cluster.path("answer"), answer).unwrap();
        let mut command = at_terminal(&cluster, &format!("volume delete {name}"));
        let output = command.stdin(File::open(cluster.path("answer")).unwrap()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("and all its data? [y/N]"));
        output.status.success()
    };
    for name in ["kept", "confirmed", "scripted"] {
        cluster.run(&format!("volume create {name} --size 64M"));
    }
    assert!(!answer("kept", "\n") && answer("confirmed", "y\n"));
    for arguments in ["", "--force", "--json"] {
        assert!(cluster.fail(&format!("volume delete kept {arguments}")).contains("--yes"));
    }
    for redirection in ["</dev/null", "2>/dev/null"] {
        let mut command = at_terminal(&cluster, &format!("volume delete kept {redirection}"));
        assert!(!command.output().unwrap().status.success(), "{redirection}");
    }
    cluster.run("volume delete scripted --yes");
    let volumes = cluster.json("volume list");
    assert!(volumes[0]["name"] == "kept" && volumes[1].is_null(), "{volumes}");
}

#[test]
fn status_top_and_a_drain_all_say_how_long_repair_will_take() {
    let (cluster, _disk, mut load) = cluster_slow_to_repair();
    wait_until("rates are known", || {
        let top = cluster.json("top");
        let led: u64 = top["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter_map(|it| it["writes"]["per_second"].as_u64())
            .sum();
        let writes = &top["volumes"][0]["writes"];
        let rate = writes["per_second"].as_u64().unwrap();
        (50..=400).contains(&rate) && (50..=400).contains(&led) && writes["p99_micros"].as_u64() > Some(0)
    });
    let top = Process::spawn(&mut at_terminal(&cluster, "top"), cluster.path("top.log"));
    let node = &cluster.json("volume show orders")["chunks"][0]["replicas"][0];
    let mut drain =
        Process::spawn(&mut at_terminal(&cluster, &format!("node drain {node}")), cluster.path("drain.log"));
    wait_until("the drain has a forecast", || drain.log().contains("/s, about "));
    wait_until("top has one", || top.log().contains("/s, about "));
    let frames = top.log();
    assert!(frames.split("\x1b[H").all(|frame| frame.lines().count() <= 24), "{frames}");
    let status = cluster.run("status");
    assert!(
        status.contains("/s, about ") && status.contains(&format!("Node {node} is draining")),
        "{status}"
    );
    assert!(cluster.fail("status --wait 0").contains("has not settled"));

    load.signal(Signal::KILL);
    assert!(drain.wait().success());
    assert!(cluster.json("status --wait 90s")["repair"].is_null());
}

#[test]
fn bash_completes_commands() {
    let script = format!(
        "source <('{PARVOL}' completions bash); COMP_WORDS=(parvol node dr) COMP_CWORD=2; \
         _parvol parvol dr node; echo $COMPREPLY"
    );
    assert_eq!(succeed(Command::new("bash").args(["-c", &script])), "drain\n");
}
