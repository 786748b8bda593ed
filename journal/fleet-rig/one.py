#!/usr/bin/env python3
"""one.py DIR waived|safe STEP...: fleet.py's steps on one machine, with a busy volume and three nodes on loop devices in memory.

With a build that has `marks.patch`, a step with `trace=1` also prints the hops of its appends. It needs root.
"""
import os, signal, subprocess, sys, time, uuid
from argparse import Namespace
from pathlib import Path

import fleet, hops, usage

if "ISOLATED" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "--mount", "--uts", sys.executable, "-uB", *sys.argv], os.environ | {"ISOLATED": "1"})
root, shell = Path(sys.argv[1]), lambda text: subprocess.run(text, shell=True, check=True)
shell(f"ip link set lo up; mkdir -p {root}; mount -t tmpfs -o size=8G none {root}")
os.environ["PARVOL_TRIAL"] = str(root / "trial")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class Local(fleet.Machine):
    def spawn(self, name, *words):
        """parvol tells machines apart by their boot ids."""
        (self.state / "boot").write_text(f"{uuid.uuid4()}\n")
        super().spawn(name, "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', self.state / "boot", *words) if self.role == "servers" else super().spawn(name, *words)


def machine(me):
    shell(f"cd {root}; truncate -s 64G {me}.image; mkfs.ext4 -q -N 2000 -O ^has_journal {me}.image; mkdir {me}.data; mount -o loop {me}.image {me}.data")
    return Local(Namespace(me=me, busy=1, quiet=0, managers=1, servers=3, clusters=1, each=0, meet=0, span=2, hosts="127.0.1.1{}",
                           data=f"{root}/{me}.data", state=f"{root}/{me}", tls=f"{root}/tls", waived=sys.argv[2] == "waived"))


def switch(text):
    (root / "trial").write_text(text)
    time.sleep(0.1)


machines = [machine(me) for me in range(5)]
host = machines[0]
try:
    host.credentials()
    fleet.each(Local.up, machines)
    host.attach()
    host.fill()
    pids = host.pids() | {f"node{it.n}": it.pids()["node"] for it in machines[2:]}
    host.pids = lambda: pids
    for step in sys.argv[3:]:
        if step == "probe":
            print(step, *filter(None, fleet.each(Local.probe, machines)))
            continue
        settings = {key: int(value) for key, value in (it.split("=") for it in step.split(","))}
        switch("trace=1" * settings.get("trace", 0))
        result = host.run(**settings)
        print(step, *(f"{key} {it['rate']}/s {it['w50']} {it['w99']} {it['max']}" for key, it in result.items() if key in ("log", "pages")))
        if settings.get("trace"):
            switch("dump=1")
            time.sleep(3)
            hops.report({name: root / f"trial.trace.{pid}" for name, pid in pids.items()}, host.state / "waits")
        elif settings.get("t", 10) > 3:
            seen = result["usage"]
            print(" ", *(f"{name} {it['runs']:.2f}/{it['loop']:.2f}/{it['queued']:.2f}" for name, it in seen["processes"].items()))
            for name in ("gateway.loop", "gateway", "node.loop", "node"):
                parts = sum((it for key, it in seen.get("samples", {}).items() if key.translate({ord(c): None for c in "012"}) == name), usage.collections.Counter())
                print(" ", name, *(f"{kind} {100 * count // parts.total()}" for kind, count in parts.most_common()))
    print("wrong", [it["wrong"] for it in host.check().values()])
finally:
    host.detach()
    fleet.each(Local.wipe, machines[1:])
