//! Simulated gateways. Each follows its volume's layout, and each second continues its session with a report.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_api::layout_follower::LayoutFollower;
use parvol_api::remote::Managers;
use parvol_api::{Attach, Create, GatewayReport, HEARTBEAT, Owner};
use parvol_tls::Role;
use parvol_types::access::VolumeKey;
use parvol_types::ownership::OwnerQuery;
use parvol_types::{ClusterId, VolumeId};

use crate::calls::Calls;
use crate::control::Control;
use crate::world::CHUNK_BYTES;
use crate::{latencies, spawn};

const RETRY: Duration = Duration::from_millis(250);
/// How many gateways one thread reports for.
const SHARING: usize = 8;
/// A prime, which puts the turns of the gateways that share a thread far apart.
const STRIDE: u32 = 499;

pub struct Gateway {
    managers: Managers,
    volume: VolumeId,
    owner: Owner,
    query: OwnerQuery,
    report: GatewayReport,
    began: Instant,
    due: Instant,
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
        let volume = admin.create(&Create {
            name: name.clone(),
            size,
            chunk_size: CHUNK_BYTES,
            token,
            wrapped_key: None,
        })?;
        let volume = volume.summary.id;
        let credential = control.credential(Role::Client(vec![VolumeKey { cluster, volume }]), &name)?;
        let (managers, owner) = (control.client(&credential), Owner { name, token, process: None });
        let request = Attach { owner: owner.clone(), force: false };
        let epoch = managers.with_retry_for(Duration::from_secs(60)).attach(&owner.name, &request)?.epoch;
        let query = OwnerQuery { epoch, ..OwnerQuery::default() };
        let mut report = GatewayReport { epoch, ..GatewayReport::default() };
        let meters = &mut report.meters;
        (meters.writes, meters.reads, meters.urgent_writes) = (latencies(), latencies(), latencies());
        Ok(Self { managers, volume, owner, query, report, began: Instant::now(), due: Instant::now() })
    }

    /// Runs them for ever.
    pub fn start_all(mut all: Vec<Self>, queries: &Arc<Calls>) -> Result<()> {
        // Real gateways are not in step, and a manager spends less on requests that come together.
        let (now, count) = (Instant::now(), all.len() as u32);
        (0..)
            .zip(&mut all)
            .for_each(|(index, it)| it.due = now + HEARTBEAT * (index * STRIDE % count) / count);
        while !all.is_empty() {
            let mut some = all.split_off(all.len().saturating_sub(SHARING));
            for gateway in &some {
                let (managers, volume, owner) =
                    (gateway.managers.clone(), gateway.volume, gateway.owner.clone());
                spawn(move || follow(&managers, volume, &owner))?;
            }
            let queries = queries.clone();
            spawn(move || {
                while let Some(next) = some.iter_mut().min_by_key(|it| it.due) {
                    thread::sleep(next.due.saturating_duration_since(Instant::now()));
                    next.query(&queries);
                }
            })?;
        }
        Ok(())
    }

    fn query(&mut self, queries: &Calls) {
        self.report.uptime = self.began.elapsed();
        let answer =
            queries.count(|| self.managers.query_and_report(self.volume, &self.query, Some(&self.report)));
        self.query.token = answer.ok().map(|(reply, _)| reply.token);
        while self.due <= Instant::now() {
            self.due += if self.query.token.is_some() { HEARTBEAT } else { RETRY };
        }
    }
}

fn follow(managers: &Managers, volume: VolumeId, owner: &Owner) {
    let (mut follower, mut signer, mut granted_by) = (LayoutFollower::new(volume), None, None);
    loop {
        if granted_by != signer && managers.renew_grant(volume, owner).is_ok() {
            granted_by = signer;
        }
        match follower.next(managers) {
            Ok(Some(attachment)) => signer = attachment.signer,
            Ok(None) => {}
            Err(_) => thread::sleep(RETRY),
        }
    }
}
