"""The faults, in order. All machines take a step at once, and the next begins when all have ended."""

import signal
import time
from typing import NamedTuple

from machine import LEFT, N1, N2, N3, NODES, RIGHT, WATCH


class Step(NamedTuple):
    name: str
    parts: dict  # For each machine, a list of (method, arguments...).


class PowerCut(NamedTuple):
    machines: tuple


class Partition(NamedTuple):
    """Replaces the last one. If it is one way, only what `these` send to `those` is lost."""

    these: tuple
    those: tuple
    one_way: bool


class Loss(NamedTuple):
    """Of the nodes' packets, until the next."""

    percent: int


HEAL = Partition((), (), False)
KILL, START, WIPE, RESTORE = ("kill",), ("start",), ("wipe",), ("restore_image",)
AGREES, SHUT_DOWN = ("agrees",), ("kill", "node", signal.SIGTERM)


def announce(watcher, attaches):
    for owner, timeout in attaches:
        watcher.note("attaching", owner=owner, timeout=timeout)


def pause(seconds):
    return (lambda _: time.sleep(seconds),)


def each(machines, *actions):
    return {machine: list(actions) for machine in machines}


class Script:
    def __init__(self):
        self.steps, self.attaches, self.owner = [], [], 0
        self.step("boot", {RIGHT: [("start_control",)], **each(NODES, START)}, ("create",))
        self.step("load", {LEFT: [self.attach()]}, ("begin",), self.mends("setup"))
        for scenario in (
            self.crashes,
            self.power_loss,
            self.old_disks,
            self.empty_disks,
            self.partitions,
            self.takeovers,
            self.clocks,
            self.no_managers,
            self.damage_and_loss,
        ):
            scenario()
        self.step("read everything", {}, ("finish",), AGREES)

    def step(self, name, parts, *watching):
        # The watcher's note comes first, or the old owner's refusals have no excuse.
        if self.attaches:
            self.steps.append(Step(f"before: {name}", {WATCH: [(announce, self.attaches)]}))
        self.steps.append(Step(name, {**parts, WATCH: watching}))
        self.attaches = []

    def attach(self, timeout=None, patience=15):
        self.owner += 1
        self.attaches.append((self.owner, timeout))
        return "attach", self.owner, timeout, patience

    def serves(self, promises):
        return "serves", promises, self.owner

    def mends(self, promises):
        return "mends", promises, self.owner

    def crashes(self):
        self.step("one node crashes", {N1: [KILL]}, self.serves("C7"))
        unavailable = "says", "C7", '"health": "unavailable"', "status", "--json"
        parts = {N2: [KILL], LEFT: [pause(1), self.attach(patience=4)]}
        self.step("a second crashes, and a takeover must wait", parts, ("stalls", "C1 C6 C7", 4), unavailable)
        parts = {N2: [START], LEFT: [("names_chunks", self.owner)]}
        self.step("it returns, with no owner to vouch for it", parts, ("stalls", "C9"))
        self.step("the first returns", {N1: [START]}, self.mends("C7 C9"))
        self.step("both crash, and the owner vouches for one", {N1: [KILL], N2: [KILL, pause(0.5), START]}, self.serves("C9"))
        self.step("its machine is shut down cleanly", {N2: [SHUT_DOWN]})
        self.step("the owner vouches for it again", {N2: [START]}, self.serves("C9"))
        self.step("all three crash and pause at random", {**each(NODES, ("storm", 14)), N1: [START, ("storm", 14)]})
        self.step("calm", {}, self.mends("C8"), AGREES)

    def power_loss(self):
        self.steps.append(PowerCut(NODES))
        self.step("power is back", each(NODES, START), self.mends("C1"))
        self.steps.append(PowerCut(NODES))
        self.step("power is back again", each(NODES, START), self.mends("C1"))
        self.steps.append(PowerCut((LEFT, RIGHT, *NODES)))
        parts = {RIGHT: [("start_control",)], **each(NODES, START), LEFT: [pause(3), self.attach()]}
        self.step("power is back for gateway and managers too", parts, self.serves("C1 C4 C5"))
        self.step("calm", {}, self.mends("C1"), AGREES)
        self.steps.append(PowerCut(NODES))
        self.step("power is back for two, and the owner vouches for them", each((N1, N2), START), self.serves("C1 C9"))
        self.steps.append(PowerCut((LEFT, *NODES)))
        asks = "says", "C9", "parvol node trust", "status"
        parts = {**each((N1, N2), START), LEFT: [self.attach(patience=4)]}
        self.step("power is back for two, and for a new owner", parts, ("stalls", "C9"), asks)
        self.step("the operator trusts them", {}, ("trusts", "C9", "1", "2"), self.serves("C9"))
        self.step("the third returns", {N3: [START]}, self.mends("C9"))

    def old_disks(self):
        image = ("take_image",)
        while_paused = [("send", signal.SIGSTOP), image, ("send", signal.SIGCONT)]
        self.step("an image is taken", {N1: while_paused}, self.serves("C8"), pause(2))
        self.step("it is restored", {N1: [KILL, RESTORE, START]}, self.mends("C9"), AGREES)
        for taking in while_paused, [KILL, image, START], [SHUT_DOWN, image, START]:
            self.step("an image is taken, with a node down", {N3: [KILL], N2: [pause(0.5), *taking]})
            self.only_other_holder_down([RESTORE])

    def empty_disks(self):
        self.step("a disk is replaced", {N3: [KILL, WIPE, START]}, self.mends("C9"), AGREES)
        self.step("a node goes down", {N3: [KILL]})
        self.only_other_holder_down([WIPE])
        self.step("a disk is lost, and a machine restarts", {N1: [KILL], N2: [KILL, WIPE]})
        self.step("the owner vouches for the machine", each((N1, N2), START), self.mends("C9"))

    def only_other_holder_down(self, losing):
        self.step("two nodes take writes", {}, self.serves("C7"))
        self.step("one goes down, and the other loses them", {N1: [KILL], N2: [KILL, *losing]})
        laundering = [START, pause(2.5), ("restart",), pause(2), SHUT_DOWN, START]
        parts = {N2: laundering, N3: [START]}
        self.step("it meets the node that never had them, and restarts", parts, ("stalls", "C9", 6))
        flapping = [START, pause(0.3), KILL, pause(0.7), START]
        self.step("the holder returns, fails and returns", {N1: flapping}, pause(1), self.mends("C9"))

    def partitions(self):
        for name, these, those in (
            ("a node is not heard", (N1,), (LEFT, RIGHT, N2, N3)),
            ("a node does not hear its peers", (N1, N3), (N2,)),
            ("a node does not hear one peer", (N3,), (N1,)),
            ("the gateway does not hear a node", (N3,), (LEFT,)),
        ):
            self.steps.append(Partition(these, those, True))
            self.step(name, {}, self.serves("C8"), pause(1))
        self.steps.append(Partition((LEFT, N1), (RIGHT, N2, N3), False))
        self.step("the owner is cut off with one node", {RIGHT: [self.attach()]}, self.serves("C2 C6"), pause(2))
        self.steps.append(HEAL)
        self.step("it is back", {}, self.mends("C6"), AGREES)
        self.steps.append(Loss(3))
        self.step("lost packets leave holes, while nodes crash and pause", each(NODES, ("storm", 14)))
        self.steps += [PowerCut(NODES), Loss(0)]
        self.step("power is back", each(NODES, START), self.mends("C1 C3"), AGREES)

    def takeovers(self):
        self.step("takeovers from paused, killed, half-attached and live owners", {RIGHT: self.seizures(4)})
        self.step("the same while a node fails", {RIGHT: self.seizures(3), N2: [("storm", 8)]})
        self.step("an owner with a timeout", {LEFT: [self.attach("300ms")], **each(NODES, ("storm", 10))})
        self.step("a patient owner", {LEFT: [self.attach()]}, self.mends("C5 C6"), AGREES)

    def seizures(self, rounds):
        actions = []
        for _ in range(rounds):
            old = f"gateway-{self.owner}"
            actions += [("send", signal.SIGSTOP, old), self.attach(), pause(0.5), ("send", signal.SIGCONT, old)]
            actions += [("kill", f"gateway-{self.owner}"), self.attach(), pause(0.5)]
            actions += [self.attach(patience=0.03), ("kill", f"gateway-{self.owner}"), self.attach(), pause(0.5)]
            actions += [self.attach(), pause(0.5)]
        return actions

    def clocks(self):
        jumps = {LEFT: 86400, RIGHT: -3600, N1: 400 * 86400, N2: -86400, N3: 7}
        skews = {N1: "+0 x3", N2: "+0 x0.3", N3: "-400d"}
        parts = {node: [("skew", skews[node]), ("restart",), pause(2), ("storm", 9)] for node in NODES}
        parts |= {LEFT: [("skew", "+3h"), pause(5), self.attach()], RIGHT: []}
        self.step("clocks jump, race and crawl", {m: [("jump_clock", jumps[m]), *parts[m]] for m in jumps})
        self.step("they stay wrong", {}, self.serves("C8"))
        parts = {**each(NODES, ("restart",)), LEFT: [], RIGHT: []}
        parts = {m: [("skew", ""), ("jump_clock", -jumps[m]), *parts[m]] for m in jumps}
        self.step("they are put right", parts, self.mends("C8"), AGREES)

    def no_managers(self):
        self.step(
            "no managers or etcd, and a node crashes", {RIGHT: [("kill_control",)], N1: [KILL]}, self.serves("C12")
        )
        self.step("it restarts, and another crashes", {N1: [START, pause(3)], N2: [pause(3), KILL]})
        self.step("the two serve", {}, self.serves("C12"))
        self.steps.append(PowerCut(NODES))
        self.step("power is back, still with no managers", each(NODES, START), self.serves("C1 C12"))
        self.step("the managers return", {RIGHT: [("start_control",)]}, self.mends("C12"))
        parts = {N3: [KILL], N2: [pause(0.5), SHUT_DOWN, ("take_image",)]}
        self.step("an image is taken at a clean shutdown, with a node down", parts)
        parts = {RIGHT: [("kill_control",)], N2: [pause(1), START, pause(4)]}
        self.step("it starts with no manager", parts)
        parts = {N1: [KILL], N2: [KILL, RESTORE], RIGHT: [pause(1), ("start_control", "8s"), pause(6)]}
        self.step("the image is restored, and the other holder goes down", parts)
        self.step("it meets the third, and may serve only if it lost nothing", each((N2, N3), START, pause(4)))
        self.step("the holder returns", {N1: [START]}, self.mends("C9"), AGREES)

    def damage_and_loss(self):
        self.step("strangers talk nonsense", {}, ("talk_nonsense", LEFT, self.owner), self.mends("C15"))
        self.step("a disk fails", {N2: [("refuse_writes",)]}, self.serves("C10"))
        parts = {N2: [START, ("storm", 8)], N3: [("storm", 8)], RIGHT: self.seizures(2)}
        self.step("a fourth node is given replicas, amid crashes and takeovers", parts, START)
        self.step("calm", {}, self.mends("C8"), ("does", "C13", "status", "--wait", "12s"), AGREES)
        scrubbing = (lambda machine: machine.restart(scrub_pause="1s", scrub_rate="64M"),)
        parts = {N1: [scrubbing, pause(3), ("damage", 1000)]}
        self.step("a disk is damaged", parts, pause(8), ("mended_damage",), self.mends("C10"))
        self.step("a node is lost for good", {N1: [KILL, WIPE]}, self.serves("C13"), pause(8))
        self.step("its replicas are rebuilt", {}, ("rebuilt_on", [2, 3, 4]), AGREES)


def perform(step, machine):
    if machine.index == WATCH:
        machine.note("step", name=step.name)
    for action, *arguments in step.parts.get(machine.index, []):
        action(machine, *arguments) if callable(action) else getattr(machine, action)(*arguments)
