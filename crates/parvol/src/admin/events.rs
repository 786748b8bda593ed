//! `parvol events`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use parvol_api::{AuditEvent, AuditQuery};

use super::Admin;
use crate::cli::Events;
use crate::output::{date, list, report, table};

impl Admin {
    pub fn events(&self, options: &Events) -> Result<()> {
        let Events { kind, subject, after, limit } = options;
        let limit = Some(*limit).filter(|&limit| limit > 0);
        let query = AuditQuery { kind: kind.clone(), subject: subject.clone(), after: *after, limit };
        report(self.json, &self.managers.events(&query)?, |events| {
            let row = |event: &AuditEvent| {
                let AuditEvent { id, unix_millis, by, credential, kind, subject, detail } = event.clone();
                let time = date(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_millis));
                [id.to_string(), time, by, list(credential), kind, subject, detail]
            };
            table(["ID", "TIME", "BY", "CREDENTIAL", "KIND", "SUBJECT", "DETAIL"], events.iter().map(row))
        })
    }
}
