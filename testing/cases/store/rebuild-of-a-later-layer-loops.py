#!/usr/bin/python3
"""A snapshot, then 240 MiB of scattered writes, then N more snapshots. A rebuild is interrupted once: the follower restarts, or with `pause` the leader changes.
--control leaves the first snapshot out, and `norestart` the interruption."""
import random, nbd
from kit_store import *
N, LEAVES, PAGE, WAIT = int(os.environ.get("N", 5)), 2560, 16*KIB, int(os.environ.get("WAIT", 90))
def test():
    R = random.Random(1)
    with Rig(capacity=os.environ.get("CAP", "1G"), copy_rate="30M", **json.loads(os.environ.get("KEYS", "{}"))) as rig:
        h = connect(rig.volume("v", "10G"))
        if not CONTROL: h.pwrite(b"x"*PAGE, 0); rig.run("snapshot", "create", "v@fresh")
        for i in range(N):
            assert write_all(h, 4096, [l*4*MIB + R.randrange(1024)*4096 for l in ([0] if i else range(LEAVES)) for _ in range(24)], 30); rig.run("snapshot", "create", f"v@s{i}")
        rig.healthy(); f = rig.leader("v") % 3 + 1; rig.stop(f); rig.store(f).unlink(); rig.start(f)
        sent = lambda: sum(n["counters"]["copy_bytes"] for n in rig.ask("node", "list"))
        wait_for("copy", lambda: [h.pread(4096, 0) for _ in range(30)] and sent() > .6*LEAVES*24*4096); print("sent", sent()/MIB)
        if "pause" in sys.argv: a = rig.nodes[rig.leader("v")]; a.send_signal(19); read(h, 4096, 0, 5); a.send_signal(18)
        elif "norestart" not in sys.argv: rig.stop(f, 15); rig.start(f)
        t = time.time(); used = lambda: {n["id"]: f"{n['used_bytes']/MIB:.1f}M{' full'*n['full']}" for n in rig.ask("node", "list")}
        while not (ok := within(10, lambda: time.sleep(.3) or rig.health() == "ok")) and time.time()-t < WAIT: print(int(time.time()-t), used(), sent()//MIB, flush=True)
        print(rig.run("status", check=False).stdout)
        return ok, "the rebuild ends in seconds", f"rebuilt: {ok} after {time.time()-t:.0f} s; {used()}; {sent()//MIB} MiB sent"
main(test)
