//! From a server's configuration to what each of its nodes needs. Nothing here touches a disk.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parvol_api::Location;
use parvol_api::remote::Managers;
use parvol_api::server_link::ServerLink;
use parvol_tls::{Credential, Revocations, Role};
use parvol_types::ServerId;

use super::preflight::Checks;
use super::retirement::RetiredDisks;
use crate::cli::Global;
use crate::config::{self, DiskConfig, ServerConfig};
use crate::{process, security};

/// What a server's nodes have in common. It is fixed at the start, so that they never differ in host or rack.
pub struct Shared {
    pub id: ServerId,
    pub config: ServerConfig,
    pub retired: RetiredDisks,
    pub checks: Checks,
    pub revocations: Revocations,
    pub link: Arc<ServerLink>,
    host: String,
}

impl Shared {
    pub fn new(config: &ServerConfig, retired: RetiredDisks) -> Arc<Self> {
        Arc::new(Self {
            id: ServerId(rand::random()),
            config: config.fixed_keys(),
            retired,
            checks: Checks::default(),
            revocations: Revocations::default(),
            link: ServerLink::new(),
            host: config.host.clone().unwrap_or_else(process::host_name),
        })
    }
}

/// All that one node needs to run.
#[derive(Clone)]
pub struct NodePlan {
    pub shared: Arc<Shared>,
    pub disk: DiskConfig,
    pub location: Location,
    pub credential: Option<Credential>,
    pub managers: Managers,
    /// Whether to start on a disk that was refused as a duplicate.
    pub replace: bool,
}

impl NodePlan {
    /// One for each disk of `config`. A mistake in any of them fails all.
    pub fn all(
        global: &Global,
        shared: &Arc<Shared>,
        config: &ServerConfig,
        base: &Path,
    ) -> Result<Vec<Self>> {
        let disks = config.disks(base)?;
        let credential = security::load_with(base, config.credential.as_deref(), shared.revocations.clone())?;
        let role = Role::Node(disks.iter().map(|disk| disk.id).collect());
        let plan = |disk: DiskConfig| {
            let narrow = |credential: &Credential| {
                credential.acting_as(disk.id).with_context(|| {
                    format!(
                        "the credential was not issued for node {}; make one with `parvol tls issue {role}`",
                        disk.id
                    )
                })
            };
            let credential = credential.as_ref().map(narrow).transpose()?;
            global.check_exposure(disk.listen, credential.as_ref())?;
            let location = Location {
                address: config::advertised(disk.listen, disk.advertise)?,
                host: shared.host.clone(),
                rack: shared.config.rack.clone(),
            };
            let managers = config::managers(shared.config.managers.clone(), credential.clone())?;
            Ok(Self { shared: shared.clone(), disk, location, credential, managers, replace: false })
        };
        disks.into_iter().map(plan).collect()
    }
}
