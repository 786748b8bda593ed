//! How a command ends when it fails: one sentence, an exit code, and with `--json` an error code.

use std::error::Error;
use std::process::ExitCode;

use parvol_api::remote::CallError;
use parvol_api::{ErrorCode, Failure, Rejection};
use parvol_encryption::KeyError;
use serde_json::json;

use crate::admin::Unhealthy;
use crate::mount::command::CommandFailed;
use crate::output;

/// `EX_TEMPFAIL` of `sysexits.h`.
const TRY_AGAIN: u8 = 75;

pub fn report(error: &anyhow::Error) -> ExitCode {
    let message = format!("{error:#}");
    eprintln!("parvol: {message}");
    let code = code(error).unwrap_or_default();
    // The arguments may be what failed to parse.
    if std::env::args_os().take_while(|word| word != "--").any(|word| word == "--json") {
        output::report_unless_reported(&json!({ "error": { "code": code, "message": message } }));
    }
    let special = error.downcast_ref().map(CommandFailed::exit_code);
    let special = special.or(error.downcast_ref().map(Unhealthy::exit_code));
    special.unwrap_or(if code.is_temporary() { TRY_AGAIN.into() } else { ExitCode::FAILURE })
}

/// Treats an error of this kind as `None`, if the user `allows` that.
pub fn unless<T>(kind: ErrorCode, allows: bool, result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if allows && code(&error) == Some(kind) => Ok(None),
        result => result.map(Some),
    }
}

pub fn code(error: &anyhow::Error) -> Option<ErrorCode> {
    // The chain shows the type of neither a context nor a boxed error.
    let context = error.downcast_ref::<Failure>().map(|failure| failure.code);
    let boxed = error.downcast_ref::<parvol_backup::VolumeError>().and_then(|error| code_of(&**error));
    context.or(boxed).or_else(|| error.chain().find_map(code_of))
}

fn code_of(error: &(dyn Error + 'static)) -> Option<ErrorCode> {
    use parvol_backup::Error as Backup;
    use parvol_gateway::Error as Gateway;

    if let Some(error) = error.downcast_ref::<Gateway>() {
        return match error {
            Gateway::Refused(error) => Some(error.code()),
            Gateway::Key(error) => code_of(error),
            Gateway::NotResumed { .. } => Some(ErrorCode::InUse),
            Gateway::Deleted(_) => Some(ErrorCode::NotFound),
            _ => None,
        };
    }
    if let Some(error) = error.downcast_ref::<KeyError>() {
        return match error {
            KeyError::Unreadable { .. } | KeyError::Malformed { .. } => Some(ErrorCode::Invalid),
            KeyError::Missing(_)
            | KeyError::Wrong { .. }
            | KeyError::NotEncrypted(_)
            | KeyError::NoLongerEncrypted { .. } => Some(ErrorCode::Refused),
            KeyError::Replaced(_) => Some(ErrorCode::Changed),
            KeyError::Command(_) => None,
        };
    }
    if let Some(error) = error.downcast_ref::<Backup>() {
        return match error {
            Backup::Volume(error) => code_of(&**error),
            Backup::Invalid(_) => Some(ErrorCode::Invalid),
            Backup::NotFound(_) => Some(ErrorCode::NotFound),
            Backup::NameTaken(_) | Backup::NotFull(_) => Some(ErrorCode::Exists),
            Backup::Unsettled(_) => Some(ErrorCode::Changed),
            _ => None,
        };
    }
    let code = error.downcast_ref().map(CallError::code).or(error.downcast_ref().map(Rejection::code));
    code.or(error.downcast_ref::<Failure>().map(|failure| failure.code))
}
