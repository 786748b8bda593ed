//! What an NBD client sends, as values. These functions look at bytes and keep nothing.
//!
//! Each is given the front of a stream, and returns `None` if that is too short to tell.

use bytes::Buf;
use parvol_types::Range;

/// The length of the flags that a client opens with.
pub const FLAGS_BYTES: usize = 4;
/// The length of an option without its data.
pub const OPTION_BYTES: usize = 16;
/// The length of a command without its data.
pub const COMMAND_BYTES: usize = 28;

pub(crate) const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
const COMMAND_MAGIC: u32 = 0x2560_9513;

const FIXED_NEWSTYLE: u32 = 1;
const NO_ZEROES: u32 = 1 << 1;

const FUA: u16 = 1;
const NO_HOLE: u16 = 1 << 1;
const DONT_FRAGMENT: u16 = 1 << 2;
const ONE_EXTENT: u16 = 1 << 3;
const FAST_ZERO: u16 = 1 << 4;

/// Something after which a stream cannot be followed, so that the only reply is to close it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// The client opened with flags that were not offered.
    #[error("its handshake has the unknown flags {0:#x}")]
    Flags(u32),
    /// A message does not begin as its kind must.
    #[error("it sent something that is not an NBD message")]
    Magic,
}

/// What a client opens with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags {
    /// It does without the padding after the old way of choosing an export.
    pub no_zeroes: bool,
}

/// The fixed part of an option.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OptionHead {
    /// Which option it is.
    pub code: u32,
    /// How much data follows.
    pub data_bytes: u32,
}

/// An option of the handshake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Choice<'a> {
    /// Chooses an export in the old way, which has no means of refusal.
    ExportName(&'a [u8]),
    /// Ends the handshake without an export.
    Abort,
    /// Asks for the names of the exports.
    List,
    /// Asks about an export.
    Info {
        /// The export.
        name: &'a [u8],
        /// Whether it is also chosen.
        go: bool,
    },
    /// Asks to go on under TLS.
    StartTls,
    /// Asks for structured replies.
    StructuredReply,
    /// Asks which kinds of block status there are.
    MetaContext {
        /// The export.
        name: &'a [u8],
        /// The kinds that are asked about.
        queries: Vec<&'a [u8]>,
        /// Whether they are also chosen.
        set: bool,
    },
    /// An option that this server does not have.
    Unsupported,
    /// One that it has, with data that does not fit it.
    Malformed,
}

/// A request of the transmission phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Command {
    /// The client's name for it.
    pub cookie: u64,
    /// What to do, or `None` if that or one of its flags is unknown.
    pub verb: Option<Verb>,
    /// The first byte.
    pub offset: u64,
    /// How many bytes.
    pub len: u32,
    /// How much data follows, even if the command is refused.
    pub data_bytes: u32,
}

impl Command {
    pub(crate) fn is_change(&self) -> bool {
        matches!(self.verb, Some(Verb::Write | Verb::Trim | Verb::WriteZeroes))
    }

    pub(crate) fn range(&self) -> Range {
        Range::new(self.offset, self.len.into())
    }
}

/// What a command does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// Reads.
    Read,
    /// Writes the data that follows.
    Write,
    /// Ends the connection once all else is answered.
    Disconnect,
    /// Makes answered writes durable.
    Flush,
    /// Frees space.
    Trim,
    /// Writes zeroes. The store never reserves space, so a wish for no hole makes no difference.
    WriteZeroes,
    /// Asks what is written.
    BlockStatus {
        /// Whether one extent is all that is wanted.
        one: bool,
    },
}

/// The client's opening flags.
pub fn flags(mut stream: &[u8]) -> Result<Option<Flags>, Violation> {
    let Ok(bits) = stream.try_get_u32() else { return Ok(None) };
    if bits & !(FIXED_NEWSTYLE | NO_ZEROES) != 0 {
        return Err(Violation::Flags(bits));
    }
    Ok(Some(Flags { no_zeroes: bits & NO_ZEROES != 0 }))
}

/// The fixed part of the next option.
pub fn option_head(mut stream: &[u8]) -> Result<Option<OptionHead>, Violation> {
    if stream.len() < OPTION_BYTES {
        return Ok(None);
    }
    if stream.get_u64() != OPTION_MAGIC {
        return Err(Violation::Magic);
    }
    Ok(Some(OptionHead { code: stream.get_u32(), data_bytes: stream.get_u32() }))
}

/// An option, given all of its data.
pub fn choice(code: u32, mut data: &[u8]) -> Choice<'_> {
    let choice = match code {
        1 => return Choice::ExportName(data),
        2 => return Choice::Abort,
        3 => Some(Choice::List),
        5 => Some(Choice::StartTls),
        6 | 7 => info(&mut data, code == 7),
        8 => Some(Choice::StructuredReply),
        9 | 10 => meta_context(&mut data, code == 10),
        _ => return Choice::Unsupported,
    };
    choice.filter(|_| data.is_empty()).unwrap_or(Choice::Malformed)
}

/// The next command, without its data.
pub fn command(mut stream: &[u8]) -> Result<Option<Command>, Violation> {
    if stream.len() < COMMAND_BYTES {
        return Ok(None);
    }
    if stream.get_u32() != COMMAND_MAGIC {
        return Err(Violation::Magic);
    }
    let (flags, kind) = (stream.get_u16(), stream.get_u16());
    let (cookie, offset, len) = (stream.get_u64(), stream.get_u64(), stream.get_u32());
    let (verb, known_flags) = match kind {
        0 => (Some(Verb::Read), DONT_FRAGMENT),
        1 => (Some(Verb::Write), 0),
        2 => (Some(Verb::Disconnect), u16::MAX),
        3 => (Some(Verb::Flush), 0),
        4 => (Some(Verb::Trim), 0),
        6 => (Some(Verb::WriteZeroes), NO_HOLE | FAST_ZERO),
        7 => (Some(Verb::BlockStatus { one: flags & ONE_EXTENT != 0 }), ONE_EXTENT),
        _ => (None, 0),
    };
    let data_bytes = if verb == Some(Verb::Write) { len } else { 0 };
    let verb = verb.filter(|_| flags & !(known_flags | FUA) == 0);
    Ok(Some(Command { cookie, verb, offset, len, data_bytes }))
}

/// The list of wanted items is passed over, since the server always tells all that it knows.
fn info<'a>(data: &mut &'a [u8], go: bool) -> Option<Choice<'a>> {
    let name = string(data)?;
    let items = usize::from(data.try_get_u16().ok()?);
    data.split_off(..2 * items)?;
    Some(Choice::Info { name, go })
}

fn meta_context<'a>(data: &mut &'a [u8], set: bool) -> Option<Choice<'a>> {
    let name = string(data)?;
    let count = data.try_get_u32().ok()?;
    let queries = (0..count).map(|_| string(data)).collect::<Option<_>>()?;
    Some(Choice::MetaContext { name, queries, set })
}

fn string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = data.try_get_u32().ok()?;
    data.split_off(..len as usize)
}
