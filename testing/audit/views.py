"""Judges what is read beside the owner: each read of a read-only attachment, and each snapshot as a whole.

Neither takes part in the owner's order. Each is a *view*: a set of reads that must show one state of the volume, from
between the time at which it was asked for and the time at which it was made.
"""

import graphlib
from bisect import bisect_left
from collections import defaultdict

import nbd
from order import REFUSED
from recorder import CHUNK, GARBAGE, ZERO


def pieces(read):
    """Each run as its start, its end and its write."""
    return [(start, *run) for start, run in zip([read.start, *(end for end, _ in read.runs)], read.runs)]


def overlap(request, start, end):
    """A bit for each of these sectors that the request covers."""
    first, last = max(request.start, start), min(request.end, end)
    return ((1 << last - first) - 1) << first - start if first < last else 0


class Changes:
    """The owners' writes and trims that may have taken effect."""

    def __init__(self, requests, splits_trims=False):
        self.splits_trims = splits_trims
        self.lanes, self.trims, self.writes = defaultdict(list), defaultdict(list), {}
        for r in sorted(requests, key=lambda r: r.sent):
            if r.kind in nbd.CHANGES and r.error not in REFUSED:
                self.lanes[r.lane].append(r)
                if r.kind == nbd.WRITE:
                    self.writes[r.id] = r
                else:
                    self.trims[r.lane].append(r)

    def latest_first(self, lane, made):
        changes = self.lanes[lane]
        return (changes[n] for n in reversed(range(bisect_left(changes, made, key=lambda r: r.sent))))

    def lacks(self, lane, start, end, shown, made, is_due):
        """A change that is due, and that would have replaced what these sectors show."""
        unexplained = (1 << end - start) - 1
        for change in self.latest_first(lane, made):
            if change is shown or not unexplained:
                return None
            sectors = overlap(change, start, end) & unexplained
            if not shown and change.kind != nbd.WRITE:
                unexplained &= ~sectors
            elif sectors and is_due(change) and (not shown or shown.precedes(change)):
                for trim in () if shown else self.trims[lane]:
                    if trim.sent < made and not trim.precedes(change):
                        sectors &= ~overlap(trim, start, end)
                if sectors:
                    return change
        return None

    def only_trim(self, lane, sector, made, is_due):
        """The trim that must have made a sector read as zeroes, in a list that is empty if none must."""
        there = (r for r in self.latest_first(lane, made) if r.start <= sector < r.end)
        if not (write := next((r for r in there if r.kind == nbd.WRITE and is_due(r)), None)):
            return []
        trims = [r for r in self.trims[lane] if r.start <= sector < r.end and r.sent < made and not r.precedes(write)]
        return trims if len(trims) == 1 else []

    def fault_in(self, reads, asked, made, is_instant):
        """Returns what is wrong with a view, or None."""
        found = [(r.lane, *piece) for r in reads for piece in pieces(r) if piece[2] != GARBAGE]
        held = defaultdict(set)
        for lane, start, end, id in found:
            if id != ZERO:
                write = self.writes.get(id)
                if not write or not write.start <= start < end <= write.end or write.sent > made:
                    return f"shows write {id}, which was refused or had not been sent, at sector {start}"
                held[lane].add(write)
        horizon = max([asked, *(write.sent for writes in held.values() for write in writes if is_instant)])

        def is_due(change):
            return change in held[change.lane] or not change.error and change.answered < horizon

        for lane, start, end, id in () if self.splits_trims else found:
            for edge, sector in (start, start), (end, end - 1):
                if id == ZERO and edge % CHUNK == 0:
                    held[lane].update(self.only_trim(lane, sector, made, is_due))

        beneath = defaultdict(set)
        for lane, start, end, id in set(found):
            shown = self.writes.get(id)
            if change := self.lacks(lane, start, end, shown, made, is_due):
                why = "has only part of" if change in held[lane] else "lacks"
                return f"{why} {change}, and shows write {id} at sector {start}"
            if shown:
                beneath[shown] |= {write for write in held[lane] if write is not shown and overlap(write, start, end)}
        try:
            graphlib.TopologicalSorter(beneath).prepare()
        except graphlib.CycleError as error:
            return f"mixes the writes {error.args[1]}"
        return None


def first_difference(reads):
    """Two reads of one range that found different bytes, or None."""
    first = {}
    for r in reads:
        if (before := first.setdefault((r.start, r.end), r)).runs != r.runs:
            return before, r
    return None
