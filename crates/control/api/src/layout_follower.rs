//! A gateway's side of following a layout: after the first, a manager sends only the chunks that have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use parvol_types::VolumeId;
use parvol_types::control::Layout;

use crate::remote::{CallError, Managers, garbled};
use crate::{Attachment, Edition, WatchCursor};

/// Turns one volume's editions into whole layouts.
#[derive(Debug)]
pub struct LayoutFollower {
    volume: VolumeId,
    seen: WatchCursor,
    last: Option<Attachment>,
}

impl LayoutFollower {
    /// For a caller that has seen no layout.
    pub fn new(volume: VolumeId) -> Self {
        Self { volume, seen: WatchCursor::default(), last: None }
    }

    /// Waits a while for news. The first call gets some at once.
    pub fn next(&mut self, managers: &Managers) -> Result<Option<&Attachment>, CallError> {
        let size = self.last.as_ref().map(|last| last.layout.size_bytes);
        let Some(Edition { tag, mut attachment, changed }) =
            managers.edition(self.volume, self.seen, size)?
        else {
            return Ok(None);
        };
        // If the changes do not fit, the next call asks for the whole.
        let last = self.last.take();
        if let Some(changed) = changed {
            let last = last.ok_or_else(garbled)?;
            complete(&mut attachment.layout, &changed, last.layout).ok_or_else(garbled)?;
            if changed.is_empty() || last.reserve_bytes < attachment.reserve_bytes {
                attachment.reserve_bytes = last.reserve_bytes;
            }
        }
        self.seen = tag;
        Ok(Some(self.last.insert(attachment)))
    }
}

/// Fills in a layout that describes only the `changed` chunks.
fn complete(layout: &mut Layout, changed: &[u32], last: Layout) -> Option<()> {
    let mut replacements = mem::replace(&mut layout.chunks, last.chunks).into_iter();
    for &index in changed {
        *layout.chunks.get_mut(index as usize)? = replacements.next()?;
    }
    let addresses = BTreeMap::from_iter(last.nodes.iter().chain(&layout.nodes).map(|it| (it.node, *it)));
    let named = BTreeSet::from_iter(layout.chunks.iter().flatten());
    layout.nodes = named.into_iter().map(|node| addresses.get(node).copied()).collect::<Option<_>>()?;
    layout.floors.extend(last.floors.into_iter().filter(|(index, _)| !changed.contains(index)));
    layout.floors.sort();
    layout.watermarks = layout.watermarks.take().or(last.watermarks);
    let positions = BTreeMap::from_iter(last.positions.iter().chain(&layout.positions).map(|it| (it.0, *it)));
    layout.positions = layout.nodes.iter().filter_map(|it| positions.get(&it.node).copied()).collect();
    Some(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn layout(chunks: &[[u16; 3]]) -> Layout {
        let nodes = BTreeSet::from_iter(chunks.iter().flatten());
        let nodes = Vec::from_iter(
            nodes.iter().map(|id| json!({ "node": id, "address": format!("127.0.0.1:{id}") })),
        );
        let (cluster, floors) = (parvol_types::ClusterId(1), [(); 0]);
        let layout = json!({
            "cluster": cluster, "volume": 1, "size_bytes": 2, "chunk_bytes": 1,
            "chunks": chunks, "nodes": nodes, "floors": floors, "level": 1,
        });
        serde_json::from_value(layout).unwrap()
    }

    #[test]
    fn a_move_adds_the_new_node_and_drops_the_old() {
        let mut changes = layout(&[[2, 3, 5]]);
        complete(&mut changes, &[1], layout(&[[1, 2, 3], [2, 3, 4]])).unwrap();
        assert_eq!(changes, layout(&[[1, 2, 3], [2, 3, 5]]));
    }

    #[test]
    fn changes_that_do_not_fit_are_refused() {
        assert_eq!(complete(&mut layout(&[[2, 3, 5]]), &[1], layout(&[[1, 2, 3]])), None);
        assert_eq!(complete(&mut layout(&[]), &[0], layout(&[[1, 2, 3]])), None);
    }
}
