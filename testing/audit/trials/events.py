"""Operators change things while the managers crash, and the record of events must have each change once."""

import asyncio
import itertools

from cluster import VOLUME

from .crashes import crash_managers, storm


async def list_events(t):
    async def look():
        if events := await t.cluster.ask("events", "--limit=0"):
            t.record.note("events", events=[[event["kind"], event["subject"], event["by"].split()[-1]] for event in events])
        return events, "no list"

    await t.require("P77", "the events can be listed", look)


async def change(t, who, kind, name, is_done, *words):
    """A command that fails may have taken effect, so the list of volumes decides whether to repeat it."""

    async def look():
        volumes = await t.cluster.ask("volume", "list")
        if volumes and is_done(next((volume for volume in volumes if volume["name"] == name), None)):
            return True, None
        return (await t.cluster.command("volume", *words, name, config=f"{who}.toml"))[::2] if volumes else (False, "no list")

    await t.require("P77", f"the {kind} of {name} is done", look)
    t.record.note("changed", event=[kind, name, who])


async def operate(t, name):
    for step in (
        ("create", name, bool, "create", "--size=64M", "--chunk-size=64M"),
        ("resize", name, lambda volume: volume["size"] == 128 << 20, "resize", "--size=128M"),
        ("limit", name, lambda volume: volume["limits"]["iops"] == 500, "set", "--iops=500"),
    ):
        await change(t, t.dice.choice(("alice", "bob")), *step)
    for who, *words in ("viewer", "delete", "--yes"), ("alice", "resize", "--size=64M"), ("bob", "create", "--size=1G"):
        worked, _, said = await t.cluster.command("volume", *words, name, config=f"{who}.toml")
        t.judge("P77", f"{who}'s {words} is refused", not worked, said)
    await change(t, "alice", "delete", name, lambda volume: not volume, "delete", "--yes")


async def amid_crashes(t):
    c, names = t.cluster, (f"v{n}" for n in itertools.count())
    t.record.note("changed", event=["create", VOLUME, "admin-tls"])
    for who, role in ("alice", "admin"), ("bob", "admin"), ("viewer", "viewer"):
        await c.issue(who, role, f"--name={who}")
        c.configure(who, who, managers=c.addresses)
    for _ in range(3):
        faults = asyncio.gather(crash_managers(t, 15), storm(t, c.ids[:1], 15))
        while not faults.done():
            await operate(t, next(names))
        await faults
        await list_events(t)
        await t.attach()
        t.record.note("changed", event=["takeover", VOLUME, "gateway-tls"])
        await c.kill_control()
        c.start_control()
        await list_events(t)
