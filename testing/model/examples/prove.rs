//! Runs the large searches, or those that are named.

use std::process::ExitCode;

use parvol_model::search::{large, quick};
use parvol_model::snapshots::{self, Cut, Layers};

fn main() -> ExitCode {
    let names: Vec<String> = std::env::args().skip(1).collect();
    let mut searches = large();
    if !names.is_empty() {
        searches.extend(quick());
        searches.retain(|search| names.iter().any(|name| name == search.name));
    }
    if searches.len() < names.len() {
        eprintln!("no such search: docs/proof.md lists their names");
        return ExitCode::FAILURE;
    }
    let mut passed = true;
    for search in searches {
        let searched = search.run(parvol_model::threads());
        println!("{}: {searched}", search.name);
        passed &= searched.passed();
    }
    if names.is_empty() {
        let layers = |entries, replicas, upsets| Layers { entries, replicas, upsets, mistake: None };
        for (name, verdict) in [
            ("snapshot layers, two replicas", snapshots::search(layers(5, 2, 3))),
            ("snapshot layers, three replicas", snapshots::search(layers(4, 3, 3))),
            ("snapshot cut", snapshots::search(Cut { writes: 3, mistake: None })),
        ] {
            println!("{name}: {verdict:?}");
            passed &= verdict.counterexample.is_none();
        }
    }
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
