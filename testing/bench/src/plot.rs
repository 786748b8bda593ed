//! A panel for each workload, with a bar for each target's median and a whisker for its range.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use crate::report::{DELIVERED, Spread};
use crate::summary::{Headline, Line, Summary};
use crate::target::{CEPH, FLOOR, LOCAL, PARVOL};
use crate::workload::Workload;

const FONT: &str = "sans-serif";
const COLUMNS: usize = 2;
const NAME_PIXELS: u32 = 120;

pub fn draw(summary: &Summary, path: &Path) -> Result<()> {
    let workloads: BTreeSet<_> = summary.lines.iter().map(|line| line.workload).collect();
    let lines = |workload| summary.lines.iter().filter(|it| it.workload == workload).collect::<Vec<_>>();
    let bars = workloads.iter().map(|&workload| lines(workload).len()).max().unwrap_or(0);
    let rows = workloads.len().div_ceil(COLUMNS);

    let page = SVGBackend::new(path, (1080, (40 + rows * (80 + 28 * bars)) as u32)).into_drawing_area();
    page.fill(&WHITE)?;
    let body = page.titled(&format!("Medians and ranges of {}", summary.settings), (FONT, 16))?;
    for (area, &workload) in body.split_evenly((rows, COLUMNS)).iter().zip(&workloads) {
        panel(area, workload, &lines(workload))?;
    }
    Ok(page.present()?)
}

fn panel(area: &DrawingArea<SVGBackend, Shift>, workload: Workload, lines: &[&Line]) -> Result<()> {
    let figure = match Headline::of(workload) {
        Headline::Rate => "writes a second (more is better)",
        Headline::P50 => "p50 of a read, µs (less is better)",
        Headline::P99 => "p99 of a log append, µs (less is better)",
    };
    let longest = lines.iter().map(|line| line.headline().most).fold(1.0, f64::max);
    let has_shortfall = lines.iter().any(|line| line.delivered < DELIVERED);
    let room_for_labels = if has_shortfall { 1.9 } else { 1.2 };
    let mut chart = ChartBuilder::on(area)
        .caption(format!("{workload}: {figure}"), (FONT, 18))
        .margin(12)
        .margin_left(NAME_PIXELS)
        .x_label_area_size(22)
        .build_cartesian_2d(0.0..longest * room_for_labels, -(lines.len() as f64)..0.0)?;
    chart
        .configure_mesh()
        .disable_y_mesh()
        .x_labels(6)
        .x_label_formatter(&f64::to_string)
        .bold_line_style(BLACK.mix(0.08))
        .light_line_style(TRANSPARENT)
        .label_style((FONT, 13))
        .draw()?;

    let text = |side| TextStyle::from((FONT, 15).into_font()).pos(Pos::new(side, VPos::Center));
    for (line, place) in lines.iter().zip(0..) {
        let (Spread { least, median, most }, y) = (line.headline(), -0.5 - f64::from(place));
        let mut label = format!("{median:.0}");
        let mut fill = colour(&line.target).mix(1.0);
        if line.delivered < DELIVERED {
            label += &format!(", rate down to {:.0}%", (line.delivered * 100.0).floor());
            fill = fill.mix(0.35);
        }
        chart.draw_series([Rectangle::new([(0.0, y - 0.35), (median, y + 0.35)], fill.filled())])?;
        let tick = |x| [(x, y - 0.15), (x, y + 0.15)];
        let whisker = [[(least, y), (most, y)], tick(least), tick(most)];
        chart.draw_series(whisker.map(|ends| PathElement::new(ends, BLACK)))?;
        let ((left, middle), (right, _)) = (chart.backend_coord(&(0.0, y)), chart.backend_coord(&(most, y)));
        let (x0, y0) = area.get_base_pixel();
        area.draw_text(&line.target, &text(HPos::Right), (left - x0 - 8, middle - y0))?;
        area.draw_text(&label, &text(HPos::Left), (right - x0 + 6, middle - y0))?;
    }
    Ok(())
}

fn colour(target: &str) -> RGBColor {
    match target {
        LOCAL => RGBColor(160, 160, 160),
        FLOOR => RGBColor(100, 100, 100),
        CEPH => RGBColor(230, 159, 0),
        _ if target.starts_with(PARVOL) => RGBColor(60, 150, 210),
        _ => RGBColor(0, 158, 115),
    }
}
