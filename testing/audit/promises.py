"""What the brief and the documents promise, and the verdict on each.

An expectation or a violation names its promises as P7, or by a section of docs/guarantees.md as C7.
"""

import re

PROMISES = {
    1: "A read returns the last acknowledged write or a newer one, through any failure of one replica",
    2: "An acknowledged write survives power loss on all three replicas",
    3: "Overlapping requests take effect in the order sent on a connection",
    4: "All connections see one disk, also when their writes conflict",
    5: "No read is stale, on a deposed leader or a replaced owner",
    6: "No write is torn, up to 32 MiB and across chunks",
    7: "Trim and write-zeroes read as zeroes, and are ordered like writes",
    8: "An unacknowledged write lands or vanishes as a whole, and finally",
    9: "Replicas converge, and `volume verify` says so",
    10: "A new volume, and what a resize adds, read as zeroes",
    11: "Errors are the documented ones, and a refusal changes nothing",
    12: "A closed connection undoes no later write; a half-closed one is served in full",
    13: "One owner at a time; the old one's writes are wholly in or wholly refused",
    14: "A takeover works from a live, hung, cut-off or dead owner",
    15: "`attach` on an owned volume is refused; `volume detach` fences a dead owner",
    16: "With a fault on one node, every chunk serves within seconds",
    17: "Without a majority a chunk stalls, and other chunks go on",
    18: "I/O resumes by itself when a majority returns",
    19: "Kills, pauses, cuts, lost packets and wrong clocks never cost a right answer",
    20: "About 130 elections at once end within seconds, and lose nothing",
    21: "Attached volumes serve, and survive the failure of any one replica, with every manager down",
    22: "A rolling restart fails no request, and a node that returns catches up",
    23: "An empty or old disk catches up before it votes or answers",
    24: "Beside a dead node, one that returns from a restart, a power cut, a pause or a cut serves by itself, given an owner and a manager",
    25: "After a power cut three replicas settle; two without an owner wait for `node trust`, and `status` says so",
    26: "An old copy of a disk is recognised at another path",
    27: "A damaged block is never returned, and is repaired",
    28: "Damage on the wire is caught",
    29: "A node whose disk fails stops by itself",
    30: "A full disk loses nothing, and writes resume when space is freed",
    31: "Reads, trims, elections, takeovers and restarts work while disks are full",
    32: "One full node needs no operator while the others have room",
    33: "Stalled writes do not block the trim that would make room",
    34: "Any `index_memory` works, even 0",
    35: "A store's file stays within `capacity` and its margins, and the space of trims returns",
    36: "A lost node's replicas are rebuilt by themselves",
    37: "Replicas are on distinct hosts and racks; a majority on one host is not called ok",
    38: "A drain ends, and a node that joins is used",
    39: "Health is ok only when I/O is served, and unavailable only when it is not",
    40: "Lost, old or damaged metadata causes no wrong answer or deletion, and can be rebuilt",
    41: "Nothing is formatted or overwritten unasked",
    42: "`parvol mount` keeps synced files through a crash, and all files through a stop",
    43: "The commands of operate.md work as written",
    44: "Nothing listens beyond loopback without TLS, and a credential opens only what it names",
    45: "The other promises hold with TLS, also with every manager down",
    46: "Renewing credentials or replacing the authority fails no I/O, and shuts the old keys out",
    47: "Bad input gets an error, crashes nothing and disturbs no other client",
    48: "No process ends by itself",
    49: "Writes are nearly as fast as a local disk",
    50: "What a replaced writer or a closed connection left behind never takes effect over its successor's requests",
    51: "Block status calls only zeroes zero, and shows what a trim has freed",
    52: "A client that behaves keeps its connection, also through a network outage",
    53: "A node that fails in part stalls nothing for more than seconds, also under load",
    54: "A node that reports but is of no use is named by `status`, and replaced",
    55: "A cluster that is merely busy rebuilds nothing, and elections end however slow the disks are",
    56: "Any one node may be lost at any moment of moves that follow each other or are called off",
    57: "A lost replica is rebuilt while its chunk is written as fast as possible, and the chunk serves",
    58: "A paused gateway refuses nothing to a client that awaits its replies, and keeps a silent client before its successor",
    59: "A clone of a running node is refused, stays refused, and disturbs nothing",
    60: "Health is never unavailable while replicas move and I/O is served",
    61: "A disk that was restored together with the metadata gives no answer before it has caught up",
    62: "The loss of a machine with a node and the gateway on it needs no operator",
    63: "A snapshot is one instant of the whole volume; one that is cut short is completed or leaves nothing",
    64: "A snapshot never changes, through crashes, power cuts, bad or full disks, lost metadata and the deletion of others",
    65: "A backup or a clone has its snapshot's bytes, also if it was interrupted; a damaged backup is refused",
    66: "A read-only attachment sees every acknowledged write, and no part of one",
    67: "A reader cannot write, never holds up the writer, and reads through takeovers and with no owner",
    68: "Through a mount, no read is stale and no direct or synced write is lost, also after a takeover",
    69: "A mount outlives its gateway, in order and with no error",
    70: "A mount never takes its volume back from a later owner, and kills its writers once it has lost it",
    71: "`--resume` takes a volume back only from a dead attachment of the same host",
    72: "A mounted volume grows under load",
    73: "No volume, backup or rebuild starves another volume",
    74: "A volume keeps to its limits and gets at least half of them, also with a new owner or no manager",
    75: "A server's disks fail and are replaced one by one, and no chunk has two replicas on one server",
    76: "A revoked credential opens nothing, also after restarts with no manager, and a new one works",
    77: "`parvol events` lists each change once, in order and by whom, through the managers' crashes",
    78: "What an earlier release stored opens whole, also if the upgrade crashes, and that release then leaves it alone",
    79: "Without `--shared`, a newer writer closes the older, and an older connection's changes are refused",
    80: "Neighbouring versions work together, and each role can go back until the level is raised, but not afterwards",
}
LEFT_TO_OTHERS = {49: "see `make bench`"}

SECTIONS = {1: [2], 2: [5], 3: [3], 4: [6], 5: [9], 6: [13], 7: [17, 18], 8: [19], 9: [23, 24, 25], 10: [27, 29]}
SECTIONS |= {11: [30], 12: [21], 13: [36], 14: [44], 15: [47]}

# The order of a record's requests is evidence for these, as far as it has requests of that kind.
REQUESTS = {
    1: "reads",
    3: "writes",
    4: "racing_writes",
    5: "sent_to_replaced_owners",
    6: "border_writes",
    7: "trims",
    8: "undecided_writes",
    11: "refused",
    13: "refused_border_writes_in_flight",
    39: "health_samples",
    50: "abandoned_writes_that_had_arrived",
    51: "extents_called_zero",
    63: "snapshots",
    64: "reads_of_snapshots",
    66: "reads_by_readers",
    68: "blocks_through_mounts",
}


def named_in(sentence):
    labels = re.findall(r"\b([CP])(\d+)\b", sentence.partition(":")[0])
    return {number for kind, n in labels for number in ([int(n)] if kind == "P" else SECTIONS[int(n)])}


def verdicts(results):
    """For each promise, its number, its verdict and the evidence. `results` are those of the parts, by name."""
    for number in PROMISES:
        broken = [name for name, result in results.items() if any(number in named_in(v) for v in result["violations"])]
        met = sum(number in named_in(labels) for result in results.values() for labels in result["met"])
        count = sum(result["counts"].get(REQUESTS.get(number), 0) for result in results.values())
        evidence = [f"{met} checks"] * bool(met) + [f"{count:,} {REQUESTS.get(number)}".replace("_", " ")] * bool(count)
        if broken:
            yield number, "BROKEN", "in " + ", ".join(broken)
        elif evidence:
            yield number, "held", ", ".join(evidence)
        else:
            yield number, "not checked", LEFT_TO_OTHERS.get(number, "")
