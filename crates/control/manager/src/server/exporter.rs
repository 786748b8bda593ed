//! A node's or a gateway's own port for Prometheus, which answers with every manager down.
//!
//! It has a manager's door and guards, on one thread that sleeps between scrapes.

use std::net::TcpListener;
use std::sync::Arc;
use std::{io, thread};

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Extension, Router, middleware};
use parvol_api::Rejection;
use parvol_tls::Credential;

use super::access::{Caller, keep_out_web_pages};
use super::listener;
use super::routes::{exposition, failure};
use crate::metrics::Page;

/// Serves `/metrics` for as long as the process lives, and under TLS to viewers and admins only.
/// `measure` may block: scrapes then wait their turn, and one of a stuck process fails.
pub fn export(
    listener: TcpListener,
    credential: Option<Credential>,
    measure: impl Fn() -> Option<Page> + Send + Sync + 'static,
) -> io::Result<()> {
    let on_loopback = listener.local_addr()?.ip().to_canonical().is_loopback();
    let measure = Arc::new(measure);
    let scrape = async move |Extension(caller): Extension<Caller>| {
        if !caller.is_operator() {
            return failure(StatusCode::FORBIDDEN, Rejection::Forbidden);
        }
        measure().map_or_else(|| failure(StatusCode::SERVICE_UNAVAILABLE, "it is stopping"), exposition)
    };
    let guard = middleware::from_fn_with_state(on_loopback && credential.is_none(), keep_out_web_pages);
    let router = Router::new().route("/metrics", get(scrape)).layer(guard);
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let serve = move || {
        runtime.block_on(listener::serve(listener, router, credential, Arc::default(), Arc::default()))
    };
    thread::Builder::new().name("metrics".into()).spawn(serve).map(drop)
}
