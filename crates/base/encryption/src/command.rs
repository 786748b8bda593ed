//! A program that prints a key, such as the client of a key management service.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::user_key::{MAX_SAVED_BYTES, read_saved};
use crate::{KeyError, KnownVolumes};

const POLL: Duration = Duration::from_millis(2);

/// The configuration's `key_command`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCommand {
    /// The program and its arguments.
    pub words: Vec<String>,
    /// Where it runs.
    pub directory: PathBuf,
    /// When it is killed.
    pub timeout: Duration,
    /// The volumes that are refused unless they are encrypted.
    #[serde(default)]
    pub known: Option<KnownVolumes>,
}

impl KeyCommand {
    /// Gives what it prints. Its errors go where this process's do.
    pub(crate) fn run(&self, volume: &str, key_id: &str) -> Result<Vec<u8>, KeyError> {
        let (program, arguments) = self.words.split_first().ok_or(KeyError::Command("is empty".into()))?;
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&self.directory).stdin(Stdio::null()).stdout(Stdio::piped());
        command.env("PARVOL_VOLUME", volume).env("PARVOL_KEY_ID", key_id);
        // A mount's gateway blocks some, and a program inherits that.
        parvol_io::unblock_signals(&mut command);
        let mut child =
            command.spawn().map_err(|error| KeyError::Command(format!("cannot run {program}: {error}")))?;
        let printed = self.await_output(&mut child);
        child.kill().and_then(|()| child.wait()).ok();
        printed.map_err(KeyError::Command)
    }

    fn await_output(&self, child: &mut Child) -> Result<Vec<u8>, String> {
        let failed = |error: std::io::Error| format!("could not be read: {error}");
        let (output, deadline) = (child.stdout.take().expect("it is piped"), Instant::now() + self.timeout);
        let reading =
            thread::Builder::new().name("key command".into()).spawn(|| read_saved(output)).map_err(failed)?;
        while Instant::now() < deadline {
            if let Some(status) = child.try_wait().map_err(failed)?.filter(|_| reading.is_finished()) {
                let printed = reading.join().expect("reading does not panic").map_err(failed)?;
                // One that prints too much dies of the closed pipe, which is not the cause.
                let is_whole = status.success() || printed.len() > MAX_SAVED_BYTES;
                return if is_whole { Ok(printed) } else { Err(format!("ended with {status}")) };
            }
            thread::sleep(POLL);
        }
        Err(format!("has not ended, or not closed its output, after {:?}", self.timeout))
    }
}
