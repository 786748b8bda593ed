//! A request or an answer on a Unix socket, as one line of JSON. A connection carries one of each.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Writes the line.
pub fn send(mut socket: &UnixStream, message: &impl Serialize) -> Result<()> {
    Ok(socket.write_all(format!("{}\n", serde_json::to_string(message)?).as_bytes())?)
}

/// Waits for the line. Whatever follows it is lost.
pub fn receive<T: DeserializeOwned>(socket: &UnixStream) -> Result<T> {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
