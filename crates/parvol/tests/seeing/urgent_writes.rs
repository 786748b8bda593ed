//! A database's log can be seen apart from its pages.

use crate::browser::Browser;
use crate::clients::program;
use crate::harness::{Cluster, Process, wait_until};

#[test]
fn top_and_the_dashboard_show_a_log_apart_from_the_pages_beside_it() {
    let cluster = Cluster::start("");
    cluster.run("volume create orders --size 1G");
    let disk = cluster.attach("orders", "--shared");
    let mut fio = program(&format!(
        "fio --thread --ioengine=nbd --uri={} --time_based --runtime=600 \
         --name=log --rw=write --bs=16k --size=8M --rate_iops=50 \
         --name=pages --rw=randwrite --bs=16k --offset=64M --size=32M --iodepth=8 --rate_iops=400",
        disk.uri
    ));
    let _load = Process::spawn(&mut fio, cluster.path("fio.log"));
    // The rate and the p99 of all writes, and then of the urgent ones.
    let shows_the_log = |cells: &[&str]| {
        let [all, urgent] = [cells[0], cells[2]].map(|rate| rate.replace(',', "").parse::<u64>().unwrap());
        urgent > 0 && all > 3 * urgent && cells[3].ends_with('s')
    };
    wait_until("top shows it", || {
        let top = cluster.run("top");
        let row = top.lines().find(|line| line.starts_with("orders")).unwrap();
        shows_the_log(&Vec::from_iter(row.split_whitespace().skip(2)))
    });
    let browser = Browser::open(cluster.json("status")["dashboard"].as_str().unwrap());
    browser.wait_for("#volumes", "orders");
    wait_until("the dashboard shows it", || {
        shows_the_log(&Vec::from_iter(browser.text("#volumes").split('\t').skip(4)))
    });
    wait_until("it is plotted beside the other writes' p50 and p99", || {
        browser.count("#latency .trace") >= 3
    });
    browser.inspect("dashboard-log.png");
}
