//! The dashboard, in a browser.

use std::time::Instant;

use crate::browser::{Browser, http};
use crate::cluster_slow_to_repair;
use crate::fleet::{Fleet, MARKUP, NODES};
use crate::harness::{Signal, wait_until};

#[test]
fn it_follows_a_failure_and_its_repair_under_load() {
    let (mut cluster, _disk, mut load) = cluster_slow_to_repair();
    let browser = Browser::open(cluster.json("status")["dashboard"].as_str().unwrap());
    browser.wait_for("#health", "Healthy");
    browser.wait_for("#volumes", "orders");
    assert_eq!((browser.count(".rack"), browser.count(".node.up")), (3, 5));
    wait_until("latencies are plotted", || browser.count("#latency .trace") >= 3);

    let doomed = cluster.first_leader("orders");
    cluster.signal(&format!("node-{doomed}"), Signal::KILL);
    browser.wait_for("#problems", "will be rebuilt elsewhere in");
    browser.wait_for("#events", &format!("Node {doomed} went down."));
    browser.click(".node.down");
    browser.wait_for("#node", &format!("node-{doomed}"));
    cluster.run(&format!("node remove {doomed} --no-wait"));
    browser.wait_for("#repair", " left");
    assert_eq!(browser.text("#health"), "Degraded");
    browser.inspect("dashboard-small.png");
    let table = "document.querySelector('#volumes').closest('.scroll')";
    assert_eq!(
        browser.evaluate(&format!("{table}.scrollWidth - {table}.clientWidth")),
        0,
        "a column is hidden"
    );

    // Copies yield only to clients.
    load.signal(Signal::KILL);
    browser.wait_for("#events", "anew in");
    browser.wait_for("#health", "Healthy");
    let foreign = "performance.getEntriesByType('resource').filter(it => !it.name.startsWith(origin)).length";
    assert_eq!(browser.evaluate(foreign), 0);
    cluster.signal("manager", Signal::KILL);
    browser.wait_for("#health", "No answer");
    cluster.restart("manager");
    browser.wait_for("#health", "Healthy");
}

#[test]
fn six_hundred_nodes_fit_on_one_screen_and_each_can_be_found() {
    let fleet = Fleet::start();
    let browser = Browser::open(&format!("http://{}/", fleet.address));
    browser.wait_for("#key", "21 down");
    browser.wait_for("#problems", "All 20 nodes of rack-8 are down");
    browser.wait_for("#events", "more went down.");
    wait_until("every leader has reported", || {
        let chunks = fleet.managers.status().unwrap().chunks;
        chunks.leaderless + chunks.unknown < 400
    });
    wait_until("latencies are plotted", || browser.count("#latency .trace") >= 3);
    assert_eq!((browser.count(".rack"), browser.count(".node")), (30, NODES.into()));
    assert!(browser.evaluate("document.querySelector('#racks').offsetHeight").as_u64() < Some(500));
    assert!(browser.count("#problems li") <= 16 && browser.count("#volumes tr") <= 51);
    browser.inspect("dashboard-large.png");

    browser.type_into("#find-node", "store-333");
    browser.wait_for("#node", "Node 333\ndown");
    browser.type_into("#find-volume", "db-123");
    browser.wait_for("#volumes", MARKUP);
    assert_eq!((browser.count("#volumes tr"), browser.count("img")), (1, 0));

    for path in ["v1/status", "v1/overview", "metrics"] {
        let start = Instant::now();
        let mut response = http().get(format!("http://{}/{path}", fleet.address)).call().unwrap();
        let page = response.body_mut().read_to_string().unwrap();
        println!("{path}: {} lines, {} bytes, {:?}", page.lines().count(), page.len(), start.elapsed());
        assert!(page.lines().count() < 100 * (NODES as usize + 400), "there are series for chunks or pairs");
    }
}
