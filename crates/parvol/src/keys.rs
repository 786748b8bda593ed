//! Where a command gets the key of an encrypted volume: from `--key-file`, or else from `key_command`.

use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use parvol_encryption::{KeyCommand, KeySource, KnownVolumes};
use serde::{Deserialize, Serialize};

use crate::process;

/// Well within the time for which a takeover may wait.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default, Args)]
pub struct KeyFile {
    /// The key of an encrypted volume: 32 or more random bytes, raw or as hex or base64 [default: run key_command]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
}

/// For a command that copies sectors as they are stored.
#[derive(Debug, Args)]
pub struct KeyToCheck {
    /// Go on only if this is the volume's key; an encrypted volume is copied as it is, so none is needed
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
}

pub fn read(path: &Option<PathBuf>) -> Result<KeySource> {
    Ok(path.as_deref().map(KeySource::file).transpose()?.unwrap_or_default())
}

/// The setting `key_command`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "`key_command` must be a command line, or a list of a program and its arguments"
)]
pub enum CommandSetting {
    Line(String),
    Words(Vec<String>),
}

impl CommandSetting {
    /// `config` is the file that has it, and `base` that file's directory.
    pub fn into_source(self, config: &Path, base: &Path) -> KeySource {
        let words = match self {
            Self::Line(line) => vec!["/bin/sh".into(), "-c".into(), line],
            Self::Words(words) => words,
        };
        KeySource::Command(KeyCommand {
            words,
            directory: Path::new(".").join(base),
            timeout: COMMAND_TIMEOUT,
            known: Some(known_volumes(config)),
        })
    }
}

/// Each configuration has its own, since a host may use several clusters, and only the managers would say which this is.
fn known_volumes(config: &Path) -> KnownVolumes {
    // A link may be pointed elsewhere, and is still the same configuration.
    let config = std::path::absolute(config).unwrap_or_else(|_| config.into());
    let state = process::service_state_directory().unwrap_or_else(process::user_state_directory);
    let within = config.components().filter(|part| matches!(part, Component::Normal(_)));
    KnownVolumes(state.join("encrypted-volumes").join(PathBuf::from_iter(within)))
}
