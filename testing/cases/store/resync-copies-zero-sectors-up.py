"""Above a snapshot, one sector in each 64 KiB is overwritten with zeroes. With --control, with other bytes."""
import random
import signal

from kit_store import *

PAGE, OFFSETS = 16 * KIB, range(0, 100 * MIB, 64 * KIB)


def test():
    with Rig(capacity="400M") as rig:
        disk = connect(rig.volume("v", "1G"))

        def resync(node):
            """Starts a stopped node once the log has moved on. Gives the leaders before and after."""
            for _ in range(80):
                disk.pwrite(random.randbytes(MIB), 500 * MIB)
            wait_for("notice", lambda: rig.health() != "ok")
            before = rig.leader("v")
            rig.start(node), rig.healthy()
            return {before, rig.leader("v")}

        def make_leader(node):
            for _ in range(40):
                if within(2, lambda: rig.leader("v") == node):
                    return
                other = rig.nodes[rig.leader("v") or node]
                other.send_signal(signal.SIGSTOP), read(disk, PAGE, 0), other.send_signal(signal.SIGCONT), rig.healthy()
            raise TimeoutError(f"node {node} never led")

        for offset in range(0, 100 * MIB, MIB):
            disk.pwrite(random.randbytes(MIB), offset)
        rig.healthy(), rig.run("snapshot", "create", "v@first"), time.sleep(2)
        with_holes = rig.leader("v")
        rig.stop(with_holes)
        for offset in OFFSETS:
            disk.pwrite(random.randbytes(512) if CONTROL else bytes(512), offset + 33 * KIB)
        resync(with_holes), rig.run("snapshot", "create", "v@second")

        leader = rig.leader("v")
        with_zeroes, follower = sorted({1, 2, 3} - {with_holes}, key=lambda node: node != leader)

        def resync_under(leader):
            """The chunk may be handed over meanwhile, and then this starts again."""
            for _ in range(20):
                make_leader(leader), rig.stop(follower)
                for offset in OFFSETS:
                    disk.pwrite(random.randbytes(PAGE), offset)
                if resync(follower) == {leader}:
                    return
            raise TimeoutError(f"node {leader} never led a whole resync")

        resync_under(with_holes), resync_under(with_zeroes)
        time.sleep(6), rig.run("volume", "verify", "v")
        used = {node["id"]: node["used_bytes"] // MIB for node in rig.ask("node", "list")}
        excess = used[follower] - used[with_zeroes]
        return excess < 25, "the follower uses what its leader does", f"it uses {excess} MiB more"


main(test)
