"""What one machine can do to its own processes, disk and clock. All its memory is in files."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

LEFT, RIGHT, N1, N2, N3, WATCH = range(6)  # WATCH records, and is the spare node.
NODES = N1, N2, N3
ETCD_PORT, MANAGER_PORTS, NODE_PORT, GATEWAY_PORT = 7079, (7100, 7101), 7200, 11000


class Machine:
    def __init__(self, options):
        self.options, self.index, self.hosts = options, options.machine, options.hosts
        self.host = self.hosts[self.index]
        self.data, self.logs = Path(options.data), Path(options.logs)
        self.random = random.Random(f"{options.seed} {self.index} {options.step}")
        self.managers = [f"{self.hosts[RIGHT]}:{port}" for port in MANAGER_PORTS]
        self.store = self.data / "node" / "store"
        for directory in self.data, self.logs:
            directory.mkdir(parents=True, exist_ok=True)

    def configure(self, name, **settings):
        path = self.logs / f"{name}.toml"
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        return path

    def spawn(self, name, *command, **environment):
        with open(self.logs / f"{name}.log", "a") as log:
            child = subprocess.Popen(
                map(str, command),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | environment,
            )
        (self.logs / f"{name}.pid").write_text(f"{child.pid} {birth(child.pid)}")

    def alive(self, name):
        path = self.logs / f"{name}.pid"
        pid, born = path.read_text().split() if path.exists() else (0, "")
        return int(pid) if birth(pid) == born else None

    def send(self, number, name="node"):
        if pid := self.alive(name):
            os.kill(pid, number)

    def kill(self, name="node", number=signal.SIGKILL):
        self.send(number, name)
        while self.alive(name):
            time.sleep(0.01)

    def kill_all(self):
        for path in self.logs.glob("*.pid"):
            self.kill(path.stem)

    def start_control(self, repair_wait="10m"):
        url = f"http://127.0.0.1:{ETCD_PORT}"
        urls = "--listen-client-urls", url, "--advertise-client-urls", url
        self.spawn("etcd", self.options.etcd, "--data-dir", self.data / "etcd", *urls)
        time.sleep(2)
        for number, address in enumerate(self.managers):
            config = self.configure(f"manager-{number}", listen=address, etcd=[url], repair_wait=repair_wait)
            self.spawn(f"manager-{number}", self.options.parvol, "manager", "run", "--insecure", "--config", config)

    def kill_control(self):
        for name in "manager-0", "manager-1", "etcd":
            self.kill(name)

    def start(self, **settings):
        number = self.index - N1 + 1
        config = self.configure(
            "node",
            id=number,
            listen=f"{self.host}:{NODE_PORT}",
            managers=self.managers,
            data=str(self.store.parent),
            allow_volatile_store=True,
            capacity="512M",
            host=f"host-{number}",
            **settings,
        )
        self.spawn("node", self.options.parvol, "node", "run", "--insecure", "--config", config, **self.clock())

    def restart(self, **settings):
        self.kill()
        self.start(**settings)

    def attach(self, owner, timeout=None, patience=15):
        name, config = f"gateway-{owner}", self.configure("client", managers=self.managers)
        flags = ["--listen", f"{self.host}:{GATEWAY_PORT + owner}"] + (["--io-timeout", timeout] if timeout else [])
        command = self.options.parvol, "attach", "audit", "--force", "--shared", "--insecure", "--config", config
        self.spawn(name, *command, *flags, **self.clock())
        deadline = time.monotonic() + patience
        while time.monotonic() < deadline and "is ready" not in (self.logs / f"{name}.log").read_text():
            time.sleep(0.005)

    def storm(self, seconds):
        """Kills and pauses the node at random, whatever the others are doing."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(self.random.uniform(0.2, 2))
            killing = self.random.random() < 0.5
            self.kill() if killing else self.send(signal.SIGSTOP)
            time.sleep(self.random.uniform(0, 1))
            self.start() if killing else self.send(signal.SIGCONT)

    def take_image(self):
        shutil.copytree(self.store.parent, self.data / "image")

    def restore_image(self):
        """Into the same file, so that nothing but the bytes can give it away."""
        shutil.copytree(self.data / "image", self.store.parent, dirs_exist_ok=True)
        shutil.rmtree(self.data / "image")

    def wipe(self):
        shutil.rmtree(self.store.parent)

    def damage(self, places):
        with open(self.store, "r+b", buffering=0) as store:
            for _ in range(places):
                store.seek(self.random.randrange(self.store.stat().st_size // 512) * 512)
                store.write(self.random.randbytes(512))
            os.fsync(store.fileno())

    def refuse_writes(self):
        """Until the node has stopped by itself, which it must."""
        subprocess.run(["chattr", "+i", self.store], check=True)
        deadline = time.monotonic() + 10
        while self.alive("node") and time.monotonic() < deadline:
            time.sleep(0.05)
        subprocess.run(["chattr", "-i", self.store], check=True)
        assert not self.alive("node"), "C10: the node runs on with a failed disk"
        # The disk works again, so the operator does what its refusal would say.
        [note] = self.logs.glob("node-*.retired")
        note.unlink()

    def names_chunks(self, owner):
        assert "chunks 0" in (self.logs / f"gateway-{owner}.log").read_text(), "C6: the takeover names no chunks"

    def skew(self, faketime):
        """For the processes started from now on: an offset such as `-400d`, or a pace such as `+0 x3`."""
        (self.logs / "skew").write_text(faketime)

    def clock(self):
        path = self.logs / "skew"
        if not (faketime := path.exists() and path.read_text()):
            return {}
        steady = "0" if "x" in faketime else "1"
        return dict(LD_PRELOAD=self.options.faketime, FAKETIME=faketime, FAKETIME_DONT_FAKE_MONOTONIC=steady)

    def jump_clock(self, seconds):
        if self.options.own_clock:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)


def birth(pid):
    """Tells a process from a later one of the same number. None once its last thread has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" and fields[17] == "1" else fields[19]
