"""Bugs 88 and 125 on real processes. Node 3 has 1 GiB and is full. Six volumes write 32 MiB at a time, and node 2's machine goes silent.

By default node 2 stays down (bug 88). With --restart the gateways die with it and it is back after a second (bug 125).
With --release the operator has run `node reserve release`, as `status` advises. With --control node 3 has room.
"""
from concurrent.futures import ThreadPoolExecutor
from kit_stress import *

RESTART, RELEASE = "--restart" in sys.argv, "--release" in sys.argv


def test():
    rig = Rig(3, node_keys={"capacity": "2G", "initial_size": None})
    rig.own_keys = {3: {"capacity": "2G" if CONTROL else "1G"}}
    with rig, ThreadPoolExecutor(6) as pool:
        uris = {}
        for name in [f"db{n}" for n in range(6)]:
            rig.run("volume", "create", name, "--size", "10G")
            uris[name] = need("attachment", 1, lambda: rig.attach(name))
        rig.well()
        load = lambda *options: [rig.fio(uri, "--rw=write", "--size=192M", *options, name=f"fio-{name}") for name, uri in uris.items()]
        assert not any(fio.wait(90) for fio in load("--bs=1M", "--iodepth=2"))
        time.sleep(3)
        if RELEASE:
            rig.say("node", "reserve", "release"), time.sleep(4)
        load("--bs=32M", "--iodepth=4", "--time_based", "--runtime=6")
        time.sleep(2)
        rig.running["node-2"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        rig.kill(2)
        reads = []
        if RESTART:
            for name in uris:
                rig.end(f"gateway-{name}"), rig.end(f"fio-{name}")
            time.sleep(1), rig.start(2)
        else:
            time.sleep(5)
            reads = list(pool.map(lambda uri: qemu_io(uri, "read 9G 4k", read_only=True), uris.values()))
        takeovers = list(pool.map(lambda name: rig.attach(name, "--force", seconds=40, role=f"successor-{name}"), uris))
        rig.say("status")
        got = f"{reads.count('stalled')} of {len(reads)} reads still wait after 20 s, and {takeovers.count(None)} of 6 takeovers after 40 s"
        return all(takeovers) and set(reads) <= {"ok"}, "reads of other blocks and takeovers work", got


main(test)
