//! Headless Chromium, driven through WebDriver.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::clients::program;
use crate::harness::{Process, free_port, wait_until};

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                     --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1440,1200";

pub fn http() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

pub struct Browser {
    session: String,
    _driver: Process,
    _profile: TempDir,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        let (profile, port) = (TempDir::new().unwrap(), free_port());
        let driver =
            Process::spawn(&mut program(&format!("chromedriver --port={port}")), profile.path().join("log"));
        let base = format!("http://127.0.0.1:{port}");
        wait_until("chromedriver listens", || http().get(format!("{base}/status")).call().is_ok());
        let mut flags: Vec<_> = FLAGS.split_whitespace().map(String::from).collect();
        flags.push(format!("--user-data-dir={}", profile.path().join("profile").display()));
        // Chromium refuses to start as root with its sandbox.
        flags.extend(rustix::process::geteuid().is_root().then(|| "--no-sandbox".into()));
        let wants =
            json!({ "goog:chromeOptions": { "args": flags }, "goog:loggingPrefs": { "browser": "ALL" } });
        let session = post(&format!("{base}/session"), &json!({ "capabilities": { "alwaysMatch": wants } }));
        let session = format!("{base}/session/{}", session["sessionId"].as_str().unwrap());
        let browser = Self { session, _driver: driver, _profile: profile };
        // Chromium's own start page may have logged something, and reading the log empties it.
        browser.ask("url", &json!({ "url": "about:blank" }));
        browser.ask("se/log", &json!({ "type": "browser" }));
        browser.ask("url", &json!({ "url": url }));
        browser
    }

    fn ask(&self, command: &str, body: &Value) -> Value {
        post(&format!("{}/{command}", self.session), body)
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        self.ask("execute/sync", &json!({ "script": format!("return {expression}"), "args": [] }))
    }

    pub fn count(&self, selector: &str) -> u64 {
        self.evaluate(&format!("document.querySelectorAll('{selector}').length")).as_u64().unwrap()
    }

    /// What a person would read there.
    pub fn text(&self, selector: &str) -> String {
        let text = self.evaluate(&format!("document.querySelector('{selector}')?.innerText"));
        text.as_str().unwrap_or_default().to_owned()
    }

    #[track_caller]
    pub fn wait_for(&self, selector: &str, text: &str) {
        wait_until(&format!("{selector} says {text:?}"), || self.text(selector).contains(text));
    }

    pub fn click(&self, selector: &str) {
        self.ask(&format!("{}/click", self.element(selector)), &json!({}));
    }

    pub fn type_into(&self, selector: &str, text: &str) {
        self.ask(&format!("{}/value", self.element(selector)), &json!({ "text": text }));
    }

    fn element(&self, selector: &str) -> String {
        let found = self.ask("element", &json!({ "using": "css selector", "value": selector }));
        format!("element/{}", found.as_object().unwrap().values().next().unwrap().as_str().unwrap())
    }

    /// Checks that nothing has thrown, been blocked or spilt over the side, and leaves a picture in `target/tmp`.
    #[track_caller]
    pub fn inspect(&self, picture: &str) {
        let shot = self.ask("goog/cdp/execute", &json!({ "cmd": "Page.captureScreenshot", "params": {} }));
        let png = BASE64_STANDARD.decode(shot["data"].as_str().unwrap()).unwrap();
        std::fs::write(Path::new(env!("CARGO_TARGET_TMPDIR")).join(picture), png).unwrap();
        assert_eq!(self.ask("se/log", &json!({ "type": "browser" })), json!([]));
        assert_eq!(self.evaluate("document.documentElement.scrollWidth <= innerWidth"), true);
        let text = self.text("body");
        assert!(!["NaN", "undefined", "null"].iter().any(|wrong| text.contains(wrong)), "{text}");
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let script = json!({ "script": "return document.body.innerText", "args": [] }).to_string();
            let page = http().post(format!("{}/execute/sync", self.session)).send(script);
            eprintln!("--- the page\n{:?}", page.and_then(|page| page.into_body().read_to_string()));
        }
        http().delete(&self.session).call().ok();
    }
}

#[track_caller]
fn post(url: &str, body: &Value) -> Value {
    let mut response = http().post(url).send(body.to_string()).unwrap();
    let text = response.body_mut().read_to_string().unwrap();
    assert!(response.status().is_success(), "{url}: {text}");
    serde_json::from_str::<Value>(&text).unwrap()["value"].take()
}
