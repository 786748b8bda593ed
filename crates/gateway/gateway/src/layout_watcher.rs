//! A gateway's thread that listens to the managers, and keeps its credential and its grant fresh.

use std::sync::mpsc::Sender;
use std::thread;
use std::time::Duration;

use parvol_api::Owner;
use parvol_api::layout_follower::LayoutFollower;
use parvol_api::remote::{CallError, Managers};
use parvol_io::mailbox::Mailbox;
use parvol_tls::Credential;
use parvol_types::access::VolumeKey;
use parvol_types::control::NodeAddress;
use parvol_types::version::Level;
use tracing::warn;

use crate::event_loop::Message;
use crate::last_attachment::LastAttachment;

const RETRY: Duration = Duration::from_millis(250);

pub(crate) struct LayoutWatcher {
    pub managers: Managers,
    pub volume: VolumeKey,
    /// `None` for a reader.
    pub owner: Option<Owner>,
    pub mailbox: Mailbox<Message>,
    /// To the thread that measures an owner's distances.
    pub layouts: Option<Sender<Vec<NodeAddress>>>,
    pub last_attachment: Option<LastAttachment>,
}

impl LayoutWatcher {
    /// Passes on each new layout and owner, until the event loop has gone.
    pub fn run(mut self) {
        let (mut follower, mut signer, mut granted_by) =
            (LayoutFollower::new(self.volume.volume), None, None);
        let (mut last_refusal, mut last_complaint, mut was_revoked) = (None, None, false);
        loop {
            let renewed = self.managers.credential().and_then(Credential::renewed);
            match renewed.map(|new| self.renew(Some(new))) {
                Some(Ok(true)) => granted_by = signer,
                Some(Err(error)) if last_complaint.as_ref() != Some(&error) => warn!(
                    "keeping the present credential: the new one gets no grant: {}",
                    last_complaint.insert(error)
                ),
                Some(_) => {}
                None => last_complaint = None,
            }
            // A grant lasts only as long as its signer's certificate, so each new one signs afresh.
            if granted_by != signer && self.renew(None) == Ok(true) {
                granted_by = signer;
            }
            let news = follower.next(&self.managers);
            if let (Ok(Some(attachment)), Some(credential)) = (&news, self.managers.credential())
                && attachment.layout.cluster == self.volume.cluster
            {
                credential.revocations().extend(&attachment.revoked);
            }
            // Only a layout tells what else was revoked meanwhile, so a renewal alone does not end this.
            let is_revoked = news.as_ref().is_err_and(|error| was_revoked || error.is_revocation());
            if std::mem::replace(&mut was_revoked, is_revoked) != is_revoked {
                self.mailbox.send(Message::IsRevoked(is_revoked));
            }
            let message = match news {
                Ok(None) => continue,
                Ok(Some(attachment)) => {
                    last_refusal = None;
                    if attachment.layout.cluster != self.volume.cluster {
                        continue;
                    }
                    signer = attachment.signer;
                    if let Some(layouts) =
                        self.layouts.as_ref().filter(|_| attachment.layout.level >= Level::THIRD)
                    {
                        layouts.send(attachment.layout.nodes.clone()).ok();
                    }
                    if let Some(last) = &mut self.last_attachment {
                        last.change(|access| access.layout = attachment.layout.clone());
                    }
                    Message::Layout(Box::new(attachment.clone()))
                }
                Err(CallError::NotFound(_)) if self.managers.cluster() == Ok(self.volume.cluster) => {
                    self.mailbox.send(Message::Deleted);
                    return;
                }
                // The nodes store a new size within a few milliseconds.
                Err(CallError::TooEarly(_)) => {
                    thread::sleep(RETRY / 10);
                    continue;
                }
                Err(error) => {
                    if let CallError::Rejected(refusal, _) = error
                        && last_refusal.as_ref() != Some(&refusal)
                    {
                        warn!("the managers refuse this attachment: {}", last_refusal.insert(refusal));
                    }
                    thread::sleep(RETRY);
                    continue;
                }
            };
            if !self.mailbox.send(message) {
                return;
            }
        }
    }

    /// A new credential is used only once there is a grant for it. Gives whether that has come.
    fn renew(&mut self, renewed: Option<Credential>) -> Result<bool, CallError> {
        let managers =
            renewed.map_or_else(|| self.managers.clone(), |new| self.managers.with_credential(Some(new)));
        let Some(credential) = managers.credential() else { return Ok(true) };
        let grant = match &self.owner {
            Some(owner) => managers.renew_grant(self.volume.volume, owner),
            None => managers.read_grant(self.volume.volume),
        };
        let Some(grant) = grant? else { return Ok(false) };
        self.last_attachment.iter_mut().for_each(|it| it.change(|access| access.grant = Some(grant.clone())));
        self.mailbox.send(Message::Renewed(credential.clone(), Box::new(grant)));
        credential.adopt();
        self.managers = managers;
        Ok(true)
    }
}
