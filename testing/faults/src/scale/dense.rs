//! A server of 8 disks and 4,000 replicas is killed while it leads 1,300 busy chunks.
//!
//! Its peers are three more such servers, so each of their disks wins far more elections than it would in a large fleet.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::fleet::{CALM, Fleet};
use super::tenants::{Tenant, chunks_led_by, populate, until_written};
use super::{REPEATS, THREADS, share_out};
use crate::lab::{admin, pass, wait_for};

const SERVERS: u32 = 4;
const DISKS: u32 = 8;
/// They give each server 4,050 replicas.
const VOLUMES: u32 = 27;
const VICTIM: u32 = 1;
const LEAST_REPLICAS: usize = 4000;
const LEAST_LEADERS: usize = 1300;

/// Prints the waits. Only the chunks that the server leads are loaded, with `rate` requests a second in all.
/// Must be called in a sandbox. It fails if a promise is broken, and not if a figure is poor.
pub fn measure(rate: u32) -> Result<()> {
    let mut fleet = Fleet::start(SERVERS, DISKS)?;
    let mut tenants = populate(VOLUMES)?;
    for _ in 0..REPEATS {
        kill_and_restart(&mut fleet, &tenants, rate)?;
    }
    share_out(&mut tenants, THREADS, |tenant| tenant.audit(true))?;
    println!("{} requests were judged.", served(&tenants));
    fleet.ensure_running()
}

fn kill_and_restart(fleet: &mut Fleet, tenants: &[Tenant], rate: u32) -> Result<()> {
    let nodes = Vec::from_iter(fleet.nodes_of(VICTIM));
    let total = |count: fn(&admin::Node) -> usize| -> Result<usize> {
        Ok(admin::nodes()?.iter().filter(|node| nodes.contains(&node.id)).map(count).sum())
    };
    let wait_until_it_leads =
        || wait_for("the server leads its share", || Ok(total(|node| node.leaders)? >= LEAST_LEADERS));
    let set_rate = |rate| tenants.iter().for_each(|tenant| tenant.load.set_rate(rate / VOLUMES));
    // A request counts when it ends, so none may be left for the next phase.
    let finish = || {
        pass(CALM)?;
        set_rate(0);
        wait_for("no request is in flight", || Ok(tenants.iter().all(|it| it.load.in_flight() == 0)))
            .map(|()| take_longest_wait(tenants).as_millis())
    };

    fleet.settle()?;
    wait_until_it_leads()?;
    let (replicas, led) = (total(|node| node.replicas)?, chunks_led_by(tenants, &nodes)?);
    ensure!(replicas >= LEAST_REPLICAS, "the server has only {replicas} replicas");
    tenants.iter().zip(&led).for_each(|(tenant, chunks)| tenant.load.confine_to(chunks));
    set_rate(rate);
    pass(CALM)?;

    take_longest_wait(tenants);
    let (began, before) = (Instant::now(), served(tenants));
    pass(CALM)?;
    let delivered = (served(tenants) - before) as f64 / began.elapsed().as_secs_f64();
    let leaders = total(|node| node.leaders)?;
    let healthy = take_longest_wait(tenants).as_millis();

    let written = until_written(tenants, led, || fleet.signal(&[VICTIM], Signal::KILL))?.as_millis();
    let killed = finish()?;

    set_rate(rate);
    fleet.servers.remove(&VICTIM);
    fleet.start_server(VICTIM)?;
    fleet.settle()?;
    wait_until_it_leads()?;
    println!(
        "{replicas} replicas, {leaders} leaders, {delivered:.0} requests/s: every chunk written {written} ms after the kill; \
         longest wait {killed} ms, on its return {} ms, healthy {healthy} ms",
        finish()?
    );
    Ok(())
}

fn served(tenants: &[Tenant]) -> u64 {
    tenants.iter().map(|tenant| tenant.load.totals().served).sum()
}

fn take_longest_wait(tenants: &[Tenant]) -> Duration {
    tenants.iter().map(|tenant| tenant.load.take_longest_wait()).max().unwrap_or_default()
}
