//! A follower of a leader of 0.4.0, which sends an entry with only the owner's pledge (C20).

use parvol_consensus::Body;
use parvol_model::{Envelope, Packet, Step, Violation, World};
use parvol_types::witness::ChainEnd;

use super::restores::{attached, then};
use super::{A, B, C, P};

fn with_body(envelope: &Envelope, body: Body) -> Envelope {
    let mut changed = envelope.clone();
    let Packet::Message(message, _) = &mut changed.packet else { panic!("it is no message") };
    message.body = body;
    changed
}

/// C hears nothing of a write. After `meanwhile`, which gets the announcement, it is sent the entry as a pledged one.
fn is_stored_after(meanwhile: impl FnOnce(&mut World, &Envelope, ChainEnd)) -> Result<bool, Violation> {
    let mut world = attached(|_| {})?;
    world.require_witnesses();
    then(&mut world, &[A, B, C].map(Step::Poll), &[A, B, C])?;
    world.write(A, P)?;
    let held = world.run_if(|it| it.to != C || matches!(it.packet, Packet::ToOwner(..)))?;
    let announced = held.iter().find_map(|it| match it.body()? {
        Body::Announce(chain, _) if chain.values.len() > 1 => Some((it, chain.clone())),
        _ => None,
    });
    let (announcement, chain) = announced.expect("the write was announced");
    let append = held.iter().find(|it| it.slot().is_some()).expect("the entry was sent");
    let Some(Body::Append(entry, commit_info)) = append.body() else { unreachable!() };

    meanwhile(&mut world, announcement, chain.clone());
    world.post(with_body(append, Body::AppendPledged(entry.clone(), commit_info.clone(), Box::new(chain))));
    world.run_if(|it| it.to == C && matches!(it.body(), Some(Body::AppendPledged(..))))?;
    Ok(!world.group(C).expect("it runs").has_hole_before(entry.id.index.next()))
}

#[test]
fn a_follower_that_agrees_stores_it() {
    assert!(is_stored_after(|_, _, _| {}).unwrap());
}

#[test]
fn one_that_has_agreed_to_a_rival_does_not() {
    let is_stored = is_stored_after(|world, announcement, mut rival| {
        *rival.values.last_mut().unwrap() ^= 1;
        world.post(with_body(announcement, Body::Announce(rival, Default::default())));
        world.run_if(|it| it.to == C && matches!(it.body(), Some(Body::Announce(..)))).unwrap();
    });
    assert!(!is_stored.unwrap());
}

#[test]
fn nor_does_one_that_may_have_forgotten_a_rival() {
    let restart = |world: &mut World| [Step::Crash(C), Step::Start(C)].map(|it| world.step(it).unwrap());
    assert!(!is_stored_after(|world, _, _| _ = restart(world)).unwrap());
}
