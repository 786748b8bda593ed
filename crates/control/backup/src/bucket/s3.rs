//! Objects under a prefix of an S3 bucket. `object_store` signs and repeats the requests, and `transport` sends them.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;

use self::page::Page;
use super::bad_url;
use crate::{Error, Listing, Objects};

mod page;
mod settings;
mod transport;

pub use settings::S3Settings;

/// How often a conditional write is tried while the server reports a conflict and has no such object.
const CONFLICT_TRIES: u32 = 8;
const CONFLICT_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct S3 {
    store: AmazonS3,
    prefix: Path,
    /// Only for messages.
    url: String,
    runtime: Runtime,
}

impl S3 {
    pub fn open(bucket: &str, url_path: &str, settings: &S3Settings) -> Result<Self, Error> {
        let prefix = Path::from_url_path(url_path).ok().filter(|_| settings::fits_host_name(bucket));
        let prefix = prefix.ok_or_else(bad_url)?;
        let store = settings.connect(bucket)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let runtime = runtime.map_err(|error| Error::Invalid(format!("cannot start threads: {error}")))?;
        Ok(Self { store, prefix, url: format!("s3://{bucket}{}", url_path.trim_end_matches('/')), runtime })
    }

    fn locate(&self, path: &str) -> Path {
        self.prefix.parts().chain(Path::from(path).parts()).collect()
    }

    fn refusal(&self, verb: &'static str, path: &str, reason: String) -> Error {
        Error::Storage { verb, object: format!("{}/{path}", self.url), reason }
    }

    fn failure(&self, verb: &'static str, path: &str, error: &object_store::Error) -> Error {
        let mut reason = error.to_string();
        let root_cause =
            std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source()).last();
        if let Some(cause) = root_cause.map(ToString::to_string).filter(|cause| !reason.contains(cause)) {
            reason += &format!(": {cause}");
        }
        // An error of S3's comes as an XML document.
        let field = |name| reason.split_once(&format!("<{name}>"))?.1.split('<').next();
        let reason = match (field("Code"), field("Message")) {
            (Some(code), Some(message)) => format!("{code} ({message})"),
            (Some(code), None) => code.into(),
            _ => reason.replace('\n', " "),
        };
        self.refusal(verb, path, reason)
    }

    fn exists(&self, path: &str) -> Result<bool, Error> {
        match self.get(path, 0) {
            Err(Error::Missing(_)) => Ok(false),
            Ok(_) | Err(Error::Damaged(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }
}

impl Objects for S3 {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let put = self.runtime.block_on(self.store.put(&self.locate(path), bytes.into()));
        put.map(drop).map_err(|error| self.failure("write", path, &error))
    }

    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let location = self.locate(path);
        for attempt in 0..CONFLICT_TRIES {
            thread::sleep(CONFLICT_PAUSE * attempt);
            // A conflict does not prove that the object exists, and some servers ignore the condition.
            if self.exists(path)? {
                return Ok(());
            }
            let put = self.store.put_opts(&location, bytes.clone().into(), PutMode::Create.into());
            match self.runtime.block_on(put) {
                Ok(_) => return Ok(()),
                Err(object_store::Error::AlreadyExists { .. }) => {}
                // Some servers refuse the condition.
                Err(_) => return if self.exists(path)? { Ok(()) } else { self.put(path, bytes) },
            }
        }
        Err(self.refusal("write", path, "the server keeps reporting a conflict".into()))
    }

    fn get(&self, path: &str, max_bytes: u64) -> Result<Bytes, Error> {
        let get = async {
            let object = self.store.get(&self.locate(path)).await?;
            if object.meta.size > max_bytes { Ok(None) } else { object.bytes().await.map(Some) }
        };
        match self.runtime.block_on(get) {
            Ok(bytes) => bytes.ok_or_else(|| Error::Damaged(path.into())),
            Err(object_store::Error::NotFound { .. }) => Err(Error::Missing(path.into())),
            Err(error) => Err(self.failure("read", path, &error)),
        }
    }

    /// Ends only with a page that says that it is the last.
    fn list(&self, directory: &str) -> Result<Listing, Error> {
        let prefix = String::from_iter(self.locate(directory).parts().map(|it| format!("{}/", it.as_ref())));
        let (mut listing, mut asked, mut next) = (Listing::default(), BTreeSet::new(), (None, None));
        while asked.insert(next.clone()) {
            let (page_token, offset) = next;
            let options = PaginatedListOptions {
                page_token,
                offset,
                delimiter: Some("/".into()),
                ..Default::default()
            };
            let listed = self.store.list_paginated(Some(&*prefix).filter(|it| !it.is_empty()), options);
            let mut listed =
                self.runtime.block_on(listed).map_err(|error| self.failure("list", directory, &error))?;
            let page: Page = listed.result.extensions.remove().expect("the transport parses each listing");
            page.add_to(&mut listing, &prefix).map_err(|reason| self.refusal("list", directory, reason))?;
            let Some(continuation) = page.continuation() else {
                // A page that starts after a directory's name has that directory again.
                listing.directories.sort();
                listing.directories.dedup();
                return Ok(listing);
            };
            next = continuation;
        }
        Err(self.refusal(
            "list",
            directory,
            "the server cuts the listing short, and does not give the rest".into(),
        ))
    }

    fn delete(&self, paths: Vec<String>) -> Result<(), Error> {
        let Some((directory, _)) = paths.first().and_then(|path| path.rsplit_once('/')) else {
            return Ok(());
        };
        let located: Vec<_> = paths.iter().map(|path| Ok(self.locate(path))).collect();
        let delete =
            async { self.store.delete_stream(stream::iter(located).boxed()).collect::<Vec<_>>().await };
        let mut errors = self.runtime.block_on(delete).into_iter().filter_map(Result::err);
        let error = errors.find(|error| !matches!(error, object_store::Error::NotFound { .. }));
        error.map_or(Ok(()), |error| Err(self.failure("delete objects in", directory, &error)))
    }
}
