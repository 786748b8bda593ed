"""The machine that is never struck. It records, acts as the operator, and notes what it expected."""

import asyncio
import json
import signal
import socket
import subprocess
import sys
import time

import nbd
from machine import GATEWAY_PORT, LEFT, MANAGER_PORTS, NODE_PORT, NODES, RIGHT, Machine
from recorder import CHUNK, CHUNKS, LANES, SECTOR, note


class Watcher(Machine):
    def __init__(self, options):
        super().__init__(options)
        self.record = self.logs / "record.jsonl"
        self.deadline = time.monotonic() + options.patience

    def note(self, kind, **fields):
        note(self.record, note=kind, step=self.options.step, **fields)

    def parvol(self, *words):
        command = [self.options.parvol, "--config", self.configure("client", managers=self.managers), *words]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=self.left())
        except subprocess.TimeoutExpired:
            return False, f"no answer to {words}"
        return done.returncode == 0, done.stdout + done.stderr

    def left(self):
        return max(0.5, self.deadline - time.monotonic())

    def expect(self, promises, what, look):
        """`look` gives (whether it holds, what it found), and is asked until the step's patience ends."""
        since = time.monotonic()
        while not (result := look())[0] and time.monotonic() < self.deadline:
            time.sleep(0.2)
        outcome = "met" if result[0] else "missed"
        self.note(outcome, promises=promises, what=what, since=since, found=None if result[0] else result[1])

    def does(self, promises, *words):
        self.expect(promises, " ".join(words), lambda: self.parvol(*words))

    def says(self, promises, text, *words):
        def look():
            report = self.parvol(*words)[1]
            return text in report, report

        self.expect(promises, f"{text!r} from {' '.join(words)}", look)

    def trusts(self, promises, *nodes):
        """Plain trust must be enough, unless `status` says that the power cut has torn a write."""
        advice = self.parvol("status")[1]
        is_torn = "--accept-loss" in advice and "has dropped a write" in advice
        self.does(promises, "node", "trust", *nodes, *["--accept-loss"] * is_torn)

    def create(self):
        self.says("setup", "3 up", "status")
        size = str(CHUNK * CHUNKS * SECTOR >> 20)
        self.does("setup", "volume", "create", "audit", "--size", f"{size}M", "--chunk-size", "64M")

    def begin(self):
        hosts = ",".join(self.hosts[LEFT : RIGHT + 1])
        flags = "--hosts", hosts, "--port", GATEWAY_PORT, "--seed", self.options.seed
        self.spawn("recorder", sys.executable, "-B", sys.argv[0], "record", self.record, *flags)

    def finish(self):
        self.kill("recorder", signal.SIGTERM)

    def serves(self, promises, owner):
        """Every lane but the slow one answers a read and a write that are sent from now on."""
        time.sleep(1)  # The step's fault is struck meanwhile, on another machine.
        since = time.monotonic()
        wanted = {(lane, kind) for lane in LANES if lane != "longest" for kind in (nbd.READ, nbd.WRITE)}
        with open(self.record) as record:
            record.seek(0, 2)

            def look():
                for line in record.readlines():
                    entry = json.loads(line) if line[0] == "{" and line[-1] == "\n" else {}
                    if entry.get("error") == 0 and entry["sent"] > since and entry["owner"] == owner:
                        wanted.discard((entry["lane"], entry["kind"]))
                return not wanted, f"none for {sorted(wanted)}"

            self.expect(promises, "answers in every lane", look)

    def stalls(self, promises, seconds=5):
        time.sleep(1.5)  # Answers from before the fault are still on their way.
        since = time.monotonic()
        time.sleep(seconds)
        self.note("stalled", promises=promises, since=since)

    def mends(self, promises, owner):
        self.serves(promises, owner)
        time.sleep(1)  # `status` is made of reports, which come once a second.
        self.says(promises, '"health": "ok"', "status", "--json")

    def agrees(self):
        """No second try: replicas that differ once have broken the promise."""
        same, report = self.parvol("volume", "verify", "audit")
        self.note("met" if same else "missed", promises="C5", what="equal replicas", found=report)

    def rebuilt_on(self, nodes):
        def look():
            worked, report = self.parvol("volume", "show", "audit", "--json")
            return worked and all(sorted(c["in_sync"]) == nodes for c in json.loads(report)["chunks"]), report

        self.expect("C13", f"every chunk on {nodes}", look)

    def mended_damage(self):
        def look():
            worked, report = self.parvol("node", "list", "--json")
            return worked and any(node["counters"]["damage_mended"] for node in json.loads(report)), report

        self.expect("C10", "mended damage", look)

    def talk_nonsense(self, gateway, owner):
        doors = [(self.hosts[node], NODE_PORT) for node in NODES] + [(self.hosts[gateway], GATEWAY_PORT + owner)]
        doors += [(self.hosts[RIGHT], port) for port in MANAGER_PORTS]
        openings = (
            b"",
            b"\xff" * 64,
            b"\0\0\0\3IHAVEOPT",
            b"POST /v1/volumes HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n",
        )
        for door in doors * 20:
            with socket.create_connection(door) as connection:
                try:
                    connection.sendall(
                        self.random.choice(openings) + self.random.randbytes(self.random.randrange(9000))
                    )
                except ConnectionError:
                    pass
        found = asyncio.run(bad_requests(self.hosts[gateway], GATEWAY_PORT + owner))
        self.expect("C15", "the documented errors", lambda: (not found, found))


async def bad_requests(host, port):
    """Returns those that got another answer than docs/nbd.md gives. None of them may change a lane."""
    connection = await nbd.Connection.open(host, port)
    cases = [
        (nbd.READ, 1, 512, nbd.EINVAL),
        (nbd.READ, 0, 0, nbd.EINVAL),
        (nbd.READ, 0, (32 << 20) + 512, nbd.EINVAL),
        (nbd.READ, connection.size, 512, nbd.EINVAL),
        (nbd.READ, 2**64 - 512, 1024, nbd.EINVAL),
        (nbd.WRITE, 0, 513, nbd.EINVAL),
        (nbd.WRITE, 0, (32 << 20) + 512, nbd.EINVAL),
        (nbd.WRITE, connection.size - 512, 1024, nbd.ENOSPC),
        (nbd.WRITE, 2**64 - 512, 1024, nbd.ENOSPC),
        (nbd.TRIM, 0, 2**32 - 512, nbd.EINVAL),
        (nbd.ZEROES, 0, 2**32 - 512, nbd.ENOSPC),
        (99, 0, 512, nbd.EINVAL),
        (nbd.FLUSH, 0, 0, 0),
    ]
    wrong = []
    for kind, offset, length, expected in cases:
        error, _ = await connection.send(kind, offset, length, b"x" * length if kind == nbd.WRITE else b"")
        if error != expected:
            wrong.append((kind, offset, length, error))
    connection.close()
    return wrong
