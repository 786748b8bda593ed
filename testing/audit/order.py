"""Decides whether one lane's requests could have taken effect one at a time, each wholly.

It follows the clock, and keeps every state of the lane that the answers so far allow. A request
takes effect as late as it can: at its deadline, or sooner if another needs it to.
"""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass

import nbd

REFUSED = nbd.EPERM, nbd.ESHUTDOWN, nbd.UNSENT
READER = "reader"


@dataclass(eq=False)
class Request:
    id: int
    lane: str
    owner: int
    wire: int
    kind: int
    start: int
    end: int
    sent: float
    answered: float
    error: int
    runs: list
    deadline: float = 0.0
    unruly: bool = False  # Its client hangs, dies or is cut off, so the gateway may refuse it and its wait means nothing.
    arrived: float | None = None  # When it was known to have reached the gateway, if that is not when it was answered.
    view: str | None = None  # Unless it was sent to an owner: READER, or the snapshot whose bytes it must get.

    def conflicts(self, other):
        return self.start < other.end and other.start < self.end and (self.kind, other.kind) != (nbd.READ, nbd.READ)

    def precedes(self, other):
        """Also after an error: what overlaps an undecided write must wait for it."""
        if self.owner != other.owner:
            return self.owner < other.owner
        if self.wire == other.wire:
            return self.id < other.id
        return (self.answered if self.arrived is None else self.arrived) < other.sent


def view(state, start, end):
    """A state is the ends of its runs, and the write that each is from."""
    ends, writes = state
    return [[min(ends[i], end), writes[i]] for i in range(bisect_right(ends, start), bisect_left(ends, end) + 1)]


def overwritten(state, start, end, write):
    ends, writes = state
    first, last = bisect_left(ends, start), bisect_right(ends, end)
    # Every write but zeroes has a name of its own, so only those can join a neighbour.
    joins_left = writes[first] == write
    joins_right = last < len(ends) and writes[last] == write
    new_ends = (() if joins_left else (start,)) + (() if joins_right else (end,))
    new_writes = (() if joins_left else (writes[first],)) + (() if joins_right else (write,))
    return ends[:first] + new_ends + ends[last:], writes[:first] + new_writes + writes[last:]


def outcomes(state, request):
    if request.kind == nbd.READ:
        return [state] if view(state, request.start, request.end) == request.runs else []
    if request.kind == nbd.WRITE:
        return [overwritten(state, request.start, request.end, request.id)]
    return [overwritten(state, request.start, request.end, 0)] + ([state] if request.error else [])


def force(request, world, flying, blocked, known):
    """Every world in which `request` has taken effect, after any of those that might come before it."""
    key = request, world, blocked
    if key not in known:
        done, state = world
        rivals = [r for r in flying if r is not request and r not in done and r.conflicts(request)]
        earlier = [r for r in rivals if r.precedes(request)]
        worlds = set() if earlier else {(done | {request}, after) for after in outcomes(state, request)}
        for rival in earlier[:1] or [r for r in rivals if not request.precedes(r)]:
            if rival not in blocked:
                for between in force(rival, world, flying, blocked | {request}, known):
                    worlds |= force(request, between, flying, blocked, known)
        known[key] = worlds
    return known[key]


def first_impossible(requests):
    """Returns None, or the request that no order explains and a state that it could have met."""
    events = [(r.sent, False, r) for r in requests] + [(r.deadline, True, r) for r in requests]
    worlds, flying = {(frozenset(), ((1 << 62,), (0,)))}, []
    for _, due, request in sorted(events, key=lambda event: event[:2]):
        if not due:
            flying.append(request)
        elif request in flying:
            later, known = set(), {}
            for world in worlds:
                later |= {world} if request in world[0] else force(request, world, flying, frozenset(), known)
            if not later:
                return request, view(worlds.pop()[1], request.start, request.end)
            settled = frozenset.intersection(*(done for done, _ in later))
            worlds = {(done - settled, state) for done, state in later}
            flying = [r for r in flying if r not in settled]
    return None
