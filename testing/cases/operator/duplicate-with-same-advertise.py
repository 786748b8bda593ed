#!/usr/bin/env python3
"""A second process with a running node's id, and its `advertise`, is not refused (P186).
Default: empty disks. --copy: copies of the disks. --one: only node 1 is doubled. --control: it advertises its own address."""
from kit_operator import *
def test():
    doubled = [1] if "--one" in sys.argv else [1, 2]
    with Rig() as r:
        r.create("v", 4); uri = r.attach("v")
        assert qemu_io(uri, *[f"write -P 1 {64*i}M 1M" for i in range(4)]) == "ok"
        if "--copy" in sys.argv:
            for n in doubled:
                r.well(); r.stop(n); shutil.copytree(r.dir / f"disk-{n}", r.dir / f"twin-{n}"); r.start(n); time.sleep(2)
        r.well()
        assert qemu_io(uri, *[f"write -P 2 {64*i}M 1M" for i in range(4)]) == "ok"
        voters = lambda: [c["voters"] for c in r.ask("volume", "show", "v")["chunks"]]
        before = voters()
        for n in doubled:
            config = r.write(f"twin-{n}.toml", dict(id=n, listen=f"127.0.0.2:{7200+n}", advertise=f"127.0.0.{2 if CONTROL else 1}:{7200+n}",
                managers=r.addresses, data=f"twin-{n}", host=f"other-{n}", capacity="1G", initial_size="8M", allow_volatile_store=True))
            r.spawn(f"twin-{n}", "node", "run", "--config", config)
        time.sleep(20)
        alive = sorted(k for k, p in r.running.items() if p.poll() is None and k[:4] in ("node", "twin"))
        read = lambda s: qemu_io(uri, *[f"read -P 2 {64*i}M 1M" for i in range(4)], seconds=s, read_only=True)
        during = read(10); r.say("status"); print(before[0], voters())
        for n in doubled: r.end(f"twin-{n}")
        well = within(25, r.is_well, 1); after = read(10); r.say("status"); r.say("volume", "show", "v")
        print((r.dir / "node-1.log").read_text()[-600:])
        return alive == ["node-1", "node-2", "node-3"] and during == "ok", "the twins are refused, the nodes run, reads ok", f"running {alive}, read {during}; twins stopped: well {well}, read {after}"
main(test)
