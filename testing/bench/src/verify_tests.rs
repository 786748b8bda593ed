use super::*;

/// Has fio overwrite a small file many times, and gives its contents and the log of those writes.
fn written() -> (Vec<u8>, String) {
    let directory = tempfile::tempdir().unwrap();
    let job = "--name=data --filename=data --size=256k --io_size=16M --bs=16k --rw=randwrite --norandommap --randrepeat=0 \
               --verify=crc32c --verify_interval=4k --do_verify=0 --write_iolog=log";
    let fio = Command::new("fio").args(job.split_whitespace()).current_dir(&directory).output().unwrap();
    assert!(fio.status.success());
    let read = |name| std::fs::read(directory.path().join(name)).unwrap();
    (read("data"), String::from_utf8(read("log")).unwrap())
}

fn verdict(data: &[u8], log: &str) -> String {
    verdict_after(&mut Contents::unknown(256 << 10), data, Some(log))
}

fn verdict_after(contents: &mut Contents, data: &[u8], log: Option<&str>) -> String {
    let mut issued = Issued::default();
    log.into_iter().for_each(|log| issued.add_job(log).unwrap());
    contents.check_stream(data, &issued).map_or_else(|error| format!("{error:#}"), |()| "right".into())
}

#[test]
fn it_accepts_what_fio_wrote_and_nothing_else() {
    let (data, log) = written();
    assert_eq!(verdict(&data, &log), "right");

    let lost_write = format!("{log}9 data write 16384 16384\n");
    assert!(verdict(&data, &lost_write).contains("at byte 16384: it holds write"));

    let mut flipped = data.clone();
    flipped[5000] ^= 1;
    assert!(verdict(&flipped, &log).contains("damaged"));

    let mut misplaced = data.clone();
    misplaced.copy_within(..BLOCK_BYTES, BLOCK_BYTES);
    assert!(verdict(&misplaced, &log).contains("belongs at byte 0"));

    let mut zeroed = data.clone();
    zeroed[..BLOCK_BYTES].fill(0);
    assert!(verdict(&zeroed, &log).contains("did not write"));

    assert!(verdict(&data[..BLOCK_BYTES], &log).contains("cannot read"));
}

#[test]
fn blocks_change_when_they_are_written_and_only_then() {
    let ((first, first_log), (second, second_log)) = (written(), written());
    let mut contents = Contents::unknown(256 << 10);
    assert_eq!(verdict_after(&mut contents, &first, None), "right");
    assert!(verdict_after(&mut contents.clone(), &first, Some(&first_log)).contains("earlier run"));
    assert!(verdict_after(&mut contents.clone(), &second, None).contains("without being written"));
    assert_eq!(verdict_after(&mut contents, &second, Some(&second_log)), "right");
}

#[test]
fn without_order_any_write_of_the_run_may_win_but_not_an_older_one() {
    let (data, log) = written();
    let overtaken = format!("{log}9 data write 16384 16384\n");
    let mut contents = Contents::unknown(256 << 10).unordered();
    assert_eq!(verdict_after(&mut contents, &data, Some(&overtaken)), "right");
    assert!(verdict_after(&mut contents, &data, Some(&log)).contains("earlier run"));
}

#[test]
fn a_new_volume_holds_zeroes_where_it_was_not_written_and_nowhere_else() {
    let ((data, log), zeroes) = (written(), vec![0; 256 << 10]);
    let mut blank = Contents::unknown(256 << 10);
    blank.expect_zeroes();
    assert_eq!(verdict_after(&mut blank, &zeroes, None), "right");
    assert!(verdict_after(&mut blank.clone(), &data, None).contains("never written"));
    assert!(verdict_after(&mut blank.clone(), &zeroes, Some(&log)).contains("did not write"));
    assert_eq!(verdict_after(&mut blank, &data, Some(&log)), "right");
    assert!(verdict_after(&mut blank, &zeroes, None).contains("did not write"));
}

#[test]
fn replayed_sectors_hold_their_last_write_and_keep_it() {
    let ((mut data, log), mut issued) = (written(), Issued::default());
    let mut contents = Contents::unknown(256 << 10);
    assert_eq!(verdict_after(&mut contents, &data, Some(&log)), "right");
    let mut write = |data: &mut [u8], offset: usize, len, byte| {
        data[offset..][..len].fill(byte);
        issued.add_replayed(offset as u64, &data[offset..][..len]);
    };
    write(&mut data, 3584, 1024, 1);
    let mut overtaken = data.clone();
    write(&mut data, 4096, 1536, 2);
    overtaken[4608..5632].fill(2);

    let error = contents.clone().check_stream(&overtaken[..], &issued).unwrap_err();
    assert!(format!("{error:#}").contains("at byte 4096: sector 0 does not hold"));
    contents.check_stream(&data[..], &issued).unwrap();
    assert!(verdict_after(&mut contents.clone(), &overtaken, None).contains("without being written"));
    assert_eq!(verdict_after(&mut contents, &data, None), "right");
    let (rewritten, log) = written();
    assert!(verdict_after(&mut contents.clone(), &data, Some(&log)).contains("WRONG DATA at byte 0"));
    assert_eq!(verdict_after(&mut contents, &rewritten, Some(&log)), "right");
}
