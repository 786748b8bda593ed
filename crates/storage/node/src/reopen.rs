//! Stops the replicas of a node that is isolated, and opens them again as untrusted replicas when it reaches a peer (C9).
//!
//! To the groups this is a crash and a start. The store stays open, since opening it would block the loop for
//! so long that the peer might hang up again.

use parvol_store::Ticket;
use parvol_types::TrustId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::context::Turn;
use crate::replicas::Replicas;
use crate::saved::{self, SavedNode};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Activity {
    Running,
    /// What the replicas gave the store is durable once this save is.
    Stopping(Ticket),
    #[default]
    Stopped,
}

impl Activity {
    pub fn is_running(self) -> bool {
        self == Self::Running
    }

    pub fn on_saved(&mut self, ticket: Ticket) {
        if *self == Self::Stopping(ticket) {
            *self = Self::Stopped;
        }
    }

    /// Stops or reopens the replicas, or names a new node's first contact, if that is due. Returns whether it did any.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        replicas: &mut Replicas,
        saved: &SavedNode,
        fresh_seed: impl FnOnce() -> u64,
    ) -> bool {
        let may_reopen = *self == Self::Stopped && turn.context.may_rejoin();
        let continuity = &turn.context.peers.continuity;
        *self = match *self {
            Self::Running if continuity.is_isolated() => {
                if !replicas.is_empty() && !turn.context.positions.is_older_copy() {
                    tracing::warn!(
                        "this node has lost touch with all its peers, so it will catch up before it votes"
                    );
                }
                turn.context.positions.note_break();
                replicas.stop_all(turn);
                turn.context.peers.continuity.decisions.abandon();
                turn.context.has_run_replicas = true;
                turn.context.peers.close_all_data_channels(turn.net);
                Self::Stopping(
                    turn.context.store.save_node(saved::encode(saved, turn.context.store.level()), true),
                )
            }
            Self::Running if continuity.has_made_contact() => {
                let number = fresh_seed() ^ turn.context.trust.0;
                turn.context.peers.continuity.name_contact(number);
                Self::Running
            }
            Self::Running => return false,
            // The node has been given its first replicas.
            _ if !continuity.is_isolated() => Self::Running,
            Self::Stopped if may_reopen && !turn.context.scheduler.has_reads() => {
                reopen(turn, replicas, fresh_seed());
                Self::Running
            }
            _ => return false,
        };
        true
    }
}

/// The identities are drawn only now, with a connection open that will show whether they are ever restored.
fn reopen(turn: &mut Turn, replicas: &mut Replicas, fresh_seed: u64) {
    let context = &mut *turn.context;
    context.rng = ChaCha8Rng::seed_from_u64(fresh_seed ^ context.rng.random::<u64>());
    context.trust = TrustId(context.rng.random());
    context.stale_disk_detector.begin_run(context.disk, context.trust);
    context.positions.begin_run(context.store.journal_span().end, context.now);
    let identity =
        context.stale_disk_detector.history.identity(context.config.id, context.disk, context.config.address);
    context.peers.rejoin(turn.net, context.now, identity);
    replicas.reopen_all(context);
}
