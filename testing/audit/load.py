"""The heavy load: 64 requests in flight on one connection and thousands of writes a second, with others beside it.

Its record has the form of recorder.py's. Each kind of lane has a place of its own in a chunk.
"""

import asyncio
import itertools
import json
import math
import struct
import time
from typing import NamedTuple

import nbd
from recorder import CHUNK, GARBAGE, MIB, SECTOR, payload, runs_of

PAGE = 32
PAGES, PROBES, RACE, SUCCESSOR, LOG, BULK = (mib * MIB for mib in (18, 23, 24, 25, 28, 36))
BULK_MIB = 26
ALLOCATED = -2  # In place of a write, for an extent that block status does not call zero.


class Lane(NamedTuple):
    name: str
    start: int
    end: int


def lane(kind, chunk, offset, sectors):
    start = chunk * CHUNK + offset
    return Lane(f"{kind}-{start}", start, start + sectors)


def extents_of(data, start, end):
    runs = []
    for length, flags in struct.iter_unpack(">II", data):
        if start < end:
            start = min(end, start + length // SECTOR)
            runs.append([start, GARBAGE if length % SECTOR or not length else 0 if flags & 2 else ALLOCATED])
    return runs or [[end, GARBAGE]]


class Record:
    def __init__(self, path):
        self.file = open(path, "w")
        self.ids, self.wires = itertools.count(1), itertools.count(1)
        self.lanes, self.clients = set(), set()

    def write(self, entry):
        self.file.write(json.dumps(entry) + "\n")

    def note(self, kind, **fields):
        self.write(dict(note=kind, at=time.monotonic(), **fields))

    def oldest(self, owner):
        """When the oldest request was sent that this owner has yet to answer."""
        waiting = (client.flying for client in self.clients if client.owner == owner and not client.unruly)
        return min((next(iter(flying.values()))["sent"] for flying in waiting if flying), default=math.inf)


class Client:
    """A connection whose requests are recorded."""

    def __init__(self, record, connection, owner, unruly=False, view=None):
        self.record, self.connection, self.owner, self.unruly, self.view = record, connection, owner, unruly, view
        self.wire, self.flying, self.errors = next(record.wires), {}, []
        record.clients.add(self)

    def send(self, kind, lane, start=None, end=None):
        """Returns the request's entry, which gains an `error` when it is answered."""
        if start is None:
            start, end = lane.start, lane.end
        self.record.lanes.add(lane)
        entry = dict(id=next(self.record.ids), lane=lane.name, owner=self.owner, wire=self.wire, kind=kind)
        data = payload(entry["id"], start, end) if kind == nbd.WRITE else b""
        entry.update(start=start, end=end, sent=time.monotonic())

        def answered(error, found):
            entry.update(answered=time.monotonic(), error=error, runs=[])
            if error:
                self.errors.append(error)
            elif kind == nbd.STATUS:
                entry["runs"] = extents_of(found, start, end)
            elif kind == nbd.READ:
                entry["runs"] = runs_of(found, start) if len(found) == (end - start) * SECTOR else [[end, GARBAGE]]
            if self.unruly:
                entry["unruly"] = True
                if error == nbd.LOST:
                    entry.setdefault("arrived", math.inf)
            if self.view:
                entry["view"] = self.view
            del self.flying[cookie]
            self.keep(entry)

        cookie = self.connection.send(kind, start * SECTOR, (end - start) * SECTOR, data, answered)
        self.flying[cookie] = entry
        return entry

    def keep(self, entry):
        self.record.write(entry)

    def mark_arrivals(self):
        """For a client that will close or be replaced: what has reached the gateway comes before its successor (C3)."""
        if self.connection.alive:
            delivered = self.connection.delivered()
            for cookie, entry in self.flying.items():
                if cookie <= delivered:
                    entry.setdefault("arrived", time.monotonic())

    async def drain(self, seconds=math.inf, down_to=0):
        deadline = time.monotonic() + seconds
        while len(self.flying) > down_to and time.monotonic() < deadline:
            await asyncio.sleep(0.005)
        return len(self.flying) <= down_to

    def close(self, reset=False):
        self.connection.close(reset)
        self.record.clients.discard(self)


class Stream(NamedTuple):
    """One connection's share of the load. In each burst it sends `requests` until `depth` are in flight."""

    requests: object
    depth: int
    bursts_per_s: float
    structured: bool = True


def scattered(dice, lanes, lengths, kinds, align=1):
    kinds = [kind for kind, weight in kinds.items() for _ in range(weight)]
    while True:
        lane, length = dice.choice(lanes), dice.choice(lengths)
        start = lane.start + dice.randrange(0, lane.end - lane.start - length + 1, align)
        yield dice.choice(kinds), lane, start, start + length


def appends():
    """Each block is read before it is written again, so that every one of these writes is checked."""
    for offset in itertools.cycle(range(0, 8 * MIB, 8)):
        place = lane("log", 0, LOG + offset // 512 * 512, 512)
        for kind in nbd.READ, nbd.WRITE:
            yield kind, place, LOG + offset, LOG + offset + 8


def bulk_lanes(chunks):
    return [lane("bulk", chunk, BULK + mib * MIB, MIB) for mib in range(BULK_MIB) for chunk in range(chunks)]


def streams(dice, chunks, trims=True, longest=False):
    changes = {nbd.TRIM: 1, nbd.ZEROES: 1} if trims else {}
    racing = {nbd.WRITE: 14, nbd.READ: 10, **changes}
    mixed = racing | {nbd.STATUS: 3}
    page_lanes = max(1, 64 // chunks)
    pages = [lane("pages", c, PAGES + n * 512, 512) for c in range(chunks) for n in range(page_lanes)]
    borders = [lane("border", c, -96, 192) for c in range(2, min(chunks - 1, 7))]
    races = [lane("race", 1, RACE, 48), lane("border-race", 1, -24, 48)]
    found = [
        Stream(scattered(dice, pages, (8, PAGE, PAGE), {nbd.WRITE: 7, nbd.READ: 3}, align=8), 64, 70, False),
        Stream(appends(), 4, 70),
        Stream(scattered(dice, borders, (1, 3, 8, 32, 65, 128), mixed), 16, 25),
        # The checker tries every order of these, so only a few are in flight.
        *(Stream(scattered(dice, races, (1, 8, 17, 32), racing), 2, 70) for _ in range(3)),
    ]
    if longest:
        wide = [lane("longest", chunks - 1, -17 * MIB, 34 * MIB)]
        lengths = 9, MIB, 3 * MIB + 1, 9 * MIB - 1, 32 * MIB
        found.append(Stream(scattered(dice, wide, lengths, {nbd.WRITE: 3, nbd.READ: 2}), 1, 0.5))
    return found


class Load:
    """The streams, and a read and a write that probe each chunk, on one gateway until `stop`."""

    def __init__(self, trial, streams, gateway=None):
        self.trial, self.gateway, self.stopping, self.clients = trial, gateway or trial.gateway, False, []
        self.tasks = [asyncio.create_task(self.run(stream)) for stream in streams]

    def with_probes(self, writing=True):
        self.tasks.append(asyncio.create_task(self.probe(writing)))
        return self

    async def stop(self):
        self.stopping = True
        await asyncio.gather(*self.tasks)

    def ask_again(self):
        """A replaced owner must be asked something new, even if the streams' queues are full."""
        for client in self.clients:
            for kind in nbd.READ, nbd.WRITE:
                client.send(kind, lane("probe", 0, PROBES, PAGE))

    async def bursts(self, per_s, structured=True):
        try:
            client = await self.trial.connect(structured=structured, gateway=self.gateway)
        except OSError as error:
            self.lost(error)
            return
        self.clients.append(client)
        due = time.monotonic()
        while client.connection.alive and not self.stopping and client.errors.count(nbd.EPERM) < 64:
            yield client
            due = max(due + 1 / per_s, time.monotonic())
            await asyncio.sleep(due - time.monotonic())
        await client.drain()
        if not client.connection.alive:
            self.lost("a connection ended")
        self.clients.remove(client)
        client.close()

    def lost(self, why):
        if not self.gateway.may_end:
            self.trial.judge("P52", "the gateway keeps the connection of a client that behaves", False, why)

    async def run(self, stream):
        async for client in self.bursts(stream.bursts_per_s, stream.structured):
            for _ in range(stream.depth - len(client.flying)):
                client.send(*next(stream.requests))

    async def probe(self, writing):
        """The block that is read is written only once, so the read needs the disk and waits for no later write."""
        last, chunks = {}, self.trial.chunks
        async for client in self.bursts(min(10, 200 / chunks)):
            for chunk in range(chunks):
                for kind, offset in (nbd.WRITE, PROBES), (nbd.READ, PROBES + PAGE):
                    before = last.get((chunk, kind))
                    if not before or "error" in before and (writing or kind == nbd.READ):
                        last[chunk, kind] = client.send(kind if before else nbd.WRITE, lane("probe", chunk, offset, PAGE))
