//! Calling the managers, from an ordinary thread. It needs no runtime, so an idle node stays small.

mod probes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parvol_tls::{Credential, Grant};
use parvol_types::access::CredentialId;
use parvol_types::control::{Inventory, NodeReport};
use parvol_types::limits::{MAX_CONTROL_BYTES, MAX_MESSAGE_BYTES};
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::text::printable;
use parvol_types::version::{Level, Levels, Program};
use parvol_types::watermark::{Handover, OwnerGone, OwnerQuestion};
use parvol_types::{ClusterId, Epoch, NodeId, VolumeId, WrappedKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::{HeaderMap, Method, Request, Response, StatusCode, header};

use self::probes::{Probes, Reach};
use crate::lease::{ReleaseProgress, RequestRelease};
use crate::nbd_clients::{ClientList, StoreClients};
use crate::server_link::{NewNodeSpec, NodeSpecPoll};
use crate::standby::{Claim, Move, MoveProgress, StandbyAdvice, StandbyReport};
use crate::{
    AdminState, Appended, Attach, Attachment, AuditEvent, AuditQuery, BeginFill, CUT_OFF, Create,
    CreateSnapshot, CreateSnapshots, CredentialView, Edition, ErrorCode, Failure, FillProgress,
    GatewayReport, Heartbeat, HeartbeatReply, LONG_POLL, Location, NodeView, Overview, Owner, Ping,
    Rejection, Release, Rename, Reserve, Resize, Revoke, Revoked, Rollback, SetLimits, SnapshotView, Status,
    StopCheck, Upgrade, Versions, VolumeIdentity, VolumeSummary, VolumeView, WatchCursor, check_name,
    check_snapshot_name, checksum, https, names, version_header,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a caller that retries waits for a name. The resolver takes 10 s to pass over two silent servers.
const NAME_TIMEOUT: Duration = Duration::from_secs(11);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How often a request is sent while what it is about keeps changing under it.
const RACES: usize = 8;
/// A standby's redirect is not followed: the caller has its own list, with addresses that it can reach.
const NOT_ACTIVE: [StatusCode; 2] = [StatusCode::TEMPORARY_REDIRECT, StatusCode::SERVICE_UNAVAILABLE];

/// Why a call failed, by what the caller does next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The volume or node does not exist.
    #[error("{0}")]
    NotFound(String),
    /// The active manager said no.
    #[error("{0}")]
    Rejected(String, ErrorCode),
    /// The volume or node changed after the caller had read it.
    #[error("{0}")]
    Changed(String),
    /// The active manager must hear from some nodes first, and has not within the caller's patience.
    #[error("{0}")]
    TooEarly(String),
    /// No manager would answer. A change that was asked for may still have been made.
    #[error(
        "no manager could answer ({0}); check that one is running, can reach its metadata, and has a credential of the same authority if either end has one"
    )]
    Unreachable(String),
}

impl From<Rejection> for CallError {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection.to_string(), rejection.code())
    }
}

impl CallError {
    /// Its kind.
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::NotFound(_) => ErrorCode::NotFound,
            Self::Rejected(_, code) => *code,
            Self::Changed(_) => ErrorCode::Changed,
            Self::TooEarly(_) => ErrorCode::NotYet,
            Self::Unreachable(_) => ErrorCode::Unreachable,
        }
    }

    /// A refusal that lasts until the operator has done what `sentence` says.
    pub fn refused(sentence: impl Into<String>) -> Self {
        Self::Rejected(sentence.into(), ErrorCode::Refused)
    }

    /// Whether the manager is too old to have the call.
    pub fn is_unknown_call(&self) -> bool {
        matches!(self, Self::Rejected(why, _) if why.contains("does not have this call"))
    }

    /// Whether a manager hung up because the caller's credential is revoked.
    pub fn is_revocation(&self) -> bool {
        matches!(self, Self::Unreachable(excuses) if excuses.contains(https::REVOKED))
    }
}

/// A cluster's managers. Clones share connections, and what they learn of which one is active.
#[derive(Clone, Debug)]
pub struct Managers {
    addresses: Arc<[String]>,
    active: Arc<AtomicUsize>,
    /// For each address, whether its last answer was from a program that has a level in common with this one.
    is_compatible: Arc<[AtomicBool]>,
    agent: ureq::Agent,
    credential: Option<Credential>,
    retry_for: Duration,
    timeout: Duration,
}

impl Managers {
    /// From `host:port` addresses. A call fails once each of them has failed it.
    pub fn new(addresses: Vec<String>) -> Self {
        let (active, retry_for) = (Arc::default(), Duration::ZERO);
        Self {
            is_compatible: addresses.iter().map(|_| AtomicBool::new(false)).collect(),
            addresses: addresses.into(),
            active,
            agent: https::agent(None, None),
            credential: None,
            retry_for,
            timeout: ANSWER_TIMEOUT,
        }
    }

    /// With a credential, calls use mutual TLS, and only a manager's certificate may answer.
    #[must_use]
    pub fn with_credential(&self, credential: Option<Credential>) -> Self {
        let agent = https::agent(credential.as_ref(), Some(parvol_tls::manager_name()));
        Self { agent, credential, ..self.clone() }
    }

    /// The credential that calls are made with.
    pub fn credential(&self) -> Option<&Credential> {
        self.credential.as_ref()
    }

    /// Calls go on trying for this long, which rides out a change of active manager.
    #[must_use]
    pub fn with_retry_for(&self, retry_for: Duration) -> Self {
        Self { retry_for, ..self.clone() }
    }

    /// The place in the list of the one that is tried first, which has answered last.
    pub fn first(&self) -> usize {
        self.active.load(Ordering::Relaxed)
    }

    /// Begins with the one that another process with the same list has found to answer.
    pub fn set_first(&self, place: usize) {
        self.active.store(place % self.addresses.len(), Ordering::Relaxed);
    }

    /// Calls wait this long for each manager.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Succeeds if a manager is active and can reach its metadata.
    pub fn ping(&self) -> Result<(), CallError> {
        self.with_timeout(CONNECT_TIMEOUT).get("ping")
    }

    /// The same from the standby manager at `address`, which tells the active one its version.
    pub fn ping_as_standby(&self, address: &str) -> Result<(), CallError> {
        let query =
            serde_urlencoded::to_string(Ping { standby: Some(address.into()) }).expect("requests serialise");
        self.with_timeout(CONNECT_TIMEOUT).get(&format!("ping?{query}"))
    }

    /// Whether any of them answers, be it only as a standby.
    pub fn is_any_running(&self) -> bool {
        let managers = self.with_timeout(CONNECT_TIMEOUT);
        let answer = |turn| managers.attempt_if_compatible(turn, &Method::GET, "/v1/cluster", None);
        (0..self.addresses.len()).any(|turn| matches!(answer(turn), Ok(Ok(_))))
    }

    /// Which cluster they manage.
    pub fn cluster(&self) -> Result<ClusterId, CallError> {
        self.get("cluster")
    }

    /// The cluster on one screen.
    pub fn status(&self) -> Result<Status, CallError> {
        self.get("status")
    }

    /// The status, the rates of every node and volume, and recent events.
    pub fn overview(&self) -> Result<Overview, CallError> {
        self.get("overview")
    }

    /// The cluster's level, and what each member runs.
    pub fn versions(&self) -> Result<Versions, CallError> {
        self.get("versions")
    }

    /// Raises the cluster's level. The manager gives the nodes a moment to store it.
    pub fn upgrade(&self, level: Level) -> Result<Versions, CallError> {
        self.with_timeout(self.timeout + LONG_POLL).post("upgrade", &Upgrade { level })
    }

    /// Part of the audit log, the oldest first.
    pub fn events(&self, query: &AuditQuery) -> Result<Vec<AuditEvent>, CallError> {
        let query = serde_urlencoded::to_string(query).expect("requests serialise");
        self.get(format!("events?{query}").trim_end_matches('?'))
    }

    /// The credentials that are in use or revoked.
    pub fn credentials(&self) -> Result<Vec<CredentialView>, CallError> {
        self.get("credentials")
    }

    /// Revokes a credential. The manager gives the nodes a moment to store that.
    pub fn revoke(&self, id: CredentialId, request: &Revoke) -> Result<Revoked, CallError> {
        self.with_timeout(self.timeout + LONG_POLL).post(&format!("credentials/{id}/revoke"), request)
    }

    /// Every volume.
    pub fn volumes(&self) -> Result<Vec<VolumeSummary>, CallError> {
        self.get("volumes")
    }

    /// One volume.
    pub fn volume(&self, name: &str) -> Result<VolumeView, CallError> {
        self.get(&volume_path(name)?)
    }

    /// Makes a volume.
    pub fn create(&self, request: &Create) -> Result<VolumeView, CallError> {
        self.post("volumes", request).map_err(explain_unknown_key)
    }

    /// Makes a volume that is to be filled, or resumes filling one.
    pub fn begin_fill(&self, request: &BeginFill) -> Result<VolumeIdentity, CallError> {
        self.post("fills", request).map_err(explain_unknown_key)
    }

    /// Says how far a fill has come, or ends it.
    pub fn note_fill(&self, volume: VolumeId, progress: FillProgress) -> Result<(), CallError> {
        self.post(&format!("fills/{volume}"), &progress)
    }

    /// Grows a volume.
    pub fn resize(&self, name: &str, size: u64) -> Result<VolumeView, CallError> {
        self.post(&format!("{}/resize?id={}", volume_path(name)?, self.identify(name)?.id), &Resize { size })
    }

    /// Gives the volume that the caller has seen another name.
    pub fn rename(
        &self,
        name: &str,
        seen: VolumeIdentity,
        request: &Rename,
    ) -> Result<VolumeView, CallError> {
        let path = format!("{}/rename?id={}&epoch={}", volume_path(name)?, seen.id, seen.epoch);
        self.post(&path, request)
    }

    /// Adds to the size that it has now. The request names the sum, so a repeat of it adds nothing.
    pub fn grow_by(&self, name: &str, bytes: u64) -> Result<VolumeView, CallError> {
        let seen = self.volume(name)?.summary;
        let size = seen.size.checked_add(bytes).ok_or(CallError::refused("no volume is that large"))?;
        self.post(&format!("{}/resize?id={}", volume_path(name)?, seen.id), &Resize { size })
    }

    /// Changes those of a volume's limits that are given. Zero lifts one.
    pub fn set_limits(
        &self,
        name: &str,
        iops: Option<u64>,
        bandwidth: Option<u64>,
    ) -> Result<VolumeView, CallError> {
        let seen = self.volume(name)?.summary;
        let request = SetLimits { iops, bandwidth, limits_revision: Some(seen.limits_revision) };
        self.post(&format!("{}/limits?id={}", volume_path(name)?, seen.id), &request)
    }

    /// A volume's id, and its wrapped key if it is encrypted, from a manager that is still active.
    pub fn wrapped_key(&self, name: &str) -> Result<(VolumeId, Option<WrappedKey>), CallError> {
        self.identify(name)?;
        self.volume(name).map(|it| (it.summary.id, it.summary.wrapped_key))
    }

    /// Replaces an encrypted volume's wrapped key with the next revision.
    pub fn rekey(&self, name: &str, id: VolumeId, key: &WrappedKey) -> Result<VolumeView, CallError> {
        self.post(&format!("{}/key?id={id}", volume_path(name)?), key)
    }

    /// Deletes a volume.
    pub fn delete(&self, name: &str, force: bool) -> Result<(), CallError> {
        self.delete_exactly(name, self.identify(name)?.id, force)
    }

    /// Deletes the volume that had this name when the caller read `id`.
    pub fn delete_exactly(&self, name: &str, id: VolumeId, force: bool) -> Result<(), CallError> {
        from_json(&self.call(
            &Method::DELETE,
            &format!("{}?id={id}&force={force}", volume_path(name)?),
            None,
        )?)
    }

    /// Deletes the volume that was `seen`, unless it has snapshots or has had another epoch since.
    pub fn delete_unused(&self, name: &str, seen: VolumeIdentity) -> Result<(), CallError> {
        let path = format!("{}?id={}&epoch={}", volume_path(name)?, seen.id, seen.epoch);
        from_json(&self.call(&Method::DELETE, &path, None)?)
    }

    /// Takes a volume's next epoch. If another attachment comes first, this one is asked for again.
    pub fn attach(&self, name: &str, request: &Attach) -> Result<Attachment, CallError> {
        let seen = self.identify(name)?;
        let mut answer = self.attach_exactly(name, seen, request);
        for _ in 1..RACES {
            let Err(CallError::Changed(_)) = answer else { break };
            answer =
                self.attach_exactly(name, VolumeIdentity { id: seen.id, ..self.identify(name)? }, request);
        }
        answer
    }

    /// Takes the epoch after the one `seen`, or none.
    pub fn attach_exactly(
        &self,
        name: &str,
        seen: VolumeIdentity,
        request: &Attach,
    ) -> Result<Attachment, CallError> {
        self.post(&format!("{}/attach?id={}&epoch={}", volume_path(name)?, seen.id, seen.epoch), request)
    }

    /// The same as a standby.
    pub fn claim(&self, name: &str, claim: Claim, request: &Attach) -> Result<Attachment, CallError> {
        let (VolumeIdentity { id, epoch }, millis) = (claim.seen, claim.after.as_millis());
        self.post(&format!("{}/attach?id={id}&epoch={epoch}&gone_for={millis}", volume_path(name)?), request)
    }

    /// Reports as a standby host.
    pub fn report_standby(
        &self,
        volume: VolumeId,
        report: &StandbyReport,
    ) -> Result<StandbyAdvice, CallError> {
        self.post(&format!("layouts/{volume}/standby"), report)
    }

    /// Asks the owner that was `seen` to make way for a standby.
    pub fn request_move(
        &self,
        name: &str,
        seen: VolumeIdentity,
        request: &Move,
    ) -> Result<MoveProgress, CallError> {
        self.post(&format!("{}/move?id={}&epoch={}", volume_path(name)?, seen.id, seen.epoch), request)
    }

    /// Fences the owner that was `seen`, and leaves the volume with none. Repeat it while it is too early.
    pub fn detach(&self, name: &str, seen: VolumeIdentity, force: bool) -> Result<VolumeView, CallError> {
        let VolumeIdentity { id, epoch } = seen;
        self.post(&format!("{}/detach?id={id}&epoch={epoch}&force={force}&wait=1", volume_path(name)?), &())
    }

    /// Assigns the volume that was `seen` to a host.
    pub fn assign(&self, name: &str, seen: VolumeIdentity, host: &str) -> Result<VolumeView, CallError> {
        let path = format!("{}/assign?id={}&epoch={}", volume_path(name)?, seen.id, seen.epoch);
        self.post(&path, &crate::Host { host: host.into() })
    }

    /// Takes it from that host. Repeat it while it is too early.
    pub fn unassign(
        &self,
        name: &str,
        seen: VolumeIdentity,
        host: &str,
        force: bool,
    ) -> Result<VolumeView, CallError> {
        let VolumeIdentity { id, epoch } = seen;
        let path = format!("{}/unassign?id={id}&epoch={epoch}&force={force}&wait=1", volume_path(name)?);
        self.post(&path, &crate::Host { host: host.into() })
    }

    /// Asks the plain mount that was `seen` to release the volume.
    pub fn request_release(
        &self,
        name: &str,
        seen: VolumeIdentity,
        request: RequestRelease,
    ) -> Result<ReleaseProgress, CallError> {
        self.post(
            &format!("{}/request-release?id={}&epoch={}", volume_path(name)?, seen.id, seen.epoch),
            &request,
        )
    }

    /// Reports as a plain mount, and gives whether that is to release the volume.
    pub fn report_mount(&self, volume: VolumeId, process: crate::OwnerProcess) -> Result<bool, CallError> {
        self.post(&format!("layouts/{volume}/mount"), &process)
    }

    /// The snapshots of one volume or of all, oldest first.
    pub fn snapshots(&self, volume: Option<&str>) -> Result<Vec<SnapshotView>, CallError> {
        let under = volume.map(volume_path).transpose()?;
        self.get(&under.map_or("snapshots".into(), |under| format!("{under}/snapshots")))
    }

    /// One snapshot that can be read.
    pub fn snapshot(&self, volume: &str, name: &str) -> Result<SnapshotView, CallError> {
        self.get(&snapshot_path(volume, name)?)
    }

    /// Takes a snapshot of the volume with this id. Repeat it while it is too early.
    pub fn create_snapshot(
        &self,
        volume: &str,
        id: VolumeId,
        request: &CreateSnapshot,
    ) -> Result<SnapshotView, CallError> {
        self.post(&format!("{}/snapshots?id={id}&wait=1", volume_path(volume)?), request)
    }

    /// The same for several volumes, as one instant.
    pub fn create_snapshots(&self, request: &CreateSnapshots) -> Result<Vec<SnapshotView>, CallError> {
        self.post("snapshots?wait=1", request)
    }

    /// Sets volumes back to snapshots. Repeat it while it is too early.
    pub fn roll_back(&self, request: &Rollback) -> Result<(), CallError> {
        self.post("rollbacks?wait=1", request)
    }

    /// Deletes a snapshot.
    pub fn delete_snapshot(&self, snapshot: &SnapshotView) -> Result<(), CallError> {
        let SnapshotView { volume, volume_id, name, id, .. } = snapshot;
        let path = format!("{}?id={volume_id}&snapshot_id={id}", snapshot_path(volume, name)?);
        from_json(&self.call(&Method::DELETE, &path, None)?)
    }

    /// Says that a snapshot has been backed up.
    pub fn note_backup(&self, snapshot: &SnapshotView) -> Result<(), CallError> {
        let SnapshotView { volume, volume_id, name, id, .. } = snapshot;
        self.post(&format!("{}/backup?id={volume_id}&snapshot_id={id}", snapshot_path(volume, name)?), &())
    }

    /// Reports as a reader.
    pub fn report_reader(&self, volume: VolumeId, report: &crate::ReaderReport) -> Result<(), CallError> {
        self.post(&format!("layouts/{volume}/reader"), report)
    }

    /// What lets the caller's credential read a volume and its snapshots under TLS.
    pub fn read_grant(&self, volume: VolumeId) -> Result<Option<Grant>, CallError> {
        self.post(&format!("layouts/{volume}/read-grant"), &())
    }

    /// A new grant for the caller's credential, if `owner` still owns the volume. It takes no epoch.
    pub fn renew_grant(&self, volume: VolumeId, owner: &Owner) -> Result<Option<Grant>, CallError> {
        self.post(&format!("layouts/{volume}/grant"), owner)
    }

    /// What the volume's gateways have stored of their NBD clients.
    pub fn client_lists(&self, volume: VolumeId) -> Result<Vec<ClientList>, CallError> {
        self.get(&format!("layouts/{volume}/clients"))
    }

    /// Stores that, as the volume's owner.
    pub fn store_clients(&self, volume: VolumeId, request: &StoreClients) -> Result<(), CallError> {
        self.post(&format!("layouts/{volume}/clients"), request)
    }

    /// Gives a volume up.
    pub fn release(&self, volume: VolumeId, epoch: Epoch) -> Result<(), CallError> {
        self.post(&format!("layouts/{volume}/release"), &Release { epoch })
    }

    /// Hands on what an owner knows.
    pub fn hand_over(&self, volume: VolumeId, handover: &Handover) -> Result<(), CallError> {
        let path = format!("layouts/{volume}/handover");
        handover.clone().split().iter().try_for_each(|part| self.post_packed(&path, part))
    }

    /// The same as a node, for owners that may reach no manager. Gives the latest epoch of each volume that it holds part of.
    pub fn relay_handovers(
        &self,
        node: NodeId,
        handovers: &[(VolumeId, Handover)],
    ) -> Result<Vec<(VolumeId, Epoch)>, CallError> {
        let parts =
            handovers.iter().flat_map(|(id, it)| it.clone().split().into_iter().map(|part| (*id, part)));
        let mut latest = std::collections::BTreeMap::new();
        for batch in parvol_types::watermark::in_batches(parts.collect()) {
            latest.extend(
                self.post_packed::<Vec<(VolumeId, Epoch)>>(&format!("nodes/{node}/handover"), &batch)?,
            );
        }
        Ok(latest.into_iter().collect())
    }

    /// Asks as a node, with [few enough](parvol_types::watermark::in_batches) questions for one request.
    pub fn ask_about_owners(
        &self,
        node: NodeId,
        questions: &[OwnerQuestion],
    ) -> Result<Vec<OwnerGone>, CallError> {
        self.post_packed(&format!("nodes/{node}/owner-questions"), &questions)
    }

    /// Waits a while for a layout other than the one `seen`. The default tag gets one at once.
    pub fn layout(
        &self,
        volume: VolumeId,
        seen: WatchCursor,
    ) -> Result<Option<(WatchCursor, Attachment)>, CallError> {
        Ok(self.edition(volume, seen, None)?.map(|edition| (edition.tag, edition.attachment)))
    }

    /// The same, for a caller that may have kept the layout `seen`. See [`crate::LayoutSeen`].
    pub fn edition(
        &self,
        volume: VolumeId,
        seen: WatchCursor,
        size: Option<u64>,
    ) -> Result<Option<Edition>, CallError> {
        let size = size.map(|size| format!("size={size}&")).unwrap_or_default();
        from_json(&self.long_poll(&format!("layouts/{volume}?{size}"), seen)?)
    }

    /// Reports as a volume's gateway. Gives a chunk that the manager cannot see, for the gateway to check.
    pub fn report(&self, volume: VolumeId, report: &GatewayReport) -> Result<Option<u32>, CallError> {
        self.post_packed(&format!("layouts/{volume}/report"), report)
    }

    /// Says which nodes should lead the volume's chunks.
    pub fn report_near_nodes(&self, volume: VolumeId, near: &crate::NearNodes) -> Result<(), CallError> {
        self.post(&format!("layouts/{volume}/near-nodes"), near)
    }

    /// Continues an owner's session.
    pub fn query_as_owner(&self, volume: VolumeId, query: &OwnerQuery) -> Result<OwnerReply, CallError> {
        Ok(self.query_and_report(volume, query, None)?.0)
    }

    /// The same, with a [report](Self::report) and its answer.
    pub fn query_and_report(
        &self,
        volume: VolumeId,
        query: &OwnerQuery,
        report: Option<&GatewayReport>,
    ) -> Result<(OwnerReply, Option<u32>), CallError> {
        let path = format!("layouts/{volume}/resumable-session");
        let (reply, unseen_chunk, clock, Appended(cut)): (_, _, Option<u64>, _) =
            self.post_packed(&path, &(query, report, query.nonce, query.cut, query.has_served))?;
        Ok((
            OwnerReply { clock: clock.map(|nanos| parvol_types::Time { nanos }), cut, ..reply },
            unseen_chunk,
        ))
    }

    /// The floors and the watermarks of these chunks, from a manager that is active after this call has begun.
    pub fn floors(&self, volume: VolumeId, chunks: &[u32]) -> Result<OwnerReply, CallError> {
        let request = postcard::to_stdvec(chunks).expect("requests serialise");
        let body = self.call(
            &Method::POST,
            &format!("layouts/{volume}/floors"),
            Some(("application/octet-stream", &request)),
        )?;
        let (floors, rest) = postcard::take_from_bytes(&body).map_err(|_| garbled())?;
        // A manager of 0.3.0 appends nothing.
        let (watermarks, positions) = if rest.is_empty() { Default::default() } else { unpack(rest)? };
        Ok(OwnerReply { floors, watermarks, positions, ..OwnerReply::default() })
    }

    /// Every node.
    pub fn nodes(&self) -> Result<Vec<NodeView>, CallError> {
        self.get("nodes")
    }

    /// One node, removed or not.
    pub fn node(&self, node: NodeId) -> Result<NodeView, CallError> {
        self.get(&format!("nodes/{node}"))
    }

    /// Whether these nodes can be stopped together. The manager first waits for fresh reports.
    pub fn check_stop(&self, nodes: &[NodeId]) -> Result<StopCheck, CallError> {
        let nodes: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
        self.with_timeout(self.timeout + LONG_POLL).get(&format!("ok-to-stop?nodes={}", nodes.join(",")))
    }

    /// Drains a node, removes it, or puts it back to work.
    pub fn set_admin_state(&self, node: NodeId, admin_state: AdminState) -> Result<(), CallError> {
        self.command_node(node, "duty", &admin_state)
    }

    /// Begins or prolongs a node's maintenance. A length of zero ends it.
    pub fn set_maintenance(&self, node: NodeId, length: Duration) -> Result<(), CallError> {
        let request = crate::Maintenance { seconds: length.as_secs() };
        // The first of two copies changes the node's revision, and then the second is refused.
        match self.command_node(node, "maintenance", &request) {
            Err(CallError::Changed(_)) => self.command_node(node, "maintenance", &request),
            answer => answer,
        }
    }

    /// Stops missing a manager that has been retired.
    pub fn forget_manager(&self, address: &str) -> Result<(), CallError> {
        self.post("managers/forget", &crate::ForgetManager { address: address.into() })
    }

    /// Releases a node's reserve, or holds it again.
    pub fn set_reserve(&self, node: NodeId, reserve: Reserve) -> Result<(), CallError> {
        self.command_node(node, "reserve", &reserve)
    }

    /// Vouches for a node's disk.
    pub fn trust(&self, node: NodeId) -> Result<(), CallError> {
        self.command_node(node, "trust", &())
    }

    /// The same, and that the disk which it replaces has not served since.
    pub fn trust_new_disk(&self, node: NodeId) -> Result<(), CallError> {
        self.command_node(node, "trust-new-disk", &())
    }

    /// The same as [`Self::trust`], although the disk has dropped data that it may have acknowledged.
    pub fn accept_loss(&self, node: NodeId) -> Result<(), CallError> {
        self.command_node(node, "accept-loss", &())
    }

    /// Lets a node give up the writes that its chunks have lost.
    pub fn discard_lost_writes(&self, node: NodeId) -> Result<(), CallError> {
        self.command_node(node, "discard-lost-writes", &())
    }

    /// Reports as a node.
    pub fn heartbeat(&self, beat: &Heartbeat) -> Result<HeartbeatReply, CallError> {
        let send = |path: &str| self.post_report(path, beat, |beat| &mut beat.report);
        let mut heard = send("heartbeats")?;
        for _ in 1..RACES {
            let HeartbeatReply::Repeat(revision) = heard else { return Ok(heard) };
            heard = send(&format!("heartbeats?revision={revision}"))?;
        }
        Err(CallError::Changed(Rejection::NodeChanged(beat.report.node).to_string()))
    }

    /// Answers [`HeartbeatReply::SendInventory`].
    pub fn send_inventory(&self, location: &Location, inventory: &Inventory) -> Result<(), CallError> {
        self.post_report("inventories", &(location.clone(), inventory.clone()), |body| &mut body.1.report)
    }

    /// Waits a while for orders other than those `seen`. The default tag gets some at once.
    pub fn node_spec(&self, node: NodeId, seen: WatchCursor) -> Result<NewNodeSpec, CallError> {
        unpack(&self.long_poll(&format!("nodes/{node}/orders?"), seen)?)
    }

    /// Reports as several nodes. A heartbeat that gets no reply must be sent [alone](Self::heartbeat).
    pub fn heartbeats(&self, beats: &[Heartbeat]) -> Result<Vec<Option<HeartbeatReply>>, CallError> {
        self.post_batch("batch/heartbeats", &beats, beats.len())
    }

    /// Waits until any of several nodes has new orders. Gives an answer for each.
    pub fn node_specs(&self, poll: &NodeSpecPoll) -> Result<Vec<NewNodeSpec>, CallError> {
        self.with_timeout(self.timeout + poll.wait).post_batch("batch/orders", poll, poll.seen.len())
    }

    /// Which volume has this name. Only a manager that can reach its metadata answers.
    pub fn identify(&self, name: &str) -> Result<VolumeIdentity, CallError> {
        self.get(&format!("{}/identity", volume_path(name)?))
    }

    /// Fails if the managers could not record an attachment of this volume now. It changes nothing.
    pub fn check_attachable(&self, name: &str) -> Result<(), CallError> {
        self.get::<VolumeIdentity>(&format!("{}/identity?to_attach=true", volume_path(name)?)).map(drop)
    }

    fn command_node(&self, node: NodeId, command: &str, body: &impl Serialize) -> Result<(), CallError> {
        self.post(&format!("nodes/{node}/{command}?revision={}", self.node(node)?.revision), body)
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, CallError> {
        from_json(&self.call(&Method::GET, path, None)?)
    }

    fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, CallError> {
        let body = serde_json::to_vec(body).expect("requests serialise");
        from_json(&self.call(&Method::POST, path, Some(("application/json", &body)))?)
    }

    fn post_packed<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, CallError> {
        unpack(&body_of(self.exchange_packed(path, body)?)?)
    }

    /// Posts a body that has a node's report in it. A manager of level 2 cannot read what level 3 adds, so it is sent
    /// the report again without. It must still learn from the report that the cluster has been upgraded.
    fn post_report<Body: Clone + Serialize, T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Body,
        report: impl Fn(&mut Body) -> &mut NodeReport,
    ) -> Result<T, CallError> {
        let response = self.exchange_packed(path, body)?;
        let is_older = program_of(response.headers()).is_some_and(|it| it.levels.newest < Level::THIRD);
        if response.status() != StatusCode::BAD_REQUEST || !is_older {
            return unpack(&body_of(response)?);
        }
        let mut older = body.clone();
        let report = report(&mut older);
        (report.store.waiver, report.store.lineage) = (None, None);
        report.store.fading_owners.clear();
        for replica in &mut report.replicas {
            replica.marks.has_older_history = false;
        }
        self.post_packed(path, &older)
    }

    fn exchange_packed(&self, path: &str, body: &impl Serialize) -> Result<Response<Vec<u8>>, CallError> {
        let body = postcard::to_stdvec(body).expect("requests serialise");
        self.exchange(&Method::POST, &format!("/v1/{path}"), Some(("application/octet-stream", &body)))
    }

    fn post_batch<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        count: usize,
    ) -> Result<Vec<T>, CallError> {
        let replies: Vec<T> = self.post_packed(path, body)?;
        if replies.len() == count { Ok(replies) } else { Err(garbled()) }
    }

    /// `path` ends where a parameter can follow.
    fn long_poll(&self, path: &str, seen: WatchCursor) -> Result<Vec<u8>, CallError> {
        let WatchCursor { manager_term, edition, revision } = seen;
        let path = format!("{path}tenure={manager_term}&edition={edition}&revision={revision}");
        self.with_timeout(self.timeout + LONG_POLL).call(&Method::GET, &path, None)
    }

    /// Whatever the active manager serves at a path that begins with a slash.
    pub fn page(&self, path: &str) -> Result<Response<Vec<u8>>, CallError> {
        self.exchange(&Method::GET, path, None)
    }

    fn call(&self, method: &Method, path: &str, body: Option<(&str, &[u8])>) -> Result<Vec<u8>, CallError> {
        body_of(self.exchange(method, &format!("/v1/{path}"), body)?)
    }

    fn exchange(
        &self,
        method: &Method,
        path: &str,
        body: Option<(&str, &[u8])>,
    ) -> Result<Response<Vec<u8>>, CallError> {
        let began = Instant::now();
        let (deadline, count) = (began + self.retry_for, self.addresses.len());
        let (mut probes, mut may_retry) = (Probes::new(self), true);
        // A manager of another version or cluster is believed only if no other answers.
        let (mut excuses, mut refusals) = (vec![None; count], vec![None; count]);
        'rounds: loop {
            let unresolved = self.addresses.iter().filter(|address| names::is_pending(address)).count();
            let name_deadline = (unresolved > 0 && !self.retry_for.is_zero()).then(|| began + NAME_TIMEOUT);
            let first = self.active.load(Ordering::Relaxed);
            for turn in (first..first + count).map(|turn| turn % count) {
                let address = &self.addresses[turn];
                let answer = match probes.check(turn, may_retry) {
                    Reach::Unknown => continue,
                    Reach::Answers => self.attempt_if_compatible(turn, method, path, body),
                    Reach::OtherVersion(program) => Ok(Err(program)),
                    Reach::Failed(error) => Err(error),
                };
                let excuse = |why: &str| (Some(format!("{address}: {why}")), None);
                (excuses[turn], refusals[turn]) = match answer {
                    Ok(Err(program)) => (None, Some(other_version(address, program))),
                    Ok(Ok(response)) if response.status() == StatusCode::MISDIRECTED_REQUEST => {
                        (None, Some(reason(&response)))
                    }
                    Ok(Ok(response)) if NOT_ACTIVE.contains(&response.status()) => excuse(&reason(&response)),
                    Err(error) => excuse(error.to_string().trim_start_matches("io: ")),
                    Ok(Ok(response)) => {
                        let next = turn + usize::from(response.headers().contains_key(CUT_OFF));
                        self.active.store(next % count, Ordering::Relaxed);
                        if response.status() != StatusCode::TOO_EARLY || Instant::now() >= deadline {
                            return Ok(response);
                        }
                        thread::sleep(RETRY_PAUSE);
                        continue 'rounds;
                    }
                };
            }
            may_retry = Instant::now() < name_deadline.map_or(deadline, |it| it.max(deadline));
            if probes.wait() {
                continue;
            }
            let excuses = Vec::from_iter(excuses.iter().flatten().map(String::as_str));
            if !may_retry || excuses.is_empty() {
                let refusal = refusals.into_iter().flatten().next();
                return Err(
                    refusal.map_or_else(|| CallError::Unreachable(excuses.join("; ")), CallError::refused)
                );
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// Gives what that manager runs in place of its answer, if it has no level in common with this program. An early
    /// one would act without checking, so no change is sent to an address until it has named such a level.
    fn attempt_if_compatible(
        &self,
        turn: usize,
        method: &Method,
        path: &str,
        body: Option<(&str, &[u8])>,
    ) -> Result<Result<Response<Vec<u8>>, Option<Program>>, ureq::Error> {
        let is_compatible = &self.is_compatible[turn];
        let needs_check = method != Method::GET && !is_compatible.load(Ordering::Relaxed);
        if needs_check
            && let Err(program) = self.attempt_if_compatible(turn, &Method::GET, "/v1/cluster", None)?
        {
            return Ok(Err(program));
        }
        let response = self.attempt(method, &self.addresses[turn], path, body);
        let response = response.map(|response| check_version(response.headers()).map(|()| response));
        is_compatible.store(matches!(response, Ok(Ok(_))), Ordering::Relaxed);
        response
    }

    fn attempt(
        &self,
        method: &Method,
        address: &str,
        path: &str,
        body: Option<(&str, &[u8])>,
    ) -> Result<Response<Vec<u8>>, ureq::Error> {
        let (kind, body) = body.unwrap_or(("text/plain", &[]));
        let request = Request::builder().method(method).uri(format!("http://{address}{path}"));
        let request = request
            .header(header::CONTENT_TYPE, kind)
            .header(version_header::NAME, version_header::own())
            .header(checksum::HEADER, checksum::of_request(method, path, body))
            .body(body)?;
        let request = self
            .agent
            .configure_request(request)
            .timeout_resolve(Some(self.timeout))
            .timeout_connect(Some(CONNECT_TIMEOUT.min(self.timeout)))
            .timeout_send_request(Some(self.timeout))
            .timeout_send_body(Some(self.timeout))
            .timeout_recv_response(Some(self.timeout))
            .timeout_recv_body(Some(self.timeout))
            .build();
        let mut response = self.agent.run(request)?;
        let body = response.body_mut().with_config().limit(MAX_CONTROL_BYTES as u64).read_to_vec()?;
        if checksum::is_damaged(response.headers(), &checksum::of_answer(response.status(), &body)) {
            return Err(std::io::Error::other("its answer was damaged on the way").into());
        }
        // A proxy answers so for a manager that is down, which says nothing of that one's version.
        if response.status().is_server_error() && from_json::<Failure>(&body).is_err() {
            return Err(std::io::Error::other(format!("it answered {}", response.status())).into());
        }
        // A damaged path matches no route, so nothing has checked it. That must not pass for a missing volume.
        let is_unchecked = path.starts_with("/v1/") && !response.headers().contains_key(checksum::HEADER);
        if is_unchecked
            && response.status() == StatusCode::NOT_FOUND
            && check_version(response.headers()).is_ok()
        {
            return Err(std::io::Error::other("the request was damaged on its way").into());
        }
        Ok(response.map(|_| body))
    }
}

fn body_of(response: Response<Vec<u8>>) -> Result<Vec<u8>, CallError> {
    match response.status() {
        StatusCode::OK => Ok(response.into_body()),
        StatusCode::NOT_FOUND => Err(CallError::NotFound(reason(&response))),
        StatusCode::TOO_EARLY => Err(CallError::TooEarly(reason(&response))),
        StatusCode::PRECONDITION_FAILED => Err(CallError::Changed(reason(&response))),
        status => {
            let code = from_json::<Failure>(response.body()).map(|failure| failure.code).ok();
            let code = code.filter(|&code| code != ErrorCode::Failed).unwrap_or(ErrorCode::of_status(status));
            Err(CallError::Rejected(reason(&response), code))
        }
    }
}

fn program_of(headers: &HeaderMap) -> Option<Program> {
    headers.get(version_header::NAME).and_then(version_header::parse)
}

fn check_version(headers: &HeaderMap) -> Result<(), Option<Program>> {
    match program_of(headers) {
        Some(program) if program.levels.overlaps(Levels::OWN) => Ok(()),
        other => Err(other),
    }
}

fn other_version(address: &str, program: Option<Program>) -> String {
    let theirs = program.map_or("parvol 0.1.0, or no manager".into(), |program| program.to_string());
    format!(
        "the server at {address} is {theirs}, and this is {}; these versions cannot be mixed, so run the managers' \
         version",
        Program::OWN
    )
}

fn volume_path(name: &str) -> Result<String, CallError> {
    check_name(name)?;
    Ok(format!("volumes/{name}"))
}

/// A manager of 0.3.0 refuses an encrypted volume only as a field that it does not know.
fn explain_unknown_key(error: CallError) -> CallError {
    match error {
        CallError::Rejected(why, _) if why.contains("unknown field `wrapped_key`") => {
            Rejection::NeedsLevel("encryption", Level::THIRD).into()
        }
        error => error,
    }
}

fn snapshot_path(volume: &str, name: &str) -> Result<String, CallError> {
    check_snapshot_name(name)?;
    Ok(format!("{}/snapshots/{name}", volume_path(volume)?))
}

fn reason(response: &Response<Vec<u8>>) -> String {
    match from_json::<Failure>(response.body()) {
        Ok(failure) => printable(&failure.error, MAX_MESSAGE_BYTES),
        Err(_) => format!("the manager answered {}, and gave no reason", response.status()),
    }
}

fn from_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, CallError> {
    serde_json::from_slice(body).map_err(|_| garbled())
}

/// Skips what a newer manager has appended.
fn unpack<T: DeserializeOwned>(body: &[u8]) -> Result<T, CallError> {
    postcard::from_bytes(body).map_err(|_| garbled())
}

pub(crate) fn garbled() -> CallError {
    CallError::refused("the answer is garbled; check that the address is a manager of this version of parvol")
}
