"""Bug 2240. In the safe mode an owner reaches the manager and no node, and one node dies. A reader must be served, and the replicas rebuilt."""
import uuid
from kit_operator import *


class Machines(Rig):
    """Each node has a boot id of its own, since nodes that share one need no witnesses."""

    def spawn(self, name, *words, **options):
        if not name.startswith("node-"):
            return super().spawn(name, *words, **options)
        boot = self.dir / f"{name}.boot"
        boot.write_text(f"{uuid.uuid4()}\n")
        script = f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"'
        return super().spawn(name, "--mount", "sh", "-c", script, "sh", self.program, *words, **options, program="unshare")


def test():
    with Machines(4, manager_keys={"repair_wait": "3s"}, node_keys={"never_restored": False}) as rig:
        rig.create("db", 2)
        assert qemu_io(need("attachment", 1, lambda: rig.attach("db")), "write -P 1 0 4k") == "ok"
        rig.well()
        chunks = lambda: rig.ask("volume", "show", "db")["chunks"]
        lost = chunks()[0]["leader"]
        rig.cut(*[(7000, 7200 + node) for node in rig.nodes])
        rig.kill(lost)
        socket = rig.dir / "reader.sock"
        rig.spawn("reader", "attach", "db", "--read-only", "--socket", socket, "--config", rig.dir / "client.toml", group=7001)
        need("reader", 10, socket.exists)
        read = qemu_io(f"nbd+unix:///?socket={socket}", "read -P 1 0 4k", seconds=30, read_only=True)
        is_repaired = within(30, lambda: not any(lost in it["replicas"] for it in chunks()), 0.5)
        return read == "ok" and is_repaired, "a read and a repair", {"read": read, "repaired": is_repaired}


main(test)
