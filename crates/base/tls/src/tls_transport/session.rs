//! One encrypted connection: what waits to be encrypted, and what has been decrypted.

use std::collections::VecDeque;
use std::io::{BufRead, IoSlice, Write};

use bytes::{Buf, Bytes, BytesMut};
use parvol_io::Blocks;
use parvol_types::NodeId;
use parvol_types::access::{CredentialId, Principal};
use parvol_types::limits::{INBOX_BYTES, SEAL_BYTES};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{AlertDescription, ClientConnection, Connection, ServerConnection};

use super::admission::{Callers, Refused};
use crate::Credential;

/// The most pieces that are encrypted at a time.
const PIECES: usize = 128;
/// More than the framing of all the records of one batch.
const FRAMING_BYTES: usize = 512;

pub struct Session {
    tls: Connection,
    pub principal: Principal,
    /// Who signed the caller's grant.
    pub signer: Option<CredentialId>,
    pub inbox: BytesMut,
    /// The inbox as it is shown until the caller has been admitted.
    pub nothing: BytesMut,
    pub expected_bytes: usize,
    /// Whether it is in the queue for handshakes.
    pub queued: bool,
    pub is_urgent: bool,
    /// Whether a `Drained` is owed.
    pub backed_up: bool,
    /// Whether the other end has half-closed the connection, and all that it sent is decrypted.
    pub has_opened_all: bool,
    has_failed: bool,
    /// Still to be encrypted: these, and then `copied`.
    pieces: VecDeque<Bytes>,
    piece_bytes: usize,
    copied: BytesMut,
}

impl Session {
    /// Nothing is sent or received until the other end has shown that it has this name.
    pub fn calling(credential: &Credential, name: ServerName<'static>, principal: Principal) -> Self {
        let tls = ClientConnection::new(credential.client_config(), name).expect("the settings are ours");
        Self::new(tls.into(), principal)
    }

    pub fn answering(credential: &Credential, callers: Callers) -> Self {
        let config = match callers {
            Callers::UsersOf(_) | Callers::ReadersOf(_) => credential.nbd_server_config(),
            Callers::Anyone | Callers::Cluster => credential.server_config(),
        };
        let tls = ServerConnection::new(config).expect("the settings are ours");
        Self::new(tls.into(), Principal::Unauthenticated)
    }

    fn new(mut tls: Connection, principal: Principal) -> Self {
        // All that it is given is taken out again at once.
        tls.set_buffer_limit(None);
        Self {
            tls,
            signer: None,
            principal,
            inbox: BytesMut::new(),
            nothing: BytesMut::new(),
            expected_bytes: 0,
            queued: false,
            is_urgent: false,
            backed_up: false,
            has_opened_all: false,
            has_failed: false,
            pieces: VecDeque::new(),
            piece_bytes: 0,
            copied: BytesMut::new(),
        }
    }

    /// The other end's certificate, once it has been verified and its key has been proved.
    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        self.tls.peer_certificates().filter(|_| !self.tls.is_handshaking())?.first()
    }

    /// See [`Credential::shuts_out`]. A handshake that has shown nothing yet would still go by `earlier`.
    pub fn is_shut_out(&self, credential: &Credential, earlier: &Credential) -> bool {
        let Some(chain) = self.tls.peer_certificates() else { return !credential.trusts_all_of(earlier) };
        credential.shuts_out(earlier, chain)
            || self.signer.is_some_and(|id| credential.revocations().contains(id))
    }

    /// The node that was called, if this is its word that we are revoked. During the handshake, anybody could send that.
    pub fn revoker(&self, refused: &Refused) -> Option<NodeId> {
        let Principal::Node(node) = self.principal else { return None };
        let Refused::Tls(rustls::Error::AlertReceived(AlertDescription::CertificateRevoked)) = refused else {
            return None;
        };
        self.certificate().map(|_| node)
    }

    pub fn push_copy(&mut self, bytes: &[u8]) {
        self.copied.extend_from_slice(bytes);
    }

    pub fn push(&mut self, bytes: Bytes) {
        for piece in [self.copied.split().freeze(), bytes].into_iter().filter(|piece| !piece.is_empty()) {
            self.piece_bytes += piece.len();
            self.pieces.push_back(piece);
        }
    }

    pub fn unsealed_bytes(&self) -> usize {
        self.piece_bytes + self.copied.len()
    }

    /// Whether [`Self::seal`] would give anything.
    pub fn can_seal(&self) -> bool {
        self.tls.wants_write() || (self.unsealed_bytes() > 0 && !self.tls.is_handshaking())
    }

    /// The next bytes for the socket. Small pieces share a record.
    pub fn seal(&mut self) -> Bytes {
        if self.tls.is_handshaking() {
            return self.take_records(0);
        }
        self.push(Bytes::new());
        let (mut slices, mut count, mut total) = ([IoSlice::new(&[]); PIECES], 0, 0);
        for piece in self.pieces.iter().take(PIECES) {
            slices[count] = IoSlice::new(&piece[..piece.len().min(SEAL_BYTES - total)]);
            total += slices[count].len();
            count += 1;
            if total == SEAL_BYTES {
                break;
            }
        }
        // It fails only once the session has, and then these bytes have nowhere to go.
        let mut taken = self.tls.writer().write_vectored(&slices[..count]).unwrap_or_else(|error| {
            if !std::mem::replace(&mut self.has_failed, true) {
                tracing::warn!("a connection ends, since nothing more can be encrypted for it: {error}");
            }
            total
        });
        self.piece_bytes -= taken;
        while let Some(piece) = self.pieces.front_mut().filter(|_| taken > 0) {
            let part = taken.min(piece.len());
            piece.advance(part);
            taken -= part;
            if piece.is_empty() {
                self.pieces.pop_front();
            }
        }
        if self.pieces.is_empty() && self.copied.capacity() > FRAMING_BYTES {
            self.copied = BytesMut::new();
        }
        self.take_records(total)
    }

    /// The last bytes for the socket, which tell the other end why if it was refused.
    pub fn finish(mut self) -> Bytes {
        let last = self.seal();
        if self.unsealed_bytes() == 0 {
            self.tls.send_close_notify();
        }
        [last, self.take_records(0)].concat().into()
    }

    fn take_records(&mut self, about_bytes: usize) -> Bytes {
        let mut records = Vec::with_capacity(about_bytes + FRAMING_BYTES);
        while self.tls.wants_write() {
            self.tls.write_tls(&mut records).expect("it writes to memory");
        }
        records.into()
    }

    pub fn has_room(&self) -> bool {
        self.inbox.len() < self.expected_bytes.max(INBOX_BYTES)
    }

    /// Decrypts until `sealed` is empty or the inbox is full. Gives whether the inbox has grown.
    pub fn open(&mut self, sealed: &mut BytesMut, blocks: &mut Blocks) -> Result<bool, Refused> {
        let before = self.inbox.len();
        while !sealed.is_empty() && self.has_room() {
            let read_bytes = match self.tls.read_tls(&mut &sealed[..])? {
                // The other end has said goodbye, and its socket will follow.
                0 => sealed.len(),
                read => read,
            };
            sealed.advance(read_bytes);
            self.tls.process_new_packets()?;
            let mut reader = self.tls.reader();
            while let Ok(opened @ [_, ..]) = reader.fill_buf() {
                let room = self.expected_bytes.saturating_sub(self.inbox.len()).max(sealed.len());
                blocks.extend(&mut self.inbox, room, opened);
                let len = opened.len();
                reader.consume(len);
            }
        }
        Ok(self.inbox.len() > before)
    }

    /// An empty inbox lets go of its memory here, so that an idle connection holds none.
    pub fn holds_memory(&mut self) -> bool {
        if self.inbox.is_empty() {
            self.inbox = BytesMut::new();
        }
        !self.inbox.is_empty()
    }
}
