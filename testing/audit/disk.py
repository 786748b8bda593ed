"""A node's disk: ext4 on a loop device in memory, so that other work on the machine's disks cannot stall it.

A control group limits the node's reads and writes, which makes the disk slow or hung.
"""

import os
import shutil
import time
from pathlib import Path

from local import Drive, shell

CGROUPS = next(path for path in map(Path, ("/sys/fs/cgroup/blkio", "/sys/fs/cgroup")) if path.exists())
HUNG = 2  # Bytes a second.


def set_limits(cgroup, device, reads, writes):
    if (cgroup / "io.max").exists():
        (cgroup / "io.max").write_text(f"{device} rbps={reads or 'max'} wbps={writes or 'max'}")
    else:
        (cgroup / "blkio.throttle.read_bps_device").write_text(f"{device} {reads}")
        (cgroup / "blkio.throttle.write_bps_device").write_text(f"{device} {writes}")


def lift_limits(prefix):
    """A process cannot end while it waits for its disk."""
    for cgroup in CGROUPS.glob(f"{prefix}-*"):
        for limits in [*cgroup.glob("io.max"), *cgroup.glob("blkio.throttle.*_bps_device")]:
            for line in limits.read_text().splitlines():
                set_limits(cgroup, line.split()[0], 0, 0)


def remove_cgroups(prefix):
    """They are the one thing that outlives a trial's namespaces."""
    for cgroup in CGROUPS.glob(f"{prefix}-*"):
        for _ in range(300):
            try:
                cgroup.rmdir()
                break
            except OSError:
                time.sleep(0.1)


class Disk:
    def __init__(self, node, mebibytes, cgroup_prefix, loses_cache):
        self.mount, self.cgroup = Path(f"data-{node}").resolve(), CGROUPS / f"{cgroup_prefix}-{node}"
        self.data, self.image = self.mount / "node", Path(f"image-{node}")
        self.cgroup.mkdir()
        self.drive = Drive(Path.cwd(), node) if loses_cache else None
        self.file, self.mebibytes = f"disk-{node}", mebibytes
        if not loses_cache:
            self.make()

    def make(self):
        shell(f"mkfs.ext4 -qF -b 4096 -m 0 -E lazy_journal_init=1 {self.file} {self.mebibytes}M > /dev/null")
        shell(f"mkdir -p '{self.mount}'; mount -o loop,noinit_itable {self.file} '{self.mount}'")

    def fail(self):
        """Every operation gets EIO from now on."""
        shell(f"xfs_io -x -c shutdown '{self.mount}'")

    def replace(self):
        shell(f"umount --lazy '{self.mount}'; rm {self.file}")
        self.make()

    def limit(self, reads=0, writes=0, cgroup=None):
        """In bytes a second. Zero is no limit."""
        device = self.mount.stat().st_dev
        set_limits(cgroup or self.cgroup, f"{os.major(device)}:{os.minor(device)}", reads, writes)

    def wipe(self):
        shutil.rmtree(self.data)

    def take_image(self):
        shell(f"rm -rf {self.image}; cp -a {self.data} {self.image}")

    def restore_image(self):
        shell(f"cp -a {self.image}/. {self.data}; rm -r {self.image}; sync -f {self.data}")

    def fill(self):
        """Takes all the room that the node has not taken yet."""
        with open(self.mount / "ballast", "wb") as ballast:
            size = 0
            for step in 1 << 24, 1 << 20, 1 << 12:
                try:
                    while True:
                        os.posix_fallocate(ballast.fileno(), size, step)
                        size += step
                except OSError:
                    pass

    def make_room(self):
        (self.mount / "ballast").unlink()

    def store(self):
        return max(self.data.iterdir(), key=lambda path: path.stat().st_size)

    def damage(self, places, dice):
        with open(self.store(), "r+b", buffering=0) as store:
            size = self.store().stat().st_size
            for _ in range(places):
                store.seek(dice.randrange(size // 4096) * 4096)
                store.write(dice.randbytes(4096))
            os.fsync(store.fileno())
