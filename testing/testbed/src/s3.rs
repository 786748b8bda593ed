//! A real S3 server on loopback, which checks signatures. `scripts/need-s3` installs it.

use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::ports::free_port;
use crate::{Process, memory_dir};

const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

/// It has one empty bucket. Dropping it ends it and deletes its data.
pub struct S3Server {
    _process: Process,
    port: u16,
    dir: TempDir,
}

impl S3Server {
    /// The bucket's name.
    pub const BUCKET: &str = "backups";

    /// Waits until it listens, and panics if it cannot be run.
    pub fn start() -> Self {
        let (dir, port) = (memory_dir("s3").expect("/dev/shm is writable"), free_port());
        let root = dir.path().join("root");
        fs::create_dir_all(root.join(Self::BUCKET)).expect("/dev/shm is writable");
        let mut command = Command::new("s3s-fs");
        command.args(["--host", "127.0.0.1", "--port", &port.to_string()]);
        command.args(["--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY]).arg(root);
        let process = Process::spawn(&mut command, &dir.path().join("s3.log"));
        let mut process = process.expect("scripts/need-s3 has put s3s-fs on the PATH");
        let listens = |_: &Process| TcpStream::connect(("127.0.0.1", port)).is_ok();
        process.await_that("the S3 server listens", listens).expect("it starts");
        Self { _process: process, port, dir }
    }

    /// The environment in which a client calls this server and no other host, even if it lost its keys.
    pub fn variables(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://127.0.0.1:{}", self.port);
        let variables = [
            ("AWS_ENDPOINT_URL", &*endpoint),
            ("AWS_ENDPOINT_URL_S3", &endpoint),
            ("AWS_METADATA_ENDPOINT", &endpoint),
            // A proxy that is named and then excluded takes the place of any that the environment has.
            ("AWS_PROXY_URL", &endpoint),
            ("AWS_PROXY_EXCLUDES", "127.0.0.1"),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }

    /// Where the bucket's objects are, as files.
    pub fn bucket_dir(&self) -> PathBuf {
        self.dir.path().join("root").join(Self::BUCKET)
    }
}
