//! `walk FIRST END` walks a run of seeds. `walk SEED` prints every step of one.

use std::process::ExitCode;

use parvol_model::Sight;
use parvol_model::walk::{Walk, walk_all};

fn main() -> ExitCode {
    let seeds: Result<Vec<u64>, _> = std::env::args().skip(1).map(|seed| seed.parse()).collect();
    let walks = match seeds.as_deref() {
        Ok(&[first, end]) => walk_all(first..end, parvol_model::threads(), |_| {}, |_| false),
        Ok(&[seed]) => {
            let mut walk = Walk::new(seed, |setup| println!("{setup:?}"));
            walk.verbose = true;
            vec![walk.run()]
        }
        _ => {
            eprintln!("usage: walk FIRST END, or walk SEED");
            return ExitCode::FAILURE;
        }
    };
    for &sight in Sight::ALL {
        println!("{:>8} {}", walks.iter().filter(|walk| walk.sights.contains(sight)).count(), sight.text());
    }
    let failed = walks.iter().filter_map(|walk| Some((walk.seed, walk.violation.as_ref()?)));
    let failed = failed.inspect(|(seed, violation)| println!("seed {seed}: {violation}")).count();
    let requests: usize = walks.iter().map(|walk| walk.requests).sum();
    println!("{} walks, {requests} requests, {failed} failed", walks.len());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
