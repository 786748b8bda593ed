//! The server's side of fixed newstyle negotiation: options in, bytes out.

use bytes::BufMut;
use parvol_client::Failure;
use parvol_types::limits::{MAX_REQUEST_BYTES, SECTOR_BYTES};

use crate::Writers;
use crate::parse::{Choice, OPTION_MAGIC};

/// The number by which block status replies name the one kind that there is.
pub(crate) const ALLOCATION_ID: u32 = 1;
const ALLOCATION: &[u8] = b"base:allocation";
const PREFERRED_BLOCK_BYTES: u32 = 4096;
const CLIENT_NAME_BYTES: usize = 255;

const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const FIXED_NEWSTYLE: u16 = 1;
const NO_ZEROES: u16 = 1 << 1;

pub(crate) const HAS_FLAGS: u16 = 1;
const READ_ONLY: u16 = 1 << 1;
const SEND_FLUSH: u16 = 1 << 2;
const SEND_FUA: u16 = 1 << 3;
pub(crate) const SEND_TRIM: u16 = 1 << 5;
pub(crate) const SEND_WRITE_ZEROES: u16 = 1 << 6;
const SEND_DONT_FRAGMENT: u16 = 1 << 7;
const CAN_MULTI_CONN: u16 = 1 << 8;
const SEND_FAST_ZERO: u16 = 1 << 11;

const INFO_EXPORT: &[u8] = &0u16.to_be_bytes();
const INFO_NAME: &[u8] = &1u16.to_be_bytes();
const INFO_BLOCK_SIZE: &[u8] = &3u16.to_be_bytes();

#[derive(Clone, Copy)]
#[repr(u32)]
enum Kind {
    Ack = 1,
    Server = 2,
    Info = 3,
    MetaContext = 4,
    Unsupported = 1 << 31 | 1,
    Invalid = 1 << 31 | 3,
    TlsRequired = 1 << 31 | 5,
    Unknown = 1 << 31 | 6,
    Shutdown = 1 << 31 | 7,
    TooBig = 1 << 31 | 9,
}

/// What there is to choose.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Export<'a> {
    pub name: &'a str,
    pub size_bytes: u64,
    pub writers: Writers,
    pub is_read_only: bool,
    /// Why it can no longer be used, if so.
    pub failure: Option<Failure>,
}

/// What a client and the server have agreed on so far.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Terms {
    pub no_zeroes: bool,
    pub structured: bool,
    pub block_status: bool,
}

/// What follows an option.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    Option,
    /// The TLS handshake, and then options again.
    Tls,
    Transmission,
    Close,
}

/// The replies to one option.
pub(crate) struct Replies {
    code: u32,
    pub bytes: Vec<u8>,
}

pub(crate) fn greeting() -> Vec<u8> {
    [b"NBDMAGIC", &OPTION_MAGIC.to_be_bytes()[..], &(FIXED_NEWSTYLE | NO_ZEROES).to_be_bytes()].concat()
}

impl Export<'_> {
    /// The empty name means the default export, so a URI needs only the socket.
    fn is_called(&self, name: &[u8]) -> bool {
        name.is_empty() || name == self.name.as_bytes() || self.client_in(name).is_some()
    }

    /// The name that a client gives itself, by choosing the export `VOLUME/NAME`.
    pub fn client_name<'a>(&self, choice: &Choice<'a>) -> Option<&'a [u8]> {
        let (Choice::ExportName(name) | Choice::Info { name, .. }) = choice else { return None };
        self.client_in(name)
    }

    fn client_in<'a>(&self, name: &'a [u8]) -> Option<&'a [u8]> {
        let client = name.strip_prefix(self.name.as_bytes())?.strip_prefix(b"/")?;
        (1..=CLIENT_NAME_BYTES).contains(&client.len()).then_some(client)
    }
}

impl Terms {
    pub fn answer(&mut self, choice: &Choice, export: Export, replies: &mut Replies) -> Next {
        match choice {
            Choice::ExportName(name) if export.is_called(name) && export.failure.is_none() => {
                replies.bytes.put_u64(export.size_bytes);
                replies.bytes.put_u16(self.transmission_flags(export));
                replies.bytes.put_bytes(0, if self.no_zeroes { 0 } else { 124 });
                return Next::Transmission;
            }
            Choice::ExportName(_) => return Next::Close,
            Choice::Abort => {
                replies.add(Kind::Ack, &[]);
                return Next::Close;
            }
            Choice::List => {
                replies
                    .add(Kind::Server, &[&(export.name.len() as u32).to_be_bytes(), export.name.as_bytes()]);
                replies.add(Kind::Ack, &[]);
            }
            Choice::Info { name, go } => {
                if self.describe(name, export, replies) && *go {
                    return Next::Transmission;
                }
            }
            Choice::StructuredReply => {
                self.structured = true;
                replies.add(Kind::Ack, &[]);
            }
            Choice::MetaContext { name, queries, set } => {
                let found = self.list_contexts(name, queries, *set, export, replies);
                if *set {
                    self.block_status = found;
                }
            }
            Choice::StartTls => replies.add(Kind::Unsupported, &[b"this connection has no need of TLS"]),
            Choice::Unsupported => {
                replies.add(Kind::Unsupported, &[b"this server does not have that option"])
            }
            Choice::Malformed => replies.add(Kind::Invalid, &[b"the option's data is malformed"]),
        }
        Next::Option
    }

    /// Returns whether the export can be used.
    fn describe(&self, name: &[u8], export: Export, replies: &mut Replies) -> bool {
        if !export.is_called(name) {
            replies.unknown(export);
            return false;
        }
        if let Some(failure) = export.failure {
            replies.add(Kind::Shutdown, &[failure.to_string().as_bytes()]);
            return false;
        }
        let (size, flags) = (export.size_bytes.to_be_bytes(), self.transmission_flags(export).to_be_bytes());
        let blocks =
            [SECTOR_BYTES as u32, PREFERRED_BLOCK_BYTES, MAX_REQUEST_BYTES as u32].map(u32::to_be_bytes);
        replies.add(Kind::Info, &[INFO_EXPORT, &size, &flags]);
        replies.add(Kind::Info, &[INFO_NAME, export.name.as_bytes()]);
        replies.add(Kind::Info, &[INFO_BLOCK_SIZE, blocks.as_flattened()]);
        replies.add(Kind::Ack, &[]);
        true
    }

    /// Returns whether the queries name block status.
    fn list_contexts(
        &self,
        name: &[u8],
        queries: &[&[u8]],
        set: bool,
        export: Export,
        replies: &mut Replies,
    ) -> bool {
        if set && !self.structured {
            replies.add(Kind::Invalid, &[b"block status needs structured replies"]);
            return false;
        }
        if !export.is_called(name) {
            replies.unknown(export);
            return false;
        }
        let wildcard = queries.is_empty() || queries.contains(&&b"base:"[..]);
        let found = queries.contains(&ALLOCATION) || (wildcard && !set);
        if found {
            let id = if set { ALLOCATION_ID } else { 0 };
            replies.add(Kind::MetaContext, &[&id.to_be_bytes(), ALLOCATION]);
        }
        replies.add(Kind::Ack, &[]);
        found
    }

    fn transmission_flags(&self, export: Export) -> u16 {
        let changes = SEND_FUA | SEND_TRIM | SEND_WRITE_ZEROES | SEND_FAST_ZERO;
        let access = match export.writers {
            _ if export.is_read_only => READ_ONLY | CAN_MULTI_CONN,
            Writers::All => changes | CAN_MULTI_CONN,
            Writers::Newest => changes,
        };
        HAS_FLAGS | SEND_FLUSH | access | if self.structured { SEND_DONT_FRAGMENT } else { 0 }
    }
}

impl Replies {
    pub fn to(code: u32) -> Self {
        Self { code, bytes: Vec::new() }
    }

    /// Answers a client that has yet to show a credential. It learns nothing, and agrees on nothing
    /// that would outlast the start of TLS.
    pub fn demand_tls(&mut self, choice: &Choice) -> Next {
        match choice {
            Choice::ExportName(_) => Next::Close,
            Choice::StartTls | Choice::Abort => {
                self.add(Kind::Ack, &[]);
                if *choice == Choice::Abort { Next::Close } else { Next::Tls }
            }
            Choice::Malformed if crate::parse::choice(self.code, &[]) == Choice::StartTls => {
                self.add(Kind::Invalid, &[b"this option takes no data"]);
                Next::Option
            }
            _ => {
                self.add(Kind::TlsRequired, &[b"this gateway needs TLS and a credential for its volume"]);
                Next::Option
            }
        }
    }

    /// Answers `STARTTLS` under TLS.
    pub fn refuse_second_tls(&mut self) -> Next {
        self.add(Kind::Invalid, &[b"this connection has TLS already"]);
        Next::Option
    }

    /// Refuses an option whose data was thrown away unread.
    pub fn too_big(&mut self) -> Next {
        if matches!(crate::parse::choice(self.code, &[]), Choice::ExportName(_)) {
            return Next::Close;
        }
        self.add(Kind::TooBig, &[b"the option is too long"]);
        Next::Option
    }

    fn unknown(&mut self, export: Export) {
        self.add(Kind::Unknown, &[b"this gateway serves only the export ", export.name.as_bytes()]);
    }

    fn add(&mut self, kind: Kind, parts: &[&[u8]]) {
        self.bytes.put_u64(REPLY_MAGIC);
        self.bytes.put_u32(self.code);
        self.bytes.put_u32(kind as u32);
        self.bytes.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| self.bytes.put_slice(part));
    }
}
