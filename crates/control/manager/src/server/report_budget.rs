//! Bounds the bytes of nodes' reports that one credential can make a manager hold while they arrive (C15).

use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use parvol_types::limits::{MAX_API_REQUEST_BYTES, MAX_CONTROL_BYTES};

use super::access::Caller;
use super::routes::failure;

/// How long a report may take to arrive. One whose sender has died would otherwise keep its share for ever.
const ARRIVAL_TIME: Duration = Duration::from_secs(30);

/// Whether this route's body may be as long as [`MAX_CONTROL_BYTES`].
pub(super) fn takes_reports(route: &MatchedPath) -> bool {
    matches!(route.as_str(), "/v1/heartbeats" | "/v1/batch/heartbeats" | "/v1/inventories")
}

/// Leaves a long report unread until its credential's budget has room for it.
pub(super) async fn await_room(
    Extension(caller): Extension<Caller>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let bytes = request.body().size_hint().upper().unwrap_or(u64::MAX).min(MAX_CONTROL_BYTES as u64);
    let is_long = takes_reports(&route) && bytes > MAX_API_REQUEST_BYTES as u64;
    let Some(holder) = caller.limited().filter(|_| is_long) else { return next.run(request).await };
    let _share = holder.report_bytes.acquire_many(bytes as u32).await.expect("it is never closed");
    let (head, body) = request.into_parts();
    match tokio::time::timeout(ARRIVAL_TIME, to_bytes(body, MAX_CONTROL_BYTES)).await {
        Ok(Ok(body)) => next.run(Request::from_parts(head, Body::from(body))).await,
        Ok(Err(_)) => failure(StatusCode::PAYLOAD_TOO_LARGE, "the request is too long, or was cut off"),
        Err(_) => failure(StatusCode::SERVICE_UNAVAILABLE, "the request took too long to arrive"),
    }
}
