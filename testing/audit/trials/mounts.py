"""A mounted volume whose nodes, gateways, managers and hosts fail."""

import asyncio
import os
import signal
from pathlib import Path

from cluster import VOLUME
from local import shell

from .crashes import crash_managers, cut_power, storm
from .snapshots import Snapshots

CAP_SYS_RESOURCE = 24


def gateways_of(mount):
    children = [pid for path in Path(f"/proc/{mount.child.pid}/task").glob("*/children") for pid in path.read_text().split()]
    return [int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "parvol-gateway\n"]


async def gateway_of(t, other_than=None):
    found = []

    async def look():
        try:
            found[:] = gateways_of(t.mount)
        except OSError:  # A process ended meanwhile.
            found.clear()
        return found and other_than not in found, t.mount.log.read_text()[-400:]

    await t.require("P69", "the mount has a new gateway" if other_than else "the mount has a gateway", look)
    return found[0]


async def replace_gateways(t, times):
    """Some are killed while they still carry out what the last one left."""
    t.say("the mount's gateways are killed and reloaded")
    for _ in range(times):
        gateway = await gateway_of(t)
        os.kill(gateway, signal.SIGKILL)
        gateway = await gateway_of(t, other_than=gateway)
        await asyncio.sleep(t.dice.choice((0, 0, 0.3, 1)))
        if t.dice.random() < 0.3:
            await t.serving("P69", "with a new gateway", 0.2)
            t.mount.send(signal.SIGUSR1)
            await gateway_of(t, other_than=gateway)


async def lose_gateways(t):
    c = t.cluster
    await asyncio.gather(replace_gateways(t, 12), t.serving("P69", "while gateways are replaced", 8))
    await asyncio.gather(replace_gateways(t, 8), storm(t, c.ids[:1], 8), crash_managers(t, 6))
    await t.settle("P69")
    await c.kill_control()
    await t.serving("P21 P68", "with no manager")
    os.kill(await gateway_of(t), signal.SIGKILL)
    await asyncio.sleep(4)
    c.start_control()
    await t.settle("P69")


async def crash_host(t):
    """The shell that frees the mount's device is left alive, as that device is the machine's."""
    mount, gateway = t.mount, await gateway_of(t)
    t.record.note("attaching", owner=t.owners + 1, timeout=None)  # From here on, this owner's requests may fail.
    mount.send(signal.SIGSTOP)
    os.kill(gateway, signal.SIGKILL)
    await asyncio.gather(*(process.stop() for process in (mount, *mount.users)))
    await asyncio.to_thread(shell, f"umount '{mount.point}'")


async def may_not_resume(t, host, whose):
    await t.ends("P71", f"--resume is refused beside {whose}", t.start_mount(host, VOLUME, "--resume"), 1)


async def resume(t):
    c, host = t.cluster, t.mount.host
    await may_not_resume(t, host, "a running mount of its host")
    paused = t.mount.child.pid, await gateway_of(t)
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    await may_not_resume(t, host, "a paused mount of its host")
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    await t.serving("P71", "after --resume was refused")
    for nodes in [], c.ids:
        await asyncio.gather(crash_host(t), cut_power(t, nodes))
        for node in nodes:
            c.start_node(node)
        await may_not_resume(t, t.other_host(), "another host's dead mount")
        await t.attach(t.begin_attach("--resume", host), "P71")
        await t.settle("P68 P71")


async def takeovers(t):
    c = t.cluster
    for how in "lives", "is cut off", "has lost its gateway", "has lost its gateway, and the successor leaves":
        t.say(f"a takeover from a mount that {how}")
        old, gateway = t.mount, await gateway_of(t)
        if "cut off" in how:
            await c.lose(c.sent_to(old.host))
        elif "gateway" in how:
            old.send(signal.SIGSTOP)
            os.kill(gateway, signal.SIGKILL)
        if how == "lives" or t.has_cgroups:
            await t.attach()
        else:
            refused = t.start_mount(t.other_host(), VOLUME, "--force")
            await t.ends("P68", f"--force alone is refused for a mount that has no cgroup and {how}", refused, 1)
            await t.attach(t.begin_attach("--force --host-is-off"))
        await t.serving("P68", "after a takeover", 1)
        if "leaves" in how:
            await t.unmount("P42", t.mount)
        await c.lose({})
        old.send(signal.SIGCONT)
        await t.ends("P70", f"the mount that {how} gives up", old, 1)
        t.judge("P70", "its writers are killed", not any(user.running() for user in old.users), "they run")
        if "leaves" in how:
            owner = (await t.volume()).get("owner", "unknown")
            t.judge("P70", "the volume is left with no owner", owner is None, owner)
            await t.attach(t.begin_attach("--resume"), "P71")
        await t.settle("P68 P70", comparing=False)


def may_grow_ext4():
    return int(Path("/proc/self/status").read_text().partition("CapEff:")[2].split()[0], 16) >> CAP_SYS_RESOURCE & 1


async def grow(t):
    """Without the right to grow ext4, only the device must grow."""

    def sizes():
        device, room = os.stat(t.mount.point).st_dev, os.statvfs(t.mount.point)
        sectors = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/size").read_text()
        return int(sectors) * 512, room.f_blocks * room.f_frsize

    async def has_grown():
        device, files = await asyncio.to_thread(sizes)
        excused = t.plan.file_system == "ext4" and not may_grow_ext4()
        return device == t.chunks << 26 and (excused or files > before + (100 << 20)), (device, files, t.mount.log.read_text()[-400:])

    for fault in storm(t, t.cluster.ids[:1], 3), replace_gateways(t, 3):
        _, before = await asyncio.to_thread(sizes)
        t.chunks += 2
        await asyncio.gather(t.does("P72", "volume", "resize", VOLUME, f"--size={t.chunks * 64}M"), fault)
        await t.expect("P72", "the mount grows", has_grown)
    await asyncio.to_thread(shell, f"fstrim '{t.mount.point}'")
    await t.settle("P72")


async def read_mounted(t, snapshot):
    mount = t.start_mount(t.other_host(), f"{VOLUME}@{snapshot}")
    mount.view = snapshot
    await t.is_mounted("P63", mount)
    await t.sweep("P63", gateway=await t.serve_file(mount, "--read-only"))
    await t.unmount("P63", mount)


async def mishaps(t):
    snapshots = Snapshots(t)
    await snapshots.take_during(storm(t, t.cluster.ids, 10), most=2)
    await t.settle("P68")
    await snapshots.settle()
    for step in lose_gateways, resume, grow, takeovers:
        await step(t)
        await snapshots.take()
        await snapshots.settle()
        for name in {snapshots.ready[0], snapshots.ready[-1]}:
            await read_mounted(t, name)
