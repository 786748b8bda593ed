#!/usr/bin/env python3
"""report.py FILE...: sums up the `steps` files of all machines. Three figures are for half of the machines, 90%, and the last."""
import collections, json, re, statistics, sys


def spread(values, form="{:,.1f}", is_rate=False):
    values = sorted(values, reverse=is_rate)
    return " / ".join(form.format(values[max(0, -int(-len(values) * share // 1) - 1)]) for share in (0.5, 0.9, 1)) if values else "-"


def waits(results):
    counts = sum((collections.Counter(dict(it["waits"])) for it in results), collections.Counter())
    found, seen = {}, 0
    for bucket, count in sorted(counts.items()):
        seen += count
        found |= {share: 2 ** ((bucket + 0.5) / 64) - 1 for share in (0.5, 0.99, 0.999) if share not in found and seen >= share * counts.total()}
    return " ".join(f"p{100 * share:g} {us / 1000:.2f}" for share, us in found.items()) + f" max {max(it['max'] for it in results) / 1000:.0f} ms"


def streams(records):
    for stream in ("log", "pages"):
        if results := [it["result"][stream] for it in records if "rate" in it["result"].get(stream, {})]:
            rates = [it["rate"] for it in results]
            print(f"    {stream}: {sum(rates):,}/s, each {spread(rates, '{:,}', True)}; {waits(results)}; wrong {sum(it['wrong'] for it in results)}")
            if "ticks" in sys.argv:
                ticks = list(zip(*(it["ticks"] for it in results)))
                print("      each second:", *(f"{sum(n for tick in ticks[at:at + 10] for n, _ in tick)}/{max(ms for tick in ticks[at:at + 10] for _, ms in tick)}" for at in range(0, len(ticks), 10)))
        for it in records:
            if "failed" in it["result"].get(stream, {}):
                print("    FAILED", it["host"], stream, it["result"][stream])


def usage(records):
    seen = {it["host"]: it["result"]["usage"] for it in records if "usage" in it["result"]}
    if not seen:
        return
    share = lambda it, *keys: 100 * sum(it["machine"].get(key, 0) for key in keys) / it["cores"]
    own = lambda it, key="runs": sum(process[key] for process in it["processes"].values())
    busy = lambda it: 100 - share(it, "idle", "iowait")
    ordered = sorted(seen.values(), key=busy)
    most = ordered[:max(1, len(ordered) * 9 // 10)]
    mean = lambda value: statistics.mean(map(value, most))
    kinds = sum((collections.Counter(kinds) for it in most for kinds in it.get("samples", {}).values()), collections.Counter())
    ours = mean(lambda it: 100 * own(it) / it["cores"])
    print(f"    % busy {spread(map(busy, ordered))}; of the least busy 90%: parvol {ours:.1f} (" + ", ".join(f"{kind} {ours * count / kinds.total():.1f}" for kind, count in kinds.most_common())
          + f"), others {mean(busy) - ours - mean(lambda it: share(it, 'steal')):.1f}, stolen {mean(lambda it: share(it, 'steal')):.1f}, iowait {mean(lambda it: share(it, 'iowait')):.1f}, idle {mean(lambda it: share(it, 'idle')):.1f}")
    disk = lambda it, what: max([value for key, value in it["machine"].items() if key.endswith(what) and "loop" not in key] or [0])
    print(f"    cores {sum(map(own, ordered)):.1f}; loop runs {spread((own(it, 'loop') for it in ordered), '{:.2f}')}, queued {spread((own(it, 'queued') for it in ordered), '{:.2f}')};"
          f" packets {spread((it['machine'].get('packets', 0) for it in ordered), '{:,.0f}')}, dialled {sum(it['machine'].get('dialled', 0) for it in ordered):.0f}, resent {sum(it['machine'].get('resent', 0) for it in ordered):.0f};"
          f" disk % {spread(disk(it, 'busy_ms') / 10 for it in ordered)}, MiB/s {spread(disk(it, 'sectors') / 2048 for it in ordered)}; stolen {spread(share(it, 'steal') for it in ordered)}")
    for host, it in sorted(seen.items(), key=lambda it: -busy(it[1]))[:3 if len(seen) > 9 else 0]:
        print(f"      {host}: busy {busy(it):.0f}, parvol {own(it):.2f}, stolen {share(it, 'steal'):.0f}, {disk(it, 'sectors') / 2048:.0f} MiB/s, speed {speeds.get(host)}")
    lines = collections.Counter(re.sub(r"\d+", "N", line[20:])[:130] for it in records for line in it["result"].get("said", []))
    for line, count in lines.most_common(3):
        print(f"      {count} x {line}")


steps, speeds = collections.defaultdict(lambda: collections.defaultdict(list)), {}
for file in sys.argv[1:]:
    for record in map(json.loads, open(file) if file != "ticks" else []):
        steps[round(record["start"]), record["step"]][record["role"]].append(record)
        if record["step"] == "probe" and record["role"] == "servers":
            speeds[record["host"]] = record["result"].get("speed")
for (start, step), roles in sorted(steps.items()):
    print(start, step)
    for role, records in roles.items():
        if not (records := [it for it in records if it["result"]]):
            continue
        print(f"  {len(records)} {role}: took {spread(it['took'] for it in records)} s")
        for it in [it for it in records if "failed" in it["result"]][:2]:
            print("    FAILED", it["host"], it["result"]["failed"][-200:])
        records = [it for it in records if "failed" not in it["result"]]
        if step.startswith(("attach", "create")):
            print("   ", *(f"{key} {spread(one[key] for it in records for one in it['result'])}" for key in ("created", "attached")))
        elif step.startswith("dial"):
            print("    the first round", spread((it["result"]["ends"] or [99])[0] for it in records), "s; rounds", spread((len(it["result"]["ends"]) for it in records), "{}", True), "in", spread((it["result"]["ends"] or [99])[-1] for it in records), "s")
        elif step == "probe":
            for key in records[0]["result"]:
                columns = zip(*(value if isinstance(value := it["result"][key], list) else [value] for it in records))
                print(f"    {key}:", "; ".join(spread(it, "{:,.0f}", key == "mib") for it in columns))
        elif step in ("up", "status", "verify"):
            print("   ", str([it["result"] for it in records])[:900])
        else:
            streams(records)
            usage(records)
