"""Nodes that fail in part. Each fault strikes one node, mostly the one that leads most, and the others are sound."""

import asyncio
import resource
import signal

import load
import nbd
from cluster import GATEWAYS, NODE_PORT, VOLUME
from disk import HUNG

LARGE = "ip length > 1400"
DATA_PORT = f"tcp dport {NODE_PORT}"
MB = 1 << 20


def bulk_load(t, chunks, depth=32):
    """More than a slow disk can take."""
    lanes = [lane for lane in load.bulk_lanes(t.chunks) if lane.start // load.CHUNK in chunks][:32]
    writes = load.scattered(t.load_dice, lanes, (load.MIB,), {nbd.WRITE: 1})
    t.loads.append(load.Load(t, [load.Stream(writes, depth, 20)]))
    return t.loads[-1]


async def hung_under_few_reads(t):
    """Many hung reads soon hold up a node's writes too, and that may be all that gives it away."""
    pages = [load.lane("pages", chunk, load.PAGES, 512) for chunk in range(t.chunks)]
    writes = load.Stream(load.scattered(t.load_dice, pages, (load.PAGE,), {nbd.WRITE: 1}, align=8), 64, 50)
    for what, streams, limits in (
        ("reads hang, amid many writes and few reads", [writes], dict(reads=HUNG)),
        ("reads hang, with nothing but reads", [], dict(reads=HUNG)),
        ("disk hangs, with nothing but reads", [], dict(reads=HUNG, writes=HUNG)),
    ):
        await t.load.stop()
        t.start_load(streams, probes_write=bool(streams))
        await asyncio.sleep(3 if streams else 8)
        node = await t.busiest_leader()
        t.cluster.disks[node].limit(**limits)
        await t.serving("P16 P53", f"while node {node}'s {what}", 12)
        t.cluster.disks[node].limit()
        await t.load.stop()
        t.start_load()
        await t.settle("P53")


async def hung_disks(t):
    await hung_under_few_reads(t)
    disks = t.cluster.disks
    for what, limits in (
        ("reads hang", dict(reads=HUNG)),
        ("disk hangs", dict(reads=HUNG, writes=HUNG)),
        ("writes hang", dict(writes=HUNG)),
        ("disk does 1 MiB a second", dict(reads=MB, writes=MB)),
    ):
        node = await t.busiest_leader()
        disks[node].limit(**limits)
        await t.serving("P16 P53", f"while node {node}'s {what}", 15)
        disks[node].limit()
        await t.settle("P53")

    for node, rate in zip(t.cluster.ids, (60, 60, 45)):
        disks[node].limit(writes=rate * MB)
    bulk = bulk_load(t, range(t.chunks))
    await t.serving("P53", "while all disks are saturated", 12)
    await t.cluster.nodes[1].stop()
    await t.serving("P16 P53", "while the disks are saturated and node 1 is down", 15)
    t.cluster.start_node(1)
    await t.serving("P53", "while node 1 catches up on saturated disks", 5)
    for disk in disks.values():
        disk.limit()
    await bulk.stop()


async def bad_links(t):
    c = t.cluster
    for what, rules in (
        ("large packets from node {} are lost", lambda node: c.sent_by(node, LARGE)),
        ("large packets to node {} are lost", lambda node: c.sent_to(node, LARGE)),
        ("node {}'s data port is blocked", lambda node: c.sent_to(node, DATA_PORT)),
        ("node {} cannot call its peers", lambda node: c.sent_by(node, DATA_PORT)),
        ("the gateway does not hear node {}", lambda node: c.sent_by(node, to=GATEWAYS)),
        ("the gateway gets no large packets from node {}", lambda node: c.sent_by(node, LARGE, to=GATEWAYS)),
        ("node {} gets no large packets from the gateway", lambda node: c.sent_by(t.gateway.host, LARGE, to=[node])),
        ("node {} hears nobody", c.sent_to),
    ):
        node = await t.busiest_leader()
        await c.lose(rules(node))
        await t.serving("P16 P53", "while " + what.format(node), 12)
        await c.lose({})
        await t.settle("P53")


async def slow_disks(t):
    c = t.cluster
    before = [sorted(chunk["replicas"]) for chunk in await t.placement()]
    for disk in c.disks.values():
        disk.limit(reads=6 * MB, writes=6 * MB)
    bulk = bulk_load(t, range(t.chunks), depth=4)
    await t.serving("P55", "while every disk does 6 MiB a second", 40)
    after, nodes = [sorted(chunk["replicas"]) for chunk in await t.placement()], await c.ask("node", "list")
    states = [node["state"] for node in nodes or []]
    t.judge("P55", "nothing is moved, and no node is blamed", (after, set(states)) == (before, {"up"}), (after, states))
    for disk in c.disks.values():
        disk.limit()
    await bulk.stop()


async def slow_elections(t):
    """Only the probes run, and no repair, which would take minutes on such disks."""
    c = t.cluster
    await t.load.stop()
    t.start_load(streams=[])
    for _ in range(2):
        node = await t.busiest_leader()
        for other in set(c.ids) - {node}:
            c.disks[other].limit(writes=MB // 8)
        await asyncio.sleep(3)
        await c.nodes[node].stop()
        await t.serving("P55", f"while node {node} is down and the other disks do 128 KiB a second", 8)
        for disk in c.disks.values():
            disk.limit()
        c.start_node(node)
        await t.settle("P55")


async def long_cuts(t):
    c = t.cluster
    node = await t.busiest_leader()
    pid = c.nodes[node].child.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    await t.attach(promises="P14 P53")
    await t.serving("P53", f"while node {node} has no descriptors for a new owner's connections", 10)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    await t.settle("P53")
    for what, rules in (
        ("the gateway hears no node", c.sent_to(t.gateway.host)),
        ("no large packet passes anywhere", {host: c.sent_to(host, LARGE)[host] for host in c.hosts}),
        ("no node hears anything", {node: c.sent_to(node)[node] for node in c.ids}),
    ):
        t.say(f"for 25 s, {what}")
        await c.lose(rules)
        await asyncio.sleep(25)
        await c.lose({})
        await t.settle("P18")


async def is_replaced(t, node, what):
    await t.serving("P16 P53", f"while node {node}'s {what} for good", 3)
    named = asyncio.create_task(t.says("P54", rf"(?i)\bnodes? {node}\b", 60))
    await t.rebuilt_without("P36 P54", node)
    await named
    await t.serving("P53", f"after the repair, with node {node}'s {what}")


async def useless_disk(t):
    for what, limits in ("disk hung", dict(reads=HUNG, writes=HUNG)), ("writes hung", dict(writes=HUNG)):
        node = await t.busiest_leader()
        t.cluster.disks[node].limit(**limits)
        await is_replaced(t, node, what)
        t.cluster.disks[node].limit()
        await t.settle("P54")

    chunks = await t.placement()
    (node,) = set(t.cluster.ids) - set(chunks[0]["in_sync"])
    await t.cluster.nodes[node].stop()
    for disk in t.cluster.disks.values():
        disk.limit(writes=80 * MB)
    bulk = bulk_load(t, [0])
    await t.serving("P53", f"while node {node} is lost and the other disks are saturated", 5)
    await t.rebuilt_without("P36", node)
    await bulk.stop()
    t.cluster.start_node(node)


async def useless_link(t):
    for what, match in ("data port blocked", DATA_PORT), ("large packets lost", f"{DATA_PORT} {LARGE}"):
        node = await t.busiest_leader()
        await t.cluster.lose(t.cluster.sent_to(node, match))
        await is_replaced(t, node, what)
        await t.cluster.lose({})
        await t.settle("P54")


async def cut_during_moves(t):
    """A leader that is being moved must not wait for a successor that can be called but cannot call."""
    for mute in 1, 3:
        await t.does("P38", "node", "drain", 4, seconds=90)
        await t.settle("P38")
        await t.does("P38", "node", "resume", 4)
        await t.does("P38", "node", "drain", 2, "--no-wait")
        await t.cluster.lose(t.cluster.sent_by(mute, DATA_PORT))
        await t.serving("P16 P53", f"while node 2 is drained and node {mute} cannot call its peers", 20)
        await t.cluster.lose({})
        await t.rebuilt_without("P38", 2)
        await t.does("P38", "node", "resume", 2)
        await t.settle("P38")


async def amid_operations(t):
    """Each of these faults meets one of an operator's commands, or a second fault that strikes no node."""
    c = t.cluster
    faults = [
        ("reads hang", dict(reads=HUNG), None),
        ("disk hangs", dict(reads=HUNG, writes=HUNG), None),
        ("disk is slow", dict(reads=2 * MB, writes=2 * MB), None),
        ("large packets are lost on their way out", {}, lambda node: c.sent_by(node, LARGE)),
        ("large packets are lost on their way in", {}, lambda node: c.sent_to(node, LARGE)),
        ("data port is blocked", {}, lambda node: c.sent_to(node, DATA_PORT)),
        ("calls to its peers are lost", {}, lambda node: c.sent_by(node, DATA_PORT)),
        ("packets are lost one time in five", {}, lambda node: c.sent_by(node, "numgen random mod 5 == 0")),
    ]
    operations = ["a takeover", "its drain", "another's drain", "no manager", "a new manager", "a resize", "a takeover"]
    operations.append("a takeover from a dead owner")
    t.dice.shuffle(operations)
    for number, ((what, limits, rules), operation) in enumerate(zip(t.dice.sample(faults, len(faults)), operations)):
        node = await t.busiest_leader()
        drained = node if operation == "its drain" else t.dice.choice([other for other in c.ids if other != node])
        t.say(f"node {node}'s {what}, and then comes {operation}")
        c.disks[node].limit(**limits)
        await c.lose(rules(node) if rules else {})
        await asyncio.sleep(t.dice.uniform(0, 2))
        if "dead owner" in operation:
            t.gateway.send(signal.SIGKILL)
        if "takeover" in operation:
            await t.attach(promises="P14 P53")
        elif "drain" in operation:
            await t.does("P38", "node", "drain", drained, "--no-wait")
        elif "manager" in operation:
            await c.kill_control()
            if operation == "a new manager":
                c.start_control()
        else:
            await t.does("P10", "volume", "resize", VOLUME, f"--size={(t.chunks + 1 + number) * 64}M")
        await t.serving("P16 P53", f"while node {node}'s {what}, with {operation}", t.dice.uniform(8, 20))
        c.disks[node].limit()
        await c.lose({})
        if operation == "no manager":
            c.start_control()
        if "drain" in operation:
            await t.rebuilt_without("P38", drained)
            await t.does("P38", "node", "resume", drained)
        await t.settle("P53")
