"""Snapshots that are taken, read, copied and deleted while everything else fails."""

import asyncio
import itertools
import signal
import time
from pathlib import Path

import load
import nbd
from cluster import BYSTANDER, CLIENT, VOLUME
from trial import PATIENCE

from .crashes import crash_managers, cut_power, restart, storm, take_image, takeovers
from .full import fill_cluster, perform
from .metadata import recover


class Snapshots:
    def __init__(self, trial):
        self.t, self.numbers = trial, itertools.count(1)
        self.ready, self.doubtful = [], {}  # For each whose command failed, when it was asked for.

    def made(self, name, since):
        self.t.record.note("snapshot", name=name, since=since)
        self.ready.append(name)

    async def take(self, seconds=60):
        name, since = f"s{next(self.numbers)}", time.monotonic()
        worked, _, said = await self.t.cluster.command("snapshot", "create", f"{VOLUME}@{name}", seconds=seconds)
        self.t.say(f"snapshot {name}: {said.strip()}")
        if worked:
            self.made(name, since)
        else:
            self.doubtful[name] = since
        return worked, said

    async def take_during(self, fault, most=5):
        fault = asyncio.ensure_future(fault)
        for _ in range(most):
            await self.take()
            if (await asyncio.wait([fault], timeout=self.t.dice.uniform(0.2, 2.5)))[0]:
                break
        await fault

    async def settle(self):
        """Waits until none is being taken or deleted, and learns what became of the doubtful."""
        listed = {}

        async def look():
            found = await self.t.cluster.ask("snapshot", "list", VOLUME)
            listed.clear()
            listed.update({each["name"]: each["state"] for each in found or []})
            return found is not None and set(listed.values()) <= {"ready"}, found

        await self.t.require("P63", "every snapshot is ready or gone", look)
        for name in sorted(listed.keys() & self.doubtful):
            self.made(name, self.doubtful.pop(name))
        self.t.judge("P63 P64", f"the snapshots are {self.ready}", listed.keys() == set(self.ready), listed)

    async def read(self, name, copy=None):
        """Returns its gateway, or that of the volume which is a copy of it."""
        promises = "P65" if copy else "P64"
        gateway = await self.t.attach_beside(promises, copy or f"{VOLUME}@{name}", view=name)
        await self.t.sweep(promises, gateway=gateway)
        return gateway

    async def read_all(self):
        for name in list(self.ready):
            await (await self.read(name)).stop(signal.SIGTERM)

    async def delete(self, name):
        await self.t.does("P64", "snapshot", "delete", f"{VOLUME}@{name}", "--yes")
        self.ready.remove(name)

    async def review(self, promises):
        """Reads them all, and deletes all but two, whose data the next fault then finds being merged."""
        await self.t.settle(promises)
        await self.settle()
        await self.t.require("P63", "a snapshot can be taken", self.take)
        await self.read_all()
        while len(self.ready) > 2:
            await self.delete(self.t.dice.choice(self.ready))


async def amid_faults(t):
    c, snapshots = t.cluster, Snapshots(t)
    await snapshots.take_during(storm(t, c.ids, 10))
    await snapshots.review("P63")
    await snapshots.take_during(asyncio.gather(takeovers(t), snapshots.read_all()))
    await snapshots.review("P63")
    await c.lose({node: ["numgen random mod 100 < 3"] for node in c.ids})
    await snapshots.take_during(asyncio.gather(crash_managers(t, 8), storm(t, c.ids[:1], 8), snapshots.read_all()))
    await c.lose({})
    await snapshots.review("P63")

    for victim in "gateway", "manager", "command", "gateway and manager":
        t.say(f"the {victim} dies while a snapshot waits for chunks")
        paused = [c.nodes[node] for node in t.dice.sample(c.ids, 2)]
        for process in paused:
            process.send(signal.SIGSTOP)
        taking = asyncio.create_task(snapshots.take(1 if victim == "command" else 60))
        await asyncio.sleep(1.2)
        if "gateway" in victim:
            await t.gateway.stop()
        if "manager" in victim:
            await c.kill_control()
            c.start_control()
        for process in paused:
            process.send(signal.SIGCONT)
        if "gateway" in victim:
            await t.attach()
        await taking
        await snapshots.settle()
    await snapshots.review("P63")

    # In the end no snapshot is on a disk on which it was taken.
    for node in c.ids:
        await c.nodes[node].stop()
        c.disks[node].wipe()
        if node == 1:
            await snapshots.take_during(t.rebuilt_without("P36 P64", node), most=3)
        c.start_node(node)
        await snapshots.take_during(t.settle("P64", comparing=False), most=1)
    await snapshots.review("P64")

    t.record.note("told_to_stop", owner=t.gateway.owner)
    await t.gateway.stop(signal.SIGTERM)
    await t.require("P63", "a snapshot of a detached volume can be taken", snapshots.take)
    await t.attach()
    await snapshots.review("P64")


async def amid_power_cuts(t):
    c, snapshots = t.cluster, Snapshots(t)
    for everything in (False, True) * 3:
        await snapshots.take()
        taking = asyncio.create_task(snapshots.take())
        await asyncio.sleep(t.dice.uniform(0, 0.08))
        if everything:
            for process in t.gateway, *c.managers:
                process.send(signal.SIGKILL)
        await cut_power(t, c.ids)
        for node in c.ids:
            restart(t, node)
        if everything:
            c.start_control()
            await t.attach()
        await taking
        await snapshots.review("P2 P64")


async def on_bad_disks(t):
    c, snapshots, bulk = t.cluster, Snapshots(t), load.bulk_lanes(t.chunks)
    await snapshots.review("setup")
    node = await t.busiest_leader()
    await take_image(t, node)
    await snapshots.review("setup")
    await snapshots.review("setup")
    t.say(f"node {node}'s disk goes back to before two snapshots and a deletion")
    await c.nodes[node].stop()
    await asyncio.to_thread(c.disks[node].restore_image)
    c.start_node(node, scrub_pause="1s", scrub_rate="64M")
    await snapshots.review("P23 P64")

    c.nodes[node].may_end = True  # Damage to the journal may retire the disk, which is then replaced.
    await asyncio.to_thread(c.disks[node].damage, 1500, t.dice)
    await asyncio.gather(t.serving("P27 P64", f"while node {node}'s disk is damaged", 8), snapshots.read_all())
    if not c.nodes[node].running():
        c.disks[node].wipe()
        c.start_node(node)
    await snapshots.review("P27 P64")

    await t.does("setup", "volume", "create", "idle", "--size=64M", "--chunk-size=64M")
    await t.settle("setup", comparing=False)
    await c.kill_control()
    Path("metadata").unlink()
    await recover(t, "lost", [VOLUME, "idle"])
    await snapshots.review("P40 P64")

    await perform(t, "setup", "half of the room is written", nbd.WRITE, bulk[:110])
    await t.require("P63", "a snapshot can be taken", snapshots.take)
    writer, _ = await fill_cluster(t)
    await snapshots.read_all()
    await snapshots.delete(snapshots.ready[-1])
    await t.serving("P30 P64", "once a snapshot was deleted in a full cluster")
    await writer.drain(PATIENCE)
    writer.close()
    await perform(t, "P31", "trims work", nbd.TRIM, bulk)
    await snapshots.review("P30 P64")


async def interrupt(t, *words):
    process = t.cluster.spawn("interrupted", BYSTANDER, t.cluster.binary, *words, "--bandwidth=4M", "--config=admin.toml")
    await asyncio.sleep(t.dice.uniform(1, 2))
    await process.stop()


async def compare(t, snapshots, name, copy):
    """The record has the lanes, and qemu-img compares all the other bytes too."""
    gateways = await snapshots.read(name), await snapshots.read(name, copy)
    uris = ["nbd://%s:%d" % gateway.address for gateway in gateways]
    comparing = t.cluster.spawn("qemu-img", CLIENT, "qemu-img", "compare", "-fraw", "-Fraw", *uris)
    await t.ends("P65", f"qemu-img compares {copy} with its snapshot", comparing, 0)
    for gateway in gateways:
        await gateway.stop(signal.SIGTERM)
    await t.does("P65", "volume", "delete", copy, "--force", "--yes")


async def fails(t, what, *words):
    worked, _, said = await t.cluster.command(*words)
    t.judge("P65", what, not worked and "no answer within" not in said, said)


async def copies(t):
    c, snapshots, url = t.cluster, Snapshots(t), Path("backups").resolve().as_uri()
    for fault in lambda: storm(t, c.ids, 5), lambda: takeovers(t), lambda: crash_managers(t, 3):
        await t.require("P63", "a snapshot can be taken", snapshots.take)
        name = snapshots.ready[-1]
        backup = "backup", "create", f"{VOLUME}@{name}", "--to", url
        clone = "volume", "clone", f"{VOLUME}@{name}", "clone"
        await asyncio.gather(interrupt(t, *backup), interrupt(t, *clone))
        await fails(t, "an unfinished clone cannot be attached", "attach", "clone", "--socket=clone.sock")
        await asyncio.gather(fault(), *(t.does("P65", *words, "--bandwidth=4M") for words in (backup, clone)))
        await compare(t, snapshots, name, "clone")
        await t.settle("P65", comparing=False)

    # Each backup but the first holds only what had changed, and must outlive those before it.
    for name in list(snapshots.ready):
        backup, node = (f"{VOLUME}@{name}", "--from", url), t.dice.choice(c.ids)
        await t.does("P65", "backup", "verify", *backup)
        restoring = asyncio.create_task(t.does("P65", "backup", "restore", *backup, "restored"))
        await asyncio.sleep(t.dice.uniform(0.05, 0.5))
        await c.nodes[node].stop()
        c.start_node(node)
        await restoring
        await compare(t, snapshots, name, "restored")
        await snapshots.delete(name)
        if snapshots.ready:
            await t.does("P65", "backup", "delete", *backup, "--yes")

    for path in Path("backups").rglob("*"):
        if path.is_file() and len(data := bytearray(path.read_bytes())) > 1 << 16:
            data[len(data) // 2] ^= 1
            path.write_bytes(data)
    await fails(t, "a damaged backup fails its verification", "backup", "verify", *backup)
    await fails(t, "a damaged backup is not restored", "backup", "restore", *backup, "damaged")
    await fails(t, "what its restore left cannot be attached", "attach", "damaged", "--socket=damaged.sock")
    await c.command("volume", "delete", "damaged", "--force", "--yes")
