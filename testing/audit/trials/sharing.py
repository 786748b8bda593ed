"""A volume beside greedy neighbours on slow disks, and under limits of its own."""

import asyncio
import json
import time
from pathlib import Path

from cluster import CLIENT, VOLUME

from .crashes import storm
from .partial import MB, bulk_load

FLOOD, START = 15, 3  # Seconds that a flood lasts, and of those the ones in which it may not have begun.
LONG = "--bs=1M --iodepth=32 --numjobs=4 --size=512M --zonemode=strided --zonesize=8M --zoneskip=56M"
LOGS = "--rw=write --bsrange=128k-252k --iodepth=4 --numjobs=12 --size=4M --offset_increment=40M"


async def flood(t, neighbour, flags):
    """Returns how many bytes fio moved in a second."""
    uri = "nbd://%s:%d" % neighbour.address
    flags = f"--output-format=json --output=fio.json --name=flood --ioengine=nbd --thread --group_reporting {flags}"
    flags += f" --uri={uri} --time_based --runtime={FLOOD}"
    await t.ends("P73", "the neighbour is served too", t.cluster.spawn("fio", CLIENT, "fio", *flags.split()), 0)
    text = Path("fio.json").read_text()
    (job,) = json.loads(text[text.index("{") :])["jobs"]
    return job["read"]["bw_bytes"] + job["write"]["bw_bytes"]


async def neighbours(t):
    c = t.cluster
    await t.does("setup", "volume", "create", "greedy", "--size=512M", "--chunk-size=64M")
    neighbour = await t.attach_beside("setup", "greedy", "--shared")
    for disk in c.disks.values():
        disk.limit(reads=40 * MB, writes=40 * MB)

    bulk = bulk_load(t, range(t.chunks), depth=8)
    for what, flags in ("long writes", f"--rw=randwrite {LONG}"), ("writes that pass for logs", LOGS):
        what, since = f"beside a flood of {what}", time.monotonic()
        rate, _ = await asyncio.gather(flood(t, neighbour, flags), t.serving("P73", what, FLOOD))
        period = dict(since=since + START, at=since + FLOOD, neighbour_bytes=rate * (FLOOD - START))
        t.record.write(dict(note="shared", what=what, **period))
    await bulk.stop()

    await t.does("P73", "snapshot", "create", "greedy@all")
    await c.nodes[1].stop()
    c.disks[1].wipe()
    c.start_node(1, scrub_pause="1s", scrub_rate="1G")
    await asyncio.gather(
        flood(t, neighbour, f"--rw=randread {LONG}"),
        t.does("P73", "backup", "create", "greedy@all", "--to", Path("backups").resolve().as_uri(), seconds=90),
        t.serving("P73", "beside a flood of reads, a backup, a rebuild and a scrub", 30),
    )
    for disk in c.disks.values():
        disk.limit()


async def limits(t):
    c = t.cluster
    for iops, bandwidth in (400, 0), (0, 4 * MB):

        async def watch(what):
            await asyncio.sleep(1)
            since = time.monotonic()
            await t.serving("P74", what, 5)
            t.record.note("limited", since=since, what=what, iops=iops, bandwidth=bandwidth)

        await t.does("P74", "volume", "set", VOLUME, f"--iops={iops}", f"--bandwidth={bandwidth}")
        await watch("once a limit was set")
        await t.attach()
        await watch("with a new owner")
        await c.kill_control()
        await storm(t, c.ids[:1], 4)
        await watch("with no manager")
        c.start_control()
        await t.does("P74", "status", "--wait", "50s")
    await t.does("P74", "volume", "set", VOLUME, "--bandwidth=0")
