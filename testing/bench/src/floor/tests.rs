use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use parvol_testbed::wait_until;

use super::link::Cookie;
use super::*;

/// An NBD write whose cookie and data are all `name`.
fn write(name: u8, len: u32) -> Vec<u8> {
    let header = [&[0, 0, 0, 0, 0, 0, 0, 1][..], &[name; 8], &[0; 8], &len.to_be_bytes()];
    [header.concat(), vec![name; len as usize]].concat()
}

fn node_files() -> (tempfile::TempDir, NodeFiles) {
    let dir = tempfile::TempDir::new().unwrap();
    let files = NodeFiles::create(&dir.path().join("node"), 1 << 20).unwrap();
    (dir, files)
}

fn next_cookies(link: &mut Link) -> Vec<Cookie> {
    let mut cookies = Vec::new();
    wait_until("an acknowledgment comes", || {
        cookies.extend(link.receive_cookies()?);
        Ok(!cookies.is_empty())
    })
    .unwrap();
    cookies
}

#[test]
fn the_leader_acknowledges_a_write_at_its_second_copy_and_only_then() {
    let (_dir, files) = &node_files();
    thread::scope(|scope| {
        let [(mut gateway, upstream), (first, to_first), (second, to_second)] =
            std::array::from_fn(|_| Link::tcp_pair().unwrap());
        scope.spawn(move || node::run(upstream, vec![to_first, to_second], Log::open(files, 0)?, 2));

        gateway.send(&[write(1, 4096), write(2, 4096)].concat()).unwrap();
        first.send(&[2; 8]).unwrap();
        assert_eq!(next_cookies(&mut gateway), [[2; 8]]);
        second.send([[2; 8], [1; 8]].as_flattened()).unwrap();
        assert_eq!(next_cookies(&mut gateway), [[1; 8]]);
    });
}

#[test]
fn pages_wait_for_an_append_and_are_then_written_in_sequence() {
    let (dir, files) = node_files();
    files.appends.store(1, Relaxed);
    let (mut log, (leader, mut link)) = (Log::open(&files, 1 << 20).unwrap(), Link::tcp_pair().unwrap());
    let pages = [write(1, 16 << 10), write(2, 16 << 10)].concat();
    leader.send(&pages).unwrap();
    wait_until("both pages arrive", || {
        link.receive()?;
        Ok(link.write_at(0)?.is_some() && link.write_at(pages.len() / 2)?.is_some())
    })
    .unwrap();
    log.write_from(&mut link).unwrap();
    assert!(link.write_at(0).unwrap().is_some(), "the pages were taken");

    files.appends.store(0, Relaxed);
    log.write_from(&mut link).unwrap();
    let mut synced = Vec::new();
    wait_until("they are synced", || log.collect_synced(&mut synced).map(|()| !synced.is_empty())).unwrap();
    assert_eq!(synced, [[1; 8], [2; 8]]);
    assert!(fs::read(dir.path().join("node.pages")).unwrap().starts_with(&pages));
}
