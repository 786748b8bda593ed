//! The stored bytes, and the forms of a key. The expected values here were computed with OpenSSL, and must never change (C19).

use std::time::Duration;

use parvol_encryption::{
    DataKey, KeyCommand, KeyError, KeySource, KnownVolumes, Malformed, SectorCipher, UserKey,
};
use parvol_types::WrappedKey;

const HEX: &str = "e0e1e2e3e4e5e6e7e8e9eaebecedeeeff0f1f2f3f4f5f6f7f8f9fafbfcfdfeff";
const BASE64: &str = "4OHi4+Tl5ufo6err7O3u7/Dx8vP09fb3+Pn6+/z9/v8=";

fn bytes(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

/// That of vector 10 of IEEE 1619.
fn data_key() -> DataKey {
    let halves = [
        "2718281828459045235360287471352662497757247093699959574966967627",
        "3141592653589793238462643383279502884197169399375105820974944592",
    ];
    DataKey::from_halves(halves.map(|half| bytes(half).try_into().unwrap()))
}

fn wrapped() -> WrappedKey {
    let sealed =
        "s+X2viLlfIyHTxOw7VK1BJktXQQjQe3gA0jDsV5pdq0Y6lPRUDm0nDtcshOHMpATpH2SdvCvz7nJ6gP2oNEKaKeoeS/TMxSr";
    WrappedKey { id: "359dfe99f5056db3607a858b3c505a7a".into(), revision: 0, sealed: sealed.into() }
}

#[test]
fn each_sector_is_a_data_unit_of_aes_256_xts_with_its_number_as_the_tweak() {
    let (mut cipher, plain) = (SectorCipher::new(&data_key()), Vec::from_iter((0..=255).cycle().take(1024)));
    let stored = cipher.encrypt(255 * 512, &plain);
    assert_eq!(stored[..16], bytes("1c3b3a102f770386e4836c99e370cf9b"));
    assert_eq!(stored[496..528], bytes("c4f36ffda9fcea70b9c6e693e148c151d2681225948d7b026a19c3d8ec02e686"));
    assert_eq!(stored[1008..], bytes("13e199108bd6b75193cdce85b67a53b0"));
    assert_eq!(cipher.decrypt(256 * 512, &stored[512..]), plain[512..]);
    assert_ne!(cipher.encrypt((255 + (1 << 32)) * 512, &plain), stored);
}

#[test]
fn holes_read_as_zeroes_and_zeroes_that_are_written_are_hidden() {
    let (mut cipher, plain) =
        (SectorCipher::new(&DataKey::generate()), [[7; 512], [0; 512], [9; 512]].concat());
    let mut stored = cipher.encrypt(4096, &plain).to_vec();
    assert_ne!(stored[512..1024], [0; 512]);
    assert_eq!(cipher.decrypt(4096, &stored), plain);
    stored[..512].fill(0);
    assert_eq!(cipher.decrypt(4096, &stored), [[0; 512], [0; 512], [9; 512]].concat());
    stored[511] = 1;
    assert_ne!(cipher.decrypt(4096, &stored)[..511], [0; 511], "a sector that is not all zeroes is no hole");
}

#[test]
fn only_the_same_key_opens_a_wrapped_key_and_only_if_that_is_unchanged() {
    let key = UserKey::parse(HEX.as_bytes()).unwrap();
    assert!(data_key().wrap(&key) == wrapped() && wrapped().is_well_formed());
    assert_eq!(DataKey::unwrap(&wrapped(), &key), Some(data_key()));
    assert_eq!(
        DataKey::unwrap(&wrapped(), &UserKey::parse(HEX.replace("ff", "fe").as_bytes()).unwrap()),
        None
    );
    let other = DataKey::generate().wrap(&key);
    for changed in [
        WrappedKey { id: other.id, ..wrapped() },
        WrappedKey { sealed: other.sealed, ..wrapped() },
        WrappedKey { sealed: wrapped().sealed[4..].into(), ..wrapped() },
        WrappedKey { sealed: String::new(), ..wrapped() },
    ] {
        assert_eq!(DataKey::unwrap(&changed, &key), None);
    }
}

#[test]
fn a_key_is_the_same_however_it_is_saved() {
    let utf16 = |order: fn(u16) -> [u8; 2]| {
        Vec::from_iter(format!("\u{feff}{HEX}\r\n").encode_utf16().flat_map(order))
    };
    let texts = [
        HEX.to_uppercase(),
        format!("{HEX}\n"),
        format!("\u{feff}{HEX}\r\n\r\n"),
        format!("\n  {HEX}\t\u{a0}\n"),
        format!("{}\r\n{}\r\n", &HEX[..60], &HEX[60..]),
        format!("{BASE64}\n"),
        BASE64.replace('+', "-").replace('/', "_").replace('=', ""),
    ];
    let others = [bytes(HEX), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)];
    for saved in texts.map(String::into_bytes).into_iter().chain(others) {
        assert_eq!(
            DataKey::unwrap(&wrapped(), &UserKey::parse(&saved).unwrap()),
            Some(data_key()),
            "{saved:?}"
        );
    }
}

#[test]
fn every_byte_of_a_raw_key_counts_whatever_it_looks_like() {
    for (start, end) in [(&b"\xff\xfe"[..], &b"ab"[..]), (b"\xef\xbb\xbf", b"a"), (b" \n", b"\r\n")] {
        let raw = [start, &Vec::from_iter(0x80..0x9c), end].concat();
        let hex = String::from_iter(raw.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(UserKey::parse(&raw).unwrap(), UserKey::parse(hex.as_bytes()).unwrap(), "{hex}");
    }
}

#[test]
fn what_is_not_a_key_is_refused_with_its_cause() {
    for (saved, problem) in [
        (String::new(), Malformed::Empty),
        ("\u{feff} \r\n".into(), Malformed::Empty),
        ("null\n".into(), Malformed::Short(4)),
        ("\0".repeat(31), Malformed::Short(31)),
        ("\0".repeat(8193), Malformed::Long),
        (HEX[1..].into(), Malformed::OddHex),
        ("a long sentence that is easy to remember".into(), Malformed::OtherText),
        ("ein längerer Satz, den man sich merkt".into(), Malformed::OtherText),
        ("ThisIsMyVeryLongDatabasePassword".into(), Malformed::OtherText),
        ("several-words-that-are-joined-with-dashes-ok".into(), Malformed::OtherText),
        ("0".repeat(64), Malformed::Repetitive),
        ("\0".repeat(32), Malformed::Repetitive),
        (format!("KEY={HEX}"), Malformed::OtherText),
        (format!("\"{HEX}\""), Malformed::OtherText),
        (format!("# the database\n{HEX}"), Malformed::OtherText),
    ] {
        assert_eq!(UserKey::parse(saved.as_bytes()), Err(problem), "{saved:?}");
    }
}

/// Bug 2604.
#[test]
fn text_that_spells_another_key_or_none_wraps_nothing_and_opens_what_the_last_release_made_with_it() {
    let utf16 = |text: String| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let latin1 = |text: String| Vec::from_iter(text.chars().map(|it| it as u8));
    let russian = "хранилище ключей запечатано, повторите попытку позже";
    let taken_as_raw = [
        utf16(format!("{HEX}\r\n")),
        utf16(BASE64.into()),
        utf16(format!("\u{feff}# Schlüssel\r\n{HEX}\r\n")),
        utf16(format!("\u{feff}{russian}")),
        latin1(format!("# Schlüssel\n{BASE64}\n")),
        latin1("ein längerer Satz, den man sich merkt".into()),
        encoding_rs::KOI8_R.encode(russian).0.into(),
        format!("{HEX}\0").into(),
        format!("{BASE64}\x1a").into(),
        format!("\x1b[31m{russian}\x1b[0m\n").into(),
        "\x1b[31mError: the vault is sealed, try again later\x1b[0m\n".into(),
    ];
    for raw in &taken_as_raw {
        let hex = String::from_iter(raw.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(UserKey::parse(raw), UserKey::parse(hex.as_bytes()));
        KeySource::parse("its hex".into(), hex.as_bytes()).unwrap().wrap("db", &data_key()).unwrap();
    }
    for saved in taken_as_raw.into_iter().chain([format!("0x{HEX}").into(), format!("key\n{HEX}").into()]) {
        let source = KeySource::parse("the key".into(), &saved).unwrap();
        for refusal in
            [source.wrap("db", &data_key()).map(drop), source.unlock("db", Some(&wrapped())).map(drop)]
        {
            assert!(
                matches!(refusal, Err(KeyError::Malformed { problem: Malformed::OtherText, .. })),
                "{saved:?}"
            );
        }
        let made = data_key().wrap(&UserKey::parse(&saved).unwrap());
        assert_eq!(source.unlock("db", Some(&made)).unwrap(), Some(data_key()));
    }
}

#[test]
fn random_keys_of_every_length_are_taken_raw_and_as_hex() {
    // The cipher is the source of random bytes, the same in each run.
    let random = SectorCipher::new(&data_key()).encrypt(0, &vec![0; 1 << 20]);
    for raw in [32, 33, 64, 4096, 8192].into_iter().flat_map(|length| random.chunks_exact(length)) {
        let hex = String::from_iter(raw.iter().map(|byte| format!("{byte:02x}"))) + "\n";
        let wrap =
            |saved| KeySource::parse("the key".into(), saved).unwrap().wrap("db", &data_key()).unwrap();
        assert_eq!(wrap(raw), wrap(hex.as_bytes()));
    }
}

/// Bug 2605.
#[test]
fn a_name_that_a_command_has_opened_is_refused_as_plain_until_the_user_says_otherwise() {
    let directory = tempfile::tempdir().unwrap();
    let source = || {
        KeySource::Command(KeyCommand {
            words: vec!["echo".into(), HEX.into()],
            directory: ".".into(),
            timeout: Duration::from_secs(600),
            known: Some(KnownVolumes(directory.path().join("a/b"))),
        })
    };
    let is_refused = |name| matches!(source().unlock(name, None), Err(KeyError::NoLongerEncrypted { .. }));
    source().unlock("db", Some(&wrapped())).unwrap();
    source().note_rename("db", "orders", false);
    assert_eq!(["db", "db@monday", "orders", "wal"].map(is_refused), [true, true, true, false]);
    source().note_rename("wal", "db", false);
    assert!(!is_refused("db"));
}

/// Bug 2606.
#[test]
fn a_command_has_no_signal_blocked() {
    let _blocked = parvol_io::take_signals(&[15]);
    let words =
        ["sed", "-n", &format!("s/^SigBlk:\\s*0*$/{HEX}/p"), "/proc/self/status"].map(String::from).into();
    let command = KeyCommand { words, directory: ".".into(), timeout: Duration::from_secs(600), known: None };
    assert_eq!(KeySource::Command(command).unlock("db", Some(&wrapped())).unwrap(), Some(data_key()));
}

#[test]
fn no_source_mixes_plain_text_and_encrypted_sectors() {
    let given = KeySource::parse("the key".into(), HEX.as_bytes()).unwrap();
    let unlocked = given.unlocked("db", Some(&wrapped())).unwrap();
    assert_eq!(unlocked.unlock("db", Some(&wrapped())).unwrap(), Some(data_key()));
    let other = given.wrap("db", &DataKey::generate()).unwrap();
    assert!(matches!(unlocked.unlock("db", Some(&other)), Err(KeyError::Replaced(_))));
    assert!(matches!(unlocked.unlock("db", None), Err(KeyError::Replaced(_))));
    assert!(matches!(given.unlock("db", None), Err(KeyError::NotEncrypted(_))));
    assert!(matches!(KeySource::None.unlock("db", Some(&other)), Err(KeyError::Missing(_))));
    let shown = format!("{given:?} {unlocked:?}");
    assert_eq!(
        shown,
        format!(
            "Given {{ origin: \"the key\", key: UserKey, is_misread: false }} Unlocked(DataKey({}))",
            wrapped().id
        )
    );
}

#[test]
fn a_command_is_told_the_volume_and_must_print_a_key_and_succeed_in_time() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(format!("db-{}", wrapped().id)), BASE64).unwrap();
    let unlock = |words: &[&str], timeout| {
        let words = words.iter().map(|&word| word.into()).collect();
        let source = KeySource::Command(KeyCommand {
            words,
            directory: directory.path().into(),
            timeout,
            known: None,
        });
        assert_eq!(source.unlock("plain", None).unwrap(), None);
        source.unlock("db@monday", Some(&wrapped())).map_err(|error| error.to_string())
    };
    let long = Duration::from_secs(600);
    assert_eq!(unlock(&["sh", "-c", "cat $PARVOL_VOLUME-$PARVOL_KEY_ID"], long), Ok(Some(data_key())));
    for (words, timeout, cause) in [
        (&["sh", "-c", "cat db-*; exit 3"][..], long, "exit status: 3"),
        (&["true"], long, "is empty"),
        (&["yes"], long, "too long"),
        (&["./absent"], long, "cannot run ./absent"),
        (&[], long, "is empty"),
        (&["sleep", "600"], Duration::from_millis(10), "has not ended"),
    ] {
        let message = unlock(words, timeout).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}
