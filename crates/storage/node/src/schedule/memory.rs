//! The memory that reads in flight will return, and that requests hold while they wait.

use std::collections::BTreeMap;

use parvol_types::limits::{NODE_HELD_BYTES, TENANT_HELD_BYTES};

use super::Tenant;

#[derive(Default)]
pub(crate) struct HeldMemory {
    bytes: u64,
    by_tenant: BTreeMap<Tenant, u64>,
}

impl HeldMemory {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn hold(&mut self, tenant: Tenant, bytes: u64) {
        self.bytes += bytes;
        *self.by_tenant.entry(tenant).or_default() += bytes;
    }

    pub fn release(&mut self, tenant: Tenant, bytes: u64) {
        self.bytes -= bytes;
        *self.by_tenant.entry(tenant).or_default() -= bytes;
    }

    /// Whether a tenant may hold more, for a purpose that the node allows this much for. One that holds little still may,
    /// so that another cannot shut it out.
    pub fn has_room(&self, tenant: Tenant, limit_bytes: u64) -> bool {
        self.bytes < limit_bytes
            || self.bytes < NODE_HELD_BYTES / 2 * 3
                && self.by_tenant.get(&tenant).is_none_or(|&bytes| bytes < TENANT_HELD_BYTES)
    }

    pub(super) fn forget_idle(&mut self) {
        self.by_tenant.retain(|_, bytes| *bytes > 0);
    }
}
