//! One of a standby's mounts, which is a child process.

use std::os::fd::OwnedFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{self, Child, ExitStatus};

use anyhow::{Context, Result};
use clap::ValueEnum;
use parvol_api::VolumeIdentity;
use parvol_api::standby::{Claim, StandbyAdvice};
use parvol_io::mailbox;
use parvol_mount::Placement;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::link::{Assignment, Order};
use super::{Input, Standby};
use crate::mount::control;

pub struct ChildMount {
    child: Child,
    link: OwnedFd,
    /// Once it has said that it has mounted its volume.
    pub placement: Option<Placement>,
    /// Whether it has said that its file system has failed.
    pub is_lost: bool,
    pub exit: Option<ExitStatus>,
}

impl ChildMount {
    /// For the standby's volume with this index. Its notices come to the standby's inputs.
    pub(super) fn start(
        standby: &Standby,
        index: usize,
        advice: &StandbyAdvice,
        cgroups: &[PathBuf],
    ) -> Result<Self> {
        let (link, theirs) = control::pair()?;
        let (notices, inputs) = (link.try_clone()?, standby.sender.clone());
        control::send(&link, &standby.keys[index], &[]);
        let child = mount_command(standby, index, advice, cgroups)?.stdin(theirs).spawn();
        let child = child.context("cannot start a mount")?;
        let (id, mount) = (child.id(), Self { child, link, placement: None, is_lost: false, exit: None });
        mailbox::spawn("mount's notices", move || {
            while let Some((notice, _)) = control::receive(&notices) {
                inputs.send(Input::Notice(id, notice)).ok();
            }
        })?;
        Ok(mount)
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// It never waits. A mount that is paused may miss an order that is not its last.
    pub fn order(&self, order: Order) {
        if !matches!(order, Order::Reload | Order::Thaw) || !control::is_backed_up(&self.link) {
            control::send(&self.link, &order, &[]);
        }
    }

    pub fn poll(&mut self) {
        self.exit = self.child.try_wait().ok().flatten();
    }

    /// Whether its volume can no longer be used.
    pub fn is_gone(&self) -> bool {
        self.is_lost || self.exit.is_some()
    }

    /// One that is sent a signal to stop just after its start has yet to catch that.
    pub fn has_failed(&self) -> bool {
        self.exit.is_some_and(|exit| !exit.success() && !matches!(exit.signal(), Some(SIGTERM | SIGINT)))
    }
}

fn mount_command(
    standby: &Standby,
    index: usize,
    advice: &StandbyAdvice,
    cgroups: &[PathBuf],
) -> Result<process::Command> {
    let Standby { global, options, after, .. } = *standby;
    let (StandbyAdvice { name, epoch, owner, .. }, id) = (advice, standby.reports.ids()[index]);
    let claim = Claim {
        seen: VolumeIdentity { id, epoch: *epoch },
        is_takeover: owner.is_some(),
        after,
        first_manager: standby.reports.managers.first(),
    };
    let assignment = serde_json::to_string(&Assignment { parent: process::id(), claim })?;
    let mut mount = process::Command::new("/proc/self/exe");
    // A reload runs the program that is installed under this name.
    mount.arg0(std::env::args_os().next().unwrap_or_default());
    mount
        .args(["mount", "--assignment", &assignment])
        .args(global.for_child())
        .args(global.json.then_some("--json"));
    mount.args(options.format.then_some("--format")).args(options.no_grow.then_some("--no-grow"));
    mount.args(options.options.iter().map(|list| format!("--options={list}")));
    mount.args(choice("on-fence", Some(options.on_fence))).args(choice("driver", options.driver));
    mount.args(choice("fs-type", options.fs_type));
    mount.args(options.metrics.filter(|_| index == 0).map(|address| format!("--metrics={address}")));
    cgroups.iter().for_each(|cgroup| _ = mount.arg("--cgroup").arg(cgroup));
    mount.arg(name).arg(std::path::absolute(&standby.points[index])?);
    // A terminal's signals come through the standby alone.
    mount.env_remove("NOTIFY_SOCKET").process_group(0);
    Ok(mount)
}

fn choice(option: &str, value: Option<impl ValueEnum>) -> Option<String> {
    Some(format!("--{option}={}", value?.to_possible_value()?.get_name()))
}
