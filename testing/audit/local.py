"""Six machines on this one: each has a network namespace, and each node a drive whose cache can lose power.

It must run as the first process of new PID, network and mount namespaces, which end with it.
"""

import signal
import subprocess
import sys
from argparse import Namespace
from pathlib import Path

from machine import NODES, Machine
from script import Loss, Partition, PowerCut, Script

HOSTS = [f"192.0.2.{machine + 1}" for machine in range(6)]


def shell(commands):
    subprocess.run(["sh", "-ec", commands], check=True)


def drop(m, matches):
    rules = "".join(f"{match} drop; " for match in matches)
    table = f"table ip audit {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    shell(f"nsenter --net=/run/netns/m{m} nft 'flush ruleset; {table}'")


class Drive:
    """ext4 on a device that keeps every write in a cache until it is flushed, direct ones too."""

    def __init__(self, directory, m):
        self.image, self.mount, self.run = directory / f"disk-{m}", directory / f"data-{m}", f"/run/drive-{m}"
        shell(f"truncate -s 1200M '{self.image}'; mkfs.ext4 -q -E lazy_journal_init=1 '{self.image}'")
        shell(f"mkdir '{self.mount}' {self.run}")
        self.power_on()

    def power_on(self):
        cache = "--filter=cache", "file", self.image, "cache=writeback", "cache-min-block-size=4096"
        self.cache = subprocess.Popen(["env", "TMPDIR=/run", "nbdkit", "-f", "-U", f"{self.run}.sock", *cache])
        shell(f"until [ -S {self.run}.sock ]; do sleep 0.02; done")
        shell(f"nbdfuse -C 1 {self.run}/disk --unix {self.run}.sock 2> /dev/null &")
        shell(f"until [ -e {self.run}/disk ]; do sleep 0.02; done")
        shell(f"mount -o loop,noinit_itable {self.run}/disk '{self.mount}'")

    def power_off(self):
        self.cache.kill()

    def remove(self):
        self.cache.wait()
        for path in self.mount, self.run:
            shell(f"until umount '{path}' 2> /dev/null; do sleep 0.05; done")
        shell(f"rm {self.run}.sock")


class Room:
    def __init__(self, options):
        self.options, self.dir = options, Path(options.dir).resolve()
        self.dir.mkdir(parents=True)
        shell("mount -t tmpfs none /run; ip link add hub type bridge; ip link set hub up")
        for m, host in enumerate(HOSTS):
            shell(
                f"ip netns add m{m}; ip link add v{m} type veth peer name eth0 netns m{m}; ip link set v{m} master hub up;"
                f"ip -n m{m} addr add {host}/24 dev eth0; ip -n m{m} link set eth0 up; ip -n m{m} link set lo up"
            )
        self.drives = {m: Drive(self.dir, m) for m in NODES}

    def places(self, m):
        return dict(machine=m, data=self.dir / f"data-{m}", logs=self.dir / f"logs-{m}")

    def run(self):
        for number, step in enumerate(Script().steps):
            print(number, getattr(step, "name", step), flush=True)
            if isinstance(step, PowerCut):
                self.cut_power(step.machines)
            elif isinstance(step, Partition):
                self.partition(*step)
            elif isinstance(step, Loss):
                for m in NODES:
                    drop(m, [f"numgen random mod 100 < {step.percent}"] if step.percent else [])
            else:
                self.take(number)
        for m in range(len(HOSTS)):
            self.machine(m).kill_all()
        for drive in self.drives.values():
            drive.power_off()
            drive.remove()
        shell(f"cd '{self.dir}'; rm -r data-* disk-*")

    def machine(self, m):
        return Machine(Namespace(**vars(self.options), **self.places(m) | dict(data="/run"), hosts=HOSTS, step=0))

    def take(self, number):
        shared = {key: getattr(self.options, key) for key in ("parvol", "etcd", "faketime", "seed", "patience")}
        running = []
        for m in range(len(HOSTS)):
            flags = [f"--{key}={value}" for key, value in (shared | self.places(m)).items()]
            command = sys.executable, "-B", sys.argv[0], "step", str(number), "--hosts", ",".join(HOSTS), *flags
            running.append(subprocess.Popen(["nsenter", f"--net=/run/netns/m{m}", *command]))
        if any([process.wait() for process in running]):
            sys.exit(f"step {number} could not be taken")

    def cut_power(self, machines):
        drives = [self.drives[m] for m in machines if m in self.drives]
        for m in machines:
            self.machine(m).send(signal.SIGKILL)
        for drive in drives:
            drive.power_off()
        for m in machines:
            self.machine(m).kill_all()
        for drive in drives:
            drive.remove()
            drive.power_on()

    def partition(self, these, those, one_way):
        for m in range(len(HOSTS)):
            unheard = these if m in those else those if m in these and not one_way else ()
            drop(m, [f"ip saddr {HOSTS[other]}" for other in unheard])
