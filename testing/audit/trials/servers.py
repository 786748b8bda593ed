"""Servers with several disks, of which one disk or all fail."""

import asyncio
import signal

from disk import HUNG

from .crashes import storm


async def several_disks(t):
    c = t.cluster
    servers = c.ids[:: t.plan.disks_per_server]

    async def settle():
        await t.settle("P75")
        replicas = [set(chunk["in_sync"]) for chunk in await t.placement() if not chunk["leaving"]]
        apart = all(len(nodes.intersection(c.disks_of(server))) <= 1 for nodes in replicas for server in servers)
        t.judge("P37 P75", "no server has two replicas of a chunk", replicas and apart, replicas)

    async def busiest():
        node = await t.busiest_leader()
        server = next(server for server in servers if node in c.disks_of(server))
        return node, server, [other for other in c.disks_of(server) if other != node]

    await storm(t, servers, 8)
    await settle()

    node, server, others = await busiest()
    c.disks[node].limit(reads=HUNG, writes=HUNG, cgroup=c.disks[server].cgroup)
    await t.serving("P53 P75", f"while disk {node} hangs", 8)
    await t.nodes_are("P75", "failing", [node])
    await t.nodes_are("P75", "up", others)
    c.disks[node].limit(cgroup=c.disks[server].cgroup)
    await settle()

    node, server, others = await busiest()
    c.disks[node].fail()
    await t.serving("P75", f"while disk {node} has failed for good", 5)
    await t.nodes_are("P29 P75", "down", [node])
    await t.nodes_are("P75", "up", others)
    await t.rebuilt_without("P36 P75", node)
    await asyncio.to_thread(c.disks[node].replace)
    c.nodes[server].send(signal.SIGHUP)
    await t.nodes_are("P75", "up", c.ids)
    await settle()

    _, server, _ = await busiest()
    await t.does("P75", "node", "ok-to-stop", "--host", f"host-{server}")
    await c.nodes[server].stop()
    await t.serving("P75", f"while server {server} is dead", 5)
    for node in c.disks_of(server):
        await t.rebuilt_without("P36 P75", node)
    c.start_node(server)
    await settle()
