//! The checker against a slow, obvious twin that tries every order of a small history.

use parvol_faults::check::{Breach, judge};
use parvol_faults::history::{Answer, Content, Exchange, History, Moment, Request, Verb, overlap};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECTORS: usize = 3;

/// Whether the requests have an order, on a blank volume of `N` sectors. A change that failed may be left out.
fn is_explained<const N: usize>(requests: &[Exchange]) -> bool {
    let (failed, served): (Vec<_>, Vec<_>) = requests.iter().partition(|it| it.answer == Answer::Error(5));
    (0..1 << failed.len()).any(|landed| {
        let landed = (0..failed.len()).filter(|at| landed >> at & 1 == 1).map(|at| failed[at]);
        can_follow([Content::Zeroes; N], &landed.chain(served.iter().copied()).collect::<Vec<_>>())
    })
}

/// Whether the requests that are left can follow in some order.
fn can_follow<const N: usize>(volume: [Content; N], left: &[&Exchange]) -> bool {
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
            right && can_follow(after, &rest)
        })
}

fn apply<const N: usize>(volume: &mut [Content; N], exchange: &Exchange) -> Answer {
    let sectors = &mut volume[exchange.span().start as usize..exchange.span().end as usize];
    match exchange.request.0 {
        Verb::Read => return Answer::Data(sectors.iter().map(|&content| (1, content)).collect()),
        Verb::Write => sectors.fill(Content::Of(exchange.sent)),
        Verb::Trim | Verb::Zero => sectors.fill(Content::Zeroes),
    }
    Answer::Done
}

/// Eight requests, in a nearly right order.
fn draw_requests(rng: &mut impl Rng, verbs: &[Verb], sectors: u64) -> Vec<Exchange> {
    let mut moments: Vec<u64> = (1..=16).collect();
    moments.shuffle(rng);
    let exchange = |pair: &[u64]| {
        let verb = *verbs.choose(rng).unwrap();
        let start = rng.random_range(0..sectors);
        let request = Request(verb, start..rng.random_range(start..sectors) + 1);
        let (sent, ended) = (Moment(pair[0].min(pair[1])), Moment(pair[0].max(pair[1])));
        let connection = (verb == Verb::Read && rng.random_bool(0.8)).into();
        Exchange { sent, ended, owner: Moment(0), connection, request, answer: Answer::Done }
    };
    let mut exchanges: Vec<_> = moments.chunks(2).map(exchange).collect();
    exchanges.sort_by_cached_key(|it| rng.random_range(it.sent.0..it.ended.0 + 2));
    exchanges
}

/// The volume as it is, but now and then with an older sector.
fn recall<const N: usize>(rng: &mut impl Rng, past: &[[Content; N]]) -> [Content; N] {
    let (mut volume, sector) = (*past.last().unwrap(), rng.random_range(0..N));
    if rng.random_bool(0.2) {
        volume[sector] = past.choose(rng).unwrap()[sector];
    }
    volume
}

/// One chunk, in which some writes fail.
fn draw(rng: &mut impl Rng) -> History {
    let verbs = [Verb::Read, Verb::Read, Verb::Write, Verb::Write, Verb::Trim];
    let mut exchanges = draw_requests(rng, &verbs, SECTORS as u64);
    let mut past = vec![[Content::Zeroes; SECTORS]];
    for exchange in &mut exchanges {
        let mut volume = recall(rng, &past);
        exchange.answer = apply(&mut volume, exchange);
        if exchange.request.0 == Verb::Write && rng.random_bool(0.2) {
            exchange.answer = Answer::Error(5);
        }
        past.push(volume);
    }
    History { chunk: SECTORS as u64, owners: vec![Moment(0)], exchanges, ..History::default() }
}

#[test]
fn the_checker_agrees_with_trying_every_order() {
    let (mut rng, mut verdicts) = (ChaCha8Rng::seed_from_u64(0), [0; 2]);
    for _ in 0..50_000 {
        let history = draw(&mut rng);
        let explained = is_explained::<SECTORS>(&history.exchanges);
        let verdict = judge(&history).map_err(|violation| violation.breach);
        assert_eq!(verdict.is_ok(), explained, "{history:#?}");
        assert_ne!(verdict.err(), Some(Breach::Unjudgeable), "{history:#?}");
        verdicts[usize::from(explained)] += 1;
    }
    println!("rejected and accepted: {verdicts:?}");
    assert!(verdicts.iter().all(|&count| count > 10_000), "{verdicts:?}");
}

/// Two chunks of two sectors. Half of the trims fail, and each chunk's part of those lands or vanishes by itself.
fn draw_with_open_trims(rng: &mut impl Rng) -> History {
    let verbs = [Verb::Read, Verb::Read, Verb::Read, Verb::Write, Verb::Write, Verb::Trim, Verb::Zero];
    let mut exchanges = draw_requests(rng, &verbs, 4);
    let fill = Request(Verb::Write, 0..4);
    for exchange in &mut exchanges {
        (exchange.sent.0, exchange.ended.0) = (exchange.sent.0 + 2, exchange.ended.0 + 2);
    }
    let first = exchanges[0].clone();
    exchanges
        .insert(0, Exchange { sent: Moment(1), ended: Moment(2), connection: 0, request: fill, ..first });
    let mut past = vec![[Content::Zeroes; 4]];
    for exchange in &mut exchanges {
        let mut volume = recall(rng, &past);
        if is_trim(exchange) && rng.random_bool(0.5) {
            exchange.answer = Answer::Error(5);
            for part in parts(exchange).iter().filter(|_| rng.random_bool(0.5)) {
                apply(&mut volume, part);
            }
        } else {
            exchange.answer = apply(&mut volume, exchange);
        }
        past.push(volume);
    }
    History { chunk: 2, owners: vec![Moment(0)], exchanges, snapshots: Vec::new() }
}

fn is_trim(exchange: &Exchange) -> bool {
    matches!(exchange.request.0, Verb::Trim | Verb::Zero)
}

/// The parts into which a trim may be torn, if chunk 1 begins at sector 2.
fn parts(exchange: &Exchange) -> Vec<Exchange> {
    let Request(verb, span) = &exchange.request;
    let part = |span| Exchange { request: Request(*verb, span), ..exchange.clone() };
    if is_trim(exchange) && span.start < 2 && 2 < span.end {
        vec![part(span.start..2), part(2..span.end)]
    } else {
        vec![exchange.clone()]
    }
}

#[test]
fn the_checker_agrees_on_trims_that_were_left_open_across_a_border() {
    let (mut rng, mut verdicts) = (ChaCha8Rng::seed_from_u64(0), [0; 2]);
    let mut wrong = Vec::new();
    for _ in 0..50_000 {
        let history = draw_with_open_trims(&mut rng);
        let explained = is_explained::<4>(&history.exchanges);
        if judge(&history).is_ok() != explained {
            assert!(explained, "a wrong history passed: {history:#?}");
            wrong.push(history);
        }
        verdicts[usize::from(explained)] += 1;
    }
    assert!(wrong.is_empty(), "{} of {} legal histories failed, as {:?}", wrong.len(), verdicts[1], wrong[0]);
    assert!(verdicts.iter().all(|&count| count > 10_000), "{verdicts:?}");
}
