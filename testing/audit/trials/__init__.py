"""Each trial is a plan for a cluster, and the faults that strike it under the heavy load."""

from cluster import Plan

from . import clients, clones, crashes, full, metadata, moves, partial, pauses, security, vouching

# The longest come first.
TRIALS = {
    "mixed": (Plan(nodes=5, repair_wait="12s"), partial.amid_operations),
    "quick-moves": (Plan(nodes=5), moves.quick_moves),
    "crashes": (Plan(nodes=5, capacity_mib=384, longest=True, tcp=False), crashes.outages),
    "tls": (Plan(nodes=4, tls=True, etcd=True), security.tls),
    "losses": (Plan(nodes=4, repair_wait="8s"), crashes.losses),
    "hung-disks": (Plan(), partial.hung_disks),
    "bad-links": (Plan(), partial.bad_links),
    "slow-disks": (Plan(nodes=4, repair_wait="5s"), partial.slow_disks),
    "long-cuts": (Plan(tls=True), partial.long_cuts),
    "useless-disk": (Plan(nodes=4, repair_wait="5s"), partial.useless_disk),
    "useless-link": (Plan(nodes=4, repair_wait="5s", tls=True), partial.useless_link),
    "cut-moves": (Plan(nodes=4, chunks=24), partial.cut_during_moves),
    "clients-tcp": (Plan(), clients.misbehave),
    "clients-unix": (Plan(tcp=False), clients.misbehave),
    "hot-rebuilds": (Plan(nodes=4, repair_wait="3s"), moves.hot_rebuilds),
    "moves-health": (Plan(nodes=5, chunks=16), moves.health_of_moves),
    "pauses-tcp": (Plan(), pauses.paused_gateway),
    "pauses-unix": (Plan(tcp=False), pauses.paused_gateway),
    "clones": (Plan(), clones.clones),
    "old-disks": (Plan(), crashes.old_disks),
    "old-metadata": (Plan(), vouching.restored_metadata),
    "second-faults": (Plan(loses_cache=True), vouching.second_faults),
    "lost-machines": (Plan(nodes=4), vouching.lost_machines),
    "power": (Plan(loses_cache=True), crashes.power_cuts),
    "full-cluster": (Plan(capacity_mib=160), full.whole_cluster),
    "full-node": (Plan(nodes=4, capacity_mib=512), full.one_node),
    "full-third": (Plan(capacity_mib=512), full.one_of_three),
    "metadata-file": (Plan(nodes=4), metadata.mishaps),
    "metadata-etcd": (Plan(nodes=4, tls=True, etcd=True), metadata.mishaps),
    "mass-failover": (Plan(chunks=400, capacity_mib=512), crashes.mass_failover),
    "slow-elections": (Plan(), partial.slow_elections),
    "bad-input": (Plan(), security.bad_input),
}
