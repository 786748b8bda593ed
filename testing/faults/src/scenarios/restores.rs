//! C9: a disk that was set back gives no answer, whatever was restored with it.

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{NO_VOUCH, expect_no_vouch, expect_takeover_to_wait};
use crate::Tally;
use crate::history::Verb;
use crate::lab::cluster::Plan;
use crate::lab::pass;
use crate::rig::{CRUISE, Rig, Shape};

/// Nodes 1 and 2 alone hold a write. Node 2 forgets it and node 1 is down, so nodes 2 and 3 are a majority
/// that has never heard of it. They must wait for node 1.
pub fn old_disk() -> Result<Tally> {
    type Forget = fn(&mut Rig) -> Result<()>;
    let ways: [(&str, Forget); _] = [
        ("restored after a crash", |rig| rig.cluster.kill(&[2]).and(rig.cluster.disk(2).restore_image())),
        ("restored after a power cut", |rig| {
            rig.cluster.cut_power(&[2]).and(rig.cluster.disk(2).restore_image())
        }),
        ("restored after a shutdown", |rig| {
            rig.cluster.shut_down(2).and(rig.cluster.disk(2).restore_image())
        }),
        ("wiped", |rig| rig.cluster.kill(&[2]).and(rig.cluster.disk(2).wipe())),
    ];
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        for (way, forget) in ways {
            rig.note(way);
            rig.cluster.kill(&[3])?;
            rig.expect_service()?;
            rig.cluster.disk(2).take_image()?;
            rig.expect_service()?;
            rig.cluster.kill(&[1])?;
            forget(rig)?;
            rig.cluster.start_node(2)?;
            rig.cluster.start_node(3)?;
            let mut reads = rig.probe(Verb::Read, 0..rig.shape.chunks)?;
            expect_no_vouch(&mut reads).with_context(|| format!("C9: with a disk that was {way}"))?;
            rig.cluster.start_node(1)?;
            reads.served().with_context(|| format!("C7: with a disk that was {way}"))?;
            rig.settle()?;
        }
        Ok(())
    })
}

/// The same, and the metadata goes back to the same moment. The owner lives on, or dies and is replaced.
pub fn old_disk_and_metadata() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        for owner_dies in [false, true] {
            rig.note(format_args!("the owner dies: {owner_dies}"));
            rig.amid_surge(|rig| rig.cluster.kill(&[3]))?;
            rig.cluster.shut_down(2)?;
            take_images(rig)?;
            rig.cluster.start_node(2)?;
            rig.expect_service()?;
            if owner_dies {
                rig.gateway()?.signal(Signal::KILL)?;
                restore_images(rig)?;
                rig.attach()?;
                expect_takeover_to_wait(rig).context("C9: with an old disk and old metadata")?;
            } else {
                restore_images(rig)?;
                let mut reads = rig.probe(Verb::Read, 0..rig.shape.chunks)?;
                expect_no_vouch(&mut reads).context("C9: with an old disk and old metadata")?;
            }
            rig.cluster.start_node(1)?;
            rig.cluster.recover_metadata()?;
            rig.settle()?;
        }
        Ok(())
    })
}

/// The restore undoes a takeover. So the manager names the old owner, and nodes 2 and 3 hold all that it
/// was promised. It has slept through all this, and must not get them to serve when it wakes.
pub fn forgotten_takeover() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.amid_surge(|rig| rig.cluster.kill(&[3]))?;
        rig.expect_service()?;
        rig.quiesce()?;
        take_images(rig)?;
        rig.gateway()?.signal(Signal::STOP)?;
        // The manager would otherwise leave news of the takeover in the old owner's socket.
        rig.cluster.kill_manager()?;
        rig.cluster.start_manager()?;
        let mut old = rig.attach()?.context("there was no owner")?;
        rig.expect_service()?;
        rig.gateway()?.signal(Signal::STOP)?;
        restore_images(rig)?;

        let served = rig.load.totals().served;
        old.signal(Signal::CONT)?;
        rig.load.set_rate(CRUISE);
        pass(NO_VOUCH)?;
        ensure!(rig.load.totals().served == served, "C6 C9: a fenced owner was served");

        rig.cluster.start_node(1)?;
        rig.gateway()?.signal(Signal::CONT)?;
        rig.expect_service()?;
        old.wait().context("C6: the old owner did not learn that it was fenced")?;
        rig.cluster.recover_metadata()
    })
}

fn take_images(rig: &mut Rig) -> Result<()> {
    rig.cluster.disk(2).take_image()?;
    rig.cluster.control.take_image()
}

/// Leaves node 1, which alone has all the writes, down.
fn restore_images(rig: &mut Rig) -> Result<()> {
    rig.cluster.kill(&[1, 2])?;
    rig.cluster.kill_manager()?;
    rig.cluster.disk(2).restore_image()?;
    rig.cluster.control.restore_image()?;
    rig.cluster.start_manager()?;
    [2, 3].into_iter().try_for_each(|id| rig.cluster.start_node(id))
}
