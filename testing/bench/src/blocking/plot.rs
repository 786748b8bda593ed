//! The p99 of log appends against the depth: a panel for each condition, a line for each ordering.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::results::Results;
use super::{FULL_DEPTH, ORDERINGS};

const COLOURS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const FONT: &str = "sans-serif";

pub fn draw(results: &Results, path: &Path) -> Result<()> {
    let cases = results.cases();
    let p99_ms = |case, ordering| results.spread(case, ordering, |it| it[0].p99_us).median / 1e3;
    let highest = cases.iter().flat_map(|&case| ORDERINGS.map(|it| p99_ms(case, it))).fold(10.0, f64::max);

    let page = SVGBackend::new(path, (1080, 640)).into_drawing_area();
    page.fill(&WHITE)?;
    let place = if results.durable { "" } else { " (in memory: not durable)" };
    let body = page.titled(&format!("The p99 wait of a log append under steady{place}"), (FONT, 22))?;
    let conditions: BTreeSet<_> = cases.iter().map(|case| case.condition).collect();
    for (panel, condition) in body.split_evenly((2, 3)).iter().zip(conditions) {
        let depths =
            (0.8..f64::from(FULL_DEPTH) * 1.25).log_scale().with_key_points(vec![1.0, 8.0, 32.0, 64.0]);
        let waits =
            (0.1..highest * 1.5).log_scale().with_key_points(vec![0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0]);
        let mut chart = ChartBuilder::on(panel)
            .caption(condition.to_string(), (FONT, 17))
            .margin(12)
            .x_label_area_size(36)
            .y_label_area_size(48)
            .build_cartesian_2d(depths, waits)?;
        chart
            .configure_mesh()
            .x_desc("page writes in flight, at most")
            .y_desc("ms")
            .x_label_formatter(&f64::to_string)
            .y_label_formatter(&f64::to_string)
            .bold_line_style(BLACK.mix(0.08))
            .light_line_style(TRANSPARENT)
            .label_style((FONT, 13))
            .draw()?;
        for (ordering, colour) in ORDERINGS.into_iter().zip(COLOURS) {
            let style = colour.filled().stroke_width(2);
            let own = cases.iter().filter(|case| case.condition == condition);
            let points = own.map(|&case| (f64::from(case.depth), p99_ms(case, ordering)));
            chart
                .draw_series(LineSeries::new(points, style).point_size(3))?
                .label(ordering)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::UpperLeft)
            .label_font((FONT, 13))
            .draw()?;
    }
    Ok(page.present()?)
}
