#!/usr/bin/env python3
"""timeline.py START SECONDS STEP FOLDER...: what the machines did from the Unix time START on. A FOLDER is one machine's OUT.

Each role has the median machine and the highest, for each second. `waiting` counts the volumes with a request that has waited over a second.
"""
import bisect, collections, json, lzma, math, statistics, sys
from pathlib import Path

start, seconds, step, folders = float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), list(map(Path, sys.argv[4:]))
lines = [json.load(lzma.open(file)) for it in folders for file in it.glob("timeline-*.xz")]
records = [json.loads(line) for it in folders for file in it.glob("steps") for line in open(file)]
# A request that is answered in some second was waiting in all those that its wait covers.
waiting = collections.defaultdict(set)
for record in (it for it in records if it["step"].startswith("run")):
    for load in filter(None, map(record["result"].get, ("log", "pages"))):
        for volume, waits in enumerate(load.get("seconds", [])):
            for second, ms in enumerate(waits):
                answered = load["from"] + second + 0.5 - start
                for at in range(math.ceil(answered - ms / 1000), math.ceil(answered)) if ms > 1000 else []:
                    waiting[record["role"], at].add((record["host"], volume))


def between(line, at):
    """The samples around that time."""
    first, last = (bisect.bisect(line["at"], start + it) - 1 for it in (at, at + step))
    last = max(last, first + 1)
    return (first, last) if first >= 0 and last < len(line["at"]) else None


def rate(line, key, first, last):
    values = line.get(key, [None] * (last + 1))
    return math.nan if None in (values[first], values[last]) else (values[last] - values[first]) / (line["at"][last] - line["at"][first])


for role in ("managers", "servers", "busy", "quiet"):
    print(role)
    for at in range(0, seconds, step):
        seen = [(it, *span) for it in lines if it["role"] == role and (span := between(it, at))]
        if role == "managers" and seen:
            line, first, last = max(seen, key=lambda it: rate(it[0], "packets", *it[1:]))
            of = lambda key: rate(line, key, first, last)
            now = lambda key: line.get(key, [None] * (last + 1))[last]
            print(f"  {at:3} {line['host']} busy {100 - 100 * of('idle') / line['cores']:.0f}% stolen {100 * of('steal') / line['cores']:.0f}% cores {of('manager'):.2f} accepted {of('accepted'):.0f} requests {of('manager_requests_total'):.0f}"
                  f" decisions {of('manager_decision_seconds_count'):.1f} in the store {of('manager_decision_seconds_sum'):.2f} answered in {now('answered')} leaderless {now('cluster_chunks_leaderless')} unknown {now('cluster_chunks_unknown')}"
                  f" degraded {now('cluster_chunks_degraded')} {now('futexes')}")
        elif seen:
            columns = {"busy %": [100 - 100 * rate(it, "idle", *span) / it["cores"] for it, *span in seen], "stolen %": [100 * rate(it, "steal", *span) / it["cores"] for it, *span in seen],
                       "parvol %": [100 * rate(it, "own", *span) / it["cores"] for it, *span in seen], "sockets": [it["sockets"][last] for it, _, last in seen]}
            columns |= {key: [rate(it, key, *span) for it, *span in seen] for key in ("dialled", "accepted", "resent", "packets")}
            print(f"  {at:3}", *(f"{key} {statistics.median(it):.0f}/{max(it):.0f}" for key, it in columns.items()), *[f"waiting {len(waiting[role, at])}"] * (role != "servers"))
