#!/usr/bin/env python3
"""A drain counts a long-dead node as a place for replicas (P131, P132). --control: the dead node was removed first."""
from kit_operator import *
def test():
    with Rig(nodes=4, manager_keys={"repair_wait": "5s"}) as r:
        r.create("v", 4); r.well(); r.kill(4)
        left = lambda n: sum(it["replicas"] for it in r.ask("node", "list") if it["id"] == n)
        need("repair", 60, lambda: left(4) == 0)
        if CONTROL: r.run("node", "remove", 4)
        if r.say("node", "drain", 3, "--no-wait").returncode: return True, "a refusal", "a refusal"
        time.sleep(20); r.say("status"); removal = r.say("node", "remove", 4, "--no-wait")
        return False, "a refusal", f"accepted; {left(3)} of 4 replicas left after 20 s; removing the dead, empty node exits {removal.returncode}"
main(test)
