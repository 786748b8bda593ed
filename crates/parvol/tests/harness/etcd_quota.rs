//! Takes an etcd to its quota, and out of it.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::{Etcd, wait_until};

fn post(etcd: &Etcd, path: &str, body: &Value) -> Option<Value> {
    let request = ureq::post(format!("{}/v3/{path}", etcd.urls())).config().proxy(None).build();
    serde_json::from_slice(&request.send(body.to_string()).ok()?.body_mut().read_to_vec().ok()?).ok()
}

pub fn fill(etcd: &Etcd) {
    let ballast = json!({ "key": "b3RoZXI=", "value": BASE64_STANDARD.encode([0; 500_000]) });
    wait_until("etcd is full", || post(etcd, "kv/put", &ballast).is_none());
}

pub fn raise_quota(etcd: &mut Etcd) {
    etcd.kill(0);
    etcd.flags.clear();
    etcd.restart(0);
    wait_until("its alarm is off", || {
        let Some(found) = post(etcd, "maintenance/alarm", &json!({})) else { return false };
        let member = &found["alarms"][0]["memberID"];
        let disarm = json!({ "action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": member });
        post(etcd, "maintenance/alarm", &disarm).is_some()
    });
}
