//! S3 servers that answer oddly, again and again.

use std::sync::Arc;

use parvol_backup::{Error, Objects, Repository};

use crate::memory::Memory;
use crate::mock_s3::{MockS3, Request, Response, WEB_PAGE, refusal};
use crate::volume::Image;
use crate::{assert_sound, create, delete, with};

/// Runs `test` on backups of `a` and `b`. Where `odd` gives no answer, the server is sound.
fn with_server(
    mut odd: impl FnMut(&Request, &Memory) -> Option<Response> + Send + 'static,
    test: impl FnOnce(&dyn Objects, &Memory, [Image; 3]),
) {
    let (server, images) = (MockS3::start(), Image::three());
    let memory = Arc::new(with(&[&images[0], &images[1]]));
    let shared = memory.clone();
    test(server.answering(move |it| odd(&it, &shared).unwrap_or_else(|| it.serve(&shared))), &memory, images);
}

/// Bug 748.
#[test]
fn a_listing_is_read_to_its_end_with_or_without_tokens() {
    for gives_token in [false, true] {
        let page =
            move |it: &Request, memory: &Memory| it.is_listing().then(|| it.page(memory, 3, gives_token));
        with_server(page, |bucket, memory, [_, b, _]| {
            assert!(delete(bucket, "a").unwrap() > 0);
            assert_sound(memory, &b);
            assert_sound(bucket, &b);
        });
    }
}

/// Bug 748.
#[test]
fn nothing_is_deleted_by_a_listing_that_never_ends() {
    let page = |it: &Request, memory: &Memory| {
        it.is_listing()
            .then(|| it.page(memory, if it.parameter("start-after").is_some() { 0 } else { 3 }, false))
    };
    with_server(page, |bucket, memory, _| {
        let before = memory.all();
        assert!(delete(bucket, "a").unwrap_err().to_string().contains("cuts the listing short"));
        assert_eq!(memory.all(), before);
    });
}

/// Bug 752.
#[test]
fn a_manifest_that_meets_a_conflict_is_written_again() {
    let mut conflict = Some(refusal(409, "ConditionalRequestConflict"));
    with_server(
        move |request, _| conflict.take_if(|_| request.is_conditional),
        |bucket, memory, [.., c]| {
            create(bucket, &c).unwrap();
            assert_sound(memory, &c);
        },
    );
}

/// Bug 757.
#[test]
fn a_redirected_upload_fails_the_backup() {
    with_server(
        |request, _| request.key().ends_with(".pack").then_some((303, WEB_PAGE)),
        |bucket, _, [.., c]| assert!(create(bucket, &c).unwrap_err().to_string().contains("303 See Other")),
    );
}

/// Bug 761.
#[test]
fn a_web_page_is_neither_an_empty_repository_nor_a_missing_object() {
    with_server(
        |_, _| Some((200, WEB_PAGE)),
        |bucket, _, _| {
            assert!(Repository::new(bucket).list().unwrap_err().to_string().contains("other than a listing"))
        },
    );
    with_server(
        |_, _| Some((404, WEB_PAGE)),
        |bucket, _, _| assert!(matches!(bucket.get("db/object", 1), Err(Error::Storage { .. }))),
    );
}

/// Bug 760.
#[test]
fn foreign_keys_are_ignored() {
    with_server(
        |_, _| None,
        |bucket, memory, [a, ..]| {
            ["Icon\tfile", "db/records//other"]
                .into_iter()
                .for_each(|key| memory.put(key, "".into()).unwrap());
            assert_eq!(Repository::new(bucket).list().unwrap().len(), 2);
            assert_sound(bucket, &a);
        },
    );
}

/// Bug 767. Two commands finish one backup, and only the slower one shares packs with the base.
#[test]
fn a_server_that_lets_a_late_manifest_replace_the_first_loses_nothing() {
    let (server, [a, b, _]) = (MockS3::start(), Image::three_small());
    let (memory, mut alone) = (Arc::new(with(&[&a])), b.clone());
    alone.deleted.push("a".into());
    let (shared, mut twin) = (memory.clone(), None);
    let bucket = server.answering(move |mut request| {
        if std::mem::take(&mut request.is_conditional) {
            let twin: Memory = twin.take().unwrap();
            create(&twin, &alone).unwrap();
            twin.all().into_iter().for_each(|(path, bytes)| shared.put(&path, bytes).unwrap());
            delete(&*shared, "a").unwrap();
        }
        let response = request.serve(&shared);
        if request.key().ends_with(".start") && !request.body.is_empty() {
            twin = Some(shared.copy());
        }
        response
    });
    let created = create(bucket, &b);
    assert_sound(&*memory, &b);
    created.unwrap();
}

/// Bug 2609.
#[test]
fn each_upload_has_the_checksum_that_object_lock_demands_unless_that_is_turned_off() {
    for (variables, demanded) in
        [(&[][..], true), (&[("AWS_REQUEST_CHECKSUM_CALCULATION", "WHEN_REQUIRED")], false)]
    {
        let (server, memory, [a, b, _]) = (MockS3::with(variables), Memory::default(), Image::three_small());
        let bucket = server.answering(move |request| {
            match request.method == "PUT" && request.has_checksum != demanded {
                true => refusal(400, "InvalidRequest"),
                false => request.serve(&memory),
            }
        });
        [&a, &b].into_iter().for_each(|image| _ = create(bucket, image).unwrap());
        delete(bucket, "a").unwrap();
        assert_sound(bucket, &b);
    }
}
