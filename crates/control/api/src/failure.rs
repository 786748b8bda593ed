//! What a script is told of an error: a sentence for people, and a code to branch on.

use serde::{Deserialize, Serialize};
use ureq::http::StatusCode;
use utoipa::ToSchema;

/// The body of every answer that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{error}")]
pub struct Failure {
    /// One sentence for the operator.
    pub error: String,
    /// Its kind. Managers before 0.4.0 give none.
    #[serde(default)]
    pub code: ErrorCode,
}

/// The kind of an error. A later version may add some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// An argument, a setting or the request is malformed, or out of range.
    Invalid,
    /// The credential does not allow it.
    Forbidden,
    /// What it names does not exist.
    NotFound,
    /// The name is taken.
    Exists,
    /// The volume has an owner, or snapshots.
    InUse,
    /// It would exceed the cluster's space, or a limit on numbers.
    NoRoom,
    /// It is refused until the operator has done what the sentence says.
    Refused,
    /// What it is about changed after the caller had read it.
    Changed,
    /// It is under way, or the manager must hear from others first.
    NotYet,
    /// Too much of the cluster is down or catching up.
    Unhealthy,
    /// No manager could answer. A change may still have been made.
    Unreachable,
    /// Anything else.
    #[default]
    #[serde(other)]
    Failed,
}

impl ErrorCode {
    /// Whether the same command may succeed later, with nothing done about it.
    pub fn is_temporary(self) -> bool {
        matches!(self, Self::Changed | Self::NotYet | Self::Unhealthy | Self::Unreachable)
    }

    /// An error of this kind.
    pub fn because(self, sentence: impl ToString) -> Failure {
        Failure { error: sentence.to_string(), code: self }
    }

    /// The kind of an answer that says no more than its status.
    pub fn of_status(status: StatusCode) -> Self {
        match status {
            StatusCode::FORBIDDEN => Self::Forbidden,
            StatusCode::NOT_FOUND => Self::NotFound,
            StatusCode::CONFLICT | StatusCode::MISDIRECTED_REQUEST => Self::Refused,
            StatusCode::PRECONDITION_FAILED => Self::Changed,
            StatusCode::TOO_EARLY => Self::NotYet,
            StatusCode::TEMPORARY_REDIRECT | StatusCode::BAD_GATEWAY | StatusCode::SERVICE_UNAVAILABLE => {
                Self::Unreachable
            }
            _ if status.is_client_error() => Self::Invalid,
            _ => Self::Failed,
        }
    }
}
