//! Checks the environment variables for S3, and makes a client of them. The library panics on some bad values.

use std::collections::HashMap;
use std::fs;
use std::time::Duration;

use http::Uri;
use object_store::ClientConfigKey as Client;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum};
use reqwest::{Certificate, NoProxy, Proxy};
use url::Url;

use super::transport::{Options, Transport, is_loopback, is_plain};
use crate::Error;

/// For one object. Sixteen packs at once then need 2 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// How to reach S3.
#[derive(Clone, Default)]
pub struct S3Settings {
    /// Environment variables. Those of AWS's own tools count, such as `AWS_ACCESS_KEY_ID` and `AWS_ENDPOINT_URL`.
    pub variables: Vec<(String, String)>,
    /// Whether to ask this machine's metadata service, or its container's, if the variables hold no keys.
    pub may_use_instance_credentials: bool,
}

impl S3Settings {
    /// Calls no server.
    pub(super) fn connect(&self, bucket: &str) -> Result<AmazonS3, Error> {
        let variables = Variables::check(&self.variables)?;
        // Without keys, the library would ask the metadata service's address by itself.
        let has_keys =
            [Key::AccessKeyId, Key::SecretAccessKey].iter().all(|key| variables.0.contains_key(key));
        if !has_keys && !self.may_use_instance_credentials {
            let advice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give --instance-credentials to use this machine's role";
            return Err(Error::Invalid(format!("there are no credentials for S3; {advice}")));
        }
        let mut options = variables.transport_options()?;
        options.authorities.extend(self.bundled_authorities()?);
        if let Some((_, endpoint)) = variables.0.get(&Key::S3Endpoint).or(variables.0.get(&Key::Endpoint))
            && endpoint.parse().is_ok_and(|uri| is_plain(&uri) && !is_loopback(&uri) && !options.allows_http)
        {
            return Err(Error::Invalid(format!(
                "{endpoint} would get the data unencrypted; use https://, or set AWS_ALLOW_HTTP=true"
            )));
        }
        let transport = Transport::new(&options).map_err(|error| {
            let cause = std::error::Error::source(&error).unwrap_or(&error);
            Error::Invalid(format!("cannot set up HTTPS: {cause}"))
        })?;
        let bare = AmazonS3Builder::new().with_bucket_name(bucket).with_http_connector(transport);
        let mut builder = bare.clone();
        if self.sends_checksums()? {
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        for (&key, &(name, value)) in &variables.0 {
            // The library's errors name no variable, so it is given each by itself first.
            let alone =
                bare.clone().with_access_key_id("-").with_secret_access_key("-").with_config(key, value);
            alone.build().map_err(|error| Error::Invalid(format!("{name} cannot be used: {error}")))?;
            builder = builder.with_config(key, value);
        }
        builder.build().map_err(|error| Error::Invalid(error.to_string()))
    }

    /// A bucket with Object Lock refuses an upload without one, and some servers that only resemble S3 refuse one with.
    fn sends_checksums(&self) -> Result<bool, Error> {
        const NAME: &str = "AWS_REQUEST_CHECKSUM_CALCULATION";
        match self.variables.iter().find(|it| it.0 == NAME).map(|it| it.1.to_ascii_lowercase()).as_deref() {
            None | Some("" | "when_supported") => Ok(true),
            Some("when_required") => Ok(false),
            Some(_) => Err(Error::Invalid(format!("{NAME} must be when_supported or when_required"))),
        }
    }

    /// Those in the file that `AWS_CA_BUNDLE` names.
    fn bundled_authorities(&self) -> Result<Vec<Certificate>, Error> {
        let bundle = self.variables.iter().find(|(name, path)| name == "AWS_CA_BUNDLE" && !path.is_empty());
        let Some((name, path)) = bundle else { return Ok(Vec::new()) };
        let pem = fs::read(path)
            .map_err(|error| Error::Invalid(format!("cannot read {path}, which {name} names: {error}")))?;
        certificates(&pem)
            .ok_or_else(|| Error::Invalid(format!("{path}, which {name} names, holds no PEM certificate")))
    }
}

fn certificates(pem: &[u8]) -> Option<Vec<Certificate>> {
    Certificate::from_pem_bundle(pem).ok().filter(|it| !it.is_empty())
}

/// The name and the value of each variable that is set and has a meaning.
struct Variables<'a>(HashMap<Key, (&'a str, &'a str)>);

impl<'a> Variables<'a> {
    /// An error never shows the value, which may be a secret.
    fn check(all: &'a [(String, String)]) -> Result<Self, Error> {
        let mut known = HashMap::new();
        for (name, value) in all.iter().filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty())
        {
            let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
            if let Some(flaw) = flaw(key, value) {
                return Err(Error::Invalid(format!("{name} {flaw}")));
            }
            known.insert(key, (&**name, &**value));
        }
        Ok(Self(known))
    }

    fn parse<T>(
        &self,
        key: Client,
        kind: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let parse =
            |&(name, value)| parse(value).ok_or_else(|| Error::Invalid(format!("{name} must be {kind}")));
        self.0.get(&Key::Client(key)).map(parse).transpose()
    }

    fn transport_options(&self) -> Result<Options, Error> {
        let flag = |key| {
            self.parse(key, "true or false", |value| match &*value.to_ascii_lowercase() {
                "1" | "true" | "on" | "yes" | "y" => Some(true),
                "0" | "false" | "off" | "no" | "n" => Some(false),
                _ => None,
            })
        };
        let time = |key| self.parse(key, "a time, such as 30s", |it| humantime::parse_duration(it).ok());
        let excluded = self.parse(Client::ProxyExcludes, "a list of hosts", NoProxy::from_string)?;
        let proxy = self.parse(Client::ProxyUrl, "a URL", |it| Proxy::all(it).ok())?;
        Ok(Options {
            allows_http: flag(Client::AllowHttp)?.unwrap_or(false),
            allows_invalid_certificates: flag(Client::AllowInvalidCertificates)?.unwrap_or(false),
            timeout: time(Client::Timeout)?.unwrap_or(REQUEST_TIMEOUT),
            connect_timeout: time(Client::ConnectTimeout)?.unwrap_or(CONNECT_TIMEOUT),
            proxy: proxy.map(|proxy| proxy.no_proxy(excluded)),
            authorities: self
                .parse(Client::ProxyCaCertificate, "a PEM certificate", |pem| certificates(pem.as_bytes()))?
                .unwrap_or_default(),
        })
    }
}

/// Why a value cannot go where it is meant for, in a header or a URL.
fn flaw(key: Key, value: &str) -> Option<&'static str> {
    let is_garbled = |it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER;
    match key {
        Key::Client(Client::ProxyCaCertificate) => None,
        _ if value.contains(is_garbled) => {
            Some("holds a line break or another character that cannot be printed")
        }
        _ if value.trim() != value => Some("begins or ends with a space"),
        Key::ContainerAuthorizationTokenFile
            if fs::read_to_string(value).is_ok_and(|it| it.contains(is_garbled)) =>
        {
            Some("names a file that holds a line break or another character that cannot be printed")
        }
        // These are never sent.
        Key::SecretAccessKey | Key::WebIdentityTokenFile | Key::ContainerAuthorizationTokenFile => None,
        _ if !value.is_ascii() => Some("holds a character that is not ASCII, such as a typographic quote"),
        Key::Region | Key::DefaultRegion => {
            (!fits_host_name(value)).then_some("must be a region, such as us-east-1")
        }
        Key::StsEndpoint => {
            endpoint(value).is_none_or(|uri| is_plain(&uri)).then_some("must be an https:// URL")
        }
        Key::Endpoint | Key::S3Endpoint | Key::MetadataEndpoint | Key::ContainerCredentialsFullUri => {
            endpoint(value).is_none().then_some("must begin with https:// or http://, and be a valid URL")
        }
        Key::ContainerCredentialsRelativeUri => {
            (!value.starts_with('/') || value.parse::<Uri>().is_err()).then_some("must be the path of a URL")
        }
        _ => None,
    }
}

/// A request goes through both parsers, and each accepts some text that the other refuses.
fn endpoint(value: &str) -> Option<Uri> {
    Url::parse(value).ok().filter(|url| url.fragment().is_none())?;
    value.parse().ok().filter(|uri: &Uri| matches!(uri.scheme_str(), Some("http" | "https")))
}

/// A bucket or a region may become part of one.
pub(super) fn fits_host_name(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it))
        && endpoint(&format!("https://{text}.example")).is_some()
}
