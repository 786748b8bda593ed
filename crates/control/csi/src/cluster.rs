//! The parvol cluster. The driver asks its API, and runs `parvol` for each change that must then be waited for.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, anyhow};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{ErrorCode, VolumeSummary, check_name};
use parvol_tls::Credential;
use serde::Deserialize;

use crate::grpc::Code;

/// The entry of a Secret that holds a volume's key.
pub const KEY: &str = "key";
/// Makes a command take the key from [`spawn`].
pub const KEY_OPTION: &str = "--key-file=/proc/self/fd/0";

pub struct Cluster {
    pub managers: Managers,
    pub config: PathBuf,
}

#[derive(Deserialize)]
struct Config {
    managers: Vec<String>,
    credential: Option<PathBuf>,
}

impl Cluster {
    pub fn new(config: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(config).with_context(|| format!("cannot read {}", config.display()))?;
        let Config { managers, credential } = toml::from_str(&text)?;
        let credential =
            credential.map(|directory| Credential::load(&config.with_file_name("").join(directory)));
        let credential =
            credential.transpose().context("this pod has no credential; see docs/kubernetes.md")?;
        credential.iter().try_for_each(Credential::watch)?;
        Ok(Self { managers: Managers::new(managers).with_credential(credential), config: config.into() })
    }

    pub fn find(&self, name: &str) -> Result<Option<VolumeSummary>> {
        if check_name(name).is_err() {
            return Ok(None);
        }
        Ok(unless_missing(self.managers.volume(name))?.map(|volume| volume.summary))
    }

    pub fn volume(&self, name: &str) -> Result<VolumeSummary> {
        self.find(name)?.ok_or_else(|| {
            Code::NotFound.because(format!("parvol has no volume {name}; see `parvol volume list`"))
        })
    }

    pub fn run(&self, arguments: &[&str]) -> Result<()> {
        self.run_with_key(arguments, None)
    }

    pub fn run_with_key(&self, arguments: &[&str], key: Option<&str>) -> Result<()> {
        tracing::info!("parvol {}", arguments.join(" "));
        run(Command::new("parvol").args(arguments).arg("--config").arg(&self.config), key)
    }
}

pub fn unless_missing<T>(answer: Result<T, CallError>) -> Result<Option<T>, CallError> {
    match answer {
        Err(CallError::NotFound(_)) => Ok(None),
        answer => answer.map(Some),
    }
}

/// Starts `parvol`, with a pipe for its report. The key touches no file.
pub fn spawn(parvol: &mut Command, key: Option<&str>) -> Result<Child> {
    let mut child = parvol
        .arg("--json")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .context("cannot run parvol")?;
    // If it has ended already, its report says why.
    child.stdin.take().expect("it is piped").write_all(key.unwrap_or_default().as_bytes()).ok();
    Ok(child)
}

pub fn run(parvol: &mut Command, key: Option<&str>) -> Result<()> {
    let output = spawn(parvol, key)?.wait_with_output()?;
    if output.status.success() {
        return Ok(());
    }
    let unexplained = || anyhow!(ErrorCode::Failed.because(format!("parvol ended with {}", output.status)));
    Err(failure_in(&output.stdout).unwrap_or_else(unexplained))
}

/// The error that a command has reported, if it has.
fn failure_in(report: &[u8]) -> Option<anyhow::Error> {
    let error = &serde_json::from_slice::<serde_json::Value>(report).ok()?["error"];
    Some(ErrorCode::deserialize(&error["code"]).ok()?.because(error["message"].as_str()?).into())
}
