use parvol_types::timing::{OVERDUE, TICK};

use super::*;

/// How often a node pings each of the others in the second second, if it sends each a message every tick.
fn pings_on_busy_links(own: u32, nodes: u32, needs_news: bool) -> BTreeMap<u32, u32> {
    let address = SocketAddr::from(([127, 0, 0, 1], 7200));
    let others = (1..=nodes).filter(|&id| id != own).map(|id| NodeAddress { node: NodeId(id), address });
    let (mut table, mut pings) = (PeerTable::new(NodeId(own)), BTreeMap::new());
    table.configure(&Vec::from_iter(others), Time::default());
    for tick in 0..2_000 {
        let now = Time::default() + TICK * tick;
        for peer in table.iter_mut() {
            peer.pings.note_message(needs_news, now);
            if peer.due(OVERDUE) <= now {
                peer.on_ping_sent(now);
                peer.pings.on_pong(false, now);
                *pings.entry(peer.id.0).or_default() += u32::from(tick >= 1_000);
            }
        }
    }
    pings
}

#[test]
fn of_many_busy_links_only_those_to_six_neighbours_are_pinged_on_every_beat() {
    let pings = pings_on_busy_links(2, 30, false);
    assert_eq!(pings.len(), 29);
    for (peer, count) in pings {
        assert_eq!(count, if [29, 30, 1, 3, 4, 5].contains(&peer) { 40 } else { 10 }, "pings to {peer}");
    }
}

#[test]
fn any_link_is_pinged_on_every_beat_in_a_small_cluster_or_while_a_leader_is_missed() {
    assert_eq!(Vec::from_iter(pings_on_busy_links(7, 7, false).into_values()), [40; 6]);
    assert_eq!(Vec::from_iter(pings_on_busy_links(2, 30, true).into_values()), [40; 29]);
}
