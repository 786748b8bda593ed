//! Two versions of parvol never work together, so each refuses the other before anything changes.

use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use parvol_api::{VERSION, VERSION_HEADER, other_version};

use super::routes::failure;

/// Versions before the header existed are known by the name of their HTTP library. They may read.
const EARLY_USER_AGENT: &[u8] = b"ureq/";

/// Names this version in every answer. A caller that names none, such as a browser or a script, is served.
pub(super) async fn refuse_other_versions(request: Request, next: Next) -> Response {
    let headers = request.headers();
    let is_other = match headers.get(VERSION_HEADER) {
        Some(version) => version != VERSION,
        None if request.method() == Method::GET => false,
        None => headers.get(header::USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(EARLY_USER_AGENT)),
    };
    let mut response = match is_other {
        true => failure(StatusCode::MISDIRECTED_REQUEST, other_version("the manager")),
        false => next.run(request).await,
    };
    response.headers_mut().insert(VERSION_HEADER, HeaderValue::from_static(VERSION));
    response
}
