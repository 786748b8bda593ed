//! Runs the large searches and the long walks, or those that are named. A quick search may be named too.

use std::ops::Range;
use std::process::ExitCode;

use parvol_model::search::{Search, large, quick};
use parvol_model::snapshots::{self, Cut, Layers};
use parvol_model::walk::{
    ONE_SMALL_DISK, PLEDGES, RESUMES, ROLL_CALLS, SHORT_OF_SPACE, VOUCHING, WITNESSES, walk_all,
};
use parvol_model::{Sight, threads};

const WITH_ROLL_CALLS: &str = "roll-calls";
const SNAPSHOTS: &str = "snapshots";
const WALKS: [(&str, Range<u64>); 9] = [
    ("walks", 0..100_000),
    ("walks-short-of-space", SHORT_OF_SPACE..SHORT_OF_SPACE + 20_000),
    ("walks-one-small-disk", ONE_SMALL_DISK..ONE_SMALL_DISK + 20_000),
    ("walks-vouching", VOUCHING..VOUCHING + 40_000),
    ("walks-roll-calls", ROLL_CALLS..ROLL_CALLS + 40_000),
    ("walks-witnesses", WITNESSES..WITNESSES + 20_000),
    ("walks-resumes", RESUMES..RESUMES + 200_000),
    ("walks-pledges", WITNESSES + PLEDGES..WITNESSES + PLEDGES + 20_000),
    ("walks-resumes-pledges", RESUMES + PLEDGES..RESUMES + PLEDGES + 200_000),
];

fn main() -> ExitCode {
    let (searches, mut names) = ([large(), quick()].concat(), Vec::from_iter(std::env::args().skip(1)));
    let all: Vec<&str> = large()
        .iter()
        .map(|search| search.name)
        .chain([WITH_ROLL_CALLS, SNAPSHOTS])
        .chain(WALKS.map(|walk| walk.0))
        .collect();
    if names == ["--list"] {
        println!("{}", all.join("\n"));
        return ExitCode::SUCCESS;
    }
    let search = |name: &str| searches.iter().find(|search| search.name == name);
    if let Some(name) = names.iter().find(|name| search(name).is_none() && !all.contains(&name.as_str())) {
        eprintln!("there is no check called {name}: --list names them");
        return ExitCode::FAILURE;
    }
    if names.is_empty() {
        names.extend(all.into_iter().map(String::from));
    }
    let failed = names.iter().filter(|name| !match search(name) {
        Some(search) => run(search),
        None if *name == WITH_ROLL_CALLS => search_with_roll_calls(),
        None if *name == SNAPSHOTS => search_snapshots(),
        None => walk(name),
    });
    if failed.count() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(search: &Search) -> bool {
    let searched = search.run(threads());
    println!("{}: {searched}", search.name);
    searched.passed()
}

/// Repeats the quick searches with roll calls that wait for their answers.
fn search_with_roll_calls() -> bool {
    let mut passed = true;
    for mut search in quick() {
        search.calls_rolls = true;
        // With roll calls, the budget of `vouching` does not reach that far.
        search.sights.retain(|&sight| sight != Sight::Reset);
        passed &= run(&search);
    }
    passed
}

fn walk(name: &str) -> bool {
    let (_, seeds) = WALKS.into_iter().find(|walk| walk.0 == name).expect("the name was checked");
    let walks = walk_all(seeds, threads(), |_| {}, |_| false);
    let failed = walks.iter().filter_map(|walk| Some((walk.seed, walk.violation.as_ref()?)));
    let failed = failed.inspect(|(seed, violation)| println!("seed {seed}: {violation}")).count();
    println!("{name}: {} walks, {failed} failed", walks.len());
    failed == 0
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
