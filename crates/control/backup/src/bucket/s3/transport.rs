//! Sends the library's requests, and passes on only answers that are S3's answers to them.
//!
//! It follows no redirect: a `PUT` would become a `GET` of some page, whose success would count as the upload's.

use std::net::IpAddr;
use std::time::Duration;

use http::{Method, StatusCode, Uri};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::{Certificate, Client, Proxy, redirect};

use super::page::Page;

pub(super) struct Options {
    pub allows_http: bool,
    pub allows_invalid_certificates: bool,
    pub timeout: Duration,
    pub connect_timeout: Duration,
    /// Takes the place of those that `https_proxy` and its like name.
    pub proxy: Option<Proxy>,
    /// Trusted beside the system's.
    pub authorities: Vec<Certificate>,
}

#[derive(Clone, Debug)]
pub(super) struct Transport {
    direct: Client,
    /// Uses a proxy, if one is set.
    proxied: Client,
    allows_http: bool,
}

impl Transport {
    pub fn new(options: &Options) -> reqwest::Result<Self> {
        let builder = || {
            Client::builder()
                .user_agent("parvol")
                .http1_only()
                .redirect(redirect::Policy::none())
                .timeout(options.timeout)
                .connect_timeout(options.connect_timeout)
                .tls_certs_merge(options.authorities.clone())
                .danger_accept_invalid_certs(options.allows_invalid_certificates)
        };
        let proxied = options.proxy.clone().map_or_else(builder, |proxy| builder().proxy(proxy)).build()?;
        Ok(Self { direct: builder().no_proxy().build()?, proxied, allows_http: options.allows_http })
    }
}

pub(super) fn is_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

pub(super) fn is_plain(uri: &Uri) -> bool {
    uri.scheme_str() != Some("https")
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (uri, is_get) = (request.uri(), request.method() == Method::GET);
        let is_listing = uri.query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
        // A proxy must not get what was allowed to be plain only because it stays on this machine or its link.
        let is_direct = is_loopback(uri) || is_plain(uri) && !self.allows_http;
        let response = if is_direct { &self.direct } else { &self.proxied }.call(request).await?;
        let status = response.status();
        let refuse = |what: &str| {
            let reason =
                format!("the server answered {status} {what}; check AWS_ENDPOINT_URL and AWS_REGION");
            HttpError::new(HttpErrorKind::Decode, std::io::Error::other(reason))
        };
        let (mut head, body) = response.into_parts();
        let body = if status.is_redirection() && status != StatusCode::NOT_MODIFIED {
            return Err(refuse("and no redirect is followed"));
        } else if is_listing && status.is_success() {
            let page = Page::parse(&body.bytes().await?);
            head.extensions.insert(page.ok_or_else(|| refuse("with something other than a listing"))?);
            String::from("<ListBucketResult/>").into()
        } else if status == StatusCode::NOT_FOUND {
            // Only S3's own word means that an object is absent. A reverse proxy without its server says 404 too.
            let body = body.bytes().await?;
            let code = if is_get && !is_listing { "<Code>NoSuchKey<" } else { "<Code>" };
            if !String::from_utf8_lossy(&body).contains(code) {
                return Err(refuse("without saying that the object is absent"));
            }
            body.into()
        } else {
            body
        };
        Ok(HttpResponse::from_parts(head, body))
    }
}
