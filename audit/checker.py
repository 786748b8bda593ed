"""Judges a record against the promises. Each violation is a sentence that starts with those it breaks."""

import json
import math
from collections import Counter, defaultdict
from dataclasses import replace

import nbd
from order import Request, first_impossible
from recorder import CHUNK, GARBAGE

REFUSED = nbd.EPERM, nbd.ESHUTDOWN


def load(path):
    with open(path) as record:
        lines = [json.loads(line) for line in record]
    return [Request(**line) for line in lines if "id" in line], [line for line in lines if "id" not in line]


def border_within(request):
    border = (request.end - 1) // CHUNK * CHUNK
    return border if border > request.start else None


class Record:
    def __init__(self, requests, notes):
        self.requests, self.notes = requests, defaultdict(list)
        for note in notes:
            self.notes[note["note"]].append(note)
        self.seen = {write for request in requests for _, write in request.runs}
        owners = {request.owner for request in requests}
        self.replaced = {owner: self.first_after("ready", owner) for owner in owners}
        self.challenged = {owner: self.first_after("attaching", owner) for owner in owners}

    def first_after(self, kind, owner):
        return min((note["at"] for note in self.notes[kind] if note["owner"] > owner), default=math.inf)

    def violations(self):
        yield from self.answers()
        yield from self.orders()
        yield from self.stalls()
        yield from (f"{n['promises']}: expected {n['what']}, found {n['found']}" for n in self.notes["missed"])
        if not self.notes["end"]:
            yield "the record ends before the last reading of the volume"

    def answers(self):
        impatient = {note["owner"] for note in self.notes["attaching"] if note["timeout"]}
        for r in self.requests:
            if any(write == GARBAGE for _, write in r.runs):
                yield f"C10: bytes that nobody wrote there: {r}"
            if not r.error and r.sent > self.replaced[r.owner]:
                yield f"C2 C6: served by an owner that had been replaced: {r}"
            if r.error in REFUSED and r.id in self.seen:
                yield f"C6: refused, yet it was read: {r}"
            if r.error not in (0, nbd.LOST) and r.answered < self.challenged[r.owner]:
                if not (r.error == nbd.EIO and r.owner in impatient):
                    yield f"C7: an error instead of waiting: {r}"

    def orders(self):
        lanes = defaultdict(list)
        for r in self.requests:
            # An unanswered write that nobody ever read may as well have vanished.
            if r.error in REFUSED or r.sent > self.replaced[r.owner]:
                continue
            if r.error and r.kind in (nbd.READ, nbd.WRITE) and r.id not in self.seen:
                continue
            r.deadline = min(math.inf if r.error else r.answered, self.replaced[r.owner])
            border = r.kind in (nbd.TRIM, nbd.ZEROES) and border_within(r)
            lanes[r.lane] += [replace(r, end=border), replace(r, start=border)] if border else [r]
        for requests in lanes.values():
            if impossible := first_impossible(requests):
                yield "C1-C6: no order of whole requests explains {}, where the lane held {}".format(*impossible)

    def stalls(self):
        for stall in self.notes["stalled"]:
            served = [r for r in self.requests if not r.error and stall["since"] < r.answered < stall["at"]]
            if served:
                yield f"{stall['promises']}: {len(served)} served without a majority that may vote, first {served[0]}"
            if any(stall["since"] < ready["at"] < stall["at"] for ready in self.notes["ready"]):
                yield "C6: a takeover returned while chunks had no majority"

    def counts(self):
        counts = Counter(
            owners=len(self.replaced), expectations_met=len(self.notes["met"]) + len(self.notes["stalled"])
        )
        for r in self.requests:
            counts["requests"] += 1
            crosses = r.kind == nbd.WRITE and border_within(r) is not None
            if not r.error:
                counts[{nbd.READ: "reads", nbd.WRITE: "writes"}.get(r.kind, "trims")] += 1
                counts["border_writes"] += crosses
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
        return counts
