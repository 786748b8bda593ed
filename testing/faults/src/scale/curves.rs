//! Draws the table, so that a document's picture cannot differ from its figures.

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;

use super::readings::{Gauge, HEADING};

const DRAWN: [Gauge; 9] = [
    Gauge::Killed,
    Gauge::Paused,
    Gauge::Rack,
    Gauge::Create,
    Gauge::ColdStart,
    Gauge::Status,
    Gauge::IdleCpu,
    Gauge::IdleMemory,
    Gauge::NodeCpu,
];
const MEASURED: RGBColor = RGBColor(9, 105, 218);
const TARGET: RGBColor = RGBColor(207, 34, 46);

/// An SVG of the first table in `text` that [`table`](super::table) could have made.
pub fn curves(text: &str) -> Result<String> {
    let (sizes, _) = row(text, HEADING)?;
    let sizes: Vec<f64> = sizes.into_iter().flatten().collect();
    ensure!(sizes.len() > 1, "a curve needs two sizes");
    let (least, most) = (sizes[0], sizes[sizes.len() - 1]);

    let mut svg = String::new();
    let page = SVGBackend::with_string(&mut svg, (900, 660)).into_drawing_area();
    page.fill(&WHITE)?;
    for (panel, gauge) in page.split_evenly((3, 3)).iter().zip(DRAWN) {
        let name = gauge.describe().0;
        let (values, target) = row(text, name)?;
        let points: Vec<_> = sizes.iter().zip(values).filter_map(|(&size, it)| Some((size, it?))).collect();
        let target = match target.strip_suffix('x') {
            Some(factor) => factor.parse::<f64>()? * points.first().context("a row is empty")?.1,
            None => target.parse()?,
        };
        let top = points.iter().map(|point| point.1).fold(target, f64::max) * 1.1;
        let mut chart = ChartBuilder::on(panel)
            .caption(name, ("sans-serif", 18))
            .margin(12)
            .x_label_area_size(34)
            .y_label_area_size(40)
            .build_cartesian_2d(
                (least / 1.3..most * 1.3).log_scale().with_key_points(sizes.clone()),
                0.0..top,
            )?;
        let plain = |value: &f64| format!("{}", (value * 100.0).round() / 100.0);
        let mut mesh = chart.configure_mesh();
        mesh.disable_mesh()
            .x_desc("nodes")
            .y_labels(5)
            .x_label_formatter(&plain)
            .y_label_formatter(&plain)
            .draw()?;
        chart.draw_series(DashedLineSeries::new([(least, target), (most, target)], 5, 4, TARGET.into()))?;
        chart.draw_series(LineSeries::new(points, MEASURED.filled().stroke_width(2)).point_size(3))?;
    }
    page.present()?;
    drop(page);
    Ok(svg)
}

/// A row's values, and its last cell.
fn row<'a>(text: &'a str, name: &str) -> Result<(Vec<Option<f64>>, &'a str)> {
    let start = format!("| {name} |");
    let rest = text.lines().find_map(|line| line.strip_prefix(&start)?.strip_suffix('|')?.rsplit_once('|'));
    let (values, last) = rest.with_context(|| format!("the table has no row for {name}"))?;
    Ok((values.split('|').map(|cell| cell.trim().parse().ok()).collect(), last.trim()))
}
