//! What etcd's answer to one request, or the lack of one, says of that request.

use std::io::ErrorKind;

use parvol_types::limits::{MAX_CONTROL_BYTES, MAX_MESSAGE_BYTES};
use parvol_types::text::printable;
use serde_json::Value;
use ureq::Body;
use ureq::http::{Response, StatusCode};

pub const OUT_OF_SPACE: &str =
    "it has reached its quota; compact and defragment it or raise the quota, and run `etcdctl alarm disarm`";
const NO_GATEWAY: &str = "check that it is etcd 3.4 or later, and set `enable-grpc-gateway: true` for it";

/// What a request that failed may have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Nothing, and it never will.
    None,
    /// It has taken effect by now, or never will.
    Ended,
    /// It may still take effect.
    Unknown,
}

/// A failure, and its reason.
pub struct Fault(pub Effect, pub String);

pub fn read_answer(sent: Result<Response<Body>, ureq::Error>) -> Result<Value, Fault> {
    let mut response = sent.map_err(|error| match &error {
        ureq::Error::Io(io) if io.kind() == ErrorKind::ConnectionRefused => {
            Fault(Effect::None, io.to_string())
        }
        _ => Fault(Effect::Unknown, error.to_string()),
    })?;
    let body = response.body_mut().with_config().limit(4 * MAX_CONTROL_BYTES as u64).read_to_vec();
    let body = body.map_err(|error| Fault(Effect::Unknown, error.to_string()))?;
    let (status, answer) = (response.status(), serde_json::from_slice::<Value>(&body).unwrap_or_default());
    let message = answer["message"].as_str().map(|message| printable(message, MAX_MESSAGE_BYTES));
    match (status, message) {
        (StatusCode::OK, _) if answer["header"].is_object() => Ok(answer),
        (StatusCode::OK, _) => Err(Fault(Effect::Unknown, "its answer is not etcd's".into())),
        (StatusCode::NOT_FOUND, None) => {
            Err(Fault(Effect::None, format!("it answered {status}; {NO_GATEWAY}")))
        }
        (_, Some(message)) if message.ends_with("database space exceeded") => {
            Err(Fault(Effect::Ended, OUT_OF_SPACE.into()))
        }
        (_, message) => {
            // The others include a request that was cancelled or timed out after it had been proposed.
            let is_refusal = matches!(status.as_u16(), 400 | 401 | 403 | 413 | 429);
            let reason = message.unwrap_or_else(|| format!("it answered {status}"));
            Err(Fault(if is_refusal { Effect::None } else { Effect::Unknown }, reason))
        }
    }
}
