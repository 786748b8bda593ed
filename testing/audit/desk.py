"""The promises that need a cluster of their own: a full disk, strangers, bad files and a resize."""

import asyncio
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import nbd
from recorder import CHUNK, MIB, SECTOR, payload

HELD_PORTS = []


def free_port():
    """A port that stays bound, so that the kernel gives it to nobody else. A server can still listen there."""
    held = socket.socket()
    held.bind(("127.0.0.1", 0))
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    HELD_PORTS.append(held)
    return held.getsockname()[1]


class SmallCluster(unittest.IsolatedAsyncioTestCase):
    binary = None

    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.how = dict(cwd=self.dir, env=os.environ | {"PARVOL_CONFIG": "c/client.toml"}, text=True)

    def start(self, words):
        process = subprocess.Popen(
            [self.binary, *words.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **self.how
        )
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        return process

    def command(self, words):
        return subprocess.run([self.binary, *words.split()], capture_output=True, timeout=60, **self.how)

    def works(self, words):
        done = self.command(words)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def refused(self, words, saying="", statuses=(1, 2)):
        done = self.command(words)
        self.assertIn(done.returncode, statuses, (words, done.stderr))
        self.assertIn(saying, done.stderr)
        self.assertNotIn("panicked", done.stderr)

    def until(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)

    def cluster(self, flags=""):
        self.start(f"dev --dir c {flags}")
        self.until((self.dir / "c/client.toml").exists)
        self.works("volume create db --size 256M --chunk-size 64M")

    def kill_node(self, number):
        os.kill(int((self.dir / f"c/node-{number}.pid").read_text()), signal.SIGKILL)

    async def connect(self, port):
        for _ in range(1200):
            try:
                connection = await nbd.Connection.open("127.0.0.1", port)
                self.addCleanup(connection.close)
                return connection
            except OSError:
                await asyncio.sleep(0.05)
        self.fail("the gateway never listened")

    async def attach(self, flags=""):
        port = free_port()
        gateway = self.start(f"attach db --listen 127.0.0.1:{port} {flags}")
        return gateway, port, await self.connect(port)

    async def ask(self, connection, kind, start, end, write=0):
        data = payload(write, start, end) if write else b""
        return await asyncio.wait_for(connection.send(kind, start * SECTOR, (end - start) * SECTOR, data), 60)

    async def holds(self, connection, start, end, write):
        expected = payload(write, start, end) if write else bytes((end - start) * SECTOR)
        self.assertTrue(await self.ask(connection, nbd.READ, start, end) == (0, expected), (start, write))


class Desk(SmallCluster):
    async def test_c11_a_full_disk_loses_nothing(self):
        """P30 P31"""
        self.cluster("--node-capacity 48M")
        _, _, disk = await self.attach()
        places = [chunk * CHUNK + mib * MIB for mib in range(16) for chunk in range(4)]
        for written, start in enumerate(places):
            stalled = disk.send(nbd.WRITE, start * SECTOR, MIB * SECTOR, payload(1, start, start + MIB))
            if not (await asyncio.wait([stalled], timeout=3))[0]:
                break
            self.assertEqual(stalled.result()[0], 0)
        self.assertTrue(20 < written < 48, written)
        self.kill_node(1)
        for start in places[:written]:
            await self.holds(disk, start, start + MIB, 1)
        for start in places[:16]:
            self.assertEqual((await self.ask(disk, nbd.TRIM, start, start + MIB))[0], 0)
        self.assertEqual((await asyncio.wait_for(stalled, 60))[0], 0)
        self.start("node run --config c/node-1.toml")
        self.works("status --wait 50s")
        self.kill_node(2)
        for place, start in enumerate(places[: written + 1]):
            await self.holds(disk, start, start + MIB, 1 if place >= 16 else 0)
        self.works("volume delete db --force --yes")

    async def test_c6_a_chunk_that_a_resize_adds_is_fenced_too(self):
        """P10 P13 P15"""
        self.cluster()
        old, port, _ = await self.attach()
        self.refused("attach db --socket second.sock", str(old.pid))
        self.works("volume resize db --size 384M")
        await asyncio.sleep(3)
        stale = await self.connect(port)
        self.assertEqual(stale.size, 384 << 20)
        old.send_signal(signal.SIGSTOP)
        self.addCleanup(old.kill)
        _, _, new = await self.attach("--force")
        spans = [(chunk * CHUNK - 4, chunk * CHUNK + 4) for chunk in range(1, 6)] + [(5 * CHUNK + 8, 5 * CHUNK + 9)]
        answers = [
            stale.send(nbd.WRITE, start * SECTOR, (end - start) * SECTOR, payload(1, start, end))
            for start, end in spans
        ]
        old.send_signal(signal.SIGCONT)
        self.assertNotIn(0, [error for error, _ in await asyncio.gather(*answers)])
        for span in spans:
            await self.holds(new, *span, 0)

    def placement(self):
        return [chunk["in_sync"] for chunk in json.loads(self.works("volume show db --json"))["chunks"]]

    async def test_c7_other_chunks_go_on(self):
        """P17 P18"""
        self.cluster("--nodes 6")
        _, _, disk = await self.attach()
        self.works("status --wait 50s")
        placement = self.placement()
        victims = set(placement[0][:2])
        for node in victims:
            self.kill_node(node)
        stalled = disk.send(nbd.WRITE, 0, SECTOR, payload(1, 0, 1))
        others = [chunk * CHUNK for chunk, nodes in enumerate(placement) if not victims <= set(nodes)]
        self.assertTrue(others)
        for start in others:
            self.assertEqual((await self.ask(disk, nbd.WRITE, start, start + 8, 2))[0], 0)
            await self.holds(disk, start, start + 8, 2)
        self.assertFalse(stalled.done())
        self.start(f"node run --config c/node-{victims.pop()}.toml")
        self.assertEqual((await asyncio.wait_for(stalled, 60))[0], 0)

    async def test_c13_copies_return_to_distinct_racks(self):
        """P36 P37"""
        self.cluster("--nodes 6 --racks 3 --repair-wait 2s")
        await self.attach()
        racks = {node["id"]: node["rack"] for node in json.loads(self.works("node list --json"))}
        lost = self.placement()[0][0]
        self.kill_node(lost)
        self.until(lambda: all(lost not in nodes and len({racks[n] for n in nodes}) == 3 for nodes in self.placement()))

    async def test_c14_strangers_are_kept_out(self):
        """P44"""
        self.cluster()
        self.refused(f"attach db --listen 0.0.0.0:{free_port()}", "--insecure")
        listen = f'listen = "0.0.0.0:{free_port()}"\nadvertise = "127.0.0.1:1"\n'
        (self.dir / "m.toml").write_text(listen + 'metadata = "m"')
        (self.dir / "n.toml").write_text(listen + 'id = 9\nmanagers = ["127.0.0.1:1"]\ndata = "n"\nallow_volatile_store = true\ncapacity = "1G"')
        self.refused("manager run --config m.toml", "--insecure")
        self.refused("node run --config n.toml", "--insecure")

    async def test_c14_a_credential_opens_only_its_volumes(self):
        """P44"""
        self.cluster("--tls")
        self.works("volume create other --size 64M --chunk-size 64M")
        authority = next((self.dir / "c/tls").rglob("ca-key.pem")).parent
        self.works(f"tls issue client db --authority {authority} --out db-tls")
        managers = next(line for line in (self.dir / "c/client.toml").read_text().splitlines() if "managers" in line)
        (self.dir / "db.toml").write_text(f'{managers}\ncredential = "db-tls"')
        (self.dir / "nobody.toml").write_text(managers)
        self.works("--config db.toml volume show db")
        for words in "attach other --socket s", "volume show other", "volume delete db --yes", "node trust 1":
            self.refused(f"--config db.toml {words}")
        self.refused("--config nobody.toml volume show db", "no manager could answer", statuses=(75,))
        self.works("volume delete db --yes")
        self.works("volume create db --size 64M --chunk-size 64M")
        self.refused("--config db.toml attach db --socket s")

    async def test_c15_bad_settings_and_files_get_an_error(self):
        """P41 P47"""
        self.cluster()
        for size in "0", "1", "-1G", "99999999999T", "1000000T", "1G --chunk-size 0", "1G --chunk-size 63M":
            self.refused(f"volume create x --size={size}")
        for words in (
            "volume create ../x --size 1G",
            "volume resize db --size 64M",
            "node trust 99",
            "attach x --socket s",
        ):
            self.refused(words)
        node = f'id = 9\nlisten = "127.0.0.1:{free_port()}"\nmanagers = ["127.0.0.1:1"]\ndata = "n"\nallow_volatile_store = true\n'
        noise = random.Random(1).randbytes(8 << 20)
        (self.dir / "n").mkdir()
        (self.dir / "n/store").write_bytes(noise)
        for text in noise[:999], b"", f'{node}capacity = "1"'.encode(), f'{node}capacity = "1G"'.encode():
            (self.dir / "n.toml").write_bytes(text)
            self.refused("node run --config n.toml")
        self.assertTrue((self.dir / "n/store").read_bytes() == noise, "a file that is no store was overwritten")
        self.works("status --wait 20s")
