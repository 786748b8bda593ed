"""A load that knows what every read must return, and what may be left after a crash.

    ledger.py run URI LEDGER      until SIGTERM, or until the gateway goes (exit code 3)
    ledger.py check URI LEDGER

The volume is cut into slots of many sizes, one of them across each chunk border. A write fills a
slot with bytes that only that slot and version have, so a stale, lost or torn write is told by a
comparison. A few slots are hot, so their writes overlap in flight.
"""

import hashlib
import json
import random
import signal
import sys

import nbd

CHUNK = 64 << 20
IN_FLIGHT = 48
REPORT_EVERY = 200


def slots_of(size):
    rng = random.Random(1)
    slots = [(border - 3 * 512, 40 * 512) for border in range(CHUNK, size, CHUNK)]
    for offset in range(0, size, 1 << 20):
        slots.append((offset + 32768, rng.choice([512, 4096, 4096, 16384, 16384, 16384, 66048, 262144])))
    return slots


def content(slot, version, length):
    if version == 0:
        return bytes(length)
    return hashlib.shake_128(f"{slot} {version}".encode()).digest(length)


def run(disk, slots, ledger):
    stopping = []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    issued, acknowledged = [0] * len(slots), [0] * len(slots)
    rng, flying, answers, errors = random.Random(2), {}, 0, []

    def issue():
        slot = rng.randrange(8) if rng.random() < 0.3 else rng.randrange(len(slots))
        offset, length = slots[slot]
        if rng.random() < 0.25:
            buffer = nbd.Buffer(length)
            flying[disk.aio_pread(buffer, offset)] = (slot, issued[slot], buffer)
        else:
            issued[slot] += 1
            buffer = nbd.Buffer.from_bytearray(bytearray(content(slot, issued[slot], length)))
            flying[disk.aio_pwrite(buffer, offset)] = (slot, issued[slot], None)

    def collect(cookie):
        slot, version, buffer = flying.pop(cookie)
        disk.aio_command_completed(cookie)
        if buffer is None:
            acknowledged[slot] = max(acknowledged[slot], version)
        elif buffer.to_bytearray() != content(slot, version, slots[slot][1]):
            sys.exit(f"a read of {slots[slot]} did not return version {version}")

    while flying or not (stopping or errors):
        try:
            while len(flying) < IN_FLIGHT and not (stopping or errors):
                issue()
            if not (disk.aio_is_dead() or disk.aio_is_closed()):
                disk.poll(100)
        except nbd.Error as error:
            errors.append(error)
        while flying and (cookie := disk.aio_peek_command_completed()):
            try:
                collect(cookie)
            except nbd.Error as error:
                errors.append(error)
                continue
            answers += 1
            if answers % REPORT_EVERY == 0:
                print("answered", answers, flush=True)

    with open(ledger, "w") as file:
        json.dump(list(zip(acknowledged, issued)), file)
    if errors:
        print(errors[0], file=sys.stderr)
        sys.exit(3)


def check(disk, slots, ledger):
    """What it finds is final, so a second check demands exactly that."""
    with open(ledger) as file:
        bounds = json.load(file)
    assert any(acknowledged for acknowledged, _ in bounds), "nothing was ever acknowledged"
    found = []
    for slot, ((offset, length), (acknowledged, issued)) in enumerate(zip(slots, bounds)):
        data = disk.pread(length, offset)
        versions = [it for it in range(acknowledged, issued + 1) if data == content(slot, it, length)]
        if not versions:
            sys.exit(f"{length} bytes at {offset} are none of versions {acknowledged} to {issued}")
        found.append((versions[0], versions[0]))
    with open(ledger, "w") as file:
        json.dump(found, file)


if __name__ == "__main__":
    verb, uri, ledger = sys.argv[1:]
    disk = nbd.NBD()
    disk.connect_uri(uri)
    {"run": run, "check": check}[verb](disk, slots_of(disk.get_size()), ledger)
