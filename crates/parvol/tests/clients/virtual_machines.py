"""QEMU's live migration and reconnection on one attachment: virtual_machines.py SOCKET"""

import atexit
import json
import os
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time

GATEWAY = os.path.abspath(sys.argv[1])
# In seconds. It only turns a hang into a failure.
LIMIT = 60


class Machine:
    """It has no operating system, so its monitor does the reading and writing."""

    def __init__(self, path, *arguments):
        self.process = subprocess.Popen(
            "qemu-system-x86_64 -accel tcg -m 32 -nodefaults -display none -qmp stdio".split()
            + ["-drive", f"if=none,id=disk,driver=nbd,server.type=unix,server.path={path},reconnect-delay={LIMIT}"]
            + ["-device", "virtio-blk-pci,drive=disk", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        atexit.register(self.process.kill)
        self.ask("qmp_capabilities")

    def ask(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            assert "failed" not in line.replace('"failed_', "") and not line.startswith('{"error"'), line
            if line.startswith('{"return"'):
                return json.loads(line)["return"]
        raise AssertionError("QEMU ended")

    def io(self, line):
        self.ask("human-monitor-command", **{"command-line": f'qemu-io disk "{line}"'})


def wait_until(condition):
    deadline = time.monotonic() + LIMIT
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


def assert_holds(fill):
    read = ["qemu-io", "-r", "-f", "raw", "-c", f"read -P {fill} 0 64k", f"nbd+unix:///?socket={GATEWAY}"]
    subprocess.run(read, check=True, timeout=LIMIT)


def live_migration():
    source = Machine(GATEWAY)
    for fill in 10, 20:
        target = Machine(GATEWAY, "-incoming", f"unix:migration-{fill}")
        source.io(f"write -P {fill} 0 64k")
        source.ask("migrate", uri=f"unix:migration-{fill}")
        wait_until(lambda: target.ask("query-status")["running"])
        target.io(f"read -P {fill} 0 64k")
        target.io(f"write -P {fill + 1} 0 64k")
        assert_holds(fill + 1)
        source = target


def relay(listener, gateway_ends, closes):
    """Cuts QEMU off at its first write. Unless it `closes`, the gateway is not told, as after a network outage."""
    for is_cut in True, False:
        client, gateway = listener.accept()[0], socket.socket(socket.AF_UNIX)
        gateway.connect(GATEWAY)
        gateway_ends.append(gateway)
        while data := (sender := select.select([client, gateway], [], [])[0][0]).recv(1 << 20):
            if is_cut and sender is client and len(data) > 4096:
                break
            (gateway if sender is client else client).sendall(data)
        client.close()
        if closes:
            gateway.close()


def reconnection(fill, closes):
    listener, gateway_ends = socket.create_server(f"relay-{fill}", family=socket.AF_UNIX), []
    threading.Thread(target=relay, args=(listener, gateway_ends, closes), daemon=True).start()
    Machine(f"relay-{fill}").io(f"write -P {fill} 0 64k")
    assert len(gateway_ends) == 2, "QEMU did not reconnect"
    assert_holds(fill)


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    live_migration()
    reconnection(30, closes=True)
    reconnection(40, closes=False)
