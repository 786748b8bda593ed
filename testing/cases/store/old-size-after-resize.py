#!/usr/bin/python3
"""A client that connects after `volume resize` has returned is told the old size. --control waits 0.5 s first."""
from kit_store import *
def test():
    with Rig() as r:
        socket, old = r.volume("v", "1G"), 0
        for i in range(1, 31):
            r.run("volume", "resize", "v", "--size", "+1M")
            time.sleep(.5 * CONTROL)
            old += connect(socket).get_size() != GIB + i * MIB
            wait_for("growth", lambda: connect(socket).get_size() == GIB + i * MIB)
        return not old, "the new size at the next connection", f"the old size after {old} of 30 resizes"
main(test)
