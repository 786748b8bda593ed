"""Clients that hang, die and reconnect. A successor then uses the same pages, and the checker judges what it reads."""

import asyncio
import contextlib
import itertools
import signal

import load
import nbd
from cluster import CLIENT, VOLUME, ip
from connection import REQUEST
from load import MIB, PAGE, SECTOR
from trial import PATIENCE, Stopped

from .crashes import storm

PLACES = itertools.count()


def fresh_lane(t):
    """The checker names only a lane's first violation, so each round has its own."""
    place = next(PLACES)
    return load.lane("successor", place % t.chunks, load.SUCCESSOR + place // t.chunks * 4 * PAGE, 4 * PAGE)


def write_pages(client, lane):
    for start in range(lane.start, lane.end, PAGE):
        client.send(nbd.WRITE, lane, start, start + PAGE)


def write_filler(t, client, mebibytes):
    for lane in load.bulk_lanes(t.chunks)[:mebibytes]:
        client.send(nbd.WRITE, lane)


def ask_for_too_much(client):
    """More than the 64 MiB of replies that a connection may be owed. They are of unused blocks, and are not recorded."""
    for _ in range(70):
        client.connection.send(nbd.READ, 4 * MIB * SECTOR, MIB * SECTOR, b"", lambda *_: None)


async def answered(t, client, what):
    if not t.judge("P50", what, await client.drain(PATIENCE), list(client.flying.values())[:1]):
        raise Stopped(what)


async def check_successor(t, successor, lane, seconds):
    await answered(t, successor, "the successor is served")
    for pause in 0, seconds:
        await asyncio.sleep(pause)
        successor.send(nbd.READ, lane)
        await answered(t, successor, "the successor is served")
    t.judge("P52", "the successor gets no error", not successor.errors, successor.errors)
    successor.close()


def port_of(client):
    return f"ip saddr {ip(CLIENT)} tcp sport {client.connection.sock.getsockname()[1]}"


async def end(t, client, how):
    if how in ("closes", "resets"):
        return client.close(reset=how == "resets")
    client.connection.resume()
    if how == "half-closes":
        await client.connection.half_close()
    await answered(t, client, "a client that wakes is answered or disconnected")
    client.close()


async def hang(t, how, reading):
    """Its writes wait in the gateway behind replies that it does not read."""
    t.say(f"a client hangs, and later {how}")
    old, lane = await t.connect(unruly=True), fresh_lane(t)
    old.connection.hang()
    ask_for_too_much(old)
    write_pages(old, lane)
    write_filler(t, old, 1)
    await asyncio.sleep(1)
    old.mark_arrivals()
    await asyncio.sleep(0.5)
    successor = await t.connect()
    successor.send(nbd.READ, lane) if reading else write_pages(successor, lane)
    await successor.drain(2)
    await end(t, old, how)
    await check_successor(t, successor, lane, 0.7)


async def die_in_a_stall(t, silently):
    """Its writes wait behind reads that have no majority. A machine that dies sends no word of it."""
    t.say("a client dies during a stall")
    old, lane = await t.connect(unruly=True), fresh_lane(t)
    paused = [t.cluster.nodes[node] for node in t.dice.sample(t.cluster.ids, 2)]
    for node in paused:
        node.send(signal.SIGSTOP)
    ask_for_too_much(old)
    write_pages(old, lane)
    write_filler(t, old, 16)
    await asyncio.sleep(1)
    if silently and old.connection.alive:
        await t.cluster.lose({t.gateway.host: [port_of(old)]})
    old.mark_arrivals()
    old.close(reset=silently)
    await asyncio.sleep(0.5)
    successor = await t.connect()
    write_pages(successor, lane)
    await asyncio.sleep(0.5)
    for node in paused:
        node.send(signal.SIGCONT)
    await check_successor(t, successor, lane, 1.5)
    await t.cluster.lose({})


async def reconnect(t, pausing):
    """It gives up with writes in flight, which may still be in the gateway's socket, and writes the pages again."""
    old, lane = await t.connect(unruly=True), fresh_lane(t)
    if pausing:
        for _ in range(3):
            write_filler(t, old, 8)  # TCP's window grows with use.
            await answered(t, old, "a client is served")
        t.gateway.send(signal.SIGSTOP)
        await asyncio.sleep(0.05)
    write_filler(t, old, t.dice.randrange(3) if t.plan.tcp else 0)
    write_pages(old, lane)
    await asyncio.sleep(0.1 if pausing else t.dice.choice((0, 0.001, 0.003)))
    if old.connection.alive:
        old.connection.flush()
    old.mark_arrivals()
    old.close(reset=t.dice.random() < 0.2)
    connecting = asyncio.create_task(t.connect(structured=False))
    if pausing:
        await asyncio.sleep(0.1)
        t.gateway.send(signal.SIGCONT)
    successor = await connecting
    write_pages(successor, lane)
    await check_successor(t, successor, lane, 0.2 if pausing else 0.05)


async def half_close(t, announcing):
    client, lane = await t.connect(), fresh_lane(t)
    for _ in range(40):
        write_pages(client, lane)
        client.send(t.dice.choice((nbd.READ, nbd.READ, nbd.STATUS, nbd.TRIM)), lane)
    if announcing:
        client.connection.send(nbd.DISCONNECT, 0, 0, b"", None)
    await client.connection.half_close()
    served = await client.drain(PATIENCE) and not client.errors
    t.judge("P12", "a half-closed connection is served in full", served, client.errors)
    client.close()


async def outage(t):
    t.say("a client is cut off for 25 s")
    client, lane = await t.connect(unruly=True), fresh_lane(t)
    port = client.connection.sock.getsockname()[1]
    await asyncio.to_thread(t.cluster.lose_here, [f"tcp dport {port}"])
    write_pages(client, lane)
    client.send(nbd.READ, lane)
    await t.serving("P47", "while another client is cut off", 25)
    await asyncio.to_thread(t.cluster.lose_here, [])
    served = await client.drain(PATIENCE) and not client.errors
    t.judge("P52", "a connection survives an outage of 25 s", served, client.errors)
    client.close()


async def dawdle(t):
    """Clients that hang, read slowly or send slowly must not keep the others waiting."""
    hung = [await t.connect(unruly=True) for _ in range(6)]
    slow_reader, *half_sent = [await t.connect(unruly=True) for _ in range(36)]
    for client in slow_reader, *hung:
        client.connection.hang()
        for _ in range(3):
            ask_for_too_much(client)
    header = REQUEST.pack(0x25609513, 0, nbd.WRITE, 0, 4 * MIB * SECTOR, 64 << 10)

    async def trickle():
        for turn in itertools.count():
            await asyncio.sleep(0.2)
            with contextlib.suppress(OSError):
                slow_reader.connection.sock.recv(1 << 20)
            for client in half_sent:
                with contextlib.suppress(OSError):
                    client.connection.sock.send(b"x" if turn else header)

    trickling = asyncio.create_task(trickle())
    await t.serving("P47", "beside clients that hang, read slowly or send slowly", 15)
    trickling.cancel()
    for client in slow_reader, *hung, *half_sent:
        client.close()


async def newest_writes(t):
    oldest, older, newer = [await t.connect() for _ in range(3)]
    lane = fresh_lane(t)
    for client, kind in (older, nbd.WRITE), (newer, nbd.WRITE), (oldest, nbd.WRITE), (oldest, nbd.READ):
        client.send(kind, lane)
        await answered(t, client, "each of three connections is answered")
    t.judge("P79", "the older writer is closed", not older.connection.alive, "it is open")
    newer.close()
    for kind in nbd.TRIM, nbd.READ:
        oldest.send(kind, lane)
    await answered(t, oldest, "an older connection is answered once the writer has left")
    t.judge("P79", "only an older connection's changes are refused", oldest.errors == [nbd.EPERM] * 2, oldest.errors)
    for client in oldest, older:
        client.close()


async def replace_the_writer(t):
    """Without --shared, a successor that writes is safe from its predecessor, whatever becomes of that."""
    await t.load.stop()
    await t.attach(shared=False)
    if t.plan.tcp:
        # A client without a name that is replaced bars all such. With one name for all, as with one process on a
        # Unix socket, nobody is barred, and only the order of the connections protects a successor.
        t.gateway.export = f"{VOLUME}/audit"
    await newest_writes(t)
    for how in "closes", "resets", "wakes", "half-closes":
        await hang(t, how, reading=False)
    for silently in (False, t.plan.tcp) * 2:
        await die_in_a_stall(t, silently)
    await replace_closed_clients(t)
    await t.attach()


async def replace_closed_clients(t):
    for reading, how in itertools.product((False, True), ("closes", "resets")):
        await hang(t, how, reading)
    await die_in_a_stall(t, silently=False)
    t.say("clients reconnect to a gateway that pauses")
    for _ in range(12):
        await reconnect(t, pausing=True)


async def misbehave(t):
    await dawdle(t)
    for announcing in (False, True) * 5:
        await half_close(t, announcing)
    await replace_closed_clients(t)
    await replace_the_writer(t)
    faults = asyncio.create_task(storm(t, t.cluster.ids, 20))
    for _ in range(60):
        await reconnect(t, pausing=False)
    await hang(t, "closes", reading=False)
    await faults
    await t.settle("P50")
    if t.plan.tcp:
        await outage(t)
