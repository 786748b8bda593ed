"""Bug 590 remains with a long peer_timeout (first argument, default 10s). Node 3 goes silent as node 2 dies; node 2 starts on an empty
disk, later node 3 too, and node 2's old disk returns. With --control the empty disk starts 15 s later."""
from kit_stress import *
def test():
    reads = [f"read -P 0x11 {64 * n}M 4M" for n in range(3)]
    with Rig(3, node_keys={"peer_timeout": next((a for a in sys.argv[1:] if a[0] != "-"), "10s")}) as r:
        r.create("v", 3); uri = r.attach("v")
        assert qemu_io(uri, *[x.replace("read", "write") for x in reads], seconds=60) == "ok"; r.well(); time.sleep(3)
        r.running["node-3"].send_signal(signal.SIGSTOP); r.kill(2); time.sleep(15 * CONTROL)
        r.start(2, data="new-2"); time.sleep(6); r.say("volume", "show", "v"); r.kill(3); r.start(3, data="new-3"); time.sleep(5)
        r.stop(2); r.start(2, data="disk-2"); got = qemu_io(uri, *reads, seconds=50)
        r.say("status")
        return got == "ok", "the owner vouches for the old disk", got
main(test)
