"""Bugs 1962 and 1963. An idle owner's last writes must be waited for, although it has not asked their chunk since.

Node 3 is down. Node 1's disk and the metadata are backed up. The owner of a volume of many chunks writes to the last. Node 2 dies, the
backups are restored, and node 3 returns. The operator trusts the two, and forces a takeover. `status` must name the wait, and
accepting the loss must end it.
--unheard  The owner attaches before the backup, and afterwards reaches only the nodes.
--stop     With --unheard: the owner stops in good order before the manager is back.
"""
from kit_operator import *

UNHEARD, CHUNKS = "--unheard" in sys.argv, 64
PAGE = f"{(CHUNKS - 1) * 64}M 4k"


def test():
    with Rig(3, node_keys={"initial_size": "36M", "capacity": "8G"}) as rig:
        rig.create("db", CHUNKS)
        uri = need("attachment", 1, lambda: rig.attach("db"))
        assert qemu_io(uri, f"write -P 1 {PAGE}") == "ok"
        rig.well()
        if not UNHEARD:
            rig.release("db")
        time.sleep(1)
        rig.kill(3)
        time.sleep(3)
        files = {"node-1": "disk-1", "manager-1": "manager.redb"}
        for name, file in files.items():
            rig.running[name].send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-a", file, f"{file}.copy"], cwd=rig.dir, check=True)
            rig.running[name].send_signal(signal.SIGCONT)
        if not UNHEARD:
            uri = need("attachment", 1, lambda: rig.attach("db"))
        assert qemu_io(uri, f"write -P 2 {PAGE}") == "ok"
        rig.kill(1, 2)
        rig.stop_managers(signal.SIGKILL)
        for file in files.values():
            subprocess.run(f"rm -r {file} && mv {file}.copy {file}", shell=True, cwd=rig.dir, check=True)
        if UNHEARD:
            rig.cut((7000, 7101))
        rig.start(1), rig.start(3)
        if "--stop" in sys.argv:
            time.sleep(3)
            rig.running["gateway-db"].send_signal(signal.SIGTERM)
            time.sleep(1)
            rig.end("gateway-db")
        rig.start_manager()
        need("trust", 30, lambda: rig.say("node", "trust", "--without", 2, seconds=60).returncode == 0)

        socket = rig.dir / "successor.sock"
        rig.spawn("successor", "attach", "db", "--socket", socket, "--config", rig.dir / "client.toml", "--force", "--host-is-off",
                  group=7001)
        read = lambda fill: qemu_io(f"nbd+unix:///?socket={socket}", f"read -P {fill} {PAGE}")
        advice = lambda: [it for it in rig.status()["problems"] if "an earlier owner was promised" in it]
        expected = "a wait that status names, and that accepting the loss ends"
        if not within(20, lambda: socket.exists() or advice()) or socket.exists():
            return False, expected, read(2) if socket.exists() else rig.status()["problems"]
        for _ in range(2):
            for problem in within(2, advice):
                rig.say(*problem.split("`")[1].split()[1:])
        need("takeover", 30, socket.exists)
        return read(1) == "ok", expected, "that"


main(test)
