//! The audit log in the store: its bound, and requests that arrive twice.

use std::sync::Arc;

use parvol_api::AuditQuery;
use parvol_manager::metadata::{Embedded, MetadataStore};
use parvol_testbed::memory_dir;
use parvol_types::limits::AUDIT_EVENTS_PER_KIND;

use crate::{create, reach, start, takeover};

#[test]
fn a_flood_of_one_kind_is_bounded_and_pushes_out_no_other() {
    let dir = memory_dir("metadata").unwrap();
    let store = Arc::new(Embedded::open(&dir.path().join("metadata")).unwrap());
    let (server, address) = start(store.clone());
    let managers = reach(&[&address]);
    create(&managers, "db", 1).unwrap();
    (1..AUDIT_EVENTS_PER_KIND + 20).for_each(|token| _ = managers.attach("db", &takeover(token)).unwrap());
    let before = managers.events(&AuditQuery::default()).unwrap();
    assert_eq!((before.len() as u64, &*before[0].kind), (AUDIT_EVENTS_PER_KIND + 1, "create"));
    assert_eq!(store.scan("state/event/").unwrap().len(), before.len());

    drop(server);
    let (_server, address) = start(store);
    let managers = reach(&[&address]);
    assert!(managers.events(&AuditQuery::default()).unwrap() == before);
    crate::hear_from_nodes(&managers);
    crate::reconcile_as_nodes(&managers);
    for _repeat in 0..2 {
        managers.attach("db", &takeover(u64::MAX)).unwrap();
    }
    let after = managers.events(&AuditQuery::default()).unwrap();
    assert!(
        after.len() == before.len() && after[1..after.len() - 1] == before[2..],
        "the oldest takeover goes"
    );
}
