//! A way in for a browser, which has no credential: a relay on loopback that can only look.
//!
//! Its address carries a random key, which the browser then keeps as a cookie, so other users of the
//! machine see nothing.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Router, middleware};
use parvol_api::remote::Managers;
use tokio::runtime::Runtime;

use super::routes::failure;
use super::{access, listener};

/// A running relay. Dropping it stops it.
pub struct DashboardProxy {
    /// What to open in the browser.
    pub url: String,
    _runtime: Runtime,
}

struct Relay {
    managers: Managers,
    /// `NAME=KEY`. Cookies do not tell ports apart, so the name has the port in it.
    key: String,
}

impl DashboardProxy {
    /// Shows what `managers` serve, on a listener that must be on loopback.
    pub fn open(listener: TcpListener, managers: Managers) -> io::Result<Self> {
        let address = listener.local_addr()?;
        let key = format!("parvol{}={:032x}", address.port(), rand::random::<u128>());
        let url = format!("http://{address}/?{key}");
        let router = Router::new()
            .fallback(get(relay))
            .layer(middleware::from_fn_with_state(true, access::keep_out_web_pages))
            .with_state(Arc::new(Relay { managers, key }));
        let (runtime, listener) = super::runtime(listener)?;
        runtime.spawn(listener::serve(listener, router, None, Arc::default(), Arc::default()));
        Ok(Self { url, _runtime: runtime })
    }
}

async fn relay(State(relay): State<Arc<Relay>>, uri: Uri, headers: HeaderMap) -> Response {
    let is_key = |text: &str| {
        aws_lc_rs::constant_time::verify_slices_are_equal(text.trim().as_bytes(), relay.key.as_bytes())
            .is_ok()
    };
    if uri.query().is_some_and(is_key) {
        let cookie = format!("{}; HttpOnly; SameSite=Lax", relay.key);
        return ([(header::SET_COOKIE, cookie)], Redirect::to("/")).into_response();
    }
    let cookies = headers.get(header::COOKIE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    if !cookies.split(';').any(is_key) {
        return failure(StatusCode::FORBIDDEN, "open the whole address that `parvol dashboard` printed");
    }
    let path = uri.path_and_query().map_or("/", |path| path.as_str()).to_owned();
    match tokio::task::spawn_blocking(move || relay.managers.page(&path)).await {
        Ok(Ok(page)) => page.map(axum::body::Body::from),
        Ok(Err(error)) => failure(StatusCode::BAD_GATEWAY, error),
        Err(error) => failure(StatusCode::BAD_GATEWAY, error),
    }
}
