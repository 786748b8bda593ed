"""Read-only attachments that read the lanes which the owner writes."""

import asyncio
import signal

import load
import nbd
from cluster import BYSTANDER, VOLUME, ip
from order import READER
from trial import PATIENCE

from .crashes import storm, takeovers


async def start_reader(t):
    reader = await t.attach_beside("P67", VOLUME, "--read-only", view=READER)
    streams = [
        load.Stream(((nbd.READ, *where) for _, *where in stream.requests), min(stream.depth, 6), 50)
        for stream in load.streams(t.load_dice, t.chunks)
    ]
    t.loads.append(load.Load(t, streams, reader))
    return reader


async def try_changes(t, reader):
    client = await t.connect(gateway=reader)
    for kind in nbd.CHANGES:
        client.send(kind, load.lane("probe", 0, load.PROBES + load.PAGE, load.PAGE))
    await client.drain(PATIENCE)
    t.judge("P67", "a reader's changes get EPERM", client.errors == [nbd.EPERM] * 3, client.errors)
    client.close()


async def beside_faults(t):
    c, reader = t.cluster, await start_reader(t)

    async def settle():
        await t.settle("P66", comparing=False)
        await t.sweep("P67", gateway=reader)

    await try_changes(t, reader)
    await storm(t, c.ids, 10)
    await c.lose({node: ["numgen random mod 100 < 3"] for node in c.ids})
    await t.serving("P66", "while packets are lost", 6)
    await c.lose({})
    await asyncio.gather(takeovers(t), storm(t, c.ids[:1], 8))
    await settle()

    for _ in range(2):
        island = await t.busiest_leader(), BYSTANDER
        rest = [host for host in c.hosts if host not in island]
        await c.lose({host: [f"ip saddr {ip(other)}" for other in (rest if host in island else island)] for host in c.hosts})
        await t.serving("P67", f"while the reader is cut off together with node {island[0]}", 5)
        await c.lose({})
        await settle()
    for _ in range(3):
        reader.send(signal.SIGSTOP)
        await t.serving("P67", "while the reader is paused")
        reader.send(signal.SIGCONT)
        await asyncio.sleep(0.3)

    reader.send(signal.SIGSTOP)  # So that it misses the moves.
    await t.does("P38", "node", "drain", 1, seconds=90)
    reader.send(signal.SIGCONT)
    await t.does("P38", "node", "resume", 1)
    await settle()

    node = await t.busiest_leader()
    await c.kill_control()
    await t.sweep("P67 P21", gateway=reader)
    await c.nodes[node].stop()
    await t.sweep("P67 P21", gateway=reader)  # The owner is its second witness.
    await t.gateway.stop()
    sweep = asyncio.create_task(t.sweep("P67", gateway=reader))
    await asyncio.sleep(6)
    t.judge("P67", "beside a lost node and with no owner, the reader waits for a manager", not sweep.done(), "answers")
    c.start_control()
    await sweep
    await t.attach()
    c.start_node(node)
    await settle()
    for _ in range(3):
        await t.gateway.stop()
        await t.sweep("P67", gateway=reader)
        await t.attach()
        await t.serving("P66", "after the reader was alone with what a dead owner left", 1)
