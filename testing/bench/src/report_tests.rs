use super::*;
use crate::summary::Summary;

fn steady(target: &str, p99_us: f64, pages_per_second: f64) -> Run {
    let figures = |stream, offered, per_second| Figures {
        stream,
        requests: 1,
        bytes: 0,
        offered_per_second: Some(offered),
        per_second,
        p50_us: 1.0,
        p99_us,
        p999_us: 1.0,
        max_us: 1.0,
        windows: None,
    };
    let streams = vec![figures(Stream::Log, 1000, 1000.0), figures(Stream::Pages, 12_000, pages_per_second)];
    Run::new(Workload::Steady, target, streams)
}

fn p99_cells(worst_pages_per_second: f64) -> Vec<String> {
    let runs = vec![
        steady(LOCAL, 100.0, 12_000.0),
        steady(LOCAL, 300.0, 12_000.0),
        steady("parvol", 900.0, 12_000.0),
        steady("parvol", 400.0, worst_pages_per_second),
        steady("parvol", 500.0, 12_000.0),
    ];
    let text = Report { settings: String::new(), durable: true, runs }.to_string();
    let line = text.lines().find(|line| line.contains("log p99,")).unwrap();
    line.split('|').skip(3).take(3).map(|cell| cell.trim().to_owned()).collect()
}

#[test]
fn a_row_has_medians_ranges_and_their_ratio() {
    assert_eq!(p99_cells(11_800.0), ["200 (100-300)", "500 (400-900)", "2.50"]);
}

#[test]
fn one_round_short_of_the_page_rate_disqualifies_the_logs_ratio() {
    assert_eq!(p99_cells(11_700.0)[2], "2.50!");
}

#[test]
fn a_volume_is_compared_with_the_floor_and_a_new_one_with_the_aged_one() {
    let row = |targets: &[(&str, f64)]| {
        let runs = targets.iter().map(|&(target, p99_us)| steady(target, p99_us, 12_000.0)).collect();
        let text = Report { settings: String::new(), durable: true, runs }.to_string();
        let line = text.lines().find(|line| line.contains("log p99,")).unwrap();
        line.split('|')
            .skip(3)
            .filter_map(|cell| cell.split_whitespace().next())
            .collect::<Vec<_>>()
            .join(" ")
    };
    assert_eq!(row(&[("parvol", 600.0), (FLOOR, 200.0), (LOCAL, 100.0)]), "100 200 2.00 600 6.00 3.00");
    assert_eq!(row(&[("parvol", 600.0), ("parvol-new", 900.0)]), "600 900 1.50");
    assert_eq!(row(&[("parvol-1", 600.0), ("parvol-2", 300.0)]), "600 300 0.50");
}

#[test]
fn a_summary_reads_back_from_its_lines_and_from_json() {
    let runs = vec![
        steady("parvol", 900.0, 12_000.0),
        steady("parvol", 400.0, 11_759.0),
        steady("parvol", 500.0, 12_000.0),
    ];
    let report = Report { settings: "3 rounds".into(), durable: true, runs };
    let text = Summary::from(&report).to_string();
    assert_eq!(text.lines().last(), Some("steady parvol 13000 97.9 1 500 900 1 1 - 400-900 -"));
    for saved in [format!("filling local\n{text}"), serde_json::to_string(&report).unwrap()] {
        assert_eq!(saved.parse::<Summary>().unwrap().to_string(), text);
    }
    assert!("steady parvol 13000".parse::<Summary>().is_err());
}

#[test]
fn a_ratio_is_to_the_local_file_of_the_same_turns_and_leaves_out_repeated_rounds() {
    let run = |target, p99_us, group, was_repeated| Run {
        group,
        was_repeated,
        disk_was_slow: was_repeated,
        ..steady(target, p99_us, 12_000.0)
    };
    let runs = vec![
        run(LOCAL, 100.0, 0, false),
        run(FLOOR, 150.0, 0, false),
        run(LOCAL, 2000.0, 1, true),
        run("parvol", 9000.0, 1, true),
        run(LOCAL, 300.0, 1, false),
        run("parvol", 600.0, 1, false),
    ];
    let report = Report { settings: String::new(), durable: true, runs };
    let ratio = |pair| report.ratio(Workload::Steady, pair, |run| Some(run.streams[0].p99_us));
    assert_eq!([["parvol", LOCAL], [FLOOR, LOCAL], ["parvol", FLOOR]].map(ratio), [2.0, 1.5, 4.0].map(Some));
    assert!(report.to_string().contains("steady parvol: p99 9000 on a slow disk; it was repeated"));
}
