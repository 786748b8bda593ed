#!/usr/bin/env python3
"""`cluster upgrade` succeeds while two nodes that went back cannot reach the manager (P147). --control: they reach it."""
from kit_operator import *
NEXT = os.environ["PARVOL_NEXT"]
def test():
    with Rig() as r:
        r.create("v", 2); r.well(); r.program = NEXT
        r.stop_managers(); r.start_manager()
        for n in r.nodes: r.stop(n); r.start(n); time.sleep(2); r.well()
        uri = r.attach("v"); assert qemu_io(uri, "write -P 1 0 1M") == "ok"
        if not CONTROL: r.cut((7201, 7101), (7202, 7101))
        for n in (1, 2): r.stop(n); r.programs[f"node-{n}"] = PARVOL; r.start(n); time.sleep(5)
        assert qemu_io(uri, "write -P 2 0 1M") == "ok"
        r.say("cluster", "versions"); done = r.say("cluster", "upgrade")
        r.cut(); time.sleep(8)
        io = qemu_io(uri, "read -P 2 0 1M", "write -P 3 64M 1M"); r.say("status"); r.say("cluster", "versions")
        r.release("v"); again = r.attach("v", seconds=25)
        print((r.dir / "node-1.log").read_text()[-700:])
        return done.returncode != 0, "the upgrade is refused", f"exit {done.returncode}; I/O after the cut healed: {io}; a new attach {'works' if again else 'waits'}"
main(test)
