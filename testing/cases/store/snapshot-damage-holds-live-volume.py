#!/usr/bin/python3
"""A block that only a snapshot holds is damaged on all three disks, and one read of the snapshot waits for it.
The live volume has overwritten that block. --control leaves out the snapshot's read."""
import nbd
from kit_store import *
def test():
    with Rig(capacity="64M") as r:
        h, old, new = connect(r.volume("v", "1G")), os.urandom(4096), os.urandom(4096)
        h.pwrite(old, MIB); r.run("snapshot", "create", "v@s"); h.pwrite(new, MIB)
        time.sleep(3)
        s = connect(r.attach("v@s"))
        for n in r.ids:
            with open(r.store(n), "r+b") as f:
                f.seek(f.read().index(old)); f.write(b"damage")
        def measure(seconds):
            reads, writes, end = [], [], time.time() + seconds
            while time.time() < end:
                t = time.time(); assert read(h, 4096, MIB, 20) in (new, None); reads.append(time.time() - t)
                t = time.time(); write(h, new, 9 * MIB, 10); writes.append(time.time() - t); time.sleep(.02)
            return len(reads), round(max(reads), 2), round(max(writes), 2)
        print("before (rounds, longest read, longest write):", measure(2))
        if not CONTROL:
            s.aio_pread(nbd.Buffer(4096), MIB)
        rounds, longest, longest_write = measure(20)
        resigned = sum(r.log(f"node-{n}").count("giving up the lead") for n in r.ids)
        print(r.run("status", check=False).stdout)
        return longest < 2, "the live volume's sound block is read promptly", f"{rounds} reads, the longest {longest} s (20 = unanswered); longest write {longest_write} s; {resigned} resignations"
main(test)
