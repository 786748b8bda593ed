"""Judges a record against the promises. Each violation is a sentence that starts with those it breaks."""

import gzip
import json
import math
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import zip_longest

import nbd
import views
from order import READER, REFUSED, Request, first_impossible
from recorder import CHUNK, GARBAGE, SECTOR

LONGEST_WAIT = 10  # Seconds, beside a sound majority.
HEALTH_LAG = 10  # Seconds. The promise is about five.
BURST = 0.2  # Seconds' worth of a volume's limit that may pass at once.
LEAST_SHARE = 1 / 4  # Of what a greedy neighbour gets. The promise is "equal shares" where a volume is led.


def load(path):
    with (gzip.open if str(path).endswith(".gz") else open)(path) as record:
        lines = [json.loads(line) for line in record]
    return [Request(**line) for line in lines if "id" in line], [line for line in lines if "id" not in line]


def border_within(request):
    border = (request.end - 1) // CHUNK * CHUNK
    return border if border > request.start else None


def in_each_chunk(request):
    border = border_within(request)
    return [replace(request, end=border), replace(request, start=border)] if border else [request]


def is_mounted(lane):
    return lane.startswith("block")


def claims_of(status):
    """An extent that block status calls zero must be so, as if it had been read."""
    starts = [status.start] + [end for end, _ in status.runs]
    zeroes = [replace(status, start=start, end=end) for start, (end, write) in zip(starts, status.runs) if write == 0]
    return [replace(r, kind=nbd.READ, runs=[[r.end, 0]]) for extent in zeroes for r in in_each_chunk(extent)]


class Record:
    def __init__(self, requests, notes):
        self.everything, self.notes = requests, defaultdict(list)
        self.requests, self.views = [], defaultdict(list)
        for r in requests:
            (self.views[r.view] if r.view else self.requests).append(r)
        for note in notes:
            self.notes[note["note"]].append(note)
        self.seen = {}  # For each write, when a read that returned it was first answered.
        for r in requests:
            for _, write in r.runs:
                self.seen[write] = min(r.answered, self.seen.get(write, math.inf))
        owners = {request.owner for request in self.requests}
        self.replaced = {owner: self.first_after("ready", owner) for owner in owners}
        self.challenged = {owner: self.first_after("attaching", owner) for owner in owners}
        self.stopped = defaultdict(lambda: math.inf, {note["owner"]: note["at"] for note in self.notes["told_to_stop"]})
        # In 0.1.0, a trim is atomic only within each chunk.
        self.splits_trims = any(note.get("splits_trims") for note in self.notes["attaching"])
        self.slow = [r for r in self.requests if r.error or r.answered - r.sent > 0.5]

    def first_after(self, kind, owner):
        return min((note["at"] for note in self.notes[kind] if note["owner"] > owner), default=math.inf)

    def violations(self):
        yield from self.answers()
        yield from self.orders()
        yield from self.beside_the_owner()
        yield from self.limits()
        yield from self.shares()
        yield from self.events()
        yield from self.stalls()
        yield from self.waits()
        yield from self.health()
        yield from self.health_without_faults()
        yield from (f"{n['promises']}: expected {n['what']}, found {n['found']}" for n in self.notes["missed"])
        if not self.notes["end"]:
            yield "the record ends before the last reading of the volume"

    def answers(self):
        impatient = {note["owner"] for note in self.notes["attaching"] if note["timeout"]}
        for r in self.everything:
            if any(write == GARBAGE for _, write in r.runs):
                yield f"C10: bytes that nobody wrote there: {r}"
        for r in self.requests:
            if not r.error and r.sent > self.replaced[r.owner]:
                yield f"C2 C6: served by an owner that had been replaced: {r}"
            if r.error in REFUSED and r.id in self.seen:
                yield f"C6 P11: refused, yet it was read: {r}"
            if r.error > 0 and r.answered < self.challenged[r.owner] and not self.lost_to_newer_writer(r):
                may_refuse = r.unruly or r.answered >= self.stopped[r.owner]
                if not (r.error == nbd.EIO and r.owner in impatient or r.error == nbd.ESHUTDOWN and may_refuse):
                    yield f"C7 P11{' P69' * is_mounted(r.lane)}: an error instead of waiting: {r}"

    def lost_to_newer_writer(self, r):
        """Without --shared, a change gets EPERM once a newer connection has sent one."""
        return (
            r.error == nbd.EPERM
            and r.kind in nbd.CHANGES
            and any(note["owner"] == r.owner and note.get("one_writer") for note in self.notes["attaching"])
            and any(n.owner == r.owner and n.wire > r.wire and n.kind in nbd.CHANGES and n.sent < r.answered for n in self.requests)
        )

    def orders(self):
        lanes = defaultdict(list)
        for r in self.requests:
            # An unanswered write that nobody ever read may as well have vanished.
            if r.error in REFUSED or r.sent > self.replaced[r.owner]:
                continue
            if r.error and r.kind in (nbd.READ, nbd.WRITE, nbd.STATUS) and r.id not in self.seen:
                continue
            r.deadline = min(self.seen.get(r.id, math.inf) if r.error else r.answered, self.replaced[r.owner])
            r.deadline = max(r.deadline, r.sent)
            if r.kind == nbd.STATUS:
                lanes[r.lane] += claims_of(r)
            else:
                lanes[r.lane] += in_each_chunk(r) if self.splits_trims and r.kind in (nbd.TRIM, nbd.ZEROES) else [r]
        for lane, requests in lanes.items():
            if impossible := first_impossible(requests):
                promises = "P4 P12 P50 P58" if lane.startswith("successor") else "P1 P2 P3 P4 P5 P6 P7 P8 P19 P51"
                promises = "P42 P68 P69" if is_mounted(lane) else promises
                yield "{}: no order of whole requests explains {}, where the lane held {}".format(promises, *impossible)

    def beside_the_owner(self):
        changes = views.Changes(self.requests if self.views else [], self.splits_trims)
        snapshots = {note["name"]: note for note in self.notes["snapshot"]}
        for view, requests in self.views.items():
            for r in requests:
                if r.error not in (nbd.LOST, nbd.UNSENT, nbd.EPERM if r.kind in nbd.CHANGES else 0):
                    yield f"{'P67' if view == READER else 'P64'}: a read that failed, or a change that was not refused: {r}"
            reads = [r for r in requests if r.kind == nbd.READ and not r.error]
            if view == READER:
                for r in reads:
                    if fault := changes.fault_in([r], r.sent, r.answered, is_instant=False):
                        yield f"P66: a reader {fault}: {r}"
                continue
            if difference := views.first_difference(reads):
                yield "P64 P65: snapshot {}, or a copy of it, gave both {} and {}".format(view, *difference)
            elif fault := changes.fault_in(reads, snapshots[view]["since"], snapshots[view]["at"], is_instant=True):
                yield f"P63: {snapshots[view]} {fault}"

    def served_within(self, period):
        """How many requests were both sent and answered in it, and the lengths of those that have bytes."""
        served = [r for r in self.requests if not r.error and period["since"] < r.sent and r.answered < period["at"]]
        return len(served), [(r.end - r.start) * SECTOR for r in served if r.kind in (nbd.READ, nbd.WRITE)]

    def limits(self):
        """The load wants far more than each limit, so it must also get at least half of it."""
        for period in self.notes["limited"]:
            count, lengths = self.served_within(period)
            seconds = period["at"] - period["since"]
            for unit, used, last in ("iops", count, 1), ("bandwidth", sum(lengths), max(lengths, default=0)):
                if (limit := period[unit]) and not limit * seconds / 2 <= used <= limit * (seconds + BURST) + last:
                    yield f"P74: {period['what']}, the {unit} was {used / seconds:.0f} under a limit of {limit}"

    def shares(self):
        for period in self.notes["shared"]:
            if (own := sum(self.served_within(period)[1])) < period["neighbour_bytes"] * LEAST_SHARE:
                yield f"P73: {period['what']}, the volume moved {own:,} bytes and its neighbour {period['neighbour_bytes']:,}"

    def events(self):
        """Changes are asked for one at a time, so each listing must be exactly those that had been made."""
        for listing in self.notes["events"]:
            made = [note["event"] for note in self.notes["changed"] if note["at"] < listing["at"]]
            for change, event in zip_longest(made, listing["events"]):
                if change != event:
                    yield f"P77: `parvol events` lists {event} in place of {change}"
                    break

    def stalls(self):
        for stall in self.notes["stalled"]:
            served = [r for r in self.requests if not r.error and stall["since"] < r.answered < stall["at"]]
            if served:
                yield f"{stall['promises']}: {len(served)} served without a majority that may vote, first {served[0]}"
            if any(stall["since"] < ready["at"] < stall["at"] for ready in self.notes["ready"]):
                yield "C6: a takeover returned while chunks had no majority"

    def longest_wait(self, period):
        """The longest that a request to the owner waited within the period, and that request."""
        waits = [
            (min(r.answered, period["at"]) - max(r.sent, period["since"]), r)
            for r in self.slow
            if not r.unruly and r.owner == period["owner"]
        ]
        return max([(0, None), *waits], key=lambda wait: wait[0])

    def waits(self):
        for period in self.notes["serving"]:
            wait, request = self.longest_wait(period)
            if wait > LONGEST_WAIT:
                yield (
                    f"{period['promises']}: {period['what']}, a request waited {wait:.0f} s beside a sound majority "
                    f"({period['machine']}): {request}"
                )

    def health(self):
        busy = {int(r.answered) for r in self.requests if not r.error}
        samples = self.notes["health"]
        for place, sample in enumerate(samples):
            # A report may catch an election of a few milliseconds, and it stands for a second.
            lasting = [it["health"] for it in samples[place : place + 3]] == ["unavailable"] * 3
            since, until = sample["since"] - HEALTH_LAG, sample["at"]
            slow = [r for r in self.slow if r.sent < until and r.answered > since]
            if sample["health"] == "ok":
                for r in slow:
                    if not r.unruly and r.sent < since and until < min(r.answered, self.challenged[r.owner]):
                        yield f"P39: health was ok at {until:.1f}, while this waited: {r}"
                        break
            elif lasting and not slow:
                if busy.issuperset(range(int(since), int(until) + 1)):
                    yield f"P39: health was unavailable at {until:.1f}, though every request was answered promptly"

    def health_without_faults(self):
        """Here even one sample counts, unless a request had recently waited for long enough to explain it."""
        for period in self.notes["faultless"]:
            for sample in self.notes["health"]:
                if sample["health"] == "unavailable" and period["since"] < sample["since"] < period["at"]:
                    since, until = sample["since"] - HEALTH_LAG, sample["at"]
                    if not any(r.sent < until and r.answered > since for r in self.slow):
                        yield f"{period['promises']}: {period['what']}, health was unavailable though all was served: {sample}"
                        break

    def counts(self):
        counts = Counter(
            owners=len(self.replaced), expectations_met=len(self.notes["met"]) + len(self.notes["stalled"])
        )
        for r in self.requests:
            counts["requests"] += 1
            counts["blocks_through_mounts"] += is_mounted(r.lane) and not r.error
            crosses = r.kind == nbd.WRITE and border_within(r) is not None
            if not r.error:
                counts[{nbd.READ: "reads", nbd.WRITE: "writes", nbd.STATUS: "block_statuses"}.get(r.kind, "trims")] += 1
                counts["border_writes"] += crosses
                counts["racing_writes"] += r.kind == nbd.WRITE and "race" in r.lane
                counts["extents_called_zero"] += len(claims_of(r)) if r.kind == nbd.STATUS else 0
                counts["longest_writes"] += r.kind == nbd.WRITE and r.end - r.start == 65536
            elif r.error in REFUSED:
                counts["refused"] += 1
                counts["refused_border_writes_in_flight"] += crosses and r.sent < self.replaced[r.owner]
            elif r.kind == nbd.WRITE:
                counts["undecided_writes"] += 1
                counts["undecided_writes_read"] += r.id in self.seen
                counts["undecided_border_writes"] += crosses
                counts["undecided_border_writes_read"] += crosses and r.id in self.seen
            counts["sent_to_replaced_owners"] += r.sent > self.replaced[r.owner]
            counts["abandoned_writes_that_had_arrived"] += (
                r.kind == nbd.WRITE and r.error != 0 and r.arrived is not None and r.arrived < math.inf
            )
        for view, requests in self.views.items():
            counts["requests"] += len(requests)
            counts["reads_by_readers" if view == READER else "reads_of_snapshots"] += sum(not r.error for r in requests)
            counts["snapshots"] += view != READER
        counts["health_samples"] = len(self.notes["health"])
        return counts

    def pace(self):
        """Writes acknowledged in the median second of those that had any, and the longest wait beside a majority."""
        seconds = sorted(Counter(int(r.answered) for r in self.requests if r.kind == nbd.WRITE and not r.error).values())
        waits = [(round(self.longest_wait(period)[0], 1), period["what"]) for period in self.notes["serving"]]
        return dict(writes_per_s=seconds[len(seconds) // 2] if seconds else 0, longest_wait=max(waits, default=None))
