//! Both sides of a session, in every order of a few events (bug 869).

use parvol_types::VolumeId;
use parvol_types::ownership::Sessions;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Exchange,
    LostReply,
    /// The query stays in the network.
    DelayedQuery,
    LateArrival,
    Outage,
}

const EVENTS: [Event; 5] =
    [Event::Exchange, Event::LostReply, Event::DelayedQuery, Event::LateArrival, Event::Outage];

/// Each side comes with its clock.
#[derive(Clone, Default)]
struct World {
    owner: (ManagerSession, Time),
    manager: (Sessions, Time),
    delayed: Option<OwnerQuery>,
    nonces: u64,
    events: Vec<Event>,
}

impl World {
    fn pass(&mut self, time: Duration) {
        (self.owner.1, self.manager.1) = (self.owner.1 + time, self.manager.1 + time);
    }

    fn ask(&mut self) -> OwnerQuery {
        self.pass(SECOND);
        self.nonces += 1;
        self.owner.0.note_running(self.owner.1);
        self.owner.0.query(self.owner.1, self.nonces, false)
    }

    fn answer(&mut self, query: &OwnerQuery) -> OwnerReply {
        self.manager.0.answer(self.manager.1, VolumeId(1), query)
    }

    fn exchange(&mut self) -> Continuity {
        let query = self.ask();
        let reply = self.answer(&query);
        self.owner.0.answered(self.owner.1, Some(&reply))
    }

    fn fail(&mut self) -> OwnerQuery {
        let query = self.ask();
        self.owner.0.answered(self.owner.1, None);
        query
    }

    /// Visits every world that up to so many events lead to. None of them may end the session.
    fn explore(&self, depth: usize, visit: &impl Fn(&Self)) {
        visit(self);
        for event in EVENTS.into_iter().filter(|_| depth > 0) {
            let mut next = self.clone();
            next.events.push(event);
            match event {
                Event::Exchange => assert_eq!(next.exchange(), Continuity::Continued, "{:?}", next.events),
                Event::LostReply => {
                    let query = next.fail();
                    next.answer(&query);
                }
                Event::DelayedQuery => next.delayed = Some(next.fail()),
                Event::LateArrival => _ = next.delayed.take().map(|query| next.answer(&query)),
                Event::Outage => (0..10).for_each(|_| _ = next.fail()),
            }
            next.explore(depth - 1, visit);
        }
    }
}

fn in_session() -> World {
    let mut world = World::default();
    assert_eq!(world.exchange(), Continuity::Begun);
    world
}

#[test]
fn no_loss_delay_or_outage_ends_a_session() {
    in_session().explore(7, &|_| {});
}

#[test]
fn a_restore_ends_it_if_a_new_query_was_answered_or_five_seconds_have_passed() {
    in_session().explore(3, &|snapshot| {
        snapshot.explore(3, &|later| {
            let exchanges = later.events[snapshot.events.len()..].iter().filter(|&&it| it == Event::Exchange);
            let is_answered = exchanges.count() > usize::from(snapshot.owner.0.has_failed());
            if !is_answered && later.owner.1 - snapshot.owner.1 < SESSION_LAPSE {
                return;
            }
            let restored = [
                World { owner: snapshot.owner.clone(), ..later.clone() },
                World { owner: (snapshot.owner.0.clone(), later.owner.1), ..later.clone() },
                World { manager: snapshot.manager.clone(), ..later.clone() },
            ];
            for (way, world) in restored.into_iter().enumerate() {
                for failures in [0, 1, 10] {
                    let mut world = world.clone();
                    (0..failures).for_each(|_| _ = world.fail());
                    assert_eq!(
                        world.exchange(),
                        Continuity::Begun,
                        "{way}: {:?} to {:?}",
                        later.events,
                        snapshot.events
                    );
                }
            }
        });
    });
}
