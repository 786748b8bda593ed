"""The promises about what an operator types: formatting, placement, the mount, and the commands of operate.md."""

import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
from pathlib import Path

import nbd
from connection import Connection
from desk import SmallCluster, free_port
from load import ALLOCATED, extents_of
from recorder import CHUNK, MIB, SECTOR

OPERATE = Path(__file__).resolve().parents[2] / "crates/parvol/tests/seeing/recipes/operate.sh"


def descendants(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in lists for child in path.read_text().split()]
    return children + [further for child in children for further in descendants(child)]


class Recipes(SmallCluster):
    def shell(self, line):
        done = subprocess.run(["sh", "-ec", line], capture_output=True, **self.how)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout.strip()

    def node_file(self, number, data, host, managers='managers = ["127.0.0.1:1"]'):
        settings = f'id = {number}\nlisten = "127.0.0.1:{free_port()}"\n{managers}\ndata = "{data}"\nhost = "{host}"\n'
        settings += "allow_volatile_store = true\n"
        (self.dir / f"n{number}.toml").write_text(f'{settings}capacity = "256M"')
        return f"--config n{number}.toml"

    async def test_a_device_that_holds_anything_is_left_alone(self):
        """P41"""
        device = self.shell("truncate -s 320M disk; losetup --find --show disk")
        self.addCleanup(self.shell, f"losetup --detach {device}")
        config = self.node_file(1, device, "a")
        self.refused(f"node run {config}", "format")
        for making in (
            f"mkfs.ext4 -q {device}",
            f"mkfs.xfs -q {device}",
            f"mkswap {device}",
            f"echo 'label: gpt' | sfdisk -q {device}",
            f"dd if=/dev/urandom of={device} bs=4k seek=51234 count=1 conv=fsync",
            f"{self.binary} node format {config}",
        ):
            before = self.shell(f"blkdiscard -f {device}; {making} > /dev/null; cksum < {device}")
            self.refused(f"node format {config}")
            if "format" not in making:
                self.refused(f"node run {config}")
            self.assertEqual(self.shell(f"cksum < {device}"), before, making)
        self.shell(f"mkfs.ext4 -qF {device}; mkdir mnt; mount {device} mnt")
        try:
            self.refused(f"node format --force {config}")
        finally:
            self.shell("umount mnt")
        self.works(f"node format --force {config}")

    async def test_a_majority_on_one_host_is_not_ok_and_is_spread(self):
        """P37"""
        address = f"127.0.0.1:{free_port()}"
        managers = f'managers = ["{address}"]'
        (self.dir / "c").mkdir()
        (self.dir / "c/client.toml").write_text(managers)
        (self.dir / "m.toml").write_text(f'listen = "{address}"\nmetadata = "m"\nrebalance = false')
        self.start("manager run --config m.toml")
        for number, host in enumerate("aab", 1):
            self.start(f"node run {self.node_file(number, f'n{number}', host, managers)}")
        self.until(lambda: "3 up" in self.command("status").stdout)
        create = "volume create db --size 256M --chunk-size 64M"
        if created := self.command(create).returncode == 0:
            self.assertNotEqual(self.command("status --wait 8s").returncode, 0, "it is called ok")
        self.start(f"node run {self.node_file(4, 'n4', 'c', managers)}")
        self.until(lambda: created or self.command(create).returncode == 0)

        def is_spread():
            chunks = json.loads(self.works("volume show db --json"))["chunks"]
            return all(len(chunk["in_sync"]) == 3 and {3, 4} < set(chunk["in_sync"]) for chunk in chunks)

        self.until(is_spread)

    async def test_block_status_and_what_a_deleted_volume_leaves(self):
        """P10 P51"""
        self.cluster()
        gateway, port, disk = await self.attach()
        asking = await Connection.open(("127.0.0.1", port))
        self.addCleanup(asking.close)

        async def extents(start, end):
            answer = asyncio.get_running_loop().create_future()
            asking.send(nbd.STATUS, start * SECTOR, (end - start) * SECTOR, b"", lambda *it: answer.set_result(it))
            return extents_of((await asyncio.wait_for(answer, 60))[1], start, end)

        self.assertEqual(await extents(0, MIB), [[MIB, 0]])
        for chunk in range(4):
            await self.ask(disk, nbd.WRITE, chunk * CHUNK, chunk * CHUNK + 8 * MIB, 1)
        await self.ask(disk, nbd.TRIM, MIB, 2 * MIB)
        self.assertEqual(await extents(0, 3 * MIB), [[MIB, ALLOCATED], [2 * MIB, 0], [3 * MIB, ALLOCATED]])
        gateway.terminate()
        gateway.wait()
        self.works("volume delete db --yes")
        self.works("volume create db --size 256M --chunk-size 64M")
        _, _, disk = await self.attach()
        for chunk in range(4):
            await self.holds(disk, chunk * CHUNK, chunk * CHUNK + 8 * MIB, 0)

    async def test_the_mount_keeps_files(self):
        """P42"""
        self.cluster()
        point, files, dice = self.dir / "mnt", {}, random.Random(1)
        point.mkdir()
        self.addCleanup(self.shell, "umount --lazy mnt || true")

        def mount(flags):
            process = self.start(f"mount db mnt {flags}")
            self.until(point.is_mount)
            for name, data in files.items():
                self.assertTrue((point / name).exists() and (point / name).read_bytes() == data, f"{name} is lost")
            return process

        def write(name, syncing):
            files[name] = dice.randbytes(4 << 20)
            (point / name).write_bytes(files[name])
            if syncing:
                self.shell(f"sync mnt/{name} mnt")

        def signal_all(process, number):
            for pid in process.pid, *descendants(process.pid):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            return process.wait(60)

        process = mount("--format")
        write("before-a-node-died", True)
        self.kill_node(1)
        write("before-a-crash", True)
        signal_all(process, signal.SIGKILL)
        self.shell("umount mnt")
        process = mount("--force --format")
        write("before-a-stop", False)
        process.terminate()
        self.assertEqual(process.wait(60), 0)
        process = mount("")
        write("before-a-stop-of-the-whole-service", False)
        self.assertEqual(signal_all(process, signal.SIGTERM), 0)
        mount("")

    async def test_the_commands_of_operate_md_work(self):
        """P43"""
        (self.dir / "bin").mkdir()
        (self.dir / "bin/parvol").symlink_to(self.binary)
        how = self.how | dict(env=os.environ | {"PATH": f"{self.dir}/bin:{os.environ['PATH']}"})
        with open(self.dir / "output", "w") as output:
            done = subprocess.run(["timeout", "600", "bash", OPERATE], stdout=output, stderr=output, **how)
        self.assertEqual(done.returncode, 0, (self.dir / "output").read_text()[-1200:])
