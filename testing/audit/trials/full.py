"""Disks that are full: one among others that have room, and all of them."""

import asyncio
import signal

import load
import nbd
from trial import PATIENCE, Stopped

from .crashes import storm


async def nodes(t):
    return await t.cluster.ask("node", "list") or []


async def perform(t, promises, what, kind, lanes):
    client = await t.connect()
    for lane in lanes:
        client.send(kind, lane)
        if not await client.drain(PATIENCE, down_to=3):
            break
    done = t.judge(promises, what, await client.drain(PATIENCE) and not client.errors, await t.cluster.ask("status"))
    client.close()
    if not done:
        raise Stopped(what)


async def fill_cluster(t):
    """Returns the client whose writes are stalled, and the lanes whose writes were acknowledged."""
    t.say("the cluster is filled")
    client, sent = await t.connect(), {}
    for lane in load.bulk_lanes(t.chunks):
        sent[lane] = client.send(nbd.WRITE, lane)
        while not await client.drain(3, down_to=3):
            if sum(node["full"] for node in await nodes(t)) >= 2:
                return client, [lane for lane, entry in sent.items() if entry.get("error") == 0]
    t.judge("setup", "the cluster fills up", False, await nodes(t))
    raise Stopped("the cluster fills up")


async def whole_cluster(t):
    c, bulk = t.cluster, load.bulk_lanes(t.chunks)
    writer, written = await fill_cluster(t)
    await t.sweep("P30 P31", written)
    node = await t.busiest_leader()
    await c.nodes[node].stop()
    t.say(f"node {node} is down in a full cluster")
    await t.sweep("P31", written)
    await perform(t, "P31", "trims work in a full cluster with a node down", nbd.TRIM, written[:60])
    await t.serving("P30 P33", "once trims have made room")
    c.start_node(node)
    await writer.drain(PATIENCE)
    writer.close()
    await perform(t, "P31", "trims work", nbd.TRIM, bulk)
    await t.settle("P30")

    writer, written = await fill_cluster(t)
    for node in c.ids:
        await c.nodes[node].stop(t.dice.choice((signal.SIGKILL, signal.SIGTERM)))
        c.start_node(node)
        await t.sweep("P31", written[::8])
    await t.attach(promises="P31")
    await t.sweep("P31", written)
    await t.does("P33", "node", "reserve", "release")
    await perform(t, "P31", "trims work in a full cluster after a takeover", nbd.TRIM, bulk)
    await t.settle("P33")

    writer, written = await fill_cluster(t)
    writer.mark_arrivals()
    writer.close()
    await perform(t, "P33", "a trim passes the stalled writes of a client that has gone", nbd.TRIM, bulk)

    async def space_returned():
        used = [node["used_bytes"] for node in await nodes(t)]
        return used and max(used) < (t.plan.capacity_mib << 20) / 2, used

    await t.expect("P35", "the space of trims returns", space_returned)


async def one_node(t):
    """Its file system is full, so its store cannot grow. The others have room for everything."""
    c, bulk = t.cluster, load.bulk_lanes(t.chunks)
    node = await t.busiest_leader()
    await asyncio.to_thread(c.disks[node].fill)
    t.say(f"node {node}'s file cannot grow beyond {c.disks[node].store().stat().st_size >> 20} MiB")
    writing = asyncio.create_task(perform(t, "P30 P32", "writes go on beside a full node", nbd.WRITE, bulk))
    await t.serving("P32", f"while node {node}'s file system is full", 15)
    await writing
    await c.nodes[node].stop()
    c.start_node(node)
    await t.settle("P31 P32")
    other = t.dice.choice([other for other in c.ids if other != node])
    await c.nodes[other].stop()
    await t.sweep("P31", bulk)
    await perform(t, "P31", "trims work with one node full and another down", nbd.TRIM, bulk)
    c.start_node(other)
    c.disks[node].make_room()


async def one_of_three(t):
    """Its replicas have nowhere to go, so they fall behind, and must still make a majority for reads and trims."""
    c, bulk = t.cluster, load.bulk_lanes(t.chunks)
    node, *others = t.dice.sample(c.ids, 3)
    await asyncio.to_thread(c.disks[node].fill)

    async def is_full():
        listed = await nodes(t)
        return any(it["id"] == node and it["full"] for it in listed), listed

    async def others_are_in_sync():
        chunks = await t.placement()
        return chunks and all(set(others) <= set(chunk["in_sync"]) for chunk in chunks), chunks

    for other in others:
        writing = perform(t, "P30", "writes go on while two replicas have room", nbd.WRITE, bulk)
        await asyncio.gather(writing, t.require("setup", f"node {node} is full", is_full))
        await t.serving("P30", f"while node {node} is full", 4)
        await t.load.stop()  # C11 lets a chunk wait if the writes in flight do not fit the full replica.
        await asyncio.sleep(2)
        await c.nodes[other].stop()
        t.say(f"node {node} is full and node {other} is down")
        await t.sweep("P31")
        await t.attach(promises="P31")
        await t.sweep("P31", bulk)
        c.start_node(other)
        await t.serving("P30 P18", f"once node {other} is back")
        await storm(t, c.ids, 10)
        await t.serving("P30 P18", f"after crashes, while node {node} is full")
        await t.require("P30", "the nodes that have room are in sync", others_are_in_sync)
        await t.sweep("P30")
    await perform(t, "P31", "trims work beside a full node", nbd.TRIM, bulk)
    c.disks[node].make_room()
