//! CSI's Identity service, which both sockets serve.

use anyhow::Result;
use bpfman_csi::v1::plugin_capability::{Service, Type, VolumeExpansion, service, volume_expansion};
use bpfman_csi::v1::*;

use crate::grpc::{Call, Code};

/// Every PersistentVolume stores it, so it must not change.
pub const DRIVER: &str = "parvol.csi";

/// Also refuses each call that no service has.
pub fn handle(call: &Call) -> Result<Vec<u8>> {
    match call.method {
        "Identity/GetPluginInfo" => call.answer(|GetPluginInfoRequest {}| {
            let vendor_version = env!("CARGO_PKG_VERSION").into();
            Ok(GetPluginInfoResponse { name: DRIVER.into(), vendor_version, ..Default::default() })
        }),
        "Identity/GetPluginCapabilities" => call.answer(|GetPluginCapabilitiesRequest {}| {
            let all = [
                Type::Service(Service { r#type: service::Type::ControllerService.into() }),
                Type::VolumeExpansion(VolumeExpansion { r#type: volume_expansion::Type::Online.into() }),
            ];
            Ok(GetPluginCapabilitiesResponse {
                capabilities: all.map(|it| PluginCapability { r#type: Some(it) }).into(),
            })
        }),
        "Identity/Probe" => call.answer(|ProbeRequest {}| Ok(ProbeResponse { ready: Some(true) })),
        other => Err(Code::Unimplemented.because(format!("this driver has no {other}"))),
    }
}
