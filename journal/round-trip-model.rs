//! An exhaustive search of three ways to save the witnesses' round trip (round-trip.md).
//! Usage: rustc -O --edition 2021 round-trip-model.rs && ./round-trip-model [RUN-PREFIX]
//! It exits with 1 if a run does not end as expected, and prints a shortest trace when given a prefix.
//!
//! Three replicas and an owner; two slots with holes; two terms. Entries 1 and 2 are the owner's writes, and 3 stands for
//! anything else (a cancellation, a freeze, a change of members). A message that was sent can arrive at any later time, any
//! number of times, at either life. One image is taken at any moment and resumed once, and *nothing* notices that.
//! A read's round and a readmission are atomic. Not modelled: changes of members, full disks, damage, liveness.
use std::collections::{HashMap, VecDeque};
use std::hash::{Hash, Hasher};

const OWNER: usize = 3;
type Log = [u8; 2]; // 0 is a hole
fn extends(long: Log, short: Log) -> bool { (0..2).all(|i| short[i] == 0 || short[i] == long[i]) }
fn fits(a: Log, b: Log) -> bool { (0..2).all(|i| a[i] == 0 || b[i] == 0 || a[i] == b[i]) }
fn union(a: Log, b: Log) -> Log { [a[0].max(b[0]), a[1].max(b[1])] }
fn top(chain: Log) -> usize { usize::from(chain[1] != 0) }
fn holds(log: Log, acked: u8) -> bool { (1..3).all(|w| acked >> w & 1 == 0 || log.contains(&w)) }

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Party {
    in_term_2: bool, stored: Log, joined: Option<Log>,                 // on disk
    echoed: Log, echoed_history: Option<Log>, untrusted: bool,         // in memory, like all below
    decided: Log, leads: bool, stands: bool, merged: Option<Log>, acked: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Msg { Echo(u8, Log), Append(Log), Ack(u8, Log), Answer(u8), Vote(u8, u8, Log), Propose(u8, Log), EchoHistory(u8, u8, Log), NewTerm(Log), Announce(Log), Stand(u8), Offer(Log) }
use Msg::*;

#[derive(Clone, Default, Hash)]
struct State { p: [Party; 4], sent: Vec<Msg>, image: Option<[Party; 4]>, resumed: bool, restarts: u8, promised: u8, owner_gone: bool }

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// As it ships.
    Before,
    /// Entries leave at once, and the answer waits for two echoes.
    BesideTheDisk,
    /// Entries leave at once, and the owner takes an answer only if it can agree to the chain.
    AtTheAnswer,
    /// The owner's request agrees to a slot. A follower agrees as it stores, and the leader stores once one has.
    InTheRequest,
}

#[derive(Clone, Copy)]
struct Rules {
    resumed: &'static [usize], entry_witnesses: usize, history_witnesses: usize, read_witnesses: usize,
    owner_counts: bool, owner_leaves_old_term: bool, restarts: u8, untrusted_echoes: bool,
    /// The owner may go, and one witness is then enough. `marks`: it has left its answered set with the manager.
    owner_may_go: bool, marks: bool, elections: bool, values: u8, judge_forks: bool,
    way: Way,
    /// Looks for these logs on A, B and C, with this write answered.
    wanted: Option<([Log; 3], u8)>,
    offers_to_untrusted: bool, leader_stores_offers: bool,
}

impl State {
    fn has(&self, m: Msg) -> bool { self.sent.binary_search(&m).is_ok() }
    fn send(&mut self, m: Msg) { if let Err(at) = self.sent.binary_search(&m) { self.sent.insert(at, m) } }
    fn may_witness(&self, r: &Rules, x: usize) -> bool {
        if x == OWNER { r.owner_counts && !self.owner_gone } else { !self.p[x].untrusted || r.untrusted_echoes }
    }
    fn is_enough(&self, r: &Rules, count: usize, wanted: usize, log: Log) -> bool {
        count >= wanted || self.owner_gone && count >= 1 && (!r.marks || holds(log, self.p[OWNER].acked))
    }
    /// A witness agrees only to what includes all that it knows.
    fn agrees(&self, x: usize, chain: Log) -> bool {
        let p = &self.p[x];
        !p.in_term_2 && extends(chain, p.echoed) && extends(chain, p.stored) && holds(chain, p.acked)
    }

    fn fault(&self, r: &Rules) -> Option<&'static str> {
        let p = &self.p;
        if let Some((logs, write)) = r.wanted {
            return ((0..3).all(|x| p[x].stored == logs[x]) && self.promised == 1 << write).then_some("reached");
        }
        for (x, y) in [(0, 1), (0, 2), (1, 2)] {
            let rival = p[x].joined.zip(p[y].joined).is_some_and(|(a, b)| a != b);
            if r.judge_forks && (rival || !fits(p[x].stored, p[y].stored)) { return Some("fork"); }
        }
        let sealed = |h: Log| (0..3).filter(|&x| p[x].joined == Some(h)).count() >= 2;
        if (0..3).any(|x| p[x].joined.is_some_and(|h| sealed(h) && !holds(h, self.promised))) { return Some("lost write"); }
        let agreeing = (1..4).filter(|&x| self.may_witness(r, x) && self.agrees(x, p[0].decided)).collect::<Vec<_>>();
        let is_served = agreeing.iter().any(|&x| x != OWNER) && self.is_enough(r, agreeing.len(), r.read_witnesses, p[0].decided);
        (p[0].leads && is_served && !holds(p[0].decided, self.promised)).then_some("stale read")
    }

    fn steps(&self, r: &Rules, out: &mut Vec<(&'static str, usize, Log, State)>) {
        let mut step = |name, who, log, change: &dyn Fn(&mut State)| { let mut s = self.clone(); change(&mut s); out.push((name, who, log, s)) };
        let (a, none) = (self.p[0], [0, 0]);
        if a.leads {
            for v in (1..=r.values).filter(|v| a.decided[1] == 0 && !a.decided.contains(v)) {
                let chain = if a.decided[0] == 0 { [v, 0] } else { [a.decided[0], v] };
                step("decides", 0, chain, &|s| { s.p[0].decided = chain; s.send(Announce(chain)) });
            }
            for chain in [[a.decided[0], 0], a.decided].into_iter().filter(|c| c[0] != 0) {
                let echoes = (1..4).filter(|&x| self.has(Echo(x, chain)) || self.has(Echo(x, a.decided))).count();
                let fallback = self.owner_gone && echoes >= 1;
                if r.way == Way::InTheRequest && self.has(Echo(OWNER as u8, chain)) { step("offers", 0, chain, &|s| s.send(Offer(chain))) }
                if echoes >= r.entry_witnesses || fallback || matches!(r.way, Way::BesideTheDisk | Way::AtTheAnswer) { step("sends", 0, chain, &|s| s.send(Append(chain))) }
                if (0..3).filter(|&x| self.has(Ack(x, chain))).count() >= 2 && chain[top(chain)] < 3 && (r.way != Way::BesideTheDisk || echoes >= 2) {
                    step("answers", 0, chain, &|s| s.send(Answer(chain[top(chain)])));
                }
            }
        }
        let owner = self.p[OWNER];
        if r.way == Way::InTheRequest && r.owner_counts && !self.owner_gone && !owner.in_term_2 {
            for v in (1..=r.values.min(2)).filter(|v| owner.echoed[1] == 0 && !owner.echoed.contains(v)) {
                let chain = if owner.echoed[0] == 0 { [v, 0] } else { [owner.echoed[0], v] };
                if self.agrees(OWNER, chain) { step("agrees in advance", OWNER, chain, &|s| { s.p[OWNER].echoed = chain; s.send(Echo(OWNER as u8, chain)) }) }
            }
        }
        for &m in &self.sent { for x in 0..4 {
            let (p, id) = (self.p[x], x as u8);
            match m {
                Announce(chain) if x > 0 && r.way != Way::AtTheAnswer && self.may_witness(r, x) && self.agrees(x, chain) =>
                    step("echoes", x, chain, &|s| { s.p[x].echoed = chain; s.send(Echo(id, chain)) }),
                Append(chain) if x < 3 && !p.in_term_2 && fits(chain, p.echoed) && fits(chain, p.stored) && (x > 0 || extends(p.decided, chain)) =>
                    step("stores", x, chain, &|s| {
                        s.p[x].stored[top(chain)] = chain[top(chain)];
                        if x > 0 { s.p[x].echoed = union(p.echoed, chain) }
                        if !p.untrusted { s.send(Ack(id, chain)) }
                    }),
                Offer(chain) if x < 3 && (if x == 0 { r.leader_stores_offers && p.leads && extends(p.decided, chain) } else { (!p.untrusted || r.offers_to_untrusted) && self.agrees(x, chain) }) =>
                    step("agrees and stores", x, chain, &|s| {
                        s.p[x].stored[top(chain)] = chain[top(chain)];
                        if x > 0 { s.p[x].echoed = chain; if !p.untrusted { s.send(Echo(id, chain)) } }
                        if !p.untrusted { s.send(Ack(id, chain)) }
                    }),
                Answer(w) if x == OWNER && !self.owner_gone && (r.way != Way::AtTheAnswer || p.acked == 0) && !(p.in_term_2 && r.owner_leaves_old_term) =>
                    step("accepts the answer", x, [w, 0], &|s| { s.p[x].acked |= 1 << w; s.promised |= 1 << w }),
                Stand(c) if x < 3 && id != c && !p.in_term_2 && !p.untrusted =>
                    step("votes", x, p.stored, &|s| { s.p[x].in_term_2 = true; s.p[x].leads = false; s.send(Vote(id, c, p.stored)) }),
                Vote(_, c, theirs) if id == c && p.stands && p.merged.is_none() => {
                    let history = union(p.stored, theirs);
                    step("merges", x, history, &|s| { s.p[x].merged = Some(history); s.send(Propose(id, history)) })
                }
                Propose(c, h) if id != c && self.may_witness(r, x) && extends(h, p.stored) && holds(h, p.acked)
                    && p.echoed_history.or(p.merged).or(p.joined).is_none_or(|it| it == h) =>
                    step("echoes the history", x, h, &|s| {
                        (s.p[x].in_term_2, s.p[x].leads, s.p[x].stands, s.p[x].echoed_history) = (true, false, false, Some(h));
                        s.send(EchoHistory(id, c, h))
                    }),
                NewTerm(h) if x < 3 && p.joined.is_none() && p.echoed_history.or(p.merged).is_none_or(|it| it == h) =>
                    step("joins", x, h, &|s| (s.p[x].in_term_2, s.p[x].leads, s.p[x].stands, s.p[x].joined) = (true, false, false, Some(h))),
                _ => {}
            }
        } }
        for x in 0..3 {
            let (p, id) = (self.p[x], x as u8);
            if r.elections && !p.in_term_2 && !p.untrusted {
                step("stands", x, none, &|s| { (s.p[x].in_term_2, s.p[x].leads, s.p[x].stands) = (true, false, true); s.send(Stand(id)) });
            }
            if let Some(h) = p.merged {
                let echoes = (0..4).filter(|&y| self.has(EchoHistory(y, id, h))).count();
                if self.is_enough(r, echoes, r.history_witnesses, h) { step("offers", x, h, &|s| s.send(NewTerm(h))) }
            }
            if x > 0 && self.restarts < r.restarts {
                step("restarts", x, none, &|s| {
                    s.restarts += 1;
                    s.p[x] = Party { in_term_2: p.in_term_2, stored: p.stored, joined: p.joined, untrusted: true, ..Party::default() }
                });
            }
            if x > 0 && p.untrusted && a.leads && p.stored == a.decided && self.agrees(x, a.decided) && self.agrees(3 - x, a.decided) {
                step("is readmitted", x, a.decided, &|s| (s.p[x].untrusted, s.p[x].echoed, s.p[3 - x].echoed) = (false, a.decided, a.decided));
            }
        }
        if r.owner_may_go && !self.owner_gone { step("goes", OWNER, none, &|s| s.owner_gone = true) }
        match self.image {
            None if !self.resumed && !r.resumed.is_empty() => step("is imaged", r.resumed[0], none, &|s| {
                let mut image = [Party::default(); 4];
                r.resumed.iter().for_each(|&x| image[x] = s.p[x]);
                s.image = Some(image)
            }),
            Some(image) => step("is resumed", r.resumed[0], none, &|s| {
                r.resumed.iter().for_each(|&x| s.p[x] = image[x]);
                (s.image, s.resumed) = (None, true)
            }),
            None => {}
        }
    }
    fn key(&self) -> u64 { let mut h = std::collections::hash_map::DefaultHasher::new(); self.hash(&mut h); h.finish() }
}

/// Depth first needs less memory, and breadth first gives the shortest trace.
fn search(r: &Rules, shows_trace: bool, depth_first: bool) -> (&'static str, usize) {
    let mut first = State::default();
    first.p[0].leads = true;
    let (mut parents, mut queue, mut next) = (HashMap::from([(first.key(), 0)]), VecDeque::from([first.clone()]), Vec::new());
    while let Some(state) = if depth_first { queue.pop_back() } else { queue.pop_front() } {
        let from = state.key();
        if let Some(fault) = state.fault(r) {
            let path: Vec<u64> = std::iter::successors(Some(from), |k| Some(parents[k]).filter(|&k| k != 0)).collect();
            for &key in path.iter().rev().skip(1).filter(|_| shows_trace) {
                first.steps(r, &mut next);
                let (name, who, log, s) = next.drain(..).find(|it| it.3.key() == key).unwrap();
                println!("    {} {name} {log:?}", ["A", "B", "C", "owner"][who]);
                first = s;
            }
            return (fault, parents.len());
        }
        state.steps(r, &mut next);
        for (_, _, _, s) in next.drain(..) {
            parents.entry(s.key()).or_insert_with(|| { queue.push_back(s); from });
        }
    }
    ("safe", parents.len())
}

fn main() {
    let log = Rules { resumed: &[0], entry_witnesses: 2, history_witnesses: 2, read_witnesses: 2, owner_counts: true, owner_leaves_old_term: true,
        restarts: 0, untrusted_echoes: false, owner_may_go: false, marks: false, elections: false, values: 3, judge_forks: true,
        way: Way::Before, wanted: None, offers_to_untrusted: false, leader_stores_offers: false };
    let all = Rules { elections: true, values: 1, ..log };
    // The same three disks, on which either write may be the answered one.
    let twin = |way, write| Rules { way, values: 2, wanted: Some(([[2, 0], [1, 0], [2, 0]], write)), ..log };
    let (early, early_all) = (Rules { way: Way::InTheRequest, ..log }, Rules { way: Way::InTheRequest, ..all });
    let runs = [
        ("before/no-such-disks", "safe", twin(Way::Before, 1)),
        ("beside-the-disk/first-answered", "reached", twin(Way::BesideTheDisk, 1)),
        ("beside-the-disk/second-answered", "reached", twin(Way::BesideTheDisk, 2)),
        ("at-the-answer/first-answered", "reached", twin(Way::AtTheAnswer, 1)),
        ("at-the-answer/second-answered", "reached", twin(Way::AtTheAnswer, 2)),
        ("in-the-request/leader-resumed", "safe", early),
        ("in-the-request/and-a-restart", "safe", Rules { restarts: 1, values: 2, ..early }),
        ("in-the-request/election/leader-resumed", "safe", early_all),
        ("in-the-request/election/follower-resumed", "safe", Rules { resumed: &[1], ..early_all }),
        ("in-the-request/owner-resumed", "safe", Rules { resumed: &[3], ..early }),
        ("in-the-request/without/waiting-leader", "fork", Rules { leader_stores_offers: true, ..early }),
        ("in-the-request/without/refusal-by-untrusted", "fork", Rules { restarts: 1, values: 2, offers_to_untrusted: true, ..early }),
    ];
    let (prefix, mut is_wrong) = (std::env::args().nth(1), false);
    for (name, expected, rules) in runs.iter().filter(|it| prefix.as_ref().is_none_or(|p| it.0.starts_with(p))) {
        let (got, states) = search(rules, prefix.is_some(), *expected == "safe");
        println!("{name}: {states} states; expected: {expected}; got: {got}");
        is_wrong |= got != *expected;
    }
    std::process::exit(is_wrong.into());
}
