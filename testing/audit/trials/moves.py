"""Replicas that move or are rebuilt, and what else may happen meanwhile."""

import asyncio
import itertools
import signal
import time

import load
from cluster import CLIENT, VOLUME
from recorder import CHUNK, SECTOR

from .crashes import restart

MB = 1 << 20


async def churn(t, seconds):
    """Drains two nodes at most, and resumes each soon, so that moves follow each other."""
    end = time.monotonic() + seconds

    async def drain_and_resume(nodes):
        while time.monotonic() < end:
            node = t.dice.choice(nodes)
            for verb, flags in ("drain", ["--no-wait"]), ("resume", []):
                await t.cluster.command("node", verb, node, *flags)
                await asyncio.sleep(min(t.dice.uniform(0, 1.5), max(0, end - time.monotonic())))

    nodes = t.dice.sample(t.cluster.ids, len(t.cluster.ids))
    await asyncio.gather(drain_and_resume(nodes[:2]), drain_and_resume(nodes[2:]))


async def watch_moves(t, begun, called_off):
    """Lists the chunk and the new node of each move that is seen to begin, and of each that is seen to be called off."""
    before = await t.placement()
    while True:
        await asyncio.sleep(0.1)
        now = await t.placement() or before
        for old, new in zip(before, now):
            were, are = set(old["replicas"]), set(new["replicas"])
            begun += [(new["index"], node) for node in are - were - set(old["leaving"])]
            called_off += [(new["index"], node) for node in were - are if are & set(old["leaving"])]
        before = now


async def call_off_and_repeat(t):
    """Moves to a slow node are called off by stopping and draining it. They are under way again when this returns."""
    c = t.cluster
    source, target = t.dice.sample(c.ids, 2)
    await t.does("P38", "node", "drain", target, seconds=90)
    c.disks[target].limit(writes=4 * MB)
    for is_last in False, t.dice.random() < 0.5, True:
        await t.does("P38", "node", "resume", target)
        await t.does("P38", "node", "drain", source, "--no-wait")
        await asyncio.sleep(t.dice.uniform(0.3, 1))
        if is_last:
            break
        await c.nodes[target].stop(signal.SIGTERM)
        await t.does("P38", "node", "resume", source)
        await t.does("P38", "node", "drain", target, "--no-wait")
        await asyncio.sleep(t.dice.uniform(0.2, 1.2))
        c.start_node(target)
        await t.require("P24", "every node reports", lambda: all_report(t))
    c.disks[target].limit()


async def all_report(t):
    status = await t.cluster.ask("status") or {}
    return status.get("nodes", {}).get("up") == t.plan.nodes, status


async def lose_amid_moves(t, calling_off, crashing, emptied):
    c = t.cluster
    if calling_off:
        await call_off_and_repeat(t)
    seconds = t.dice.uniform(0, 0.8) if calling_off else t.dice.uniform(2, 4)
    moving = asyncio.create_task(churn(t, 0 if calling_off else seconds + t.dice.choice((0, 2))))
    await asyncio.sleep(seconds)
    lost = t.dice.choice(c.ids)
    struck = c.ids if crashing else [lost]
    await asyncio.gather(*(c.nodes[node].stop() for node in struck))
    for node in set(struck) - {lost}:
        restart(t, node)
    served = await t.serving("P56", f"after node {lost} was lost amid moves" + ", and the others crashed" * crashing, 2)
    await moving
    if served and await t.serving("P56", f"once the moves have stopped, without node {lost}", 0.5):
        await t.sweep("P56")
    if emptied:
        c.disks[lost].wipe()
    c.start_node(lost)
    for node in c.ids:
        await t.does("P38", "node", "resume", node)
    await t.settle("P56", comparing=emptied)


async def quick_moves(t):
    begun, called_off = [], []
    watching = asyncio.create_task(watch_moves(t, begun, called_off))
    for emptied, crashing, calling_off in itertools.product((False, True), repeat=3):
        await lose_amid_moves(t, calling_off, crashing, emptied)
    watching.cancel()
    again = sum(begun.count(move) > 1 for move in set(called_off))
    t.say(f"{len(begun)} moves were seen, of which {len(called_off)} were called off, and {again} of those were repeated")
    t.judge("setup", "moves were called off, and made to the same node again", again, (begun, called_off))


def flood(t, chunk):
    """Writes as fast as the gateway allows, which Python cannot. Its blocks are not recorded, but are compared by `volume verify`."""
    uri, offset = "nbd://%s:%d/" % t.gateway.address + VOLUME, (chunk * CHUNK + load.BULK) * SECTOR
    flags = f"--uri={uri} --offset={offset} --size={load.BULK_MIB}M --rw=randwrite --bs=64k --iodepth=64 --time_based --runtime=900"
    return t.cluster.spawn("fio", CLIENT, "fio", "--name=flood", "--ioengine=nbd", "--thread", *flags.split())


async def hot_rebuilds(t):
    c = t.cluster
    for whom, rate in ("leader", 0), ("follower", 0), ("follower", 30), ("leader", 15):
        chunk = (await t.placement())[0]
        lost = chunk["leader"] if whom == "leader" else t.dice.choice([n for n in chunk["in_sync"] if n != chunk["leader"]])
        (spare,) = set(c.ids) - set(chunk["in_sync"])
        c.disks[spare].limit(writes=rate * MB)
        writer = flood(t, 0)
        await t.serving("P57", "while chunk 0 is flooded", 2)
        await c.nodes[lost].stop()
        rebuilding = asyncio.create_task(t.rebuilt_without("P36 P57", lost))
        what = f"while flooded chunk 0 is rebuilt without its {whom}" + f", on a disk that does {rate} MiB a second" * bool(rate)
        while await t.serving("P57", what, 5) and not rebuilding.done():
            pass
        await rebuilding
        t.judge("P57", "the flood lasts, and meets no error", writer.running(), writer.log.read_text()[-400:])
        await writer.stop()
        for disk in c.disks.values():
            disk.limit()
        c.start_node(lost)
        await t.settle("P57")


async def health_amid(t, what, moves):
    """No fault strikes meanwhile, so even a single sample must be true."""
    t.say(f"health is sampled ten times a second {what}")
    since = time.monotonic()
    watching = asyncio.create_task(t.watch_health(0.1))
    await moves
    await t.require("P38", "the moves end", t.is_whole)
    await t.serving("P16", f"just after health was sampled {what}", 3)
    watching.cancel()
    t.record.note("faultless", promises="P60", what=what, since=since)


async def spread(t):
    """Node 2 turns out to be on node 1's host, so the chunks that are on both must move."""
    await t.cluster.nodes[2].stop()
    t.cluster.start_node(2, host="host-1")

    async def is_spread():
        chunks = await t.placement()
        return chunks and not any({1, 2} <= set(chunk["replicas"]) for chunk in chunks), chunks

    await health_amid(t, "while replicas are spread over three hosts", t.require("P37", "replicas are spread", is_spread))


async def health_of_moves(t):
    for node in t.cluster.ids[:3]:
        await health_amid(t, f"while node {node} is drained", t.does("P38", "node", "drain", node, seconds=90))
        await health_amid(t, f"while node {node} is refilled", t.does("P38", "node", "resume", node))
    await health_amid(t, "while moves follow each other", churn(t, 15))
    await spread(t)
