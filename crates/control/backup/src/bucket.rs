//! A directory or a prefix of an S3 bucket, through `object_store`.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;
use url::{Host, Url};

use crate::Error;

/// For one object. Sixteen packs at once then need 2 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// The entries directly in a directory.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Each object's name and size.
    pub files: Vec<(String, u64)>,
    /// Each directory's name.
    pub directories: Vec<String>,
}

/// Storage for a [`Repository`](crate::Repository). Each call sees the effect of every call that ended before it began,
/// as in S3. Paths are relative, with `/` between their parts.
pub trait Objects: Sync {
    /// Stores all of an object or nothing, durably.
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error>;

    /// The same, but leaves an object that exists as it is.
    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error>;

    /// Fails with [`Error::Missing`], or with [`Error::Damaged`] if it is longer than `max_bytes`.
    fn get(&self, path: &str, max_bytes: u64) -> Result<Bytes, Error>;

    /// It may or may not show what is added or removed during the call.
    fn list(&self, directory: &str) -> Result<Listing, Error>;

    /// Objects that are already gone are no error.
    fn delete(&self, paths: Vec<String>) -> Result<(), Error>;

    /// Removes what a killed `put` has left of the objects whose names pass the test, if that can happen.
    fn delete_partial(&self, _directory: &str, _test: &dyn Fn(&str) -> bool) {}
}

/// How to reach S3.
#[derive(Clone, Default)]
pub struct S3Settings {
    /// Environment variables. Those of AWS's own tools count, such as `AWS_ACCESS_KEY_ID` and `AWS_ENDPOINT_URL`.
    pub variables: Vec<(String, String)>,
    /// Whether to ask this machine's metadata service, or its container's, if the variables hold no keys.
    pub may_use_instance_credentials: bool,
}

/// What a `file:///PATH` or `s3://BUCKET/PREFIX` URL names.
pub struct Bucket {
    store: Box<dyn ObjectStore>,
    prefix: Path,
    /// If it is one.
    directory: Option<PathBuf>,
    url: String,
    runtime: Runtime,
}

impl Bucket {
    /// Calls no server yet. With `may_create`, it makes a directory that is missing.
    pub fn open(url: &str, settings: &S3Settings, may_create: bool) -> Result<Self, Error> {
        let bad_url = || Error::Invalid("the URL must be file:///PATH or s3://BUCKET/PREFIX".into());
        let parsed = Url::parse(url).map_err(|_| bad_url())?;
        let has_extras = parsed.query().or(parsed.fragment()).or(parsed.password()).is_some();
        if has_extras || !parsed.username().is_empty() || parsed.port().is_some() {
            return Err(bad_url());
        }
        let (store, prefix, directory): (Box<dyn ObjectStore>, _, _) =
            match (parsed.scheme(), parsed.host_str()) {
                // The parser would take `file:backups` for `/backups`.
                ("file", None) if url.starts_with("file:///") => {
                    let directory = parsed.to_file_path().map_err(|()| bad_url())?;
                    (Box::new(open_directory(&directory, may_create)?), Path::default(), Some(directory))
                }
                ("s3", Some(bucket)) => {
                    let prefix = Path::from_url_path(parsed.path()).map_err(|_| bad_url())?;
                    let store = s3_builder(settings)?.with_bucket_name(bucket).build();
                    (Box::new(store.map_err(|error| Error::Invalid(error.to_string()))?), prefix, None)
                }
                _ => return Err(bad_url()),
            };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let runtime = runtime.map_err(|error| Error::Invalid(format!("cannot start threads: {error}")))?;
        Ok(Self { store, prefix, directory, url: url.trim_end_matches('/').into(), runtime })
    }

    fn locate(&self, path: &str) -> Path {
        self.prefix.parts().chain(Path::from(path).parts()).collect()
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
        Error::Storage { verb, object: format!("{}/{path}", self.url), reason }
    }
}

fn open_directory(directory: &std::path::Path, may_create: bool) -> Result<LocalFileSystem, Error> {
    let refuse =
        |reason: String| Error::Storage { verb: "open", object: directory.display().to_string(), reason };
    if may_create {
        fs::create_dir_all(directory).map_err(|error| refuse(error.to_string()))?;
    }
    fs::read_dir(directory).map_err(|error| refuse(error.to_string()))?;
    let store = LocalFileSystem::new_with_prefix(directory).map_err(|error| refuse(error.to_string()))?;
    Ok(store.with_fsync(true))
}

fn s3_builder(settings: &S3Settings) -> Result<AmazonS3Builder, Error> {
    let options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT);
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in
        settings.variables.iter().filter(|(it, value)| it.starts_with("AWS_") && !value.is_empty())
    {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let get = |key| builder.get_config_value(&key);
    // Without keys, the library would ask the metadata service's address by itself.
    let has_keys = get(AmazonS3ConfigKey::AccessKeyId).and(get(AmazonS3ConfigKey::SecretAccessKey)).is_some();
    if !has_keys && !settings.may_use_instance_credentials {
        let advice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give --instance-credentials to use this machine's role";
        return Err(Error::Invalid(format!("there are no credentials for S3; {advice}")));
    }
    let Some(endpoint) = get(AmazonS3ConfigKey::S3Endpoint).or(get(AmazonS3ConfigKey::Endpoint)) else {
        return Ok(builder);
    };
    let parsed = Url::parse(&endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    let parsed = parsed
        .ok_or_else(|| Error::Invalid("AWS_ENDPOINT_URL must begin with https:// or http://".into()))?;
    let is_loopback = match parsed.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    let allows_http =
        get(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp)).is_some_and(|it| it != "false");
    if parsed.scheme() == "http" && !is_loopback && !allows_http {
        return Err(Error::Invalid(format!(
            "{endpoint} would get the data unencrypted; use https://, or set AWS_ALLOW_HTTP=true"
        )));
    }
    Ok(if is_loopback { builder.with_allow_http(true) } else { builder })
}

impl Objects for Bucket {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let put = self.runtime.block_on(self.store.put(&self.locate(path), bytes.into()));
        put.map(drop).map_err(|error| self.failure("write", path, &error))
    }

    fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let location = self.locate(path);
        match self.runtime.block_on(self.store.put_opts(
            &location,
            bytes.clone().into(),
            PutMode::Create.into(),
        )) {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            // Some servers have no conditional writes, and some file systems no hard links.
            Err(_) => match self.get(path, u64::MAX) {
                Err(Error::Missing(_)) => self.put(path, bytes),
                found => found.map(drop),
            },
        }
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

    fn list(&self, directory: &str) -> Result<Listing, Error> {
        let listed = self.runtime.block_on(self.store.list_with_delimiter(Some(&self.locate(directory))));
        let listed = listed.map_err(|error| self.failure("list", directory, &error))?;
        let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
        Ok(Listing {
            files: listed.objects.iter().map(|object| (name(&object.location), object.size)).collect(),
            directories: listed.common_prefixes.iter().map(name).collect(),
        })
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

    /// The library writes to `NAME#NUMBER` first, and neither lists nor deletes such files.
    fn delete_partial(&self, directory: &str, test: &dyn Fn(&str) -> bool) {
        let Some(Ok(entries)) = self.directory.as_ref().map(|root| fs::read_dir(root.join(directory))) else {
            return;
        };
        for entry in entries.flatten() {
            if entry.file_name().to_string_lossy().split_once('#').is_some_and(|(name, _)| test(name)) {
                fs::remove_file(entry.path()).ok();
            }
        }
    }
}
