"""One cluster under the heavy load, and the expectations that its faults are judged by."""

import asyncio
import os
import random
import re
import time

import load
import nbd
from checker import LONGEST_WAIT
from cluster import BYSTANDER, FIRST, VOLUME
from connection import Connection

PATIENCE = 90  # Seconds for whatever is promised to happen by itself, with no time given.
MARGINS = 7 << 20  # What docs/configuration.md lets a store's file take on top of its capacity.


class Stopped(Exception):
    """An expectation was missed, and further faults would be more than the promises cover."""


class Trial:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record, self.plan, self.chunks = cluster, record, cluster.plan, cluster.plan.chunks
        self.dice, self.load_dice = random.Random(seed), random.Random(seed)
        self.gateway, self.load, self.loads, self.owners, self.pauses = None, None, [], 0, []

    async def run(self, faults):
        background = [asyncio.create_task(self.watch_clock())]
        try:
            await self.cluster.start()
            await self.require("setup", "every node is up", self.nodes_are_up)
            await self.does("setup", "volume", "create", VOLUME, f"--size={self.chunks * 64}M", "--chunk-size=64M")
            if self.plan.tls:
                await self.cluster.issue_to_clients()
            await self.attach()
            background.append(asyncio.create_task(self.watch_health()))
            await self.settle("setup", comparing=False)
            await faults(self)
            await self.settle("P19")
        except Stopped as stopped:
            self.say(f"stopped: {stopped}")
            self.record.note("stopped", why=str(stopped))
        finally:
            for task in background:
                task.cancel()
            await self.finish()

    async def finish(self):
        for process in self.cluster.processes:
            last_words = process.log.read_text(errors="replace")
            panic = re.search(r"panicked.*\n.*", last_words)
            sound = not panic and (process.may_end or process.running())
            self.judge("P48", f"{process.name} does not end by itself", sound, panic[0] if panic else last_words[-400:])
            process.may_end = True
        for client in list(self.record.clients):
            client.close()
        await asyncio.wait([asyncio.create_task(each.stop()) for each in self.loads] or [asyncio.Future()], timeout=5)
        self.record.note("end")
        self.record.file.flush()

    def say(self, what):
        print(time.strftime("%H:%M:%S", time.gmtime()), f"{time.monotonic():.1f}", what, flush=True)

    async def watch_clock(self):
        while True:
            before = time.monotonic()
            await asyncio.sleep(0.1)
            self.pauses.append((time.monotonic(), time.monotonic() - before - 0.1))

    def machine(self, since):
        """Evidence of whether the machine's load can explain a wait."""
        pause = max((pause for at, pause in self.pauses if at > since), default=0)
        return f"load average {os.getloadavg()[0]:.0f}, and the audit itself was held up for at most {pause:.1f} s"

    async def watch_health(self, pause=1):
        while True:
            since = time.monotonic()
            if (status := await self.cluster.ask("status")) and "health" in status:
                self.record.note("health", since=since, health=status["health"], problems=status.get("problems"))
            await asyncio.sleep(pause)

    def judge(self, promises, what, holds, found=None):
        self.record.note("met" if holds else "missed", promises=promises, what=what, found=None if holds else str(found))
        if not holds:
            self.say(f"MISSED {promises}: {what}; found {found}")
        return holds

    async def expect(self, promises, what, look, seconds=PATIENCE):
        """`look` gives whether it holds and what it found, and is asked until it holds."""
        since = time.monotonic()
        while not (result := await look())[0] and time.monotonic() < since + seconds:
            await asyncio.sleep(0.3)
        return self.judge(promises, f"{what} within {seconds} s", result[0], f"({self.machine(since)}) {result[1]}")

    async def require(self, promises, what, look, seconds=PATIENCE):
        if not await self.expect(promises, what, look, seconds):
            raise Stopped(what)

    async def does(self, promises, *words, **how):
        async def look():
            worked, _, said = await self.cluster.command(*words, **how)
            return worked, said

        self.say(" ".join(map(str, words)))
        await self.require(promises, f"`{' '.join(map(str, words))}` works", look)

    async def says(self, promises, pattern, seconds=30):
        async def look():
            said = (await self.cluster.command("status"))[2]
            return re.search(pattern, said), said

        return await self.expect(promises, f"status says {pattern!r}", look, seconds)

    async def nodes_are_up(self):
        nodes = await self.cluster.ask("node", "list") or []
        return [node["state"] for node in nodes] == ["up"] * self.plan.nodes, nodes

    async def nodes_are(self, promises, state, ids):
        async def look():
            states = {node["id"]: node["state"] for node in await self.cluster.ask("node", "list") or []}
            return all(states.get(id) == state for id in ids), states

        await self.expect(promises, f"nodes {ids} are {state}", look, 30)

    async def volume(self):
        return await self.cluster.ask("volume", "show", VOLUME) or {}

    async def placement(self):
        return (await self.volume()).get("chunks", [])

    async def busiest_leader(self):
        leaders = [chunk["leader"] for chunk in await self.placement()]
        return max(self.cluster.ids, key=leaders.count)

    async def connect(self, unruly=False, structured=True, gateway=None):
        gateway = gateway or self.gateway
        credential = "client-tls" if self.plan.tls and self.plan.tcp else None
        connection = await Connection.open(gateway.address, credential, structured, gateway.export)
        return load.Client(self.record, connection, gateway.owner, unruly, gateway.view)

    def begin_attach(self, timeout=None, shared=True):
        self.owners += 1
        self.say(f"owner {self.owners} attaches")
        splits_trims = self.plan.version == FIRST
        self.record.note("attaching", owner=self.owners, timeout=timeout, one_writer=not shared, splits_trims=splits_trims)
        if self.gateway:
            self.gateway.may_end = True
        flags = (["--io-timeout", timeout] if timeout else []) + (["--shared"] if shared else [])
        return self.cluster.start_gateway(self.owners, *flags)

    async def listens(self, promises, what, gateway):
        since = time.monotonic()
        while True:
            try:
                (await self.connect(gateway=gateway)).close()
                break
            except OSError as error:
                if not gateway.running() or time.monotonic() > since + PATIENCE:
                    found = f"({self.machine(since)}) {error}; {gateway.log.read_text()[-600:]}"
                    self.judge(promises, what, False, found)
                    raise Stopped(what) from None
                await asyncio.sleep(0.02)
        self.judge(promises, what, True)
        return gateway

    async def attach_beside(self, promises, name, *flags, view=None):
        """Attaches what leaves the owner alone: a reader, a snapshot or another volume."""
        gateway = self.cluster.start_attachment(f"beside-{name}", BYSTANDER, name, *flags, view=view)
        return await self.listens(promises, f"{name} can be attached", gateway)

    async def ends(self, promises, what, process, code):
        async def look():
            return not process.running(), process.log.read_text()[-400:]

        process.may_end = True
        await self.require(promises, what, look)
        found = process.child.returncode
        self.judge(promises, f"{what}, and exits with {code}", found == code, (found, (await look())[1]))

    async def attach(self, timeout=None, gateway=None, promises="P14", shared=True):
        """Takes the volume over, and moves the load to the new owner if that lets several connections write."""
        gateway = await self.listens(promises, "a takeover ends", gateway or self.begin_attach(timeout, shared))
        self.record.note("ready", owner=gateway.owner)
        if self.load:
            self.load.ask_again()
        self.gateway = gateway
        if shared:
            # Each trim that times out doubles the states that the checker must keep.
            self.start_load(load.streams(self.load_dice, self.chunks, not timeout, self.plan.longest))

    def start_load(self, streams=None, probes_write=True):
        streams = load.streams(self.load_dice, self.chunks) if streams is None else streams
        self.load = load.Load(self, streams).with_probes(probes_write)
        self.loads.append(self.load)

    async def serving(self, promises, what, seconds=2):
        """Lets a fault last, and then until all that was sent is answered. The checker judges the waits."""
        self.say(what)
        since, owner = time.monotonic(), self.gateway.owner
        await asyncio.sleep(seconds)
        sent_by = time.monotonic()
        while True:
            oldest = self.record.oldest(owner)
            if (served := oldest > sent_by) or time.monotonic() > max(oldest, since) + LONGEST_WAIT + 1:
                break
            await asyncio.sleep(0.1)
        if not self.load.clients:
            self.judge(promises, f"the load is connected, {what}", False, self.gateway.log.read_text()[-400:])
            raise Stopped("the gateway is gone")
        self.record.note("serving", promises=promises, what=what, since=since, owner=owner, machine=self.machine(since))
        if not served:
            self.say(f"STALLED {what}: {await self.placement()} {await self.cluster.ask('status')}")
        return served

    async def stalled(self, promises, seconds=3):
        await asyncio.sleep(2)  # Answers from before the fault are still on their way.
        since = time.monotonic()
        await asyncio.sleep(seconds)
        self.record.note("stalled", promises=promises, since=since)

    async def sweep(self, promises, lanes=None, gateway=None):
        """Reads every lane that has been used."""
        client = await self.connect(gateway=gateway)
        for lane in sorted(self.record.lanes if lanes is None else lanes):
            for start in range(lane.start, lane.end, 16 * load.MIB):
                client.send(nbd.READ, lane, start, min(lane.end, start + 16 * load.MIB))
            if not await client.drain(PATIENCE, down_to=16):
                break
        read = self.judge(promises, "all data can be read", await client.drain(PATIENCE), list(client.flying.values())[:1])
        client.close()
        if not read:
            raise Stopped("all data can be read")

    async def is_whole(self):
        status, chunks = await self.cluster.ask("status") or {}, await self.placement()
        nodes = await self.cluster.ask("node", "list") or []
        settled = status.get("health") == "ok" and not status["chunks"].get("moving") and chunks
        settled = settled and nodes and not any(node.get("suspects") for node in nodes)
        return settled and all(len(set(chunk["in_sync"])) == 3 for chunk in chunks), (status, chunks)

    async def verify(self):
        """It may be unable to compare a replica that moves. A difference gets no second try."""
        equal, _, said = await self.cluster.command("volume", "verify", VOLUME, "--json")
        if "difference" in said:
            self.judge("P9", "equal replicas", False, said)
            raise Stopped("equal replicas")
        return equal, said

    async def settle(self, promises, comparing=True):
        """With no fault left, the cluster must serve, repair itself, and hold equal replicas."""
        if not await self.serving(f"{promises} P18", "with no fault left", 0.5):
            raise Stopped("service resumes")
        await self.sweep(promises)
        await asyncio.sleep(1.5)  # Health is made of reports, which come once a second.
        await self.require(promises, "health is ok, with three replicas in sync", self.is_whole)
        if comparing:
            await self.require("P9", "`volume verify` finds equal replicas", self.verify)
        for node, disk in self.cluster.disks.items():
            size = disk.store().stat().st_size - MARGINS
            self.judge("P35", f"node {node}'s file is within its capacity", size <= self.plan.capacity_mib << 20, size)

    async def rebuilt_without(self, promises, node):
        async def look():
            chunks = await self.placement()
            whole = chunks and all(len(set(chunk["in_sync"]) - {node}) == 3 for chunk in chunks)
            return whole, (await self.cluster.ask("status"), chunks)

        return await self.expect(promises, f"three replicas in sync without node {node}", look, 75)
