"""A gateway that is paused, so that the input of several connections waits in its sockets."""

import asyncio
import signal

import load
import nbd
from load import PAGE
from trial import PATIENCE

from .clients import answered, end, fresh_lane

BLOCK = 8


async def use_in_turn(t, clients, lane, stopping):
    """It awaits its replies before it uses the lane on another connection, so nothing that it sends may be refused."""
    requests = load.scattered(t.load_dice, [lane], (BLOCK, PAGE), {nbd.WRITE: 6, nbd.READ: 4, nbd.TRIM: 1}, align=BLOCK)
    while not stopping.is_set():
        client = t.load_dice.choice(clients)
        sent = [client.send(*next(requests)) for _ in range(t.load_dice.randint(1, 3))]
        while not all("error" in entry for entry in sent):
            await asyncio.sleep(0.005)


async def several_connections(t):
    clients, stopping = [await t.connect() for _ in range(4)], asyncio.Event()
    users = [asyncio.create_task(use_in_turn(t, clients, fresh_lane(t), stopping)) for _ in range(24)]
    for seconds in (*(0.02, 0.2, 0.6, 0.95, 1.05, 2) * 2, 5, 20):
        await asyncio.sleep(t.dice.uniform(0.1, 0.5))
        t.gateway.send(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        t.gateway.send(signal.SIGCONT)
        await t.serving("P58", f"after the gateway was paused for {seconds} s", 0.1)
    stopping.set()
    await asyncio.wait(users, timeout=PATIENCE)
    errors = [error for client in clients for error in client.errors]
    t.judge("P58", "a client with several connections gets no error from a paused gateway", not errors, errors)
    for client in clients:
        client.close()


def write_blocks(client, lane):
    """Few enough bytes for a new socket's window, so that all of them arrive during the pause."""
    return [client.send(nbd.WRITE, lane, start, start + BLOCK) for start in range(lane.start, lane.end, PAGE)]


async def replace_silent_client(t, seconds, how):
    """The successor's input begins before the old client's and ends after it. Its writes must win."""
    old, successor, lane = await t.connect(unruly=True), await t.connect(unruly=True), fresh_lane(t)
    t.gateway.send(signal.SIGSTOP)
    await asyncio.sleep(0.02)
    successor.send(nbd.READ, load.lane("probe", 0, load.PROBES, PAGE))
    await asyncio.sleep(0.01)
    old.connection.hang()
    write_blocks(old, lane)
    await asyncio.sleep(0.08)
    old.mark_arrivals()
    write_blocks(successor, lane)
    await asyncio.sleep(seconds)
    t.gateway.send(signal.SIGCONT)
    await answered(t, successor, "the successor is answered")
    t.judge("P58", "a successor is not refused after a pause", not successor.errors, successor.errors)
    await end(t, old, how)
    reader = await t.connect()
    reader.send(nbd.READ, lane)
    await answered(t, reader, "the lane can be read")
    for client in successor, reader:
        client.close()


async def paused_gateway(t):
    await several_connections(t)
    await t.load.stop()
    await t.attach(shared=False)
    t.say("successors replace silent clients while the gateway is paused")
    for seconds in 0.01, 0.1, 0.4, 0.8, 1.5:
        for how in "closes", "resets", "wakes", "half-closes":
            await replace_silent_client(t, seconds, how)
            await asyncio.sleep(0.2)
    await t.attach()
