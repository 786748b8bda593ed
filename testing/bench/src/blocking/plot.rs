//! The p99 of log appends against the depth: a panel for each condition, a line for each ordering.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use plotters::prelude::*;

use super::{FULL_DEPTH, ORDERINGS};
use crate::report::Spread;
use crate::trouble::{Condition, footer};

const COLOURS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const FONT: &str = "sans-serif";

/// A row of the printed table.
#[derive(Debug, PartialEq)]
struct Row {
    condition: Condition,
    depth: u32,
    /// With each ordering.
    p99_us: [f64; 2],
}

fn rows(tables: &str) -> Vec<Row> {
    let row = |line: &str| {
        let cells: Vec<_> = line.split([' ', '|', '!']).filter(|cell| !cell.is_empty()).collect();
        let &[condition, depth, _, _, parallel, strict, ..] = &cells[..] else { return None };
        let (condition, depth) = (Condition::from_str(condition, false).ok()?, depth.parse().ok()?);
        Some(Row { condition, depth, p99_us: [parallel.parse().ok()?, strict.parse().ok()?] })
    };
    tables.lines().filter_map(row).collect()
}

pub fn can_draw(text: &str) -> bool {
    !rows(text).is_empty()
}

/// From the tables that one run or several have printed. Of several it shows the median and the range.
pub fn draw(tables: &str, path: &Path) -> Result<()> {
    let rows = rows(tables);
    let conditions: BTreeSet<_> = rows.iter().map(|row| row.condition).collect();
    let lines = conditions.len().div_ceil(2);
    let page = SVGBackend::new(path, (900, 40 + 280 * lines as u32)).into_drawing_area();
    page.fill(&WHITE)?;
    let place = if tables.contains(&footer(false)) { " (in memory: not durable)" } else { "" };
    let body = page.titled(&format!("The p99 wait of a log append beside page writes{place}"), (FONT, 22))?;
    for (panel, condition) in body.split_evenly((lines, 2)).iter().zip(conditions) {
        let own = || rows.iter().filter(|row| row.condition == condition);
        let highest_ms = own().flat_map(|row| row.p99_us).fold(0.0, f64::max) / 1e3;
        let depths =
            (0.8..f64::from(FULL_DEPTH) * 1.25).log_scale().with_key_points(vec![1.0, 8.0, 32.0, 64.0]);
        let mut chart = ChartBuilder::on(panel)
            .caption(condition.to_string(), (FONT, 17))
            .margin(12)
            .x_label_area_size(36)
            .y_label_area_size(48)
            .build_cartesian_2d(depths, 0.0..highest_ms * 1.1)?;
        chart
            .configure_mesh()
            .x_desc("page writes in flight, at most")
            .y_desc("ms")
            .x_label_formatter(&f64::to_string)
            .y_labels(6)
            .bold_line_style(BLACK.mix(0.08))
            .light_line_style(TRANSPARENT)
            .label_style((FONT, 13))
            .draw()?;
        for (at, (ordering, colour)) in ORDERINGS.into_iter().zip(COLOURS).enumerate() {
            let style = colour.filled().stroke_width(2);
            let spread = |depth| {
                let runs = own().filter(|row| row.depth == depth);
                Some((f64::from(depth), Spread::of(runs.map(|row| row.p99_us[at] / 1e3))?))
            };
            let depths: BTreeSet<_> = own().map(|row| row.depth).collect();
            let spreads: Vec<_> = depths.into_iter().filter_map(spread).collect();
            let range = |&(depth, it): &(f64, Spread)| {
                PathElement::new([(depth, it.least), (depth, it.most)], colour)
            };
            chart.draw_series(spreads.iter().map(range))?;
            let points = spreads.iter().map(|(depth, it)| (*depth, it.median));
            chart
                .draw_series(LineSeries::new(points, style).point_size(3))?
                .label(ordering)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::LowerRight)
            .label_font((FONT, 13))
            .draw()?;
    }
    Ok(page.present()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_found_in_full_and_in_brief_tables() {
        let tables = "condition depth p50 strict p99 strict\nloss 8 1 2 983 946! 5 6\n| loss |  8 | 1 | 2 | 983 | 946 | 5 |";
        let row = || Row { condition: Condition::Loss, depth: 8, p99_us: [983.0, 946.0] };
        assert_eq!(rows(tables), [row(), row()]);
        assert!(!can_draw(
            "steady parvol 13000 100 578 1532 1532 2000\nloss parvol 597 1241 2.08 2.1-2.1 2506"
        ));
    }
}
