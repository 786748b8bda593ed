//! What an operator can ask and tell a cluster.

use std::collections::BTreeMap;
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::TIMEOUT;
use super::process::binary;

#[derive(Debug, Deserialize)]
pub struct Status {
    pub health: String,
    pub chunks: Chunks,
    pub copy_bytes_left: u64,
    pub problems: Vec<String>,
}

#[derive(Debug, Deserialize)]
pub struct Chunks {
    pub total: usize,
    pub leaderless: usize,
    pub unknown: usize,
    pub moving: usize,
}

#[derive(Debug, Deserialize)]
pub struct Node {
    pub id: u32,
    pub state: String,
    pub rack: Option<String>,
    pub replicas: usize,
    pub leaders: usize,
    #[serde(rename = "suspects")]
    pub untrusted_replicas: usize,
    pub full: bool,
    pub waiver: Option<String>,
    /// Since its process started.
    counters: BTreeMap<String, serde_json::Value>,
}

#[derive(Debug, Deserialize)]
pub struct Volume {
    pub size: u64,
    pub chunks: Vec<Chunk>,
}

#[derive(Debug, Deserialize)]
pub struct Chunk {
    pub index: u64,
    pub leader: Option<u32>,
    pub replicas: Vec<u32>,
    pub in_sync: Vec<u32>,
    pub leaving: Vec<u32>,
}

impl Node {
    pub fn count(&self, counter: &str) -> u64 {
        self.counters[counter].as_u64().expect("it is a count")
    }
}

/// Runs a command, which may fail.
pub fn attempt(arguments: &str) -> Result<Output> {
    let mut command = Command::new("timeout");
    command.arg(TIMEOUT.as_secs().to_string()).arg(binary()?).args(arguments.split_whitespace());
    Ok(command.env("PARVOL_CONFIG", "client.toml").stdin(Stdio::null()).output()?)
}

/// Runs a command, which must succeed.
pub fn run(arguments: &str) -> Result<Vec<u8>> {
    let Output { status, stdout, stderr } = attempt(arguments)?;
    let said = || [&stdout, &stderr].map(|text| String::from_utf8_lossy(text).trim().to_owned()).join(" ");
    ensure!(status.success(), "`parvol {arguments}` failed ({status}): {}", said());
    Ok(stdout)
}

/// A report may come with a failure, as that of an unhealthy cluster might.
fn ask<T: DeserializeOwned>(arguments: &str) -> Result<T> {
    let output = attempt(&format!("{arguments} --json"))?;
    serde_json::from_slice(&output.stdout)
        .with_context(|| format!("`parvol {arguments}` said: {}", String::from_utf8_lossy(&output.stderr)))
}

pub fn status() -> Result<Status> {
    ask("status")
}

/// The health that `status`, `volume list`, `volume show` and `top` give, in a cluster with this one volume.
pub fn healths(volume: &str) -> Result<Vec<String>> {
    let show = format!("volume show {volume}");
    let views = [
        ("status", "/health"),
        ("volume list", "/0/health"),
        (&show, "/health"),
        ("top", "/status/health"),
        ("top", "/volumes/0/volume/health"),
    ];
    let health = |(command, field): (&str, &str)| {
        let answer: serde_json::Value = ask(command)?;
        let health = answer.pointer(field).and_then(|health| health.as_str());
        Ok(health.with_context(|| format!("`parvol {command}` gives no health"))?.to_owned())
    };
    views.into_iter().map(health).collect()
}

pub fn nodes() -> Result<Vec<Node>> {
    ask("node list")
}

pub fn node(id: u32) -> Result<Node> {
    nodes()?.into_iter().find(|node| node.id == id).with_context(|| format!("node {id} is not listed"))
}

/// The sum of a counter over the nodes, apart from some.
pub fn total(counter: &str, except: &[u32]) -> Result<u64> {
    Ok(nodes()?.iter().filter(|node| !except.contains(&node.id)).map(|node| node.count(counter)).sum())
}

pub fn volume(name: &str) -> Result<Volume> {
    ask(&format!("volume show {name}"))
}

pub fn chunks(name: &str) -> Result<Vec<Chunk>> {
    Ok(volume(name)?.chunks)
}
