//! The NBD clients from before `cluster upgrade` are known on other hosts after it (C3).

use std::process::Command;

use anyhow::Result;
use parvol_testbed::{Process, run, wait_until};
use parvol_types::VolumeId;

use crate::image::Image;

/// Bug 2570. Nobody writes after the upgrade. On a shared export no goodbye counts, so the first client stays replaced.
#[test]
fn a_client_that_was_replaced_below_level_3_is_refused_on_another_host() -> Result<()> {
    let mut image =
        Image::unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/images/0.3.0/crashed.tar.xz").as_ref())?;
    image.start()?;
    image.check_volumes()?;
    image.run("volume create new --size 64M --chunk-size 64M")?;
    let address = image.manager_address().replace(":7000", ":10809");
    let attach = |host: &str| -> Result<Process> {
        let mut command = image.command(&format!("attach new --shared --force --listen {address}"));
        command.env("STATE_DIRECTORY", image.path(host));
        let mut gateway = Process::spawn(&mut command, &image.path(&format!("{host}.log")))?;
        gateway.await_that("it listens", |it| (it.log() + &it.output()).contains("is ready at"))?;
        Ok(gateway)
    };
    let write = |name| {
        run(Command::new("qemu-io")
            .args(["-f", "raw", "-c", "write 0 512"])
            .arg(format!("nbd://{address}/new/{name}")))
    };
    let mut gateway = attach("a")?;
    write("old")?;
    write("successor")?;

    wait_until("the level has risen", || Ok(image.run("cluster upgrade").is_ok()))?;
    let id: VolumeId = serde_json::from_value(image.ask("volume show new")?["id"].clone())?;
    let managers = image.managers("admin")?;
    wait_until("the managers have the list", || Ok(!managers.client_lists(id)?.is_empty()))?;
    gateway.kill();
    let _next = attach("b")?;
    assert!(write("old").is_err(), "a replaced client has written over its successor");
    write("successor").map(drop)
}
