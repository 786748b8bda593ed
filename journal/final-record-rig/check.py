"""Judges a record (check.py RECORD), and then copies of it with planted faults, each of which it must reject.

One connection writes at a time, so the promises fix the order of all changes: by connection, and then as sent. A writer's read must show the last
change before it that landed. Any other read may show a later one. A change with no answer may land or not, but every read must agree on which.
"""
import json, sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from load import GARBAGE, SECTORS

NEVER, REFUSED = float("inf"), (1, 22, 28, 108)
spread = lambda runs: [id for id, count in runs for _ in range(count)]
id_of = lambda op: op["c"] << 24 | op["s"] if op["k"] == "w" else 0


class History:
    """One volume between two rollbacks. Change 0 stands for what it held at the start."""

    def __init__(self, base, writers_ops, wrong):
        self.base, self.wrong, self.landed, self.vanished = base, wrong, {}, {}
        self.changes, self.sectors = [dict(k="base", t0=-NEVER, t1=-NEVER, err=0)], [[0] for _ in range(SECTORS)]
        self.place = {}
        for op in sorted(writers_ops, key=lambda op: (op["c"], op["s"])):
            self.place[op["c"], op["s"]] = len(self.changes)
            if op["k"] in "wtz" and op.get("err") not in REFUSED:
                [self.sectors[s].append(len(self.changes)) for s in range(op["at"], op["at"] + op["n"])], self.changes.append(op)
        self.ids = [None] + [id_of(op) for op in self.changes[1:]]
        self.known = [op["t1"] if op.get("err") == 0 else NEVER for op in self.changes]
        self.sent = [op["t0"] for op in self.changes]  # The earliest of this and all later changes.
        for n in range(len(self.sent) - 2, 0, -1):
            self.sent[n] = min(self.sent[n], self.sent[n + 1])
        self.answered = self.known[:]

    def read(self, op, promise, is_exact):
        """Gives the changes that the read certainly shows."""
        limit = self.place[op["c"], op["s"]] if is_exact else bisect_right(self.sent, op["t1"])
        since, known = (NEVER, self.answered) if is_exact else (op["t0"], self.known)
        latest, certain = {}, set()
        for sector, id in enumerate(spread(op["got"]), op["at"]):
            changes, matches, passed = self.sectors[sector], [], []
            for i in range(bisect_left(changes, limit) - 1, -1, -1):
                n = changes[i]
                if id == (self.ids[n] if n else self.base[sector]):
                    matches.append(n)
                elif not matches:
                    passed.append(n)
                if known[n] < since or (matches and id) or len(matches) > 1:
                    break
            if not matches or id == GARBAGE:
                self.wrong(promise, f"sector {sector} shows {id >> 24}/{id & 0xFFFFFF}, and not {self.changes[n]} or a later change", op)
                return set()
            latest[sector] = matches[0]
            certain.update(matches if len(matches) == 1 else ())
            if is_exact and passed:
                self.vanished.update(dict.fromkeys(passed, op))
        for n in certain - {0}:
            change = self.changes[n]
            self.landed[n], self.known[n] = op, min(self.known[n], op["t1"])
            if any(latest[s] < n for s in range(max(change["at"], op["at"]), min(change["at"] + change["n"], op["at"] + op["n"]))):
                self.wrong("C4", f"part of {change}", op)
        return certain


def judge(lines):
    found, counts, events, ops = [], Counter(), defaultdict(list), {}
    wrong = lambda promise, text, op=None: found.append(f"{promise}: {text}; {str(op)[:300]}")
    for line in lines:
        ops.__setitem__((line["c"], line["s"]), line) if "s" in line else events[line["k"]].append(line)
    clients = {it["c"]: it for it in events["open"]}
    first = lambda kind: {it["c"]: it["t"] for it in reversed(events[kind])}
    doomed, fenced = first("doomed"), first("fenced")  # When the rig began to end a connection, and when its successor was ready.
    for client in clients.values():
        later = [it["t"] for it in clients.values() if it["role"] == "mount" and it["vol"] == client["vol"] and it["t"] > client["t"]]
        if client["role"] == "mount" and later:
            fenced[client["c"]] = min(later)
    replaced = {it["c"]: it["t"] for it in events["replaced"]}
    [wrong(it["promise"], it["text"]) for it in events["broken"]]
    [wrong("C7", "the connection was closed", it) for it in events["closed"] if it["t"] < doomed.get(it["c"], NEVER)]
    streams, images = defaultdict(list), defaultdict(list)
    for op in ops.values():
        client, c, error = clients[op["c"]], op["c"], op.get("err")
        role = client["role"]
        counts[f"{'snapshot' if '@' in role else role} {op['k']} {'unanswered' if error is None else 'error' if error else 'ok'}"] += 1
        if op["t0"] > fenced.get(c, NEVER):
            counts["sent after a takeover"] += 1
            if error == 0 or role == "mount":
                wrong("C6", "a former owner was served, or its user still ran", op)
            ops[c, op["s"]] = op = dict(op, err=1)
        elif op["k"] in "wtz" and (op["t0"] > replaced.get(c, NEVER) or role in ("reader", "returned")):
            counts["changes of replaced clients and readers"] += 1
            if error == 0:
                wrong("C22" if role == "reader" else "C3", "a change was taken", op)
            op = dict(op, err=1)
        elif error and op["t1"] < doomed.get(c, NEVER):
            wrong("C23" if role == "mount" else "C7", "an error", op)
        if op["k"] != "c":
            (images[c] if role.startswith("@") else streams[client["vol"], client["era"]]).append(op)
    snapshots = {}
    for c, reads in images.items():
        if all(op.get("err") == 0 for op in reads) and sum(op["n"] for op in reads) == SECTORS:
            runs = [run for op in sorted(reads, key=lambda op: op["at"]) for run in op["got"]]
            counts["readings of snapshots"] += 1
            if spread(snapshots.setdefault((clients[c]["vol"], clients[c]["role"][1:]), runs)) != spread(runs):
                wrong("C21", "a snapshot has changed", clients[c])
    histories = {}
    for (volume, era), stream in streams.items():
        origin = next((it["name"] for it in events["rollback"] if it["era"] == era and (volume, it["name"]) in snapshots), None)
        writes = lambda op: clients[op["c"]]["role"] in ("owner", "mount")
        history = histories[volume, era] = History(spread(snapshots[volume, origin]) if origin else [0] * SECTORS, filter(writes, stream), wrong)
        for op in sorted((op for op in stream if op["k"] == "r" and op.get("err") == 0), key=lambda op: op["t1"]):
            is_exact = writes(op) and not (op["c"] in replaced and op["t1"] > doomed[op["c"]])
            history.read(op, ("C1/C2/C3" if is_exact else "C22") + ("/C26" if origin else ""), is_exact)
    for group in events["snapshot"]:
        members = [(histories[v, group["era"]], snapshots[v, group["name"]]) for v in group["volumes"] if (v, group["name"]) in snapshots]
        counts[f"snapshots of {len(members)} volumes"] += 1
        instant = group["t0"]  # No earlier than the sending of any write that one of them shows.
        for _ in range(2):
            shown = [history.changes[n]["t0"] for history, runs in members
                     for n in history.read(dict(name=group["name"], at=0, n=SECTORS, t0=instant, t1=group["t1"], got=runs), "C21", False)]
            instant = max([instant, *shown])
    for history in histories.values():
        [wrong("C4/C5", f"{history.changes[n]} is seen by {str(history.landed[n])[:200]} and missed by", history.vanished[n]) for n in history.landed.keys() & history.vanished.keys()]
        counts["unanswered changes seen"] += sum(history.answered[n] == NEVER for n in history.landed)
        counts["unanswered changes missed"] += len(history.vanished)
    counts["rollbacks"] = len(events["rollback"])
    return found, counts


def plants(lines):
    """Gives names, the promise that should object, and the lines that replace one line of a real record."""
    role = {it["c"]: it["role"] for it in lines if it["k"] == "open"}
    volume = {it["c"]: (it["vol"], it["era"]) for it in lines if it["k"] == "open"}
    past, places, fenced, groups = defaultdict(list), {}, {}, {}
    for i, op in enumerate(lines[:70000]):
        if op["k"] == "snapshot":
            groups[op["name"]] = i
        if op["k"] in ("fenced", "replaced"):
            fenced[op["c"]] = op
        if "s" not in op or op["k"] == "c":
            continue
        who, key = role[op["c"]], (volume[op["c"]], op["at"])
        if op["c"] in fenced and op["t0"] > fenced[op["c"]]["t"] and op["k"] == "w":
            yield f"a {fenced[op['c']]['k']} write is taken", "C6" if fenced[op["c"]]["k"] == "fenced" else "C3", i, [dict(op, err=0, t1=op["t0"])]
        if op["k"] in "wtz" and op.get("err") == 0:
            places[op["c"], op["s"]] = i
            [past[volume[op["c"]], s].append(op) for s in range(op["at"], op["at"] + op["n"])]
        if op["k"] != "r" or op.get("err") != 0:
            continue
        ids, olds = spread(op["got"]), sorted(past[key][-8:], key=lambda it: (it["c"], it["s"]))
        change = lambda id: [dict(op, got=[[it, 1] for it in [id] + ids[1:]])]
        if who.startswith("@"):
            yield "a snapshot has a foreign sector", "C21", i, change(12345)
            lost = next((n for n, id in enumerate(ids) if id and len(past[key[0], op["at"] + n]) == 1), None)
            if lost is not None:
                hole, made = dict(op, got=[[0 if id == ids[lost] else id, 1] for id in ids]), groups[who[1:]]
                yield "a snapshot lacks a write", "C21", i, [hole]
                yield "a snapshot is no instant", "C21", (made, i), [dict(lines[made], t0=0), hole]
        elif len(olds) > 1 and ids[0] and id_of(olds[-1]) == ids[0] and olds[-1]["t1"] < op["t0"]:
            yield f"stale {who}", "C2", i, change(id_of(olds[-2]))
            yield "garbage", "C2", i, change(GARBAGE)
            index = places[olds[-1]["c"], olds[-1]["s"]]
            yield "a refused write is seen", "C2", (index, i), [dict(olds[-1], err=1), op]
            if who == "owner" and op["n"] > 1 and ids[0] == ids[1]:
                yield "an unanswered write is torn", "C4", (index, i), [{k: v for k, v in olds[-1].items() if k not in ("err", "t1")}] + change(id_of(olds[-2]))


def check_the_checker(lines):
    """Each plant is judged in the record up to just after it, of which all that is still in flight counts as unanswered."""
    results = {}
    for name, promise, places, new in plants(lines):
        if name not in results:
            places = places if isinstance(places, tuple) else (places,)
            end = max(places) + 3000
            horizon = max(it.get("t0", 0) for it in lines[end - 3000:end])
            start = lambda lines: lines[:end] + [{k: v for k, v in it.items() if k not in ("err", "t1", "got")} for it in lines[end:] if it["k"] in tuple("wtz") and it["t0"] <= horizon + 1]
            planted = lines[:]
            for place, line in zip(places, new):
                planted[place] = line
            clients = {it["c"] for it in lines[:end] if it["k"] == "open"}
            verdict = lambda lines: judge([it for it in start(lines) if "s" not in it or it["c"] in clients])[0]
            results[name] = not verdict(lines) and any(promise in it.split(":")[0] for it in verdict(planted))
    return results


if __name__ == "__main__":
    lines = [json.loads(line) for line in open(sys.argv[1])]
    found, counts = judge(lines)
    print(json.dumps(dict(sorted(counts.items()))), *found[:12], f"{len(found)} violations", sep="\n", flush=True)
    planted = check_the_checker(lines) if not found else {}
    print("planted faults that were caught:", planted)
    sys.exit(10 if found else 0 if all(planted.values()) else 2)
