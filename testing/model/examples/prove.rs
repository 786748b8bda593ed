//! Runs the large searches, or those that are named.

use std::process::ExitCode;

use parvol_model::search::{large, quick};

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
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
