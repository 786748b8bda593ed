//! Requests in postcard, which only parvol's own roles send.

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{FromRequest, Request};
use parvol_api::version_header;
use parvol_types::limits::SERVER_DISKS;
use parvol_types::version::Program;
use serde::de::DeserializeOwned;

/// A body that has yet to be decoded.
pub(super) struct Packed {
    body: Bytes,
    is_from_newer_version: bool,
}

impl<S: Send + Sync> FromRequest<S> for Packed {
    type Rejection = BytesRejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, BytesRejection> {
        let caller = request.headers().get(version_header::NAME).and_then(version_header::parse);
        let is_from_newer_version = caller.is_some_and(|caller| caller.version > Program::OWN.version);
        Ok(Self { body: Bytes::from_request(request, state).await?, is_from_newer_version })
    }
}

impl Packed {
    /// A newer version may append what an older manager can do without. From anyone else, bytes left over are an error.
    pub fn unpack<T: DeserializeOwned>(self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(&self.body).ok()?;
        (rest.is_empty() || self.is_from_newer_version).then_some(value)
    }

    /// A batch begins with its length. That is checked first, since a short request can decode to a large one.
    pub fn unpack_batch<T: DeserializeOwned>(self) -> Option<T> {
        postcard::from_bytes(&self.body).ok().filter(|count: &usize| (1..=SERVER_DISKS).contains(count))?;
        self.unpack()
    }
}
