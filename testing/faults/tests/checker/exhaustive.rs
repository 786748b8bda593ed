//! The checker against a slow, obvious twin that tries every order of a small history.

use parvol_faults::check::{Breach, judge};
use parvol_faults::history::{Answer, Content, Exchange, History, Moment, Request, Verb, overlap};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECTORS: usize = 3;
type Volume = [Content; SECTORS];

/// Whether the requests that are left can follow in some order. A write that failed may be left out.
fn is_explained(volume: Volume, left: &[&Exchange]) -> bool {
    let may_go = |next: &Exchange| {
        let changes = |it: &Exchange| it.request.0 != Verb::Read;
        let is_earlier_overlap = |it: &Exchange| {
            (changes(it) || changes(next))
                && it.connection == next.connection
                && it.sent < next.sent
                && overlap(&it.span(), &next.span())
        };
        !left.iter().any(|it| it.ended < next.sent || is_earlier_overlap(it))
    };
    left.is_empty()
        || left.iter().any(|&next| {
            let rest: Vec<_> = left.iter().copied().filter(|&it| it != next).collect();
            let mut after = volume;
            let right =
                may_go(next) && (apply(&mut after, next) == next.answer || next.answer == Answer::Error(5));
            right && is_explained(after, &rest)
                || next.answer == Answer::Error(5) && is_explained(volume, &rest)
        })
}

fn apply(volume: &mut Volume, exchange: &Exchange) -> Answer {
    let sectors = &mut volume[exchange.span().start as usize..exchange.span().end as usize];
    match exchange.request.0 {
        Verb::Read => return Answer::Data(sectors.iter().map(|&content| (1, content)).collect()),
        Verb::Write => sectors.fill(Content::Of(exchange.sent)),
        Verb::Trim | Verb::Zero => sectors.fill(Content::Zeroes),
    }
    Answer::Done
}

/// A volume that serves requests in a nearly right order, and now and then returns an older sector.
fn draw(rng: &mut impl Rng) -> History {
    let mut moments: Vec<u64> = (1..=16).collect();
    moments.shuffle(rng);
    let exchange = |pair: &[u64]| {
        let verb = *[Verb::Read, Verb::Read, Verb::Write, Verb::Write, Verb::Trim].choose(rng).unwrap();
        let start = rng.random_range(0..SECTORS as u64);
        let request = Request(verb, start..rng.random_range(start..SECTORS as u64) + 1);
        let (sent, ended) = (Moment(pair[0].min(pair[1])), Moment(pair[0].max(pair[1])));
        let connection = (verb == Verb::Read && rng.random_bool(0.8)).into();
        Exchange { sent, ended, owner: Moment(0), connection, request, answer: Answer::Done }
    };
    let mut exchanges: Vec<_> = moments.chunks(2).map(exchange).collect();
    exchanges.sort_by_cached_key(|it| rng.random_range(it.sent.0..it.ended.0 + 2));
    let mut past = vec![[Content::Zeroes; SECTORS]];
    for exchange in &mut exchanges {
        let (mut volume, sector) = (*past.last().unwrap(), rng.random_range(0..SECTORS));
        if rng.random_bool(0.2) {
            volume[sector] = past.choose(rng).unwrap()[sector];
        }
        exchange.answer = apply(&mut volume, exchange);
        if exchange.request.0 == Verb::Write && rng.random_bool(0.2) {
            exchange.answer = Answer::Error(5);
        }
        past.push(volume);
    }
    History { chunk: SECTORS as u64, owners: vec![Moment(0)], exchanges, snapshots: Vec::new() }
}

#[test]
fn the_checker_agrees_with_trying_every_order() {
    let (mut rng, mut verdicts) = (ChaCha8Rng::seed_from_u64(0), [0; 2]);
    for _ in 0..50_000 {
        let history = draw(&mut rng);
        let explained =
            is_explained([Content::Zeroes; SECTORS], &history.exchanges.iter().collect::<Vec<_>>());
        let verdict = judge(&history).map_err(|violation| violation.breach);
        assert_eq!(verdict.is_ok(), explained, "{history:#?}");
        assert_ne!(verdict.err(), Some(Breach::Unjudgeable), "{history:#?}");
        verdicts[usize::from(explained)] += 1;
    }
    println!("rejected and accepted: {verdicts:?}");
    assert!(verdicts.iter().all(|&count| count > 10_000), "{verdicts:?}");
}
