"""Bug 851 remains if one founder returns after the recovery. A second recovery with all nodes does not help. --control: it is in time."""
from kit_operator import *
def test():
    with Rig() as r:
        r.create("v"); uri = r.attach("v"); r.well(); r.kill(3); r.run("volume", "resize", "v", "--size", "128M"); time.sleep(2)
        assert qemu_io(uri, "write -P 1 64M 1M") == "ok"; read = lambda: qemu_io(uri, "read -P 1 64M 1M", seconds=12)
        r.stop_managers(signal.SIGKILL); r.kill(1, 2); (r.dir / "manager.redb").unlink()
        for n in [1, 3] + [2] * CONTROL: r.start(n)
        print(r.recover("--wait", "4s")); time.sleep(3)
        if not CONTROL: r.start(2)
        got = [read()]; r.say("status")
        for options in [], ["--no-other-nodes"]:
            if got[-1] != "ok": print(r.recover(*options)); got.append(read()); r.say("status")
        return "ok" in got[:2], "the chunk serves with all nodes up", f"read, then after a recovery, then after --no-other-nodes: {got}"
main(test)
