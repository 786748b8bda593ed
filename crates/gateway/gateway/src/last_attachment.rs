//! How a mount's next gateway hands over for one that has died, if it finds no manager (C8).
//!
//! It has what that was promised from the record of commands. To reach the nodes it also needs that one's layout and grant.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use parvol_client::ReplicaCalls;
use parvol_io::{Reactor, mailbox, now};
use parvol_tls::{Callers, Credential, Grant, TlsTransport};
use parvol_types::control::Layout;
use parvol_types::timing::SILENCE;
use parvol_types::watermark::{Handover, RELAY_EVERY};
use parvol_types::{ChunkId, Epoch};
use parvol_wire::{Request, RequestBody};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

/// Each round goes to every node that lacks it, since any may be the only one that reaches a manager. They end when this many
/// have it, since more rounds would keep the mount from counting as gone (C25).
const RELAYING_NODES: usize = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Access {
    pub epoch: Epoch,
    pub layout: Layout,
    pub grant: Option<Grant>,
}

/// Keeps a file in memory, which the mount passes to each of its gateways, up to date.
pub(crate) struct LastAttachment {
    file: File,
    access: Access,
}

impl LastAttachment {
    pub fn new(file: File, access: Access) -> Self {
        let mut last = Self { file, access };
        last.change(|_| {});
        last
    }

    pub fn change(&mut self, change: impl FnOnce(&mut Access)) {
        change(&mut self.access);
        let json = serde_json::to_vec(&self.access).expect("it has a JSON form");
        if let Err(error) = self.file.write_all_at(&json, 0) {
            warn!("the mount's next gateway will need a manager in order to hand over: {error}");
        }
    }
}

/// Whatever follows the first value is left from a longer one.
fn read(file: &File) -> Option<Access> {
    let mut json = vec![0; file.metadata().ok()?.len() as usize];
    file.read_exact_at(&mut json, 0).ok()?;
    serde_json::Deserializer::from_slice(&json).into_iter().next()?.ok()
}

/// Hands over through the nodes for the gateway that last wrote the file, until the sender is dropped.
pub(crate) fn start_relay(
    file: &File,
    inherited: &[Handover],
    credential: Option<&Credential>,
) -> Option<Sender<()>> {
    let access = read(file).filter(|it| it.layout.level >= parvol_types::version::Level::THIRD)?;
    let handover = inherited.iter().find(|it| it.epoch == access.epoch)?.clone().bounded();
    let ((wanted, is_wanted), credential) = (mpsc::channel(), credential.cloned());
    let relay = move || {
        if let Err(error) = relay(access, handover, credential, &is_wanted) {
            warn!("the nodes cannot be told which writes were acknowledged: {error}");
        }
    };
    mailbox::spawn("relay", relay).ok().map(|()| wanted)
}

fn relay(
    Access { layout, grant, .. }: Access,
    handover: Handover,
    credential: Option<Credential>,
    is_wanted: &Receiver<()>,
) -> io::Result<()> {
    let is_wanted_after = |pause| is_wanted.recv_timeout(pause) == Err(RecvTimeoutError::Timeout);
    if !is_wanted_after(SILENCE) {
        return Ok(());
    }
    let (mut reactor, mut tls) = (Reactor::new()?, TlsTransport::new(credential, grant, Callers::Anyone));
    let (mut calls, mut told) = (ReplicaCalls::new(&layout), BTreeSet::new());
    let ask = RequestBody::Handover(Box::new(handover));
    let holders =
        (0..).zip(&layout.chunks).flat_map(|(index, nodes)| nodes.iter().map(move |&it| (it, index)));
    let holders = BTreeMap::from_iter(holders);
    loop {
        let turn_ends = now() + RELAY_EVERY;
        for (&node, &index) in holders.iter().filter(|(node, _)| !told.contains(*node)) {
            let chunk = ChunkId { volume: layout.volume, index };
            calls.submit(node, node, Request::new(0, chunk, ask.clone()), turn_ends + RELAY_EVERY);
        }
        while now() < turn_ends {
            calls.step(now(), &mut tls.over(reactor.net()));
            while let Some((node, result)) = calls.poll() {
                told.extend(result.filter(|(response, _)| response.answer.is_ok()).map(|_| node));
            }
            tls.wait(&mut reactor, Some(calls.deadline().map_or(turn_ends, |due| due.min(turn_ends))));
        }
        if told.len() >= RELAYING_NODES {
            info!("the nodes will tell the managers which writes the last gateway was promised");
            break;
        } else if !is_wanted_after(Duration::ZERO) {
            break;
        }
    }
    Ok(())
}
