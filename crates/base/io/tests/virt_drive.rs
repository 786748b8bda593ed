//! The virtual drive keeps what it promises, and really loses what it does not.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use parvol_io::virt::{Drive, DriveConfig, Failure, World};
use parvol_io::{Buffer, Disk, DiskOp};

fn write(offset: u64, len: usize, fill: u8, sync: bool) -> DiskOp {
    let mut buffer = Buffer::zeroed(len);
    buffer.fill(fill);
    DiskOp::Write { offset, bytes: Bytes::from_owner(buffer), sync }
}

fn run(disk: &mut impl Disk, op: DiskOp) -> std::io::Result<Option<Buffer>> {
    disk.submit(0, op);
    disk.wait().unwrap().result
}

/// The first byte of each of the first four sectors.
fn sectors(drive: &Drive) -> [u8; 4] {
    let mut bytes = [0; 2048];
    drive.snapshot().read(0, &mut bytes);
    assert!(bytes.chunks(512).all(|sector| sector.iter().all(|&byte| byte == sector[0])));
    std::array::from_fn(|sector| bytes[sector * 512])
}

fn after_power_loss(act: impl Fn(&mut dyn Disk)) -> BTreeSet<[u8; 4]> {
    let outcome = |seed| {
        let drive = World::new(seed).drive(DriveConfig::default());
        let mut disk = drive.open();
        act(&mut disk);
        drive.lose_power();
        sectors(&drive)
    };
    (0..2000).map(outcome).collect()
}

fn finish(disk: &mut dyn Disk, ops: impl IntoIterator<Item = DiskOp>) {
    ops.into_iter().for_each(|op| disk.submit(0, op));
    while disk.wait().is_some() {}
}

#[test]
fn power_loss_keeps_any_subset_of_what_is_not_durable() {
    assert_eq!(after_power_loss(|disk| finish(disk, [write(0, 2048, 1, false)])).len(), 16);
    assert_eq!(after_power_loss(|disk| disk.submit(0, write(0, 2048, 1, true))).len(), 16);
}

#[test]
fn a_sync_covers_only_what_had_finished() {
    let outcomes = after_power_loss(|disk| {
        finish(disk, [write(0, 512, 1, false)]);
        finish(disk, [write(512, 512, 2, false), DiskOp::Sync]);
    });
    assert_eq!(outcomes, BTreeSet::from([[1, 0, 0, 0], [1, 2, 0, 0]]));
}

#[test]
fn a_synced_write_stays_on_top_of_an_earlier_unsynced_one() {
    let outcomes = after_power_loss(|disk| {
        finish(disk, [write(0, 1024, 1, false)]);
        finish(disk, [write(0, 512, 2, true)]);
    });
    assert_eq!(outcomes, BTreeSet::from([[2, 0, 0, 0], [2, 1, 0, 0]]));
}

#[test]
fn what_a_crashed_process_left_is_visible_but_not_durable() {
    let outcome = |seed| {
        let drive = World::new(seed).drive(DriveConfig::default());
        drive.open().submit(0, write(0, 512, 1, true));
        let seen = sectors(&drive)[0];
        drive.lose_power();
        (seen, sectors(&drive)[0])
    };
    assert_eq!((0..100).map(outcome).collect::<BTreeSet<_>>(), BTreeSet::from([(0, 0), (1, 0), (1, 1)]));
}

#[test]
fn the_seed_alone_decides_the_order_of_completions() {
    let order = |seed| {
        let world = World::new(seed);
        let mut disk = world.drive(DriveConfig::default()).open();
        (0..16).for_each(|token| disk.submit(token, write(token * 512, 512, 1, true)));
        assert!(disk.poll().is_none());
        while world.wait(None) {}
        std::iter::from_fn(|| disk.poll()).map(|done| done.token).collect::<Vec<_>>()
    };
    assert_eq!(order(1).len(), 16);
    assert_eq!(order(1), order(1));
    assert_ne!(order(1), order(2));
}

#[test]
fn faults_show_and_heal() {
    let world = World::new(0);
    let drive = world.drive(DriveConfig { room_bytes: 2048, ..DriveConfig::default() });
    let mut disk = drive.open();
    let read = || DiskOp::Read { offset: 0, buffer: Buffer::zeroed(512) };
    run(&mut disk, write(0, 2048, 1, true)).unwrap();
    let image = drive.snapshot();
    let full = run(&mut disk, write(2048, 512, 1, true)).unwrap_err();
    assert_eq!(full.kind(), std::io::ErrorKind::StorageFull);

    drive.flip_bit(3, 1);
    assert_eq!(run(&mut disk, read()).unwrap().unwrap()[2..5], [1, 3, 1]);
    drive.fail(Failure::BadSectors(100..101));
    assert!(run(&mut disk, read()).is_err());
    run(&mut disk, write(0, 512, 2, true)).unwrap();
    assert!(run(&mut disk, read()).is_ok());
    drive.fail(Failure::Syncs);
    assert!(run(&mut disk, DiskOp::Sync).is_err());

    drive.stall(true);
    disk.submit(0, DiskOp::Sync);
    assert!(!world.wait(None));
    drive.heal();
    assert!(world.wait(None));
    assert!(disk.poll().unwrap().result.is_ok());

    drive.restore(&image);
    assert_eq!(sectors(&drive), [1; 4]);
}

#[test]
fn reads_can_hang_while_writes_go_on() {
    let world = World::new(0);
    let drive = world.drive(DriveConfig::default());
    let mut disk = drive.open();
    drive.hang_reads(true);
    disk.submit(1, DiskOp::Read { offset: 0, buffer: Buffer::zeroed(512) });
    disk.submit(2, write(0, 512, 1, true));
    let mut finished = || {
        while world.wait(None) {}
        std::iter::from_fn(|| disk.poll()).map(|done| done.token).collect::<Vec<_>>()
    };
    assert_eq!(finished(), [2]);
    drive.heal();
    assert_eq!(finished(), [1]);
}

#[test]
fn operations_queue_for_limited_bandwidth() {
    let world = World::new(0);
    let drive = world.drive(DriveConfig::default());
    let (mut disk, start) = (drive.open(), world.now());
    drive.set_bytes_per_second(Some(4096));
    (0..4).for_each(|token| disk.submit(token, write(token * 2048, 2048, 1, true)));
    while world.wait(None) {}
    assert!((Duration::from_millis(2000)..Duration::from_millis(2010)).contains(&(world.now() - start)));
}

#[test]
fn power_can_fail_inside_a_blocking_wait() {
    let drive = World::new(0).drive(DriveConfig::default());
    let mut disk = drive.open();
    drive.lose_power_after(Some(1));
    assert!(run(&mut disk, DiskOp::Sync).is_ok());
    assert!(run(&mut disk, DiskOp::Sync).is_err());
    assert!(!drive.is_powered());
    assert!(run(&mut drive.open(), DiskOp::Sync).is_ok());
}

#[test]
#[should_panic(expected = "unaligned")]
fn an_unaligned_write_is_a_crash() {
    World::new(0).drive(DriveConfig::default()).open().submit(0, write(1, 512, 1, true));
}
