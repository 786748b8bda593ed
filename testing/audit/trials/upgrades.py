"""A cluster whose program is replaced."""

import asyncio
import hashlib
import signal

from .crashes import cut_power, storm
from .snapshots import Snapshots


def checksum(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha1").digest()


async def crash_everything(t):
    for process in t.gateway, *t.cluster.managers:
        process.send(signal.SIGKILL)
    await asyncio.gather(cut_power(t, t.cluster.ids), t.cluster.kill_control())


async def from_first_release(t):
    """The first release crashes under load with holes in its logs, and today's crashes while it opens what that left."""
    c, first = t.cluster, t.cluster.binary
    await storm(t, c.ids[:1], 6)
    await t.settle("setup")
    await c.lose({node: ["numgen random mod 100 < 3"] for node in c.ids})
    await asyncio.sleep(2)
    await crash_everything(t)
    await c.lose({})
    c.binary = c.todays_binary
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

    await c.nodes[1].stop()
    before = await asyncio.to_thread(checksum, c.disks[1].store())
    c.binary = first
    c.start_node(1)
    c.binary = c.todays_binary
    await t.ends("P78", "the first release refuses today's store", c.nodes[1], 1)
    t.judge("P78", "the refused store is unchanged", await asyncio.to_thread(checksum, c.disks[1].store()) == before)
    c.start_node(1)
