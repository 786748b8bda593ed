//! No contents that a client chooses let a torn, lost or misdirected write pass for a sound one (C10).

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use parvol_io::virt::Failure;
use parvol_store::Damage;
use parvol_types::limits::MIB;
use parvol_types::{Index, Range};

use crate::rig::{BLOCK, CHUNK, Rig, SECTOR, id, payload};

/// A block that ends with its own CRC-32C, as ext4's do. All such blocks have the same CRC-32C.
fn self_checked(serial: u64) -> Bytes {
    let body = &payload(serial, BLOCK)[..BLOCK as usize - 4];
    [body, &crc32_iscsi(body).to_le_bytes()].concat().into()
}

/// Adds the polynomial of CRC-32C at an offset, which changes no CRC-32C that covers it, whatever the seed.
fn add_polynomial(rig: &Rig, offset: u64) {
    for bit in (0..33).filter(|bit| 0x1_05ec_76f1_u64 >> bit & 1 == 1) {
        rig.drive.flip_bit(offset + u64::from(bit / 8), bit % 8);
    }
}

#[test]
fn a_lost_or_misdirected_write_of_blocks_with_equal_crcs_is_damage() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let [written, other] = [1, 2].map(self_checked);
    assert_eq!(crc32_iscsi(&written), crc32_iscsi(&other));
    rig.store().install(CHUNK, 0, written.clone(), Index(1));
    rig.settle();
    rig.drive.damage(rig.place_of(&written), &other);
    assert!(rig.read(CHUNK, 0, BLOCK) == Err(Damage(vec![Range::new(0, BLOCK)])));
}

#[test]
fn a_torn_append_over_a_block_with_an_equal_crc_is_absent() {
    let (mut rig, _) = Rig::new(4 * MIB);
    let [written, stale] = [1, 2].map(self_checked);
    rig.store().append(CHUNK, id(1), Bytes::new(), written.clone());
    rig.until_appended(id(1));
    rig.lose_power();
    rig.drive.damage(rig.place_of(&written), &stale);
    assert_eq!(rig.reopen().chunks[0].entries, []);
}

#[test]
fn a_journal_page_and_a_batch_header_that_keep_their_crcs_are_not_believed() {
    let (mut rig, _) = Rig::new(4 * MIB);
    rig.store().save(CHUNK, Bytes::from(vec![9; 500]), true);
    rig.settle();
    add_polynomial(&rig, rig.find(&[9; 500])[0] + 300);
    assert!(rig.reopen().chunks[0].state == vec![9; 500]);

    let (id, _) = rig.append(BLOCK);
    rig.until_appended(id);
    let block = rig.find(&[7; 100])[0];
    [0, BLOCK / 2].into_iter().for_each(|copy| add_polynomial(&rig, block + copy + 90));
    assert_eq!(rig.reopen().chunks[0].entries, []);
}

#[test]
fn no_payload_of_one_repeated_byte_passes_while_it_cannot_be_read() {
    let (mut rig, _) = Rig::new(8 * MIB);
    for byte in 1..=255 {
        rig.store().append(CHUNK, id(byte.into()), Bytes::new(), vec![byte; BLOCK as usize].into());
        rig.settle();
    }
    let (image, mut block) = (rig.drive.snapshot(), [0; BLOCK as usize]);
    for offset in image.written().map(|page| page.start) {
        image.read(offset, &mut block);
        if block[0] != 0 && block == [block[0]; BLOCK as usize] {
            rig.drive.fail(Failure::BadSectors(offset..offset + SECTOR));
        }
    }
    assert_eq!(rig.reopen().chunks[0].entries.iter().filter(|entry| entry.damaged).count(), 255);
}
