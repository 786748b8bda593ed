"""A second process claims to be a node that is running. It is on another machine, with a copy of the disk or an empty one."""

import asyncio
from pathlib import Path

from cluster import GATEWAYS, NODE_PORT, ip
from local import shell

from .crashes import take_image

HOST = GATEWAYS[0]  # The first owner is on the other.


def start_clone(t, node):
    c = t.cluster
    settings = dict(id=node, listen=f"{ip(HOST)}:{NODE_PORT}", managers=c.addresses, data=str(Path("clone").resolve()))
    settings |= dict(capacity=f"{t.plan.capacity_mib}M", host="host-of-the-clone")
    config = c.configure("clone", f"node-{node}", allow_volatile_store=True, **settings)
    clone = c.spawn("clone", HOST, c.binary, "node", "run", "--config", config, *c.insecure)
    clone.may_end = True
    return clone


async def is_refused(t, clone, what):
    async def has_ended():
        return not clone.running(), clone.log.read_text()[-600:]

    await t.require("P59", f"{what} exits", has_ended, 45)
    last_words = clone.log.read_text()[-600:]
    t.judge("P59", f"{what} fails, and names --replace", clone.child.returncode and "--replace" in last_words, last_words)
    clone.log.rename(clone.log.with_name(f"clone-{len(t.cluster.processes)}.log"))
    clone.log.touch()


async def clones(t):
    c = t.cluster
    for case in "a copy", "an empty disk", "a copy, while another node is down", "a copy, while the manager is down":
        node = await t.busiest_leader()
        other = t.dice.choice([other for other in c.ids if other != node])
        if "copy" in case:
            await take_image(t, node)
            c.disks[node].image.rename("clone")
        if "another" in case:
            await c.nodes[other].stop()
        if "manager" in case:
            await c.kill_control()
        clone = start_clone(t, node)
        await t.serving("P59", f"while node {node} has a clone with {case}", 6)
        if "manager" in case:
            c.start_control()
        await is_refused(t, clone, f"a clone with {case}")
        await is_refused(t, start_clone(t, node), "a refused clone that is started again")
        await t.serving("P59", f"after node {node}'s clone was refused", 0.5)
        t.judge("P59", f"node {node} outlives its clone", c.nodes[node].running(), c.nodes[node].log.read_text()[-400:])
        if "another" in case:
            c.start_node(other)
        await asyncio.to_thread(shell, "rm -rf clone")
        await t.settle("P59")
