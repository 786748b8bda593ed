//! Text that people type, and text that other programs read.

use std::process::Command;

use crate::harness::{Cluster, PARVOL, Process, Signal, qemu_io, succeed};
use crate::shell;

#[test]
fn sizes_are_taken_as_people_write_them() {
    let mut cluster = Cluster::start("");
    let sizes = [("10Gi", 10 << 30), ("512mi", 512 << 20), ("2GB", 2 << 30), ("1.5G", 3 << 29)];
    for (text, bytes) in sizes.into_iter().chain([("1.1G", 1_181_116_416_u64)]) {
        assert_eq!(cluster.json(&format!("volume create {text} --size {text}"))["size"], bytes);
    }
    assert_eq!(cluster.json("volume resize 10Gi --size +500G")["size"], 510_u64 << 30);
    for text in ["1,5G", "+1G", "G", "17E", "184467440737095516159"] {
        assert!(cluster.fail(&format!("volume create bad --size {text}")).contains("like 512M"), "{text}");
    }
    for text in ["15E", "+15E", "+18446744073709551615"] {
        cluster.fail(&format!("volume resize 10Gi --size {text}"));
    }

    cluster.signal("node-1", Signal::KILL);
    cluster.edit("node-1", "\"32G\"", "1073741824");
    cluster.restart("node-1");
    crate::harness::wait_until("it has its capacity", || {
        cluster.json("node list")[0]["capacity_bytes"] == 1 << 30
    });
}

#[test]
fn printed_uris_and_commands_work_whatever_the_directory_is_called() {
    let memory = parvol_testbed::memory_dir("test").unwrap();
    let dir = memory.path().join("a b&c#d%41'e?+é");
    let mut command = Command::new(PARVOL);
    command.args(["dev", "--attach", "db", "--dir"]).arg(&dir);
    let mut dev = parvol_testbed::Process::start(&mut command, &memory.path().join("dev.log")).unwrap();
    dev.await_that("it is ready", |it| it.log().contains("Try next")).unwrap();
    let after =
        |log: &str, words: &str| log.lines().find_map(|it| Some(it.split_once(words)?.1.trim().to_owned()));
    shell(&after(&dev.log(), "Try next").unwrap());
    assert!(shell(&after(&dev.log(), "Commands").unwrap()).contains("3 up"));

    let mut command = Command::new(PARVOL);
    command.args(["attach", "db", "--force", "--socket"]).arg(dir.join("other"));
    let mut gateway =
        Process::spawn(command.arg("--config").arg(dir.join("client.toml")), dir.join("other.log"));
    gateway.await_that("it is ready", |it| it.log().contains("is ready at")).unwrap();
    let uri = after(&gateway.log(), "is ready at").unwrap();
    qemu_io(&uri, &["read -P 42 0 1M"]);
    succeed(Command::new("nbdinfo").arg(&uri));
}

#[test]
fn a_setting_that_cannot_be_meant_is_refused_with_what_is_allowed() {
    let dir = parvol_testbed::memory_dir("test").unwrap();
    let node = "id = 1\nlisten = '127.0.0.1:1'\nmanagers = ['127.0.0.1:1']\n";
    let refusal = |role: &str, text: String| {
        std::fs::write(dir.path().join("file"), text).unwrap();
        let mut command = Command::new(PARVOL);
        let output = command.args([role, "run", "--config"]).arg(dir.path().join("file")).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    for (line, advice) in [
        ("copy_rate = '0'", "from \"64K\" to"),
        ("scrub_rate = 128", "this is 128 bytes"),
        ("peer_timeout = '0s'", "at least 10ms"),
        ("disk_timeout = 650", "with its unit"),
        ("scrub_pause = '500years'", "at most 100years"),
        ("data = ''", "may not be empty"),
        ("data = '~/store'", "not expanded"),
        ("credential = '$HOME/tls'", "not expanded"),
    ] {
        let said = refusal("node", format!("{node}{line}\n"));
        assert!(said.contains("correct line 4") && said.contains(advice), "{line}: {said}");
    }
    assert!(refusal("manager", "listen = '127.0.0.1:1'\nmetadata = '~/m'\n".into()).contains("not expanded"));
}
