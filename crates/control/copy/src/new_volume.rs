//! Fills a new volume. The managers let nobody else attach it until it is full, and keep the offset to resume at.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parvol_api::remote::{CallError, Managers};
use parvol_api::{BeginFill, Create, FillProgress, Rejection, VolumeView};
use parvol_backup::{Description, Sink, VolumeError};
use parvol_client::Request;
use parvol_encryption::{DataKey, KeySource};
use parvol_gateway::{AttachmentId, BlockingVolume, Config};
use parvol_types::{Range, WrappedKey};
use tracing::warn;

use crate::room::Allowance;

/// What a new volume is filled from.
#[derive(Clone, Debug)]
pub struct Origin {
    /// For people, as in "filled from backup db@monday".
    pub description: String,
    /// Equal only for equal contents. It has ids and no names, so a fill resumes after its source is renamed.
    pub contents: String,
    /// The volume's size.
    pub size_bytes: u64,
    /// The size of its chunks.
    pub chunk_bytes: u64,
    /// The volume's key, if it is encrypted.
    pub wrapped_key: Option<WrappedKey>,
    /// The same key, if the source gives plain text. Otherwise the sectors are stored as they come.
    pub data_key: Option<DataKey>,
}

impl Origin {
    /// A snapshot, or a backup of one.
    pub fn of(description: String, snapshot: &Description) -> Self {
        let Description { size_bytes, chunk_bytes, .. } = *snapshot;
        let (contents, wrapped_key) = (snapshot.identity.clone(), snapshot.wrapped_key.clone());
        Self { description, contents, size_bytes, chunk_bytes, wrapped_key, data_key: None }
    }

    /// Whether the volume is a finished copy of it, and has not been attached since. Either may have had a `rekey`.
    pub fn has_filled(&self, volume: &VolumeView) -> bool {
        let [own, found] =
            [&self.wrapped_key, &volume.summary.wrapped_key].map(|it| it.as_ref().map(|it| &it.id));
        volume.filled_with == Some(self.digest()) && own == found
    }

    fn digest(&self) -> u64 {
        let hash = blake3::hash(self.contents.as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Everything has been copied, and no manager has confirmed the last call. One may have carried it out.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}; all is copied, so repeat the command only if `parvol volume list` shows the new volume as partly filled"
)]
pub struct Unconfirmed(CallError);

/// A volume that this process owns, and fills.
pub struct NewVolume {
    managers: Managers,
    volume: BlockingVolume,
    attachment: AttachmentId,
    token: u64,
    size_bytes: u64,
    filled_bytes: AtomicU64,
    allowance: Mutex<Allowance>,
}

impl NewVolume {
    /// Makes the volume, or takes an unfinished one of the same origin from whoever was filling it.
    /// `owner` is how an operator would find this process.
    pub fn open(
        managers: &Managers,
        name: &str,
        origin: &Origin,
        owner: String,
    ) -> Result<Self, VolumeError> {
        let resumes = match managers.identify(name) {
            Err(CallError::NotFound(_)) => None,
            identity => Some(identity?.id),
        };
        // The source may have had another name when the fill began.
        let unfinished = resumes.map(|_| managers.volume(name)).transpose()?.and_then(|it| it.summary.fill);
        let same = unfinished.filter(|fill| fill.contents == Some(origin.digest()));
        let (token, size_bytes) = (rand::random(), origin.size_bytes);
        let begun = managers.begin_fill(&BeginFill {
            volume: Create {
                name: name.into(),
                size: size_bytes,
                chunk_size: origin.chunk_bytes,
                token,
                wrapped_key: origin.wrapped_key.clone(),
            },
            source: same.map_or_else(|| origin.description.clone(), |fill| fill.source),
            contents: origin.digest(),
            resumes,
        })?;
        let keys = origin.data_key.clone().map_or(KeySource::AsStored, KeySource::Unlocked);
        let config = Config { name: name.into(), keys, owner, token: Some(token), ..Config::default() };
        let volume = BlockingVolume::attach(managers.clone(), config)?;
        let attachment = volume.attachment();
        let summary = managers.volume(name)?.summary;
        // It may have been finished, or deleted and made again, before this process attached it.
        let fill = summary.fill.filter(|_| [summary.id, attachment.volume] == [begun.id; 2]);
        let filled_bytes = fill.ok_or_else(|| Rejection::FillTakenOver(name.into()))?.filled_bytes;
        if resumes.is_some() && filled_bytes < size_bytes {
            volume.call([Request::Zero(Range::new(filled_bytes, size_bytes - filled_bytes))])?;
        }
        Ok(Self {
            managers: managers.clone(),
            volume,
            attachment,
            token,
            size_bytes,
            filled_bytes: filled_bytes.into(),
            allowance: Mutex::new(Allowance::new(name, origin.chunk_bytes)),
        })
    }
}

impl Sink for NewVolume {
    fn filled_bytes(&self) -> u64 {
        self.filled_bytes.load(Ordering::Relaxed)
    }

    fn write(&self, pieces: Vec<(u64, Bytes)>) -> Result<(), VolumeError> {
        let spans = Vec::from_iter(pieces.iter().map(|(offset, data)| (*offset, data.len() as u64)));
        self.allowance.lock().expect("no panic").take(&self.managers, &spans)?;
        self.volume.call(pieces.into_iter().map(|(offset, data)| Request::Write { offset, data }))?;
        Ok(())
    }

    fn set_filled_bytes(&self, filled_bytes: u64) -> Result<(), VolumeError> {
        if filled_bytes >= self.size_bytes {
            self.allowance.lock().expect("no panic").await_reports();
        }
        let progress = FillProgress { token: self.token, epoch: self.attachment.epoch, filled_bytes };
        match self.managers.note_fill(self.attachment.volume, progress) {
            Err(error @ CallError::Unreachable(_)) if filled_bytes < self.size_bytes => {
                warn!("an interruption would now cost more: {error}");
            }
            Err(error @ (CallError::Unreachable(_) | CallError::TooEarly(_))) => {
                return Err(Unconfirmed(error).into());
            }
            noted => noted?,
        }
        self.filled_bytes.store(filled_bytes, Ordering::Relaxed);
        Ok(())
    }
}
