//! The reactor on real files.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use parvol_io::{Buffer, Completion, DirectDisk, Disk, DiskOp, OpenError, Polling, Reactor, now};
use tempfile::TempDir;

const BLOCK: usize = 4096;

fn on_disk() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn in_memory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn filled(len: usize, fill: u8) -> Bytes {
    let mut buffer = Buffer::zeroed(len);
    buffer.fill(fill);
    Bytes::from_owner(buffer)
}

fn next(reactor: &mut Reactor, disk: &mut DirectDisk) -> Completion {
    let deadline = now() + Duration::from_secs(60);
    reactor.wait(Some(deadline));
    assert!(now() < deadline, "the completion did not end the wait");
    disk.poll().unwrap()
}

fn read(disk: &mut DirectDisk, offset: usize, len: usize) -> std::io::Result<Buffer> {
    disk.submit(0, DiskOp::Read { offset: offset as u64, buffer: Buffer::zeroed(len) });
    disk.wait().unwrap().result.map(Option::unwrap)
}

fn more_writes_than_the_ring_holds_come_back(path: &Path) -> DirectDisk {
    const COUNT: usize = 600;
    let mut reactor = Reactor::new().unwrap();
    reactor.set_polling(Polling::Never);
    let mut disk = reactor.open_disk(path).unwrap();
    assert_eq!(disk.size_bytes(), 0);
    for block in 0..COUNT {
        let (offset, bytes) = ((block * BLOCK) as u64, filled(BLOCK, block as u8));
        disk.submit(block as u64, DiskOp::Write { offset, bytes, sync: block % 50 == 0 });
    }
    let mut done: Vec<_> = (0..COUNT).map(|_| next(&mut reactor, &mut disk)).collect();
    done.sort_by_key(|it| it.token);
    assert!(done.iter().zip(0..).all(|(it, token)| it.token == token && it.result.is_ok()));
    disk.submit(0, DiskOp::Sync);
    next(&mut reactor, &mut disk).result.unwrap();
    assert!(disk.wait().is_none());
    assert_eq!(disk.size_bytes(), (COUNT * BLOCK) as u64);

    drop(disk);
    let mut disk = reactor.open_disk(path).unwrap();
    assert_eq!(disk.size_bytes(), (COUNT * BLOCK) as u64);
    let all = read(&mut disk, 0, COUNT * BLOCK).unwrap();
    assert!(all.chunks(BLOCK).enumerate().all(|(block, bytes)| bytes == [block as u8; BLOCK]));
    let short = read(&mut disk, (COUNT - 1) * BLOCK, 2 * BLOCK).unwrap_err();
    assert_eq!(short.kind(), std::io::ErrorKind::UnexpectedEof);
    disk
}

#[test]
fn a_file_keeps_what_is_written() {
    more_writes_than_the_ring_holds_come_back(&on_disk().path().join("log"));
}

#[test]
fn tmpfs_works_and_admits_that_it_is_not_durable() {
    let directory = in_memory();
    let path = directory.path().join("log");
    more_writes_than_the_ring_holds_come_back(&path);
    assert_eq!(parvol_io::volatile_backing(&path), Some(parvol_io::Volatility::Memory("tmpfs")));
}

#[test]
fn a_disk_has_one_owner() {
    let (directory, mut reactor) = (on_disk(), Reactor::new().unwrap());
    let _owner = reactor.open_disk(&directory.path().join("log")).unwrap();
    assert!(matches!(reactor.open_disk(&directory.path().join("log")), Err(OpenError::InUse(_))));
}

/// Runs one of the ignored tests below in a process of its own, and kills it once it is under way.
/// `then` runs before the process has been reaped, as a hasty restart would.
fn kill_during(victim: &str, directory: &Path, then: impl FnOnce()) {
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["--ignored", "--exact", "--nocapture", victim])
        .env("VICTIM_DIRECTORY", directory)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with("under way")));
    child.kill().unwrap();
    then();
    child.wait().unwrap();
}

#[test]
fn a_restart_waits_out_a_killed_writer_and_none_of_its_writes_lands_later() {
    let directory = on_disk();
    let open = || Reactor::new().unwrap().open_disk(&directory.path().join("log")).unwrap();
    for _ in 0..3 {
        kill_during("victim_writing", directory.path(), || {
            let mut disk = open();
            assert_eq!(*read(&mut disk, 0, BLOCK).unwrap(), [1; BLOCK]);
            disk.submit(0, DiskOp::Write { offset: 0, bytes: filled(BLOCK, 2), sync: false });
            disk.wait().unwrap().result.unwrap();
        });
        assert_eq!(*read(&mut open(), 0, BLOCK).unwrap(), [2; BLOCK]);
    }
}

#[test]
#[ignore = "run and killed by another test"]
fn victim_writing() {
    let Some(directory) = std::env::var_os("VICTIM_DIRECTORY") else { return };
    let mut disk = Reactor::new().unwrap().open_disk(&Path::new(&directory).join("log")).unwrap();
    let bytes = filled(1 << 20, 1);
    let write = || DiskOp::Write { offset: 0, bytes: bytes.clone(), sync: false };
    (0..64).for_each(|_| disk.submit(0, write()));
    disk.wait();
    println!("under way");
    for _ in 0..10_000 {
        disk.submit(0, write());
        disk.wait();
    }
}

#[test]
fn workers_prepare_writes_read_and_run_tasks_and_each_wakes_the_loop() {
    const LEN: usize = 256 << 10;
    for directory in [on_disk(), in_memory()] {
        let mut reactor = Reactor::new().unwrap();
        reactor.set_polling(Polling::Never);
        let mut disk = reactor.open_disk(&directory.path().join("log")).unwrap();
        reactor.set_disk_workers(2, true);
        let mut take = |disk: &mut DirectDisk, count| {
            let (deadline, mut done) = (now() + Duration::from_secs(60), Vec::new());
            while done.len() < count {
                reactor.wait(Some(deadline));
                assert!(now() < deadline, "a completion did not end the wait");
                done.extend(std::iter::from_fn(|| disk.poll()));
            }
            done
        };
        for token in 0..8 {
            disk.submit_prepared(Box::new(move || {
                assert!(parvol_io::is_disk_worker());
                vec![(
                    token,
                    DiskOp::Write { offset: token * LEN as u64, bytes: filled(LEN, token as u8), sync: true },
                )]
            }));
        }
        disk.offload(8, Box::new(|| assert!(parvol_io::is_disk_worker())));
        assert!(take(&mut disk, 9).iter().all(|it| it.result.is_ok()));
        assert_eq!(disk.size_bytes(), 8 * LEN as u64);
        for token in 0..8 {
            disk.submit(token, DiskOp::Read { offset: token * LEN as u64, buffer: Buffer::to_fill(LEN) });
        }
        for Completion { token, result } in take(&mut disk, 8) {
            assert!(result.unwrap().unwrap().iter().all(|&byte| byte == token as u8));
        }
    }
}

#[test]
fn a_dropped_disk_has_no_worker_that_could_still_write() {
    let directory = in_memory();
    let (path, mut reactor) = (directory.path().join("log"), Reactor::new().unwrap());
    let mut disk = reactor.open_disk(&path).unwrap();
    reactor.set_disk_workers(1, true);
    disk.submit_prepared(Box::new(|| {
        std::thread::sleep(Duration::from_millis(100));
        vec![(0, DiskOp::Write { offset: 0, bytes: filled(BLOCK, 1), sync: true })]
    }));
    drop(disk);
    assert_eq!(reactor.open_disk(&path).unwrap().size_bytes(), BLOCK as u64);
}
