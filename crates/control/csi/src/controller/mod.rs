//! CSI's Controller service. It keeps no state: a volume's id is its name, and every call can be repeated.

mod create;
mod remnants;
mod settings;
mod snapshots;

use anyhow::Result;
use bpfman_csi::v1::controller_service_capability::{Rpc, Type, rpc};
use bpfman_csi::v1::validate_volume_capabilities_response::Confirmed;
use bpfman_csi::v1::*;

use crate::attacher::{await_fence, identity};
use crate::capability::Usage;
use crate::cluster::Cluster;
use crate::grpc::{Call, Code, Service, missing, require};
use crate::identity::DRIVER;
use crate::kubernetes::{Kubernetes, items};
use crate::locks::Locks;

const CAPABILITIES: [rpc::Type; 7] = [
    rpc::Type::CreateDeleteVolume,
    rpc::Type::PublishUnpublishVolume,
    rpc::Type::CreateDeleteSnapshot,
    rpc::Type::ListSnapshots,
    rpc::Type::CloneVolume,
    rpc::Type::ExpandVolume,
    rpc::Type::SingleNodeMultiWriter,
];

pub struct Controller {
    cluster: Cluster,
    kubernetes: Kubernetes,
    locks: Locks,
}

impl Service for Controller {
    fn handle(&self, call: &Call) -> Result<Vec<u8>> {
        match call.method {
            "Controller/ControllerGetCapabilities" => call.answer(|ControllerGetCapabilitiesRequest {}| {
                let wrap = |it: rpc::Type| ControllerServiceCapability {
                    r#type: Some(Type::Rpc(Rpc { r#type: it.into() })),
                };
                Ok(ControllerGetCapabilitiesResponse { capabilities: CAPABILITIES.map(wrap).into() })
            }),
            "Controller/CreateVolume" => call.answer(|it| self.create(&it)),
            "Controller/DeleteVolume" => call.answer(|it| self.delete(&it)),
            "Controller/ControllerPublishVolume" => call.answer(|it| self.publish(&it)),
            "Controller/ControllerUnpublishVolume" => call.answer(|it| self.unpublish(&it)),
            "Controller/ValidateVolumeCapabilities" => call.answer(|it| self.validate(it)),
            "Controller/ControllerExpandVolume" => call.answer(|it| self.expand(&it)),
            "Controller/CreateSnapshot" => call.answer(|it| self.create_snapshot(&it)),
            "Controller/DeleteSnapshot" => call.answer(|it| self.delete_snapshot(&it)),
            "Controller/ListSnapshots" => call.answer(|it| self.list_snapshots(&it)),
            _ => crate::identity::handle(call),
        }
    }
}

impl Controller {
    pub fn new(cluster: Cluster, kubernetes: Kubernetes) -> Self {
        Self { cluster, kubernetes, locks: Locks::default() }
    }

    fn delete(&self, request: &DeleteVolumeRequest) -> Result<DeleteVolumeResponse> {
        let name = &request.volume_id;
        require(&[("volume id", name)])?;
        let _lock = self.locks.take(name)?;
        match self.cluster.find(name)? {
            Some(volume) if volume.snapshots > 0 => remnants::keep(&self.cluster.managers, &volume)?,
            Some(volume) => self.cluster.managers.delete_exactly(name, volume.id, false)?,
            None => {}
        }
        self.collect_remnant(name)?;
        Ok(DeleteVolumeResponse {})
    }

    fn collect_remnant(&self, volume: &str) -> Result<()> {
        remnants::collect(&self.cluster.managers, volume, |name| {
            let all = self.kubernetes.get("/api/v1/persistentvolumes")?;
            let mut sources = items(&all["items"]).iter().map(|it| &it["spec"]["csi"]);
            Ok(sources.any(|it| it["driver"] == DRIVER && it["volumeHandle"] == name))
        })
    }

    /// Under Kubernetes the [attacher](crate::attacher) does this and the next.
    fn publish(&self, request: &ControllerPublishVolumeRequest) -> Result<ControllerPublishVolumeResponse> {
        let (name, node) = (&request.volume_id, &request.node_id);
        require(&[("volume id", name), ("node id", node)])?;
        Usage::of(request.volume_capability.as_ref())?;
        let volume = self.cluster.volume(name)?;
        if parvol_api::check_host_name(node).is_err()
            || self.kubernetes.get(&format!("/api/v1/nodes/{node}"))?.is_null()
        {
            return Err(Code::NotFound.because(format!("there is no Node {node}")));
        }
        self.cluster.managers.assign(name, identity(&volume), node)?;
        Ok(ControllerPublishVolumeResponse::default())
    }

    fn unpublish(
        &self,
        request: &ControllerUnpublishVolumeRequest,
    ) -> Result<ControllerUnpublishVolumeResponse> {
        require(&[("volume id", &request.volume_id)])?;
        if let Some(volume) = self.cluster.find(&request.volume_id)? {
            // With no node, it is about whichever has the volume.
            let node =
                volume.host.as_ref().filter(|_| request.node_id.is_empty()).unwrap_or(&request.node_id);
            await_fence(|| self.cluster.managers.unassign(&volume.name, identity(&volume), node, true))?;
        }
        Ok(ControllerUnpublishVolumeResponse {})
    }

    fn validate(
        &self,
        request: ValidateVolumeCapabilitiesRequest,
    ) -> Result<ValidateVolumeCapabilitiesResponse> {
        let ValidateVolumeCapabilitiesRequest { volume_id, volume_capabilities, .. } = request;
        require(&[("volume id", &volume_id)])?;
        volume_capabilities.first().ok_or_else(|| missing("volume capability"))?;
        self.cluster.volume(&volume_id)?;
        let refusal = volume_capabilities.iter().find_map(|it| Usage::of(Some(it)).err());
        Ok(ValidateVolumeCapabilitiesResponse {
            confirmed: refusal.is_none().then(|| Confirmed { volume_capabilities, ..Default::default() }),
            message: refusal.map(|it| it.to_string()).unwrap_or_default(),
        })
    }

    fn expand(&self, request: &ControllerExpandVolumeRequest) -> Result<ControllerExpandVolumeResponse> {
        let name = &request.volume_id;
        require(&[("volume id", name)])?;
        let range = request.capacity_range.as_ref().ok_or_else(|| missing("capacity"))?;
        let _lock = self.locks.take(name)?;
        let size = settings::size(range, self.cluster.volume(name)?.size)?;
        self.cluster.run(&["volume", "resize", name, &format!("--size={size}")])?;
        Ok(ControllerExpandVolumeResponse { capacity_bytes: size as i64, node_expansion_required: true })
    }
}
