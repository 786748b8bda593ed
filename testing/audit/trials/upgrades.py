"""A cluster whose program is replaced."""

import asyncio
import hashlib
import signal

from cluster import FIRST, NEXT, TODAY

from .crashes import cut_power, storm
from .mounts import gateway_of, read_mounted
from .snapshots import Snapshots


def checksum(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha1").digest()


async def crash_everything(t):
    for process in t.gateway, *t.cluster.managers:
        process.send(signal.SIGKILL)
    await asyncio.gather(cut_power(t, t.cluster.ids), t.cluster.kill_control())


async def refuses_store(t, promises, version):
    c, installed = t.cluster, t.cluster.version
    await c.nodes[1].stop()
    before = await asyncio.to_thread(checksum, c.disks[1].store())
    c.install(version)
    c.start_node(1)
    await t.ends(promises, "the older program refuses the store", c.nodes[1], 1)
    t.judge(promises, "the refused store is unchanged", await asyncio.to_thread(checksum, c.disks[1].store()) == before)
    c.install(installed)
    c.start_node(1)


async def from_first_release(t):
    """The first release crashes under load with holes in its logs, and today's crashes while it opens what that left."""
    c = t.cluster
    await storm(t, c.ids[:1], 6)
    await t.settle("setup")
    await c.lose({node: ["numgen random mod 100 < 3"] for node in c.ids})
    await asyncio.sleep(2)
    await crash_everything(t)
    await c.lose({})
    c.install(TODAY)
    for seconds in 0.02, 0.05, 0.1, 0.2, 0.5, 1.2, None:
        c.start_control()
        for node in c.ids:
            c.start_node(node)
        if seconds:
            await asyncio.sleep(seconds)
            await crash_everything(t)
    await t.attach(promises="P78")
    await t.settle("P78")
    snapshots = Snapshots(t)
    await snapshots.take_during(storm(t, c.ids, 6))
    await snapshots.review("P78")
    await refuses_store(t, "P78", FIRST)


async def rolling(t):
    """It follows docs/upgrading.md, with faults in each mixture. A node that crashes returns with the installed version."""
    c, snapshots = t.cluster, Snapshots(t)

    async def restart_manager(n):
        await t.does("P80", "status", "--wait", "50s")
        await c.managers[n].stop(signal.SIGTERM)
        c.managers[n] = c.start_manager(n)
        await t.does("P80", "status", "--wait", "50s")

    async def restart_node(node):
        await t.does("P80", "node", "ok-to-stop", node)
        await c.nodes[node].stop(signal.SIGTERM)
        c.start_node(node)
        await t.serving("P80", f"while node {node} restarts", 1)

    async def restart_gateway():
        if t.plan.file_system:
            old = await gateway_of(t)
            t.mount.send(signal.SIGUSR1)
            await gateway_of(t, other_than=old)
        else:
            t.record.note("told_to_stop", owner=t.gateway.owner)
            await t.gateway.stop(signal.SIGTERM)
            await t.attach(promises="P80")

    async def strike(node):
        await snapshots.take_during(storm(t, [node], 5), most=2)
        await t.settle("P80")
        await snapshots.settle()

    async def level_stays(behind):
        raised, _, said = await c.command("cluster", "upgrade")
        t.judge("P80", f"the level is not raised while {behind} is behind", not raised, said)

    for version in NEXT, TODAY, NEXT:
        t.say(f"a manager, a node and the gateway change to the version of {version}")
        c.install(version)
        await restart_manager(0)
        await restart_node(1)
        await restart_gateway()
        await strike(1)
    for n in range(1, len(c.managers)):
        await restart_manager(n)
    await restart_node(2)
    await t.does("P80", "node", "ok-to-stop", 1)
    await c.nodes[1].stop()
    c.disks[1].wipe()  # It is rebuilt from leaders of both versions.
    c.start_node(1)
    await strike(1)
    await level_stays("a node")
    await restart_node(3)
    for version in TODAY, NEXT:
        c.install(version)
        if version == NEXT:
            await level_stays("the gateway")
        await restart_gateway()
        await t.settle("P80", comparing=False)

    await asyncio.gather(t.does("P80", "cluster", "upgrade"), strike(3))
    await c.kill_control()
    await refuses_store(t, "P80", TODAY)
    c.start_control()
    await strike(2)
    for name in snapshots.ready:
        if t.plan.file_system:
            await read_mounted(t, name)
        else:
            await (await snapshots.read(name)).stop(signal.SIGTERM)
