//! Runs the large searches and the long walks, or those that are named. A quick search may be named too.

use std::ops::Range;
use std::process::ExitCode;

use parvol_model::search::{Search, large, quick};
use parvol_model::snapshots::{self, Cut, Layers};
use parvol_model::walk::{
    ONE_SMALL_DISK, RESUMES, ROLL_CALLS, SHORT_OF_SPACE, VOUCHING, WITNESSES, Walk, walk_all,
};
use parvol_model::{Promise, Sight, Violation, threads};

const SNAPSHOTS: &str = "snapshots";
const WALKS: [(&str, Range<u64>); 7] = [
    ("walks", 0..100_000),
    ("walks-short-of-space", SHORT_OF_SPACE..SHORT_OF_SPACE + 20_000),
    ("walks-one-small-disk", ONE_SMALL_DISK..ONE_SMALL_DISK + 20_000),
    ("walks-vouching", VOUCHING..VOUCHING + 40_000),
    ("walks-roll-calls", ROLL_CALLS..ROLL_CALLS + 40_000),
    ("walks-witnesses", WITNESSES..WITNESSES + 20_000),
    ("walks-resumes", RESUMES..RESUMES + 200_000),
];

fn main() -> ExitCode {
    let mut names = Vec::from_iter(std::env::args().skip(1));
    let named = |search: Search| (search.name.to_owned(), search);
    let long = Vec::from_iter(large().into_iter().map(named).chain(quick().into_iter().map(with_roll_calls)));
    let searches = [long.clone(), quick().into_iter().map(named).collect()].concat();
    let all: Vec<&str> = long
        .iter()
        .map(|(name, _)| name.as_str())
        .chain([SNAPSHOTS])
        .chain(WALKS.map(|walk| walk.0))
        .collect();
    if names == ["--list"] {
        println!("{}", all.join("\n"));
        return ExitCode::SUCCESS;
    }
    let search = |name: &str| searches.iter().find(|it| it.0 == name).map(|it| &it.1);
    if let Some(name) = names.iter().find(|name| search(name).is_none() && !all.contains(&name.as_str())) {
        eprintln!("there is no check called {name}: --list names them");
        return ExitCode::FAILURE;
    }
    if names.is_empty() {
        names.extend(all.into_iter().map(String::from));
    }
    let failed = names.iter().filter(|name| !match search(name) {
        Some(search) => run(name, search),
        None if *name == SNAPSHOTS => search_snapshots(),
        None => walk(name),
    });
    if failed.count() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(name: &str, search: &Search) -> bool {
    let searched = search.run(threads());
    println!("{name}: {searched}");
    searched.passed()
}

/// A quick search with roll calls that wait for their answers, and its name.
fn with_roll_calls(mut search: Search) -> (String, Search) {
    search.calls_rolls = true;
    // With roll calls, the budget of `vouching` does not reach that far.
    search.sights.retain(|&sight| sight != Sight::Reset);
    (format!("roll-calls-{}", search.name), search)
}

fn walk(name: &str) -> bool {
    let (_, seeds) = WALKS.into_iter().find(|walk| walk.0 == name).expect("the name was checked");
    let walks = walk_all(seeds, threads(), |_| {}, |_| false);
    let failed = walks.iter().filter_map(|walk| Some((walk.seed, walk.violation.as_ref()?)));
    let tell = |&(seed, violation): &(u64, &Violation)| {
        println!("seed {seed}: {violation}");
        if violation.promise == Promise::Live {
            match heal_with_help(seed) {
                Ok(()) => println!("  With every host back, room and a trust, it has lost nothing."),
                Err(violation) => println!("  With every host back, room and a trust: {violation}"),
            }
        }
    };
    let failed = failed.inspect(tell).count();
    println!("{name}: {} walks, {failed} failed", walks.len());
    failed == 0
}

/// A stall ends a walk before its last checks of the data. This makes them after an operator's help.
fn heal_with_help(seed: u64) -> Result<(), Violation> {
    let mut walk = Walk::new(seed, |_| {});
    walk.wander().and_then(|()| walk.world.heal()).ok();
    walk.world.revive_voters();
    walk.world.give_room_and_trust().and_then(|()| walk.world.heal())
}

fn search_snapshots() -> bool {
    let mut passed = true;
    let layers =
        |entries, replicas, upsets| Layers { entries, replicas, upsets, rolls_back: false, mistake: None };
    for (name, verdict) in [
        ("snapshot layers, two replicas", snapshots::search(layers(5, 2, 3))),
        ("snapshot layers, three replicas", snapshots::search(layers(4, 3, 3))),
        ("rollbacks, two replicas", snapshots::search(Layers { rolls_back: true, ..layers(5, 2, 2) })),
        ("rollbacks, three replicas", snapshots::search(Layers { rolls_back: true, ..layers(4, 3, 2) })),
        ("snapshot cut", snapshots::search(Cut { writes: 3, mistake: None })),
    ] {
        println!("{name}: {verdict:?}");
        passed &= verdict.counterexample.is_none();
    }
    passed
}
