"""The managers' metadata is lost, put back to an older copy, or damaged, while the volume is in use."""

import asyncio
from pathlib import Path

from cluster import MANAGER, VOLUME
from local import shell


async def volumes(t):
    return sorted(volume["name"] for volume in await t.cluster.ask("volume", "list") or [] if "name" in volume)


async def recover(t, what, names):
    c = t.cluster
    c.start_control()
    for manager in c.managers:
        manager.may_end = what == "damaged"
    if what == "damaged":
        await asyncio.sleep(3)
    if c.managers[0].running():
        await t.says("P40", "parvol manager recover", 45)
    deleted, _, said = await c.command("volume", "delete", "idle", "--yes", seconds=20)
    t.judge("P40", f"nothing is deleted on {what} metadata", not deleted, said)
    node = t.dice.choice(c.ids)
    await c.nodes[node].stop()
    await t.serving("P40 P21", f"while the metadata is {what} and node {node} is down", 3)
    c.start_node(node)
    await c.kill_control(etcd_too=False)
    await t.does("P40", "manager", "recover", *c.insecure, config="manager-0.toml", host=MANAGER)
    c.start_control()
    await t.settle("P40")
    found = await volumes(t)
    t.judge("P40", f"the volumes are {names} after a recovery", found == names, found)
    await t.attach(promises="P40")
    await t.settle("P40")


async def mishaps(t):
    c = t.cluster
    store = "etcd" if t.plan.etcd else "metadata"
    await t.does("setup", "volume", "create", "idle", "--size=128M", "--chunk-size=64M")
    await t.settle("setup")

    await c.kill_control()
    for node in c.ids[:2]:
        await c.nodes[node].stop()
        await t.serving("P21", f"while no manager runs and node {node} is down")
        c.start_node(node)
        await t.serving("P21", f"while no manager runs and node {node} catches up", 5)
    shell(f"cp -a {store} backup; rm -r {store}")
    await recover(t, "lost", [VOLUME, "idle"])

    await c.kill_control()
    shell(f"rm -r backup; cp -a {store} backup")
    waiting = t.begin_attach()
    await t.serving("P21", "while a takeover waits for a manager", 9)
    c.start_control()
    waiting.may_end = not t.judge("P14", "a takeover waits for a manager", waiting.running(), waiting.log.read_text())
    await t.attach(gateway=waiting if waiting.running() else None)
    await t.does("P21", "volume", "create", "later", "--size=64M", "--chunk-size=64M")
    await t.does("P38", "node", "drain", 1, seconds=90)
    await t.does("P38", "node", "resume", 1)
    await t.settle("P21")
    await c.kill_control()
    shell(f"rm -r {store}; mv backup {store}")
    await recover(t, "old", [VOLUME, "idle", "later"])

    if not t.plan.etcd:
        await c.kill_control()
        Path(store).write_bytes(Path(store).read_bytes().replace(b"state/volume", b"state/volumf"))
        await recover(t, "damaged", [VOLUME, "idle", "later"])
