//! Simulated gateways. Each follows its volume's layout, and each second reports and continues its session.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_api::remote::Managers;
use parvol_api::{Attach, Create, GatewayReport, HEARTBEAT, Owner, WatchCursor};
use parvol_tls::Role;
use parvol_types::access::VolumeKey;
use parvol_types::ownership::OwnerQuery;
use parvol_types::{ClusterId, VolumeId};

use crate::control::Control;
use crate::spawn;
use crate::world::CHUNK_BYTES;

const RETRY: Duration = Duration::from_millis(250);
/// How many gateways one thread reports for.
const SHARING: usize = 8;

pub struct Gateway {
    managers: Managers,
    volume: VolumeId,
    owner: Owner,
    query: OwnerQuery,
    began: Instant,
}

impl Gateway {
    /// Makes a volume and attaches it, with a credential for that volume alone.
    pub fn create_and_attach(
        control: &Control,
        admin: &Managers,
        cluster: ClusterId,
        number: u32,
        chunks: u32,
    ) -> Result<Self> {
        let (name, token) = (format!("db-{number}"), u64::from(number) + 1);
        let size = u64::from(chunks) * CHUNK_BYTES;
        let volume = admin.create(&Create { name: name.clone(), size, chunk_size: CHUNK_BYTES, token })?;
        let volume = volume.summary.id;
        let credential = control.credential(Role::Client(vec![VolumeKey { cluster, volume }]), &name)?;
        let (managers, owner) = (control.client(&credential), Owner { name, token, process: None });
        let request = Attach { owner: owner.clone(), force: false };
        let epoch = managers.with_retry_for(Duration::from_secs(60)).attach(&owner.name, &request)?.epoch;
        let query = OwnerQuery { epoch, ..OwnerQuery::default() };
        Ok(Self { managers, volume, owner, query, began: Instant::now() })
    }

    /// Runs them for ever.
    pub fn start_all(mut all: Vec<Self>) -> Result<()> {
        while !all.is_empty() {
            let mut some = all.split_off(all.len().saturating_sub(SHARING));
            for gateway in &some {
                let (managers, volume, owner) =
                    (gateway.managers.clone(), gateway.volume, gateway.owner.clone());
                spawn(move || follow(&managers, volume, &owner))?;
            }
            spawn(move || {
                loop {
                    some.iter_mut().for_each(Self::report);
                    thread::sleep(HEARTBEAT);
                }
            })?;
        }
        Ok(())
    }

    fn report(&mut self) {
        let (epoch, uptime) = (self.query.epoch, self.began.elapsed());
        self.managers.report(self.volume, &GatewayReport { epoch, uptime, ..GatewayReport::default() }).ok();
        if let Ok(reply) = self.managers.query_as_owner(self.volume, &self.query) {
            self.query.token = Some(reply.token);
        }
    }
}

fn follow(managers: &Managers, volume: VolumeId, owner: &Owner) {
    let (mut seen, mut signer, mut granted_by) = (WatchCursor::default(), None, None);
    loop {
        if granted_by != signer && managers.renew_grant(volume, owner).is_ok() {
            granted_by = signer;
        }
        match managers.layout(volume, seen) {
            Ok(Some((cursor, attachment))) => (seen, signer) = (cursor, attachment.signer),
            Ok(None) => {}
            Err(_) => thread::sleep(RETRY),
        }
    }
}
