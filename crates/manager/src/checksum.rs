//! A checksum on each call to a manager and on its answer, since TCP's is weak and TLS is optional (C10).
//!
//! It travels in a header. Browsers and scripts send none, and are served all the same.

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parvol_types::limits::{MAX_API_REQUEST_BYTES, MAX_CONTROL_BYTES};

use crate::server::failure;

pub const HEADER: &str = "parvol-checksum";

pub fn of_request(method: &Method, path: &str, body: &[u8]) -> HeaderValue {
    of(&[method.as_str().as_bytes(), path.as_bytes(), body])
}

pub fn of_answer(status: StatusCode, body: &[u8]) -> HeaderValue {
    of(&[status.as_str().as_bytes(), body])
}

fn of(parts: &[&[u8]]) -> HeaderValue {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    digest.finalize().into()
}

pub fn is_damaged(headers: &HeaderMap, expected: &HeaderValue) -> bool {
    headers.get(HEADER).is_some_and(|sent| sent != expected)
}

/// Answers a damaged request with 503, so that it is sent again.
pub async fn check_and_add(route: MatchedPath, request: Request, next: Next) -> Response {
    if !request.headers().contains_key(HEADER) {
        return next.run(request).await;
    }
    let is_report = matches!(route.as_str(), "/v1/heartbeats" | "/v1/inventories");
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, if is_report { MAX_CONTROL_BYTES } else { MAX_API_REQUEST_BYTES }).await
    else {
        return failure(StatusCode::PAYLOAD_TOO_LARGE, "the request is too long, or was cut off");
    };
    let path = head.uri.path_and_query().map_or("", |path| path.as_str());
    if is_damaged(&head.headers, &of_request(&head.method, path, &body)) {
        return failure(StatusCode::SERVICE_UNAVAILABLE, "the request was damaged on its way");
    }
    let (mut head, body) = next.run(Request::from_parts(head, Body::from(body))).await.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("answers are in memory");
    head.headers.insert(HEADER, of_answer(head.status, &body));
    (head, body).into_response()
}
