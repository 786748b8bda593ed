//! Attaches a volume and serves it through a [`FrontEnd`], NBD or FUSE. Once attached, it needs no manager (C12).
//!
//! | Module | What it does |
//! |---|---|
//! | `gateway` | [`Gateway`]: one attachment from start to end, and the [`Handle`] that other threads use |
//! | `ownership` | takes an epoch from the managers, and releases it |
//! | `plain_owner` | gets the volume from a mount that has no cgroup |
//! | `resume` | decides whether the volume's owner is a dead attachment of this host |
//! | `reader` | finds the snapshot or the volume for an attachment that owns nothing |
//! | `identity` | names this host and its processes |
//! | `event_loop` | runs the data path on real sockets, between the messages of the other threads |
//! | `data_path` | [`DataPath`]: a volume and its front end as one state machine, which is told the time |
//! | [`kernel`] | the front end of a mount, whose unanswered requests outlive the gateway |
//! | `blocking` | [`BlockingVolume`]: an attachment that the program calls itself |
//! | `blank_check` | finds out whether the volume may be formatted |
//! | [`format_mark`] | tells an interrupted format from data |
//! | `layout_watcher` | the thread that follows the layout and the owner, and renews the credential |
//! | `manager_session` | the thread that has the managers confirm the epoch, for the takeover and for vouching |
//! | `reporter` | the thread that reports to the managers |
//! | `takeover_watch` | [`TakeoverWatch`]: how a mount learns of a later owner when its gateway cannot |
//! | `lease` | [`Lease`]: when a mount was last known to own its volume |
//! | `stall_log` | names the chunks that keep the gateway waiting |
//! | `wait_log` | the thread that asks a manager why the attachment waits |

mod blank_check;
mod blocking;
mod data_path;
mod distances;
mod error;
mod event_loop;
pub mod format_mark;
mod front_end;
mod gateway;
mod handovers;
mod identity;
mod idle_polling;
pub mod kernel;
mod last_attachment;
mod layout_watcher;
mod lease;
mod manager_session;
mod ownership;
mod plain_owner;
mod reader;
mod reporter;
mod resume;
mod size_queries;
mod stall_log;
mod takeover_watch;
mod wait_log;

pub use blocking::{BlockingVolume, CallFailure};
pub use data_path::DataPath;
pub use error::{Error, Loss};
pub use front_end::FrontEnd;
pub use gateway::{Config, Event, Gateway, Handle};
pub use identity::this_process;
pub use lease::Lease;
pub use ownership::{AttachmentId, release_abandoned};
pub use plain_owner::{await_plain_owner, device_label, disconnect_if_abandoned, is_claimed, is_unguarded};
pub use resume::ResumeError;
pub use takeover_watch::{Observation, TakeoverWatch};
