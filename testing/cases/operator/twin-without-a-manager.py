"""Bug 885 remains for an empty disk that starts while no manager answers. --control: the manager stays up. --one: one twin."""
from kit_operator import *
def test():
    doubled = [1] if "--one" in sys.argv else [1, 2]
    with Rig() as r:
        r.create("v", 4); uri = r.attach("v"); io = lambda op, s=10: qemu_io(uri, *[f"{op} -P 1 {64*i}M 1M" for i in range(4)], seconds=s)
        assert io("write") == "ok"; r.well()
        if not CONTROL: r.stop_managers()
        for n in doubled:
            r.spawn(f"twin-{n}", "node", "run", "--config", r.write(f"twin-{n}.toml", dict(id=n, listen=f"127.0.0.2:{7200+n}", advertise=f"127.0.0.1:{7200+n}",
                managers=r.addresses, data=f"twin-{n}", host=f"other-{n}", capacity="1G", initial_size="8M", allow_volatile_store=True)))
        time.sleep(3)
        if not CONTROL: r.start_manager()
        seen = []
        for _ in range(15): time.sleep(1); seen.append(r.status()["health"])
        twins = [k for k, p in r.running.items() if p.poll() is None and k[:4] == "twin"]
        began = time.time(); during = io("read"); took = time.time() - began; r.say("status")
        for n in doubled: r.end(f"twin-{n}")
        well = within(25, r.is_well, 1); after = io("read"); r.say("status"); r.say("volume", "show", "v")
        return not twins and during == "ok", "the twins are refused", f"running {twins}, health { {h: seen.count(h) for h in set(seen)} }, read {during} in {took:.1f} s; twins stopped: well {well}, read {after}"
main(test)
