//! The server's side of [`parvol_api::checksum`].

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parvol_api::checksum::{HEADER, is_damaged, of_answer, of_request};
use parvol_types::limits::{MAX_API_REQUEST_BYTES, MAX_CONTROL_BYTES};

use super::report_budget::takes_reports;
use super::routes::failure;

/// Answers a damaged request with 503, so that it is sent again.
pub async fn check_and_add(route: MatchedPath, request: Request, next: Next) -> Response {
    if !request.headers().contains_key(HEADER) {
        return next.run(request).await;
    }
    let is_report = takes_reports(&route);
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
