//! Deletes the pods of a volume that nothing serves, so that their controller makes new ones.
//!
//! | The node | The volume's owner | What is done |
//! |---|---|---|
//! | Not ready | Silent | It is fenced, which outlasts its lease |
//! | Not ready | None | The pods are deleted without the kubelet, and the node is said not to use the volume |
//! | Ready | None | Pods that have started have lost their mount, and are deleted as usual |
//! | Ready | Silent | Nothing. Its pods are frozen until it is heard again, or the node's plugin finds it dead and detaches it |

use anyhow::Result;
use parvol_api::{GatewayState, VolumeSummary};
use serde_json::{Value, json};
use tracing::warn;

use super::{Attacher, Attachment, await_fence, identity};
use crate::identity::DRIVER;
use crate::kubernetes::{items, text};

pub fn is_unserved(volume: &VolumeSummary) -> bool {
    volume.owner.is_none() || volume.gateway == Some(GatewayState::Silent)
}

impl Attacher {
    pub(super) fn fail_over(&self, attachment: &Attachment, volume: &VolumeSummary) -> Result<()> {
        if !self.deletes_pods {
            return Ok(());
        }
        let (name, node_path) = (&volume.name, format!("/api/v1/nodes/{}", attachment.node()));
        let node = self.kubernetes.get(&node_path)?;
        let is_ready = items(&node["status"]["conditions"])
            .iter()
            .any(|it| it["type"] == "Ready" && it["status"] == "True");
        if volume.owner.is_some() {
            if is_ready {
                return Ok(());
            }
            warn!("{} is not ready, and its mount of {name} is silent; fencing that", attachment.node());
            // The manager refuses if any storage node still hears the mount.
            await_fence(|| self.managers.detach(name, identity(volume), false))?;
        }
        let claim = &self.kubernetes.get(&attachment.persistent_volume())?["spec"]["claimRef"];
        let pods_path = format!("/api/v1/namespaces/{}/pods", text(&claim["namespace"]));
        let pods = self
            .kubernetes
            .get(&format!("{pods_path}?fieldSelector=spec.nodeName%3D{}", attachment.node()))?;
        // A pod that has started since the pass began has its mount by now.
        if self.managers.volume(name)?.summary.owner.is_some() {
            return Ok(());
        }
        for pod in items(&pods["items"]).iter().filter(|pod| must_go(pod, text(&claim["name"]), is_ready)) {
            let metadata = &pod["metadata"];
            warn!(
                "deleting the pod {}/{}, since nothing serves {name}",
                text(&metadata["namespace"]),
                text(&metadata["name"])
            );
            let options = json!({ "preconditions": { "uid": metadata["uid"] }, "gracePeriodSeconds": (!is_ready).then_some(0) });
            self.kubernetes.delete(&format!("{pods_path}/{}", text(&metadata["name"])), options)?;
        }
        // Kubernetes would wait six minutes for the kubelet to say this.
        let (in_use, entry) =
            (items(&node["status"]["volumesInUse"]), format!("kubernetes.io/csi/{DRIVER}^{name}"));
        let others = Vec::from_iter(in_use.iter().filter(|it| **it != entry));
        if !is_ready && others.len() < in_use.len() {
            self.kubernetes.update(
                &format!("{node_path}/status"),
                &node,
                json!({ "status": { "volumesInUse": others } }),
            )?;
        }
        Ok(())
    }
}

/// Whether this pod is to be deleted, if the claim's volume has no owner.
fn must_go(pod: &Value, claim: &str, is_node_ready: bool) -> bool {
    let is_claim = |volume: &Value| {
        volume["persistentVolumeClaim"]["claimName"] == claim
            || !volume["ephemeral"].is_null()
                && format!("{}-{}", text(&pod["metadata"]["name"]), text(&volume["name"])) == claim
    };
    let status = &pod["status"];
    let mut containers =
        items(&status["initContainerStatuses"]).iter().chain(items(&status["containerStatuses"]));
    let has_started = containers.any(|it| !text(&it["containerID"]).is_empty());
    items(&pod["spec"]["volumes"]).iter().any(is_claim)
        && !["Succeeded", "Failed"].contains(&text(&status["phase"]))
        && (!is_node_ready || has_started && pod["metadata"]["deletionTimestamp"].is_null())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pod_that_has_lost_this_volume_is_deleted() {
        let pod = |volume: Value, status: Value| json!({ "metadata": { "name": "db" }, "spec": { "volumes": [volume] }, "status": status });
        let claim = || json!({ "persistentVolumeClaim": { "claimName": "db-data" } });
        let running = || json!({ "phase": "Running", "containerStatuses": [{ "containerID": "1" }] });
        let verdicts = |pod: Value| [true, false].map(|is_ready| must_go(&pod, "db-data", is_ready));

        assert_eq!(verdicts(pod(claim(), running())), [true, true]);
        assert_eq!(verdicts(pod(json!({ "name": "data", "ephemeral": {} }), running())), [true, true]);
        assert_eq!(verdicts(pod(json!({ "name": "data", "emptyDir": {} }), running())), [false, false]);
        assert_eq!(
            verdicts(pod(json!({ "persistentVolumeClaim": { "claimName": "other" } }), running())),
            [false, false]
        );
        assert_eq!(
            verdicts(pod(claim(), json!({ "phase": "Pending", "containerStatuses": [{}] }))),
            [false, true]
        );
        let initialising = json!({ "phase": "Pending", "initContainerStatuses": [{ "containerID": "1" }] });
        assert_eq!(verdicts(pod(claim(), initialising)), [true, true]);
        let finished = json!({ "phase": "Succeeded", "containerStatuses": [{ "containerID": "1" }] });
        assert_eq!(verdicts(pod(claim(), finished)), [false, false]);
        let mut stopping = pod(claim(), running());
        stopping["metadata"]["deletionTimestamp"] = "soon".into();
        assert_eq!(verdicts(stopping), [false, true]);
    }
}
