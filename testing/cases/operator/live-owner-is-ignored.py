"""Bugs 1962 and 1963. An owner that runs, and knows that a disk is old, must keep others from reading that disk's data.

Node 3 is down. Node 1's disk and the metadata are backed up. An owner attaches and writes. Node 2 dies, the backups are restored, and
node 3 returns. The operator trusts the two, and attaches a reader and an owner.
--two      Node 2's disk is restored too. All nodes run, and no trust is given.
--stop     The first owner stops in good order before the others attach.
--control  The owner attaches before the backup, so the second needs --force.
--unheard  As --control, but after the restore the owner reaches only the nodes (bug 1963).
"""
from kit_operator import *

UNHEARD = "--unheard" in sys.argv
IS_RECORDED = CONTROL or UNHEARD
OLD = [1, 2] if "--two" in sys.argv else [1]


def read_as_another(rig, role, *options):
    """Its group id differs from the first owner's, so the cut spares it."""
    socket = rig.dir / f"{role}.sock"
    gateway = rig.spawn(role, "attach", "db", "--socket", socket, "--config", rig.dir / "client.toml", *options, group=7001)
    within(10, lambda: socket.exists() or gateway.poll() is not None)
    if not socket.exists():
        return "not attached"
    return qemu_io(f"nbd+unix:///?socket={socket}", "read -P 2 0 4k", seconds=10, read_only=True)


def test():
    with Rig(3, node_keys={"initial_size": "36M"}) as rig:
        rig.create("db")
        uri = need("attachment", 1, lambda: rig.attach("db"))
        assert qemu_io(uri, "write -P 1 0 4k") == "ok"
        rig.well()
        if not IS_RECORDED:
            rig.release("db")
        time.sleep(1)
        rig.kill(3)
        time.sleep(3)
        files = {f"node-{node}": f"disk-{node}" for node in OLD} | {"manager-1": "manager.redb"}
        for name, file in files.items():
            rig.running[name].send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-a", file, f"{file}.copy"], cwd=rig.dir, check=True)
            rig.running[name].send_signal(signal.SIGCONT)
        if not IS_RECORDED:
            uri = need("attachment", 1, lambda: rig.attach("db"))
        assert qemu_io(uri, "write -P 2 0 4k") == "ok"
        time.sleep(3)
        rig.kill(1, 2)
        rig.stop_managers(signal.SIGKILL)
        for file in files.values():
            subprocess.run(f"rm -r {file} && mv {file}.copy {file}", shell=True, cwd=rig.dir, check=True)
        if UNHEARD:
            rig.cut((7000, 7101))
        rig.start_manager()
        for node in OLD + [3]:
            rig.start(node)
        seen = {"first owner": qemu_io(uri, "read -P 2 0 4k", seconds=10)}
        rig.say("status")
        if OLD == [1]:
            rig.say("node", "trust", "--without", 2)
        assert rig.running["gateway-db"].poll() is None
        if "--stop" in sys.argv:
            rig.release("db")
        seen["reader"] = read_as_another(rig, "reader", "--read-only")
        seen["new owner"] = read_as_another(rig, "successor", *["--force"] * IS_RECORDED)
        rig.say("status")
        return "wrong" not in seen.values(), "the acknowledged data, or no answer", seen


main(test)
