"""Processes that die, pause or are cut off, and disks that lose what they held."""

import asyncio
import signal

import load
from cluster import VOLUME


def restart(t, node):
    t.cluster.start_node(node, index_memory=t.dice.choice(("0", "1M", "2G")))


async def storm(t, nodes, seconds):
    """Kills and pauses these nodes at random, any number at once."""

    async def strike(node):
        while True:
            await asyncio.sleep(t.dice.uniform(0.3, 3))
            if asyncio.get_running_loop().time() > end:
                return
            process, killing = t.cluster.nodes[node], t.dice.random() < 0.6
            await process.stop() if killing else process.send(signal.SIGSTOP)
            await asyncio.sleep(t.dice.uniform(0, 1.2))
            restart(t, node) if killing else process.send(signal.SIGCONT)

    t.say(f"nodes {nodes} crash and pause at random")
    end = asyncio.get_running_loop().time() + seconds
    await asyncio.gather(*map(strike, nodes))


async def crash_managers(t, seconds):
    t.say("managers crash at random")
    end = asyncio.get_running_loop().time() + seconds
    while asyncio.get_running_loop().time() < end:
        await asyncio.sleep(t.dice.uniform(1, 5))
        n = t.dice.randrange(len(t.cluster.managers))
        await t.cluster.managers[n].stop()
        t.cluster.managers[n] = t.cluster.start_manager(n)


async def takeovers(t):
    """From a live, a paused, a killed and a cut-off owner, and after one that was killed while it attached."""
    for how in t.dice.sample(("live", "paused", "killed", "cut off", "abandoned"), 5):
        old = t.gateway
        if how == "paused":
            old.send(signal.SIGSTOP)
        elif how == "killed":
            t.gateway.may_end = True
            old.send(signal.SIGKILL)
        elif how == "cut off":
            await t.cluster.lose(t.cluster.sent_to(old.host))
        elif how == "abandoned":
            doomed = t.begin_attach()
            await asyncio.sleep(t.dice.uniform(0.01, 0.08))
            await doomed.stop()
        await t.attach()
        await asyncio.sleep(0.5)
        old.send(signal.SIGCONT)
        if how == "cut off":
            await t.cluster.lose({})
        await asyncio.sleep(t.dice.uniform(0.3, 1))


async def rolling_restart(t, promises, **changes):
    for node in t.cluster.ids:
        await t.cluster.nodes[node].stop(signal.SIGTERM)
        t.cluster.start_node(node, **changes)
        await t.does(promises, "status", "--wait", "50s")
    await t.serving(promises, "after a rolling restart")


async def outages(t):
    c = t.cluster
    node = await t.busiest_leader()
    await c.nodes[node].stop()
    await t.serving("P16", f"while node {node} is dead", 3)
    c.start_node(node)
    await t.settle("P22 P24")
    node = await t.busiest_leader()
    c.nodes[node].send(signal.SIGSTOP)
    await t.serving("P16", f"while node {node} is paused", 3)
    c.nodes[node].send(signal.SIGCONT)
    await storm(t, c.ids, 15)
    await t.settle("P19")
    await takeovers(t)
    await asyncio.gather(takeovers(t), storm(t, t.dice.sample(c.ids, 2), 8))
    await t.settle("P13")

    await c.lose({node: ["numgen random mod 100 < 3"] for node in c.ids})
    await storm(t, c.ids, 10)
    await c.lose({})
    await t.settle("P19")
    # The rule changes a byte and then fails to match, so the packet is not dropped.
    garble = "ip saddr != 192.0.2.20 numgen random mod 200 == 0 @th,4096,8 set 0x55 ip ttl 0"
    await c.lose({node: [garble]})
    await t.serving("P28", f"while packets to node {node} are garbled", 6)
    await c.lose({})

    await t.attach("300ms")
    await storm(t, c.ids, 10)
    await t.attach()
    await t.settle("P8")
    await rolling_restart(t, "P22 P34", index_memory="0")
    await storm(t, c.ids, 8)
    await t.settle("P34")

    refused, _, said = await c.command("attach", VOLUME, "--socket", "second.sock", config="gateway.toml", seconds=20)
    t.judge("P15", "attach without --force is refused", not refused and "--force" in said, said)
    await t.gateway.stop()
    await t.does("P15", "volume", "detach", VOLUME)
    await t.does("P10", "volume", "resize", VOLUME, f"--size={(t.chunks + 2) * 64}M")
    await t.attach()
    client = await t.connect()
    t.judge("P10", "a new connection has the new size", client.connection.size == (t.chunks + 2) << 26)
    client.close()
    await t.sweep("P10", [load.lane("added", t.chunks + n, 0, 8 * load.MIB) for n in range(2)])


async def take_image(t, node):
    t.cluster.nodes[node].send(signal.SIGSTOP)
    await asyncio.to_thread(t.cluster.disks[node].take_image)
    t.cluster.nodes[node].send(signal.SIGCONT)
    await t.serving("P16", f"after an image of node {node} was taken")


async def old_disks(t):
    """Two nodes take writes. One goes down, and the other loses them and meets the third, which never had them."""
    c = t.cluster
    for promise, loss in ("P23", "an old disk"), ("P26", "an old disk at another path"), ("P23", "an empty disk"):
        holder, loser, absent = t.dice.sample(c.ids, 3)
        disk = c.disks[loser]
        await c.nodes[absent].stop()
        await take_image(t, loser)
        await asyncio.gather(c.nodes[holder].stop(), c.nodes[loser].stop())
        await asyncio.to_thread(disk.wipe if "empty" in loss else disk.restore_image)
        if "path" in loss:
            disk.data = disk.data.rename(disk.mount / "elsewhere")
        t.say(f"node {loser} returns with {loss}, while node {holder} is down")
        c.start_node(loser)
        c.start_node(absent)
        await t.stalled(f"{promise} P17", 12)
        c.start_node(holder)
        await t.settle(promise)


async def losses(t):
    c = t.cluster
    node = await t.busiest_leader()
    await c.nodes[node].stop()
    c.disks[node].wipe()
    c.start_node(node)
    await t.serving("P23", f"while node {node} has an empty disk")
    await t.settle("P23")

    node = await t.busiest_leader()
    await take_image(t, node)
    await c.nodes[node].stop()
    await asyncio.to_thread(c.disks[node].restore_image)
    c.start_node(node)
    await t.serving("P23", f"while node {node} has an old disk")
    await t.settle("P23")

    node = await t.busiest_leader()
    await c.nodes[node].stop()
    c.start_node(node, scrub_pause="1s", scrub_rate="64M")
    await t.settle("P24")
    # Damage to the journal may retire the disk, which is then replaced.
    c.nodes[node].may_end = True
    await asyncio.to_thread(c.disks[node].damage, 1500, t.dice)
    await t.serving("P27", f"while node {node}'s disk is damaged", 8)
    await t.sweep("P27")
    if not c.nodes[node].running():
        c.disks[node].wipe()
        c.start_node(node)
    await t.settle("P27")

    async def has_stopped():
        return not c.nodes[node].running(), c.nodes[node].log.read_text()[-400:]

    c.nodes[node].may_end = True
    c.disks[node].fail()
    await t.serving("P16", f"while node {node}'s disk has failed for good")
    await t.require("P29", f"node {node} stops by itself", has_stopped)
    await t.rebuilt_without("P36", node)
    await asyncio.to_thread(c.disks[node].replace)
    c.start_node(node)
    await t.settle("P38")

    drained = t.dice.choice([other for other in c.ids if other != node])
    await asyncio.gather(t.does("P38", "node", "drain", drained, seconds=90), storm(t, [node], 6), takeovers(t))
    await t.rebuilt_without("P38", drained)
    await t.does("P38", "node", "resume", drained)


async def cut_power(t, nodes):
    t.say(f"nodes {nodes} lose power")
    drives = [t.cluster.disks[node].drive for node in nodes]
    for node in nodes:
        t.cluster.nodes[node].send(signal.SIGKILL)
    for drive in drives:
        drive.power_off()
    for node, drive in zip(nodes, drives):
        await t.cluster.nodes[node].stop()
        await asyncio.to_thread(drive.remove)
        await asyncio.to_thread(drive.power_on)


async def power_cuts(t):
    c = t.cluster
    for gateway_too in False, True, False, True:
        await c.lose({node: ["numgen random mod 100 < 2"] for node in c.ids} if gateway_too else {})
        await asyncio.sleep(t.dice.uniform(2, 4))
        if gateway_too:
            t.gateway.send(signal.SIGKILL)
        await cut_power(t, c.ids)
        await c.lose({})
        for node in c.ids:
            restart(t, node)
        if gateway_too:
            await t.attach()
        await t.settle("P2 P25")
    await cut_power(t, c.ids)
    c.start_node(1)
    c.start_node(2)
    await t.serving("P24", "once power is back for two nodes")
    await t.sweep("P2 P24")
    await trust_after_a_cut(t, amid_writes=True)
    await t.settle("P25")
    await c.nodes[3].stop()
    await t.serving("P16", "while node 3 is dead")
    await trust_after_a_cut(t, amid_writes=False)


async def trust_after_a_cut(t, amid_writes):
    """Node 3 is down, and the others lose power and their owner. Plain trust must be enough, unless a write was torn."""
    c = t.cluster
    await t.gateway.stop()
    if not amid_writes:
        await asyncio.sleep(5)
    await cut_power(t, [1, 2])
    c.start_node(1)
    c.start_node(2)
    waiting = t.begin_attach()
    await t.stalled("P17 P25", 6)
    await t.says("P25", "parvol node trust --without 3")
    advice = (await c.command("status"))[2]
    await t.does("P25", "node", "trust", 1, 2)
    if "--accept-loss" in advice:
        is_torn = amid_writes and "has dropped a write" in advice
        t.judge("P25", "only a torn write makes `status` ask for --accept-loss", is_torn, advice)
        await t.stalled("P17 P25", 6)
        await t.does("P25", "node", "trust", "--without", 3, "--accept-loss")  # No write is excused for it.
    await t.attach(gateway=waiting, promises="P25")
    await t.serving("P25", "once the operator trusts two nodes")
    await t.sweep("P25")
    c.start_node(3)


async def mass_failover(t):
    for number in signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL:
        node = await t.busiest_leader()
        led = sum(chunk["leader"] == node for chunk in await t.placement())
        await t.cluster.lose(t.cluster.sent_by(node, "numgen random mod 100 < 5"))
        await asyncio.sleep(1)
        t.cluster.nodes[node].send(number)
        await t.cluster.lose({})
        await t.serving("P20", f"after {number.name} to node {node}, which led {led} chunks", 5)
        if number == signal.SIGKILL:
            await t.cluster.nodes[node].stop()
            t.cluster.start_node(node)
        t.cluster.nodes[node].send(signal.SIGCONT)
        await t.settle("P20", comparing=False)  # It takes a minute, and is done at the end.
