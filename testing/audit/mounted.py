"""A trial whose load goes through `parvol mount`.

The load is on one file, which qemu-nbd reads and writes as a database would: its pages directly, and its log through
the page cache with a sync after each write. So the audit itself never waits in the kernel, nor is it killed at a fence.
"""

import asyncio
import contextlib
import itertools
import math
import signal
import uuid
from pathlib import Path

import load
import nbd
from cluster import CLIENT, GATEWAYS, VOLUME
from connection import Connection
from local import shell
from order import view
from recorder import MIB
from trial import Trial

BLOCK = 8
BLOCKS = 256  # The most in one request.
PAGES = [load.Lane(f"pages-{n}", n * MIB, (n + 1) * MIB) for n in range(8)]
CGROUPS = next(path for path in map(Path, ["/sys/fs/cgroup/unified", "/sys/fs/cgroup"]) if path.exists())
LOG = [load.Lane(f"log-{n}", n * MIB, (n + 1) * MIB) for n in range(8, 40)]


def in_each_block(entry):
    """The kernel may split and reorder requests, so each block is a request by itself, on a connection of its own."""
    found = tuple(zip(*entry["runs"]))
    for start in range(entry["start"], entry["end"], BLOCK):

        def rename(id):
            return id * BLOCKS + start // BLOCK % BLOCKS if id > 0 else id

        runs = [[end, rename(id)] for end, id in view(found, start, start + BLOCK)] if found else []
        id = rename(entry["id"])
        block = entry | dict(id=id, wire=id, lane=f"block-{start}", start=start, end=start + BLOCK, runs=runs)
        if entry["error"]:
            # No error of a file system says that nothing was written, or that nothing more will be.
            block |= dict(error=min(entry["error"], 0) or nbd.EIO, arrived=math.inf)
        yield block


class FileClient(load.Client):
    def keep(self, entry):
        for block in in_each_block(entry):
            self.record.write(block)


def appends():
    """The log's blocks are allocated as they are first written, so they also depend on the file system's journal."""
    for lane in itertools.cycle(LOG):
        for start in range(lane.start, lane.end, BLOCK):
            yield nbd.WRITE, lane, start, start + BLOCK


def is_mount_point(path):
    return f" {path} " in Path("/proc/self/mounts").read_text()


class MountedTrial(Trial):
    """Its `gateway` is the process that serves the file's pages, and `mount` is the one that it uses."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.mount, self.appends, self.cgroups = None, appends(), []
        self.has_cgroups = self.plan.file_system == "xfs"  # So that both kinds of mount are tried.

    async def connect(self, unruly=False, structured=False, gateway=None):
        gateway = gateway or self.gateway
        connection = await Connection.open(gateway.address, structured=False)
        return FileClient(self.record, connection, gateway.owner, unruly, gateway.view)

    def start_mount(self, host, name, *flags):
        c = self.cluster
        point = Path(f"mount-{len(c.processes)}").resolve()
        named = "unshare", "--uts", "sh", "-c", f'hostname host-{host}; exec "$@"', "sh"
        entering = ()
        if self.has_cgroups:
            self.cgroups.append(CGROUPS / f"parvol-audit-{uuid.uuid4()}")
            self.cgroups[-1].mkdir()
            flags += (f"--cgroup={self.cgroups[-1]}",)
            entering = "sh", "-ec", 'echo 0 >"$0/cgroup.procs"; exec "$@"', self.cgroups[-1]
        mount = c.spawn(point.name, host, *named, c.binary, "mount", name, point, "--config=gateway.toml", *flags)
        mount.point, mount.owner, mount.users, mount.entering = point, 0, [], entering
        return mount

    async def is_mounted(self, promises, mount):
        async def look():
            return is_mount_point(mount.point), mount.log.read_text()[-600:]

        await self.require(promises, "the volume is mounted", look)

    async def serve_file(self, mount, *flags):
        address = f"/run/file-{len(self.cluster.processes)}.sock"
        command = "qemu-nbd", "--format=raw", "--persistent", "--shared=0", f"--socket={address}", *flags
        user = self.cluster.spawn("qemu-nbd", CLIENT, *mount.entering, *command, mount.point / "file")
        user.owner, user.address, user.view = mount.owner, address, mount.view
        mount.users.append(user)
        return await self.listens("P68", "the file can be opened", user)

    async def unmount(self, promises, mount):
        for user in mount.users:
            await user.stop()
        mount.send(signal.SIGTERM)
        await self.ends(promises, "the mount stops when it is told to", mount, 0)

    def begin_attach(self, how="--force", host=None):
        self.owners += 1
        self.say(f"owner {self.owners} mounts with {how}")
        self.record.note("attaching", owner=self.owners, timeout=None)
        for user in self.mount.users if self.mount else ():
            user.may_end = True
        options = ["-onouuid"] * (self.plan.file_system == "xfs")  # The hosts share a kernel, which takes each XFS once.
        mount = self.start_mount(host or self.other_host(), VOLUME, *how.split(), *options)
        mount.owner = self.owners
        return mount

    def other_host(self):
        return next(host for host in GATEWAYS if not self.mount or host != self.mount.host)

    async def import_xfs(self):
        gateway = await self.attach_beside("setup", VOLUME)
        making = f"truncate -s {self.chunks * 64}M image; mkfs.xfs -q image"
        await asyncio.to_thread(shell, f"{making}; nbdcopy image 'nbd+unix:///?socket={gateway.address}'; rm image")
        await gateway.stop(signal.SIGTERM)

    async def attach(self, mount=None, promises="P68"):
        is_new = not self.owners
        if is_new and self.plan.file_system == "xfs":
            await self.import_xfs()
        self.mount = mount = mount or self.begin_attach("--format" if is_new else "--force")
        await self.is_mounted(promises, mount)
        self.record.note("ready", owner=mount.owner)
        if is_new:
            # A hole is read without asking the disk, so the pages have none.
            making = f"dd if=/dev/zero of=file bs=1M count={len(PAGES)} status=none; truncate -s {len(PAGES + LOG)}M file"
            await asyncio.to_thread(shell, f"cd '{mount.point}'; {making}; sync -f .")
        self.gateway = await self.serve_file(mount, "--cache=none")
        self.start_load()
        log = await self.serve_file(mount, "--cache=writethrough")
        self.loads.append(load.Load(self, [load.Stream(self.appends, 1, 70)], log))

    def start_load(self):
        hot = [PAGES[0]._replace(name="hot", end=16 * BLOCK)]
        kinds = {nbd.WRITE: 3, nbd.READ: 2}
        pages = load.scattered(self.load_dice, PAGES, (BLOCK,) * 150 + (load.PAGE,) * 50 + (600,), kinds, align=BLOCK)
        rewrites = load.scattered(self.load_dice, hot, (BLOCK,), kinds, align=BLOCK)
        self.load = load.Load(self, [load.Stream(pages, 32, 50), load.Stream(rewrites, 4, 150)])
        self.loads.append(self.load)

    async def finish(self):
        """A mount that ends with the namespaces would leave its loop device attached."""
        if self.mount and self.mount.running():
            await asyncio.wait([asyncio.create_task(self.unmount("P42", self.mount))])
        try:
            await super().finish()
        finally:
            for cgroup in self.cgroups:
                with contextlib.suppress(OSError):
                    (cgroup / "cgroup.kill").write_text("1")
                    await asyncio.sleep(0.1)
                    cgroup.rmdir()
