//! A real directory and a real S3 server, both on this machine.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;

use parvol_backup::{Bucket, Error, Objects, Repository, S3Settings};
use parvol_testbed::{S3Server, memory_dir};

use crate::volume::Image;
use crate::{MIB, assert_sound, create, delete, losses};

fn settings(server: &S3Server, changes: &[(&str, &str)]) -> S3Settings {
    let mut variables = server.variables();
    for &(name, value) in changes {
        variables.retain(|(other, _)| other != name);
        variables.push((name.into(), value.into()));
    }
    S3Settings { variables, may_use_instance_credentials: false }
}

fn files(directory: &Path) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn use_in_every_way(bucket: &Bucket, root: &Path) {
    assert_eq!(Repository::new(bucket).list().unwrap(), []);
    let [a, b, c] = Image::three();
    let c = c.write(MIB, 5 * MIB);
    [&a, &b, &c].into_iter().for_each(|image| _ = create(bucket, image).unwrap());
    assert_eq!(Repository::new(bucket).list().unwrap().len(), 3);
    assert!(delete(bucket, "a").unwrap() > 0);
    [&b, &c].into_iter().for_each(|image| assert_sound(bucket, image));

    let largest = files(root).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    fs::write(&largest, "rot").unwrap();
    assert!(matches!(&losses(bucket, "c")[..], [loss] if loss.ends_with(".pack is damaged")));
    fs::remove_file(&largest).unwrap();
    assert!(matches!(&losses(bucket, "c")[..], [loss] if loss.ends_with(".pack is missing")));

    ["first", "second"]
        .into_iter()
        .for_each(|text| bucket.put_if_absent("other/object", text.into()).unwrap());
    assert_eq!(bucket.get("other/object", 5).unwrap(), "first");
    assert!(matches!(bucket.get("other/object", 4), Err(Error::Damaged(_))));
    ["b", "c"].into_iter().for_each(|snapshot| _ = delete(bucket, snapshot).unwrap());
    assert_eq!(files(root), [root.join("other/object")]);
}

#[test]
fn a_directory_holds_backups() {
    let dir = memory_dir("backup").unwrap();
    let url = format!("file://{}/new/my%20backups/", dir.path().display());
    let missing = Bucket::open(&url, &S3Settings::default(), false).err().unwrap().to_string();
    assert!(missing.contains("No such file"), "{missing}");
    use_in_every_way(
        &Bucket::open(&url, &S3Settings::default(), true).unwrap(),
        &dir.path().join("new/my backups"),
    );
}

#[test]
fn an_s3_bucket_holds_backups() {
    let server = S3Server::start();
    let bucket =
        Bucket::open(&format!("s3://{}/some/prefix/", S3Server::BUCKET), &settings(&server, &[]), false);
    use_in_every_way(&bucket.unwrap(), &server.bucket_dir().join("some/prefix"));
}

#[test]
fn what_a_killed_backup_was_writing_goes_with_it() {
    let dir = memory_dir("backup").unwrap();
    let bucket =
        Bucket::open(&format!("file://{}", dir.path().display()), &S3Settings::default(), false).unwrap();
    create(&bucket, &Image::three()[0]).unwrap();
    let pack = files(dir.path()).into_iter().find(|path| path.extension().unwrap() == "pack").unwrap();
    fs::write(pack.with_extension("pack#1"), "half").unwrap();
    delete(&bucket, "a").unwrap();
    assert_eq!(files(dir.path()).len(), 0);
}

#[test]
fn wrong_keys_and_a_missing_bucket_are_named() {
    let server = S3Server::start();
    let error = |bucket: &str, changes| {
        let bucket = Bucket::open(&format!("s3://{bucket}"), &settings(&server, changes), false).unwrap();
        Repository::new(&bucket).list().unwrap_err().to_string()
    };
    let refused = error(S3Server::BUCKET, &[("AWS_SECRET_ACCESS_KEY", "wrong")]);
    assert!(refused.starts_with("cannot list s3://backups/: SignatureDoesNotMatch"), "{refused}");
    let missing = error("missing", &[]);
    assert!(missing.contains("NoSuchBucket"), "{missing}");
}

#[test]
fn without_keys_no_metadata_service_is_asked() {
    let (server, metadata) = (S3Server::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    metadata.set_nonblocking(true).unwrap();
    let endpoint = format!("http://{}", metadata.local_addr().unwrap());
    let (id, secret) = (("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", ""));
    for unset in [&[id, secret][..], &[id], &[secret]] {
        let settings = settings(&server, &[unset, &[("AWS_METADATA_ENDPOINT", &endpoint)]].concat());
        let error = Bucket::open("s3://backups", &settings, false).err().unwrap().to_string();
        assert!(error.contains("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"), "{error}");
    }
    assert_eq!(metadata.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

/// Opening calls nobody, so no URL here is ever reached.
#[test]
fn bad_urls_are_refused() {
    let server = S3Server::start();
    let error =
        |url, changes| Bucket::open(url, &settings(&server, changes), false).err().unwrap().to_string();
    for url in [
        "",
        "/dev/shm",
        "file:backups",
        "file://backups/db",
        "s3://",
        "s3://key:secret@bucket",
        "gs://bucket",
    ] {
        assert_eq!(error(url, &[]), "the URL must be file:///PATH or s3://BUCKET/PREFIX", "{url}");
    }
    assert!(
        error("s3://backups", &[("AWS_ENDPOINT_URL_S3", "127.0.0.1:9")]).contains("must begin with https://")
    );
    assert!(error("s3://backups", &[("AWS_ENDPOINT_URL_S3", "http://s3.invalid")]).contains("unencrypted"));
}

/// Bug 758. Opening calls nobody.
#[test]
fn a_bad_variable_is_named() {
    let server = S3Server::start();
    for (name, value) in [
        ("AWS_ACCESS_KEY_ID", "key\n"),
        ("AWS_ACCESS_KEY_ID", "\u{201c}key\u{201d}"),
        ("AWS_SECRET_ACCESS_KEY", "secret "),
        ("AWS_SESSION_TOKEN", "token\r"),
        ("AWS_REGION", "us east"),
        ("AWS_DEFAULT_REGION", "us/east"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:9 "),
        ("AWS_ENDPOINT_URL", "http:/127.0.0.1:9"),
        ("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:99999"),
        ("AWS_METADATA_ENDPOINT", "127.0.0.1:9"),
        ("AWS_ALLOW_HTTP", "perhaps"),
        ("AWS_TIMEOUT", "soon"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "perhaps"),
        ("AWS_SERVER_SIDE_ENCRYPTION", "strong"),
    ] {
        let opened = Bucket::open("s3://backups", &settings(&server, &[(name, value)]), false);
        let error = opened.err().unwrap_or_else(|| panic!("{name}={value:?} is accepted")).to_string();
        assert!(error.starts_with(&format!("{name} ")), "{error}");
    }
    let plain = settings(&server, &[("AWS_ENDPOINT_URL_S3", "http://s3.invalid"), ("AWS_ALLOW_HTTP", "0")]);
    assert!(Bucket::open("s3://backups", &plain, false).err().unwrap().to_string().contains("unencrypted"));
}

#[test]
fn an_only_backup_that_is_unfinished_is_deleted_beside_foreign_keys() {
    let (server, [mut a, ..]) = (S3Server::start(), Image::three());
    let bucket = Bucket::open(&format!("s3://{}", S3Server::BUCKET), &settings(&server, &[]), false).unwrap();
    a.is_unreadable = true;
    create(&bucket, &a).unwrap_err();
    let [start] = &files(&server.bucket_dir().join("db"))[..] else { panic!("it has more than a start") };
    let foreign = ["deleted ", "deleted\n", "\r", "\u{1}", "<&>"].map(|suffix| start.with_extension(suffix));
    foreign.iter().for_each(|path| fs::write(path, "mine").unwrap());
    assert_eq!(Repository::new(&bucket).list().unwrap().len(), 1);
    delete(&bucket, "a").unwrap();
    assert!(!start.exists() && foreign.iter().all(|path| path.exists()));
}
