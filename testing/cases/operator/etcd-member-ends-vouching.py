#!/usr/bin/env python3
"""Node 3 is down, node 2 restarts, and one of three etcd members falls silent meanwhile (P42). --control: etcd stays whole."""
from kit_etcd import *
def test():
    with Rig3(etcd=True) as r:
        r.create("v", 2); uri = r.attach("v"); r.well()
        r.kill(3); time.sleep(5)
        assert qemu_io(uri, "write -P 1 0 1M", "write -P 1 64M 1M") == "ok"; time.sleep(3)
        r.kill(2); time.sleep(2)
        if not CONTROL: r.running["etcd-1"].send_signal(signal.SIGSTOP)
        r.start(2)
        if "--command" in sys.argv: r.say("volume", "set", "v", "--iops", 100000)
        io = qemu_io(uri, "read -P 1 0 1M", "read -P 1 64M 1M", seconds=40); r.say("status")
        print((r.dir / "manager-1.log").read_text()[-1500:])
        if io != "ok": r.say("node", "trust", "--without", 3); print("after trust:", qemu_io(uri, "read -P 1 0 1M"))
        return io == "ok", "the owner vouches within seconds", f"read {io}"
main(test)
