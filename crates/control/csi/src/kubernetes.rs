//! Kubernetes' API, as the pod's service account.

use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use http::{Method, StatusCode};
use reqwest::{Certificate, Client};
use serde_json::Value;
use tokio::runtime::Handle;

const ACCOUNT: &str = "/var/run/secrets/kubernetes.io/serviceaccount";
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Kubernetes {
    client: Client,
    address: String,
    runtime: Handle,
}

impl Kubernetes {
    pub fn new(runtime: &Handle) -> Result<Self> {
        let host = env::var("KUBERNETES_SERVICE_HOST").context("the controller must run in a pod")?;
        let host = if host.contains(':') { format!("[{host}]") } else { host };
        let authorities = Certificate::from_pem_bundle(&fs::read(format!("{ACCOUNT}/ca.crt"))?)?;
        let client = Client::builder()
            .user_agent("parvol-csi")
            .no_proxy()
            .timeout(TIMEOUT)
            .tls_certs_only(authorities);
        let address = format!("https://{host}:{}", env::var("KUBERNETES_SERVICE_PORT")?);
        Ok(Self { client: client.build()?, address, runtime: runtime.clone() })
    }

    /// Null if there is no such object.
    pub fn get(&self, path: &str) -> Result<Value> {
        self.call(Method::GET, path, "application/json", None)
    }

    /// A merge patch, which fails if the object has changed since it was `seen`. Gives the new object.
    pub fn update(&self, path: &str, seen: &Value, mut patch: Value) -> Result<Value> {
        patch["metadata"]["resourceVersion"] = seen["metadata"]["resourceVersion"].clone();
        self.call(Method::PATCH, path, "application/merge-patch+json", Some(patch))
    }

    pub fn delete(&self, path: &str, options: Value) -> Result<()> {
        self.call(Method::DELETE, path, "application/json", Some(options)).map(drop)
    }

    fn call(&self, method: Method, path: &str, kind: &str, body: Option<Value>) -> Result<Value> {
        // The kubelet replaces the token now and then.
        let token = fs::read_to_string(format!("{ACCOUNT}/token"))?;
        let request =
            self.client.request(method, format!("{}{path}", self.address)).bearer_auth(token.trim());
        let request =
            request.header("content-type", kind).body(body.map(|it| it.to_string()).unwrap_or_default());
        let (status, answer) = self.runtime.block_on(async {
            let response = request.send().await?;
            anyhow::Ok((response.status(), serde_json::from_slice::<Value>(&response.bytes().await?)?))
        })?;
        if status == StatusCode::NOT_FOUND {
            return Ok(Value::Null);
        }
        ensure!(status.is_success(), "Kubernetes answered {status}: {}", text(&answer["message"]));
        Ok(answer)
    }
}

/// Empty unless it is a string.
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

/// Empty unless it is a list.
pub fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}
