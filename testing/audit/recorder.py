"""Loads a volume through every gateway that comes to own it, and records each request with its answer.

One process sends everything, so all times are of one clock. The load keeps to lanes: ranges that
share no sector, and so can be judged apart.
"""

import asyncio
import itertools
import json
import random
import signal
import struct
import time
from typing import NamedTuple

import nbd

SECTOR = 512
MIB = 2048
CHUNK = 64 * MIB
CHUNKS = 6
ZERO, GARBAGE = 0, -1


class Lane(NamedTuple):
    start: int
    sectors: int
    lengths: tuple
    connections: int
    depth: int
    bursts_per_s: float
    trims: bool = False


def across(border, reach):
    return border * CHUNK - reach, 2 * reach


LANES = {
    "border": Lane(*across(1, 96), (1, 3, 8, 32, 65, 128), 1, 16, 20, trims=True),
    "border-race": Lane(*across(2, 24), (1, 8, 17, 32), 3, 2, 25),
    "race": Lane(0, 48, (1, 8, 17, 32), 3, 2, 25),
    "wide": Lane(*across(3, 2 * MIB), (1, 7, 32, 129, 513, MIB + 1, 2 * MIB), 1, 8, 2, trims=True),
    "longest": Lane(*across(4, 17 * MIB), (9, MIB, 3 * MIB + 1, 9 * MIB - 1, 32 * MIB), 1, 2, 0.25),
    "pages": Lane(*across(5, 4 * MIB), (8, 32), 1, 64, 6),
    "log": Lane(2 * CHUNK + 8 * MIB, MIB, (1, 2, 8), 1, 4, 50),
}

NOISE = random.Random(0).randbytes(1 << 20)
LABEL = struct.Struct("<QQ")
BLANK = bytes(SECTOR)


def content(write, sector):
    """Names its write and its place, and is incompressible."""
    at = (write * 7919 + sector * 499) % (len(NOISE) - SECTOR)
    return LABEL.pack(write, sector) + NOISE[at : at + SECTOR - LABEL.size]


def payload(write, start, end):
    return b"".join([content(write, sector) for sector in range(start, end)])


def runs_of(data, start):
    """Which write each sector is from, every byte compared, as runs of [end, write]."""
    runs = []
    for sector, at in enumerate(range(0, len(data), SECTOR), start):
        found = data[at : at + SECTOR]
        write = LABEL.unpack_from(found)[0]
        if found != (content(write, sector) if write else BLANK):
            write = GARBAGE
        if runs and runs[-1][1] == write:
            runs[-1][0] = sector + 1
        else:
            runs.append([sector + 1, write])
    return runs


def note(path, **fields):
    with open(path, "a") as record:
        record.write(json.dumps({"at": time.monotonic(), **fields}) + "\n")


class Recorder:
    """Owner N is expected on port `first_port + N` of any of `hosts`."""

    def __init__(self, path, hosts, first_port, seed):
        self.path, self.hosts, self.first_port = path, hosts, first_port
        self.record = open(path, "a", buffering=1)
        self.random = random.Random(seed)
        self.ids = itertools.count(1)
        self.owner, self.host = 0, None
        self.connections, self.tasks = [], set()
        self.stopping = False

    async def run(self):
        """Until SIGTERM. Then it reads every lane whole."""
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, setattr, self, "stopping", True)
        greeters = {}
        while not self.stopping:
            # A gateway may be killed before it is ever ready, so look a few owners ahead.
            for door in itertools.product(self.hosts, range(self.owner + 1, self.owner + 6)):
                if door not in greeters or greeters[door].done():
                    greeters[door] = asyncio.create_task(self.greet(*door))
            await asyncio.sleep(0.03)
        last = await nbd.Connection.open(self.host, self.first_port + self.owner)
        for name, lane in LANES.items():
            end = lane.start + lane.sectors
            for start in range(lane.start, end, 32 * MIB):
                await self.send(last, self.owner, 0, name, nbd.READ, start, min(end, start + 32 * MIB))
        for connection in self.connections:
            connection.close()
        await asyncio.gather(*self.tasks)
        note(self.path, note="end")

    async def greet(self, host, owner):
        try:
            (await nbd.Connection.open(host, self.first_port + owner)).close()
        except (OSError, EOFError):
            return
        note(self.path, note="ready", owner=owner)
        if owner > self.owner:
            self.owner, self.host = owner, host
        for name, lane in LANES.items():
            for _ in range(lane.connections):
                self.tasks.add(asyncio.create_task(self.load(host, owner, name, lane)))

    async def load(self, host, owner, name, lane):
        try:
            connection = await nbd.Connection.open(host, self.first_port + owner)
        except (OSError, EOFError):
            return
        self.connections.append(connection)
        place = connection, owner, len(self.connections), name
        flying, taunted, refusals = set(), False, 0
        while connection.alive and not self.stopping and refusals < 4 * lane.depth:
            if owner < self.owner and not taunted:
                # A stalled owner's queue is full, yet it must be asked something after it was replaced.
                taunted = True
                flying |= {self.send(*place, kind, *self.pick(lane)) for kind in (nbd.READ, nbd.WRITE)}
            answered = {answer for answer in flying if answer.done()}
            refusals += sum(answer.result()[0] == nbd.EPERM for answer in answered)
            flying -= answered
            for _ in range(lane.depth - len(flying)):
                flying.add(self.send(*place, *self.choose(lane)))
            await asyncio.sleep(self.random.uniform(0, 2 / lane.bursts_per_s))
        await asyncio.gather(*flying)
        if not self.stopping:
            connection.close()

    def choose(self, lane):
        draw = self.random.random()
        if draw < 0.004 and lane.sectors <= 32 * MIB:
            return nbd.READ, lane.start, lane.start + lane.sectors
        if draw > 0.94 and lane.trims:
            return self.random.choice((nbd.TRIM, nbd.ZEROES)), *self.pick(lane)
        return nbd.READ if draw < 0.4 else nbd.WRITE, *self.pick(lane)

    def pick(self, lane):
        length = self.random.choice(lane.lengths)
        start = lane.start + self.random.randint(0, lane.sectors - length)
        return start, start + length

    def send(self, connection, owner, wire, lane, kind, start, end):
        entry = dict(id=next(self.ids), lane=lane, owner=owner, wire=wire, kind=kind, start=start, end=end)
        data = payload(entry["id"], start, end) if kind == nbd.WRITE else b""
        entry["sent"] = time.monotonic()
        answer = connection.send(kind, start * SECTOR, (end - start) * SECTOR, data)

        def answered(_):
            entry["answered"] = time.monotonic()
            entry["error"], found = answer.result()
            entry["runs"] = runs_of(found, start)
            self.record.write(json.dumps(entry) + "\n")

        answer.add_done_callback(answered)
        return answer
