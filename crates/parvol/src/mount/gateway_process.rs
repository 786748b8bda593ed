//! `parvol mount-gateway`: the child process that carries a mount's I/O. Its standard input is the control socket.

use std::io::stdin;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, anyhow, ensure};
use parvol_api::split_snapshot_name;
use parvol_client::COMMAND_RECORD_BYTES;
use parvol_gateway::kernel::{Connection, Overlay, Server};
use parvol_gateway::{Config, Error, Event, Lease};
use parvol_io::SharedMemory;
use parvol_mount::Driver;

use super::control::{self, Command, PROTOCOL, Ready, Report, Start};
use crate::admin::Admin;
use crate::cli::{Global, MountGateway};
use crate::roles::gateway;

/// The mount reports a failure, so this prints none.
pub fn run(global: &Global, options: &MountGateway) -> Result<()> {
    rustix::net::sockopt::socket_type(stdin()).context("only `parvol mount` runs this command")?;
    rustix::thread::set_name(c"parvol-gateway")?;
    // A paused gateway would keep the device of a dead mount from failing.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    // A mount of the previous release does not pass this on.
    parvol_mount::become_io_flusher().ok();
    if let Err(error) = serve(global, options) {
        let is_lost = matches!(error.downcast_ref(), Some(Error::Lost(_) | Error::Deleted(_)));
        let reason = format!("{error:#}");
        report(&Report::FailureCode(crate::failure::code(&error).unwrap_or_default()));
        report(&if is_lost { Report::Lost(reason) } else { Report::Failed(reason) });
    }
    Ok(())
}

fn serve(global: &Global, options: &MountGateway) -> Result<()> {
    ensure!(
        options.protocol == PROTOCOL,
        "this version of parvol cannot serve a mount that the running one began; unmount, and mount again"
    );
    let Admin { managers, never_restored, key_command, .. } = Admin::connect(global)?;
    if options.check_managers {
        // A read-only credential may ask for a snapshot, but not for a volume's identity.
        match split_snapshot_name(&options.name) {
            Some((volume, snapshot)) => _ = managers.snapshot(volume, snapshot)?,
            None => managers.check_attachable(&options.name)?,
        }
    }
    report(&Report::Prepared);
    let (mut lease, mut last_attachment) = (None, None);
    let (start, descriptors) = loop {
        match control::receive(stdin()) {
            Some((Command::Lease, mut sent)) => lease = sent.pop().map(Lease::from_descriptor).transpose()?,
            Some((Command::LastAttachment, mut sent)) => last_attachment = sent.pop(),
            Some((Command::Start(start), descriptors)) => break (*start, descriptors),
            Some((Command::Stop | Command::AllowRelease, _)) | None => return Ok(()),
        }
    };
    let Start {
        owner,
        token,
        process,
        force,
        resume,
        succeeds,
        checks_blank,
        driver,
        withholds_refusals,
        ..
    } = start;
    start.claim.inspect(|claim| managers.set_first(claim.first_manager));
    let withholds_release = Arc::new(AtomicBool::new(start.withholds_release));
    let name = options.name.clone();
    let config = Config {
        name,
        keys: start.keys.or(key_command),
        owner,
        token: Some(token),
        process,
        force,
        resume,
        succeeds,
        checks_blank,
        lease,
        never_restored,
        host_is_off: start.host_is_off,
        claim: start.claim,
        withholds_release: withholds_release.clone(),
        ..Config::default()
    };
    let stops = std::iter::repeat_with(move || {
        loop {
            match control::receive(stdin()) {
                Some((Command::AllowRelease, _)) => withholds_release.store(false, Ordering::SeqCst),
                Some(_) => break,
                // Nobody would stop the file system's users at a takeover. The volume is not released, since they still run.
                None => std::process::exit(1),
            }
        }
    });
    let mut gateway = gateway::prepare(global, managers, config, options.metrics, stops)?;
    let [memory, device, requests] =
        descriptors.try_into().map_err(|_| anyhow!("the mount's descriptors did not arrive"))?;
    let overlay = if split_snapshot_name(&options.name).is_some() {
        Some(Overlay(memory.into()))
    } else {
        gateway.record_commands(SharedMemory::map(memory, COMMAND_RECORD_BYTES)?);
        last_attachment.into_iter().for_each(|file| gateway.record_attachment(file.into()));
        None
    };
    let connection = Connection { device, requests };
    Ok(match driver {
        Driver::Nbd => gateway.serve(
            Server::<parvol_nbd::kernel::Session>::new(connection, overlay)?
                .withholding_refusals(withholds_refusals),
            &tell,
        ),
        Driver::Fuse => gateway.serve(
            Server::<parvol_fuse::Session>::new(connection, overlay)?
                .withholding_refusals(withholds_refusals),
            &tell,
        ),
    }?)
}

fn tell(event: Event) {
    tell_through(stdin(), event);
}

fn tell_through(socket: impl AsFd, event: Event) {
    let report = match event {
        Event::Unlocked(key) => Report::Unlocked(key),
        Event::Attached(attachment) => Report::Attached(attachment),
        Event::Ready { size_bytes, reserve_bytes, is_blank, .. } => {
            Report::Ready(Ready { size_bytes, reserve_bytes, is_blank })
        }
        Event::Grown(size_bytes) => Report::Grown(size_bytes),
        Event::Reserve(bytes) => Report::Reserve(bytes),
        Event::Lost(loss) => Report::Lost(loss.to_string()),
        // A mount that is paused must not hold up the I/O.
        Event::Checking if control::is_backed_up(&socket) => return,
        Event::Checking => Report::Checking,
        Event::LastClientLeft => Report::Disconnected,
    };
    control::send(socket, &report, &[]);
}

fn report(report: &Report) {
    control::send(stdin(), report, &[]);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 785. On this socket, a report that would block is lost.
    #[test]
    fn an_hour_of_unread_checks_leaves_room_for_another_report() {
        let (gateway, mount) = control::pair().unwrap();
        rustix::io::ioctl_fionbio(&gateway, true).unwrap();
        (0..9000).for_each(|_| tell_through(&gateway, Event::Checking));
        tell_through(gateway, Event::Grown(1));
        let reports = std::iter::from_fn(|| control::receive(&mount));
        assert!(matches!(reports.last(), Some((Report::Grown(1), _))));
    }
}
