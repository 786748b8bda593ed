//! What commands print: text for people, or JSON for programs.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use comfy_table::{Table, presets};
use parvol_api::ErrorCode;
use serde::Serialize;

use crate::log::Stream;
use crate::systemd;

static HAS_REPORTED: AtomicBool = AtomicBool::new(false);

/// Prints a report in the form that was asked for. A reader that has stopped reading is no failure.
pub fn report<T: Serialize>(json: bool, value: &T, text: impl FnOnce(&T) -> String) -> Result<()> {
    match print(json, value, text) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Prints a report that cannot be had again. It fails if there is no reader, and syncs the output if that is a file.
pub fn deliver<T: Serialize>(json: bool, value: &T, text: impl FnOnce(&T) -> String) -> io::Result<()> {
    print(json, value, text)?;
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() { output.sync_all() } else { Ok(()) }
}

/// Prints JSON, unless the command has printed its own: a program expects one document.
pub fn report_unless_reported(value: &serde_json::Value) {
    if !HAS_REPORTED.load(Ordering::Relaxed) {
        print(true, value, |_| String::new()).ok();
    }
}

fn print<T: Serialize>(json: bool, value: &T, text: impl FnOnce(&T) -> String) -> io::Result<()> {
    HAS_REPORTED.store(true, Ordering::Relaxed);
    let text = if json { serde_json::to_string_pretty(value)? } else { text(value) };
    writeln!(io::stdout(), "{text}")
}

/// Tells systemd and the operator that a gateway is ready. Unlike [`report`], it does not wait for a reader.
pub fn announce(json: bool, value: &serde_json::Value, sentence: &str) {
    systemd::ready(&sentence);
    HAS_REPORTED.store(true, Ordering::Relaxed);
    let line = if json { format!("{value:#}\n") } else { format!("{sentence}\n") };
    Stream::Stdout.write_all(line.as_bytes()).ok();
}

pub fn table<const N: usize>(heads: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(heads).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// A state, spelt as in JSON.
pub fn word(state: impl Serialize) -> String {
    serde_json::json!(state).as_str().unwrap_or_default().to_owned()
}

/// In UTC, to the second.
pub fn date(time: SystemTime) -> String {
    // The formatter fails after the year 9999.
    let last = SystemTime::UNIX_EPOCH + Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_seconds(time.min(last)).to_string()
}

/// A dash if there are none.
pub fn list<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(",") }
}

/// The text and, after a blank line, each of the sentences on a line of its own.
pub fn with_sentences(text: String, sentences: impl IntoIterator<Item = String>) -> String {
    let sentences: Vec<_> = sentences.into_iter().collect();
    if sentences.is_empty() { text } else { format!("{text}\n\n{}", sentences.join("\n")) }
}

/// The JSON of a command that usually has one subject: a list only if it has several.
pub fn one_or_list(reports: Vec<serde_json::Value>) -> serde_json::Value {
    <[_; 1]>::try_from(reports).map_or_else(Into::into, |[only]| only)
}

/// Asks whether to do something, such as "delete db". `refusal` says what has then not happened.
pub fn confirm(refusal: &str, action: &str) -> Result<()> {
    ensure!(
        io::stdin().is_terminal() && io::stderr().is_terminal(),
        ErrorCode::Invalid
            .because(format!("{refusal}, since there is no terminal to ask at; add --yes to {action}"))
    );
    eprint!("{}{}? [y/N] ", action[..1].to_uppercase(), &action[1..]);
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "{refusal}");
    Ok(())
}

/// The same for seconds since 1970 that another process has given.
pub fn date_of(seconds: u64) -> String {
    date(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.min(u32::MAX.into())))
}

/// Reports on each thing that a command was given. With `--json`, one thing is an object, and several are a list.
pub fn report_each<T: Serialize>(json: bool, values: &[T], describe: impl Fn(&T) -> String) -> Result<()> {
    match values {
        [only] => report(json, only, describe),
        _ => report(json, &values, |all| Vec::from_iter(all.iter().map(describe)).join("\n")),
    }
}
