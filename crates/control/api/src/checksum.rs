//! A checksum on each call to a manager and on its answer, since TCP's is weak and TLS is optional (C10).
//!
//! It travels in a header. Browsers and scripts send none, and are served all the same.

use ureq::http::{HeaderMap, HeaderValue, Method, StatusCode};

/// The header that holds the checksum.
pub const HEADER: &str = "parvol-checksum";

/// The checksum of a request. `path` includes the query.
pub fn of_request(method: &Method, path: &str, body: &[u8]) -> HeaderValue {
    of(&[method.as_str().as_bytes(), path.as_bytes(), body])
}

/// The checksum of a response.
pub fn of_answer(status: StatusCode, body: &[u8]) -> HeaderValue {
    of(&[status.as_str().as_bytes(), body])
}

fn of(parts: &[&[u8]]) -> HeaderValue {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    digest.finalize().into()
}

/// Whether a checksum was sent and differs from `expected`.
pub fn is_damaged(headers: &HeaderMap, expected: &HeaderValue) -> bool {
    headers.get(HEADER).is_some_and(|sent| sent != expected)
}
