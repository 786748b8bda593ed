//! Refuses the parts of a request that its handler would ignore: an unknown query parameter, or a body where it
//! takes none. The OpenAPI description says what each route takes, so a new route is covered without more code.
//!
//! Unknown fields within a body are refused by its type, with `deny_unknown_fields`.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use parvol_types::limits::{MAX_API_REQUEST_BYTES, MAX_NAME_BYTES};
use parvol_types::text::printable;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{Operation, ParameterIn, Paths};

use super::routes::failure;

pub(super) async fn refuse_undeclared(
    State(paths): State<Arc<Paths>>,
    route: MatchedPath,
    Query(query): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Response {
    // The dashboard's files are not described.
    let Some(operation) = operation(&paths, route.as_str(), request.method()) else {
        return next.run(request).await;
    };
    if let Some((unknown, _)) = query.iter().find(|(name, _)| !takes_parameter(operation, name)) {
        let unknown = printable(unknown, MAX_NAME_BYTES);
        let error =
            format!("this call has no parameter `{unknown}`; /v1/openapi.json lists those that it has");
        return failure(StatusCode::BAD_REQUEST, error);
    }
    if operation.request_body.is_some() {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    // Many clients cannot send a POST without some JSON.
    match to_bytes(body, MAX_API_REQUEST_BYTES).await.as_deref().map(<[u8]>::trim_ascii) {
        Ok(b"" | b"null" | b"{}") => next.run(Request::from_parts(head, Body::empty())).await,
        _ => failure(StatusCode::BAD_REQUEST, "this call takes no body; put its parameters in the query"),
    }
}

fn operation<'a>(paths: &'a Paths, route: &str, method: &Method) -> Option<&'a Operation> {
    let path = paths.paths.get(route)?;
    match *method {
        Method::GET | Method::HEAD => path.get.as_ref(),
        Method::POST => path.post.as_ref(),
        Method::PUT => path.put.as_ref(),
        Method::PATCH => path.patch.as_ref(),
        Method::DELETE => path.delete.as_ref(),
        _ => None,
    }
}

fn takes_parameter(operation: &Operation, name: &str) -> bool {
    let mut declared = operation.parameters.iter().flatten();
    declared.any(|it| matches!(it, RefOr::T(it) if it.parameter_in == ParameterIn::Query && it.name == name))
}
