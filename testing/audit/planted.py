"""Shows that the checker can fail: on records written by hand, and against a search of every order."""

import itertools
import math
import random
import unittest
from dataclasses import asdict, replace

from checker import Record
from load import ALLOCATED
from mounted import in_each_block
from nbd import EIO, EPERM, ESHUTDOWN, LOST, READ, STATUS, TRIM, UNSENT, WRITE
from order import READER, Request, first_impossible
from promises import named_in
from recorder import CHUNK, GARBAGE, payload, runs_of
from views import Changes

B = CHUNK  # A border.


def request(kind, id, span, when, runs=(), error=0, owner=1, wire=1):
    return Request(id, "lane", owner, wire, kind, *span, *when, error, [list(run) for run in runs])


def write(*arguments, **rest):
    return request(WRITE, *arguments, **rest)


def read(*arguments, **rest):
    return request(READ, *arguments, **rest)


def takeover(at):
    return [dict(note="attaching", at=at - 1, owner=2, timeout=None), dict(note="ready", at=at, owner=2)]


def health(word):
    return [dict(note="health", since=at - 1, at=at, health=word) for at in (21, 22, 23)]


def beside(view, *arguments, kind=READ, **rest):
    return replace(request(kind, *arguments, owner=0, **rest), view=view)


def snapshot(since, at):
    return [dict(note="snapshot", name="s", since=since, at=at)]


def limited(iops=0, bandwidth=0):
    return [dict(note="limited", since=0, at=2, what="", iops=iops, bandwidth=bandwidth)]


def through_a_mount(requests):
    return [Request(**block) for r in requests for block in in_each_block(asdict(r))]


IMPATIENT = [dict(note="attaching", at=0, owner=1, timeout="1s")]
FIRST, SECOND = write(1, (0, 4), (0, 1)), write(2, (0, 4), (2, 3))
ACROSS = (B - 2, B + 2)

# Each is (notes, what came before, a last request that breaks a promise, one in its place that does not).
CASES = {
    "a lost write": ([], [FIRST], read(2, (0, 4), (2, 3), [(4, 0)]), read(2, (0, 4), (2, 3), [(4, 1)])),
    "a stale read": ([], [FIRST, SECOND], read(3, (0, 4), (4, 5), [(4, 1)]), read(3, (0, 4), (4, 5), [(4, 2)])),
    "damage": ([], [FIRST], read(2, (0, 4), (2, 3), [(4, GARBAGE)]), read(2, (0, 4), (2, 3), error=LOST)),
    "overlaps out of wire order": (
        [],
        [write(1, (0, 4), (0, 3)), write(2, (2, 6), (1, 2))],
        read(3, (0, 6), (4, 5), [(4, 1), (6, 2)]),
        read(3, (0, 6), (4, 5), [(2, 1), (6, 2)]),
    ),
    "racing writes mixed": (
        [],
        [write(1, (0, 4), (0, 3)), write(2, (0, 4), (1, 2), wire=2)],
        read(3, (0, 4), (4, 5), [(2, 1), (4, 2)]),
        read(3, (0, 4), (4, 5), [(4, 1)]),
    ),
    "half a border write, over two reads": (
        takeover(5),
        [write(1, ACROSS, (0, 4), error=LOST), read(2, (B - 2, B), (6, 7), [(B, 1)], owner=2)],
        read(3, (B, B + 2), (8, 9), [(B + 2, 0)], owner=2),
        read(3, (B, B + 2), (8, 9), [(B + 2, 1)], owner=2),
    ),
    "half a trim across a border": (
        takeover(5),
        [write(1, ACROSS, (0, 1)), request(TRIM, 2, ACROSS, (2, 4), error=LOST)],
        read(3, ACROSS, (6, 7), [(B, 0), (B + 2, 1)], owner=2),
        read(3, ACROSS, (6, 7), [(B + 2, 0)], owner=2),
    ),
    "a reader sees half a trim across a border": (
        [],
        [write(1, ACROSS, (0, 1)), request(TRIM, 2, ACROSS, (2, 4), error=LOST)],
        beside(READER, 3, ACROSS, (6, 7), [(B, 1), (B + 2, 0)]),
        beside(READER, 3, ACROSS, (6, 7), [(B + 2, 0)]),
    ),
    "half a trim within a chunk, in 0.1.0": (
        [note | dict(splits_trims=True) for note in takeover(5)],
        [write(1, ACROSS, (0, 1)), request(TRIM, 2, ACROSS, (2, 4), error=LOST)],
        read(3, ACROSS, (6, 7), [(B - 1, 0), (B + 2, 1)], owner=2),
        read(3, ACROSS, (6, 7), [(B, 0), (B + 2, 1)], owner=2),
    ),
    "a write revived after a timeout": (
        IMPATIENT,
        [write(1, (0, 4), (0, 1), error=EIO), read(2, (0, 4), (2, 3), [(4, 0)], wire=2)],
        read(3, (0, 4), (4, 5), [(4, 1)]),
        read(3, (0, 4), (4, 5), [(4, 0)]),
    ),
    "a write revived after a takeover": (
        takeover(2),
        [write(1, (0, 4), (0, 9), error=LOST), read(2, (0, 4), (3, 4), [(4, 0)], owner=2)],
        read(3, (0, 4), (5, 6), [(4, 1)], owner=2),
        read(3, (0, 4), (5, 6), [(4, 0)], owner=2),
    ),
    "a refused write applied": (
        takeover(2),
        [write(1, (0, 4), (0, 3), error=EPERM)],
        read(2, (0, 4), (4, 5), [(4, 1)], owner=2),
        read(2, (0, 4), (4, 5), [(4, 0)], owner=2),
    ),
    "a fenced owner reads": (
        takeover(2),
        [FIRST],
        read(2, (0, 4), (3, 4), [(4, 1)]),
        read(2, (0, 4), (3, 4), error=EPERM),
    ),
    "an error instead of a stall": ([], [], write(1, (0, 4), (0, 1), error=EIO), FIRST),
    "a hung client's write lands over its successor's": (
        [],
        [replace(write(1, (0, 4), (0, 4), error=LOST), arrived=1), write(2, (0, 4), (2, 3), wire=2)],
        read(3, (0, 4), (5, 6), [(4, 1)], wire=2),
        read(3, (0, 4), (5, 6), [(4, 2)], wire=2),
    ),
    "the same, where only a write that arrived later may do so": (
        [],
        [write(2, (0, 4), (2, 3), wire=2), read(3, (0, 4), (5, 6), [(4, 1)], wire=2)],
        replace(write(1, (0, 4), (0, 1.5), error=LOST), arrived=1),
        replace(write(1, (0, 4), (0, 1.5), error=LOST), arrived=math.inf),
    ),
    "a write that was never sent whole is applied": (
        [],
        [write(1, (0, 4), (0, 1), error=UNSENT)],
        read(2, (0, 4), (2, 3), [(4, 1)], wire=2),
        read(2, (0, 4), (2, 3), [(4, 0)], wire=2),
    ),
    "a client that behaves is refused": (
        [],
        [],
        write(1, (0, 4), (0, 1), error=ESHUTDOWN),
        replace(write(1, (0, 4), (0, 1), error=ESHUTDOWN), unruly=True),
    ),
    "a gateway that stops reports an I/O error": (
        [dict(note="told_to_stop", at=0.5, owner=1)],
        [],
        write(1, (0, 4), (0, 1), error=EIO),
        write(1, (0, 4), (0, 1), error=ESHUTDOWN),
    ),
    "block status calls data zero": (
        [],
        [FIRST],
        request(STATUS, 2, (0, 8), (2, 3), [(3, ALLOCATED), (8, 0)]),
        request(STATUS, 2, (0, 8), (2, 3), [(5, ALLOCATED), (8, 0)]),
    ),
    "a stall beside a sound majority": (
        [dict(note="serving", since=10, at=50, owner=1, promises="P16", what="", machine="")],
        [],
        write(1, (0, 4), (20, 31)),
        write(1, (0, 4), (0, 19)),
    ),
    "health is ok during a stall": (health("ok"), [], write(1, (0, 4), (9, 22)), write(1, (0, 4), (15, 22))),
    "health is unavailable while all is served": (
        health("unavailable"),
        [write(n, (0, 4), (n, n + 0.1)) for n in range(1, 30)],
        write(30, (8, 9), (15, 15.1)),
        write(30, (8, 9), (15, 18)),
    ),
    "health is unavailable for a moment while replicas move": (
        [dict(note="faultless", since=0, at=30, promises="P60", what="moves"), health("unavailable")[0]],
        [],
        write(1, (0, 4), (20, 20.1)),
        write(1, (0, 4), (18, 21)),
    ),
    "service during a stall": ([dict(note="stalled", since=2, at=5, promises="C9")], [], SECOND, FIRST),
    "a snapshot lacks a write that was answered before it": (
        snapshot(4, 5),
        [FIRST, SECOND],
        beside("s", 3, (0, 4), (8, 9), [(4, 1)]),
        beside("s", 3, (0, 4), (8, 9), [(4, 2)]),
    ),
    "a snapshot lacks a trim that was answered before it": (
        snapshot(4, 5),
        [FIRST, request(TRIM, 2, (0, 4), (2, 3))],
        beside("s", 3, (0, 4), (8, 9), [(4, 1)]),
        beside("s", 3, (0, 4), (8, 9), [(4, 0)]),
    ),
    "a snapshot has a later write": (
        snapshot(1.2, 1.8),
        [FIRST, SECOND],
        beside("s", 3, (0, 4), (8, 9), [(4, 2)]),
        beside("s", 3, (0, 4), (8, 9), [(4, 1)]),
    ),
    "a snapshot has a later trim": (
        snapshot(1.2, 1.8),
        [FIRST, request(TRIM, 2, (0, 4), (2, 3))],
        beside("s", 3, (0, 4), (8, 9), [(4, 0)]),
        beside("s", 3, (0, 4), (8, 9), [(4, 1)]),
    ),
    "a snapshot has half a border write": (
        snapshot(1, 2),
        [write(1, ACROSS, (0, 3)), beside("s", 2, (B - 2, B), (6, 7), [(B, 1)])],
        beside("s", 3, (B, B + 2), (8, 9), [(B + 2, 0)]),
        beside("s", 3, (B, B + 2), (8, 9), [(B + 2, 1)]),
    ),
    "a snapshot has a write without one that was answered before it, in another chunk": (
        snapshot(0, 5),
        [FIRST]
        + [replace(r, lane="far") for r in (write(2, (B, B + 4), (2, 3)), beside("s", 3, (B, B + 4), (6, 7), [(B + 4, 2)]))],
        beside("s", 4, (0, 4), (8, 9), [(4, 0)]),
        beside("s", 4, (0, 4), (8, 9), [(4, 1)]),
    ),
    "a snapshot changes, or its copy differs": (
        snapshot(1.5, 5),
        [FIRST, SECOND, beside("s", 3, (0, 4), (6, 7), [(4, 1)])],
        beside("s", 4, (0, 4), (8, 9), [(4, 2)]),
        beside("s", 4, (0, 4), (8, 9), [(4, 1)]),
    ),
    "a snapshot has a refused write": (
        takeover(2) + snapshot(4, 5),
        [write(1, (0, 4), (0, 3), error=EPERM)],
        beside("s", 2, (0, 4), (8, 9), [(4, 1)]),
        beside("s", 2, (0, 4), (8, 9), [(4, 0)]),
    ),
    "a snapshot is damaged": (
        snapshot(4, 5),
        [FIRST],
        beside("s", 2, (0, 4), (8, 9), [(4, GARBAGE)]),
        beside("s", 2, (0, 4), (8, 9), [(4, 1)]),
    ),
    "a reader is stale": (
        [],
        [FIRST, SECOND],
        beside(READER, 3, (0, 4), (3.1, 5), [(4, 1)]),
        beside(READER, 3, (0, 4), (2.9, 5), [(4, 1)]),
    ),
    "a reader sees half a border write": (
        [],
        [write(1, ACROSS, (0, 4))],
        beside(READER, 2, ACROSS, (1, 2), [(B, 1), (B + 2, 0)]),
        beside(READER, 2, ACROSS, (1, 2), [(B + 2, 1)]),
    ),
    "a reader sees racing writes mixed": (
        [],
        [write(1, (0, 4), (0, 3)), write(2, (0, 4), (1, 2), wire=2)],
        beside(READER, 3, (0, 4), (1, 5), [(2, 1), (4, 2)]),
        beside(READER, 3, (0, 4), (1, 5), [(4, 1)]),
    ),
    "a write vanishes that a reader has seen": (
        takeover(5),
        [write(1, (0, 4), (0, 1), error=LOST), beside(READER, 2, (0, 4), (2, 3), [(4, 1)])],
        read(3, (0, 4), (6, 7), [(4, 0)], owner=2),
        read(3, (0, 4), (6, 7), [(4, 1)], owner=2),
    ),
    "a reader writes": (
        [],
        [],
        beside(READER, 1, (0, 4), (0, 1), kind=WRITE),
        beside(READER, 1, (0, 4), (0, 1), kind=WRITE, error=EPERM),
    ),
    "a reader gets an error": ([], [], beside(READER, 1, (0, 4), (0, 1), error=EIO), beside(READER, 1, (0, 4), (0, 1), [(4, 0)])),
    "too many requests for a limit": (
        limited(iops=2),
        [write(n, (0, 4), (n / 10, 1)) for n in range(1, 6)],
        write(6, (0, 4), (1, 1.9)),
        write(6, (0, 4), (1, 2.5)),
    ),
    "too many bytes for a limit": (
        limited(bandwidth=2048),
        [write(n, (0, 4), (n / 10, 1)) for n in range(1, 4)],
        write(4, (0, 4), (1, 1.9)),
        request(TRIM, 4, (0, 4), (1, 1.9)),
    ),
    "a limit lets far too little pass": (limited(iops=1), [], write(1, (0, 4), (1, 3)), write(1, (0, 4), (1, 1.5))),
    "a neighbour starves the volume": (
        [dict(note="shared", since=0, at=9, what="", neighbour_bytes=8192)],
        [],
        write(1, (0, 3), (1, 2)),
        write(1, (0, 5), (1, 2)),
    ),
}

# The same for requests to a file, whose blocks have eight sectors.
MOUNTED_CASES = {
    "one block of a synced write is lost at a takeover": (
        takeover(3),
        [write(1, (0, 16), (0, 1))],
        read(2, (0, 24), (4, 5), [(8, 1), (24, 0)], owner=2),
        read(2, (0, 24), (4, 5), [(16, 1), (24, 0)], owner=2),
    ),
    "an unanswered write is torn within a block": (
        takeover(3),
        [write(1, (0, 16), (0, 2.5), error=EPERM)],
        read(2, (0, 16), (4, 5), [(7, 1), (16, 0)], owner=2),
        read(2, (0, 16), (4, 5), [(8, 1), (16, 0)], owner=2),
    ),
    "a new gateway repeats a write over a later one": (
        [],
        [write(1, (0, 16), (0, 1)), write(2, (8, 16), (2, 3))],
        read(3, (0, 16), (4, 5), [(16, 1)]),
        read(3, (0, 16), (4, 5), [(8, 1), (16, 2)]),
    ),
    "a gateway's death causes an error": ([], [], write(1, (0, 8), (0, 1), error=EIO), write(1, (0, 8), (0, 9))),
    "a mount takes its volume back": (takeover(2), [], write(1, (0, 8), (3, 4)), write(1, (0, 8), (3, 4), error=EIO)),
}


def possible_in_some_order(requests):
    def holds(order):
        disk = [0] * 5
        for place, r in enumerate(order):
            if any(s.answered < r.sent or (s.conflicts(r) and s.precedes(r)) for s in order[place + 1 :]):
                return False
            if r.kind != READ:
                disk[r.start : r.end] = [r.id if r.kind == WRITE else 0] * (r.end - r.start)
            elif as_runs(disk[r.start : r.end], r.start) != r.runs:
                return False
        return True

    return any(map(holds, itertools.permutations(requests)))


def as_runs(sectors, start):
    return [
        [list(run)[-1][0] + 1, write] for write, run in itertools.groupby(enumerate(sectors, start), lambda s: s[1])
    ]


def random_history(dice):
    """Six requests, which take effect at about the right times."""
    requests = []
    for id in range(1, 7):
        start = dice.randrange(4)
        span, when = (start, dice.randint(start + 1, 5)), (id, id + dice.uniform(0.1, 6))
        requests.append(request(dice.choice((READ, WRITE, WRITE, TRIM)), id, span, when, wire=dice.randrange(4)))
    disk = [0] * 5
    for r in sorted(requests, key=lambda r: r.sent + dice.uniform(0, 6)):
        r.deadline = r.answered
        if r.kind == READ:
            r.runs = as_runs(disk[r.start : r.end], r.start)
        else:
            disk[r.start : r.end] = [r.id if r.kind == WRITE else 0] * (r.end - r.start)
    return requests


def violations(requests, notes):
    return list(Record(requests, [*notes, dict(note="end")]).violations())


class Planted(unittest.TestCase):
    def test_each_violation_is_rejected_and_its_twin_accepted(self):
        for cases, recorded in (CASES, list), (MOUNTED_CASES, through_a_mount):
            for name, (notes, before, bad, good) in cases.items():
                with self.subTest(name):
                    self.assertTrue(any(map(named_in, violations(recorded([*before, bad]), notes))))
                    self.assertFalse(violations(recorded([*before, good]), notes))

    def test_events_that_are_lost_repeated_reordered_or_anothers_are_rejected(self):
        first, second = ["create", "v", "alice"], ["delete", "v", "bob"]
        made = [dict(note="changed", at=1, event=event) for event in (first, second)]
        for listed in [first], [first, second, second], [second, first], [first, ["delete", "v", "alice"]]:
            self.assertTrue(violations([], [*made, dict(note="events", at=2, events=listed)]), listed)
        self.assertFalse(violations([], [*made, dict(note="events", at=2, events=[first, second])]))

    def test_a_flipped_bit_or_a_misplaced_sector_is_garbage(self):
        data = bytearray(payload(7, 10, 13))
        self.assertEqual(runs_of(data, 10), [[13, 7]])
        self.assertEqual(runs_of(data, 11), [[14, GARBAGE]])
        data[1000] ^= 1
        self.assertEqual(runs_of(data, 10), [[11, 7], [12, GARBAGE], [13, 7]])

    def test_it_agrees_with_a_search_of_every_order(self):
        dice, verdicts = random.Random(1), []
        for _ in range(3000):
            requests = random_history(dice)
            verdicts.append(possible_in_some_order(requests))
            self.assertEqual(first_impossible(requests) is None, verdicts[-1], requests)
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 300)

    def test_no_view_is_rejected_that_some_order_explains_and_nearly_all_others_are(self):
        """A view is judged by pairs of changes, so it can pass if only a longer chain of them rules it out."""
        dice, caught = random.Random(1), []
        for _ in range(3000):
            requests = random_history(dice)
            changes = [r for r in requests if r.kind != READ]
            for r in [replace(r, wire=9) for r in requests if r.kind == READ]:
                fault = Changes(changes).fault_in([r], r.sent, r.answered, is_instant=True)
                if possible_in_some_order([*changes, r]):
                    self.assertIsNone(fault, requests)
                else:
                    caught.append(bool(fault))
        print(f"{sum(caught)} of {len(caught)} wrong views were rejected")
        self.assertGreater(sum(caught), max(300, 0.95 * len(caught)))
