"""Shows that the checker can fail: on records written by hand, and against a search of every order."""

import itertools
import math
import random
import unittest
from dataclasses import replace

from checker import Record
from load import ALLOCATED
from nbd import EIO, EPERM, ESHUTDOWN, LOST, READ, STATUS, TRIM, UNSENT, WRITE
from order import Request, first_impossible
from promises import named_in
from recorder import CHUNK, GARBAGE, payload, runs_of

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
    "half a trim within a chunk": (
        takeover(5),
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
        write(1, (0, 4), (20, 46)),
        write(1, (0, 4), (0, 34)),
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


class Planted(unittest.TestCase):
    def test_each_violation_is_rejected_and_its_twin_accepted(self):
        for name, (notes, before, bad, good) in CASES.items():
            with self.subTest(name):
                notes = [*notes, dict(note="end")]
                self.assertTrue(any(map(named_in, Record([*before, bad], notes).violations())))
                self.assertFalse(list(Record([*before, good], notes).violations()))

    def test_a_flipped_bit_or_a_misplaced_sector_is_garbage(self):
        data = bytearray(payload(7, 10, 13))
        self.assertEqual(runs_of(data, 10), [[13, 7]])
        self.assertEqual(runs_of(data, 11), [[14, GARBAGE]])
        data[1000] ^= 1
        self.assertEqual(runs_of(data, 10), [[11, 7], [12, GARBAGE], [13, 7]])

    def test_it_agrees_with_a_search_of_every_order(self):
        dice, verdicts = random.Random(1), []
        for _ in range(3000):
            requests = []
            for id in range(1, 7):
                start = dice.randrange(4)
                span, when = (start, dice.randint(start + 1, 5)), (id, id + dice.uniform(0.1, 6))
                requests.append(
                    request(dice.choice((READ, WRITE, WRITE, TRIM)), id, span, when, wire=dice.randrange(4))
                )
            disk = [0] * 5
            for r in sorted(requests, key=lambda r: r.sent + dice.uniform(0, 6)):
                r.deadline = r.answered
                if r.kind == READ:
                    r.runs = as_runs(disk[r.start : r.end], r.start)
                else:
                    disk[r.start : r.end] = [r.id if r.kind == WRITE else 0] * (r.end - r.start)
            verdicts.append(possible_in_some_order(requests))
            self.assertEqual(first_impossible(requests) is None, verdicts[-1], requests)
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 300)
