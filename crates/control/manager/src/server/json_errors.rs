//! Every error is a [`Failure`](parvol_api::Failure), also those that the HTTP library words itself.

use axum::body::to_bytes;
use axum::http::{StatusCode, header};
use axum::response::Response;
use parvol_types::limits::{MAX_API_REQUEST_BYTES, MAX_MESSAGE_BYTES};
use parvol_types::text::printable;

use super::routes::failure;

pub(super) async fn as_json(response: Response) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if response.status().as_u16() < 400 || is_json {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let text = to_bytes(body, MAX_API_REQUEST_BYTES).await.unwrap_or_default();
    let error = match head.status {
        StatusCode::NOT_FOUND => "there is no such path; a manager lists its own at /v1/openapi.json".into(),
        StatusCode::METHOD_NOT_ALLOWED => {
            "this path takes other methods, which the header Allow lists".into()
        }
        status if text.is_empty() => status.to_string(),
        _ => printable(&String::from_utf8_lossy(&text), MAX_MESSAGE_BYTES),
    };
    let (json, body) = failure(head.status, error).into_parts();
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers.extend(json.headers);
    Response::from_parts(head, body)
}
