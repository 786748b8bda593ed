//! A table of named figures, each taken on a new cluster in every round.

use std::path::Path;

use anyhow::Result;

use super::results::{footer, table};
use crate::cluster::Cluster;
use crate::options::Options;
use crate::report::Spread;

/// What was measured, with its unit, and the value.
pub type Figure = (String, f64);

/// `measure` is given a cluster of each build in turn, and a directory of its own.
pub fn print(
    options: &Options,
    (data, scratch): (&Path, &Path),
    durable: bool,
    measure: impl Fn(Cluster, &Path) -> Result<Vec<Figure>>,
) -> Result<()> {
    let mut rows = Vec::<([String; 2], Vec<f64>)>::new();
    for round in 1..=options.rounds {
        for build in options.builds() {
            let name = &build.name;
            let (data, scratch) = (tempfile::tempdir_in(data)?, tempfile::tempdir_in(scratch)?);
            let cluster = Cluster::start(options, &build, data.path().into(), scratch.path().join("c"))?;
            for (what, value) in measure(cluster, scratch.path())? {
                eprintln!("round {round} of {}: {name} {what}: {value:.2}", options.rounds);
                let key = [what, name.clone()];
                match rows.iter_mut().find(|row| row.0 == key) {
                    Some((_, values)) => values.push(value),
                    None => rows.push((key, vec![value])),
                }
            }
        }
    }
    let rows = rows.into_iter().map(|(key, values)| {
        let Spread { median, least, most } = Spread::of(values.into_iter()).expect("a round has run");
        key.into_iter().chain([median, least, most].map(|it| format!("{it:.2}"))).collect()
    });
    let table = table(&["", "target", "median", "lowest", "highest"], rows, options.brief);
    println!("{}\n{table}\n{}", options.describe(), footer(durable));
    Ok(())
}
