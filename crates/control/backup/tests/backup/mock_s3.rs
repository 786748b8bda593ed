//! As much of an S3 server as backups use, on loopback, with each answer in a test's hands.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use bytes::Bytes;
use parvol_backup::{Bucket, Objects, S3Settings};
use url::Url;

use crate::memory::Memory;

pub struct Request {
    pub method: String,
    pub url: Url,
    pub is_conditional: bool,
    pub has_checksum: bool,
    pub body: Bytes,
}

/// A status and a body. A redirect leads to a web page.
pub type Response = (u16, Bytes);
type Handler = Box<dyn FnMut(Request) -> Response + Send>;

pub const WEB_PAGE: Bytes = Bytes::from_static(b"<html><body>Back soon</body></html>");

pub fn refusal(status: u16, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code></Error>").into())
}

impl Request {
    pub fn key(&self) -> &str {
        self.url.path().strip_prefix("/bucket/").unwrap_or_default()
    }

    pub fn is_listing(&self) -> bool {
        self.parameter("list-type").is_some()
    }

    pub fn parameter(&self, name: &str) -> Option<String> {
        self.url.query_pairs().find(|(it, _)| it == name).map(|(_, value)| value.into())
    }

    /// What a sound server does.
    pub fn serve(&self, memory: &Memory) -> Response {
        match (&*self.method, memory.get(self.key(), 0)) {
            _ if self.is_listing() => self.page(memory, 1000, true),
            ("GET", found) => found.map_or(refusal(404, "NoSuchKey"), |bytes| (200, bytes)),
            ("PUT", Ok(_)) if self.is_conditional => refusal(412, "PreconditionFailed"),
            ("PUT", _) => memory.put(self.key(), self.body.clone()).map(|()| (200, Bytes::new())).unwrap(),
            _ => {
                let keys = str::from_utf8(&self.body).unwrap().split("<Key>").skip(1);
                memory.delete(keys.filter_map(|it| Some(it.split_once('<')?.0.into())).collect()).unwrap();
                (200, "<DeleteResult><Deleted><Key>all</Key></Deleted></DeleteResult>".into())
            }
        }
    }

    /// Up to so many entries of a listing.
    pub fn page(&self, memory: &Memory, entries: usize, gives_token: bool) -> Response {
        let prefix = self.parameter("prefix").unwrap_or_default();
        let after =
            self.parameter("continuation-token").or(self.parameter("start-after")).unwrap_or_default();
        let listing = memory.list(prefix.trim_end_matches('/')).unwrap();
        let files = listing.files.iter().map(|(name, size)| (format!("{prefix}{name}"), Some(size)));
        let directories = listing.directories.iter().map(|name| (format!("{prefix}{name}/"), None));
        let mut all = Vec::from_iter(files.chain(directories).filter(|(key, _)| *key > after));
        all.sort();
        let mut page = format!("<IsTruncated>{}</IsTruncated>", all.len() > entries);
        if all.len() > entries && gives_token {
            page += &format!("<NextContinuationToken>{}</NextContinuationToken>", all[entries - 1].0);
        }
        let time = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
        page.extend(all.iter().take(entries).map(|(key, size)| match size {
            Some(size) => format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>"),
            None => format!("<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>"),
        }));
        (200, format!("<ListBucketResult>{page}</ListBucketResult>").into())
    }
}

pub struct MockS3 {
    handler: Arc<Mutex<Handler>>,
    bucket: Bucket,
}

impl MockS3 {
    pub fn start() -> Self {
        Self::with(&[])
    }

    /// Its client has these variables too.
    pub fn with(more: &[(&str, &str)]) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let handler = Arc::new(Mutex::new(Box::new(|_| refusal(403, "AccessDenied")) as Handler));
        let shared = handler.clone();
        thread::spawn(move || {
            for stream in listener.incoming() {
                let handler = shared.clone();
                thread::spawn(move || converse(&stream.unwrap(), &handler));
            }
        });
        let variables = [
            ("AWS_ENDPOINT_URL", &*endpoint),
            ("AWS_METADATA_ENDPOINT", &endpoint),
            ("AWS_ACCESS_KEY_ID", "key"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
        ];
        let variables =
            variables.iter().chain(more).map(|&(name, value)| (name.into(), value.into())).collect();
        let settings = S3Settings { variables, may_use_instance_credentials: false };
        Self { handler, bucket: Bucket::open("s3://bucket", &settings, false).unwrap() }
    }

    /// The bucket, as `handler` presents it from now on.
    pub fn answering(&self, handler: impl FnMut(Request) -> Response + Send + 'static) -> &Bucket {
        *self.handler.lock().unwrap() = Box::new(handler);
        &self.bucket
    }
}

/// Returns when the client hangs up.
fn converse(mut stream: &TcpStream, handler: &Mutex<Handler>) -> Option<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let head =
            Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
        let header = |name: &str| head.iter().find_map(|line| line.strip_prefix(name));
        let mut body = vec![0; header("content-length: ").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body).ok()?;
        let mut words = head.first()?.split(' ');
        let (method, url) =
            (words.next()?.into(), Url::parse(&format!("s3://mock{}", words.next()?)).unwrap());
        let request = Request {
            method,
            url,
            is_conditional: header("if-none-match").is_some(),
            has_checksum: header("x-amz-checksum-sha256").is_some(),
            body: body.into(),
        };
        let (status, body) =
            if request.url.path() == "/page" { (200, WEB_PAGE) } else { handler.lock().unwrap()(request) };
        let head = format!(
            "HTTP/1.1 {status} -\r\ncontent-length: {}\r\netag: \"1\"\r\nlocation: /page\r\n\r\n",
            body.len()
        );
        stream.write_all(&[head.as_bytes(), &body].concat()).ok()?;
    }
}
