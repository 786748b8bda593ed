"""Two nodes without the third: when they must serve by themselves, and when they must not."""

import asyncio
import signal

from cluster import MANAGER, VOLUME
from local import shell

from .crashes import cut_power

AWAY = 5  # Seconds, after which a node has lost all its connections.


async def second_faults(t):
    """One node stays dead, and the others go away and return."""
    c = t.cluster
    dead, *others = t.dice.sample(c.ids, 3)
    await c.nodes[dead].stop()
    await t.serving("P16", f"while node {dead} is dead")
    for how in t.dice.sample(("a crash", "a shutdown", "a power cut", "a pause", "a cut") * 2, 10):
        node = t.dice.choice(others)
        if how == "a pause":
            c.nodes[node].send(signal.SIGSTOP)
            await asyncio.sleep(t.dice.uniform(1, AWAY + 1))
            c.nodes[node].send(signal.SIGCONT)
        elif how == "a cut":
            await c.lose(c.sent_to(node) | c.sent_by(node))
            await asyncio.sleep(t.dice.uniform(1, AWAY + 1))
            await c.lose({})
        else:
            if how == "a power cut":
                await cut_power(t, [node])
            await c.nodes[node].stop(signal.SIGTERM if how == "a shutdown" else signal.SIGKILL)
            c.start_node(node)
        if not await t.serving("P24", f"after node {node} returned from {how}, while node {dead} is dead"):
            break
        await t.sweep("P24")
    c.start_node(dead)


async def lost_machines(t):
    """A machine dies with a node and the gateway on it, and closes no connection."""
    c = t.cluster
    for node in t.dice.sample(c.ids, 3):
        gateway = t.gateway
        await c.lose({host: c.sent_to(host)[host] for host in (node, gateway.host)})
        for process in c.nodes[node], gateway:
            process.send(signal.SIGSTOP)
        await t.attach(promises="P62")
        await t.serving("P62", f"after node {node} died with the gateway", AWAY)
        await t.sweep("P62")
        await asyncio.gather(c.nodes[node].stop(), gateway.stop())
        await c.lose({})
        c.start_node(node)
        await t.settle("P62")


async def restored_metadata(t):
    """A disk and the metadata go back to one moment, while the only other holder of the later writes is down."""
    c = t.cluster
    for owner in "lives on", "dies", "was replaced after that moment, and wakes":
        holder, loser, absent = t.dice.sample(c.ids, 3)
        await c.nodes[absent].stop()
        await t.serving("P16", f"while node {absent} is dead")
        old, waiting, is_replaced = t.gateway, None, "replaced" in owner
        if is_replaced:
            old.send(signal.SIGSTOP)
            await c.kill_control()  # It would otherwise leave news of the takeover in the old owner's socket.
            c.start_control()
            await t.does("setup", "volume", "show", VOLUME)
        for process in c.nodes[loser], *c.managers:
            process.send(signal.SIGSTOP)
        await asyncio.to_thread(c.disks[loser].take_image)
        shell("cp metadata backup")
        for process in c.nodes[loser], *c.managers:
            process.send(signal.SIGCONT)
        if is_replaced:
            await t.attach()
        await t.serving("P16", f"after images of node {loser} and of the metadata were taken")

        await asyncio.gather(c.nodes[holder].stop(), c.nodes[loser].stop(), c.kill_control())
        if owner != "lives on":
            await t.gateway.stop()
        await asyncio.to_thread(c.disks[loser].restore_image)
        shell("mv backup metadata")
        t.say(f"node {loser} and the metadata are restored while node {holder} is down, and the owner {owner}")
        c.start_control()
        c.start_node(loser)
        c.start_node(absent)
        old.send(signal.SIGCONT)
        if owner == "dies":
            waiting = t.begin_attach()
        await t.stalled("P61 P17", 12)

        c.start_node(holder)
        await c.kill_control()
        await t.does("P40", "manager", "recover", *c.insecure, config="manager-0.toml", host=MANAGER)
        c.start_control()
        if owner != "lives on":
            await t.attach(gateway=waiting, promises="P61")
        await t.settle("P61")
