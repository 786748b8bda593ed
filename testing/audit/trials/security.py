"""TLS under faults and renewals, callers without the right credential, and bad input."""

import asyncio
import contextlib
import shutil
import signal
import socket
from pathlib import Path

from cluster import MANAGER, MANAGER_PORT, NODE_PORT, VOLUME, ip
from connection import Connection
from watcher import bad_requests

from .crashes import rolling_restart, storm, takeovers


async def is_refused(t, promises, credential):
    try:
        (await Connection.open(t.gateway.address, credential)).close()
        refused = False
    except OSError:
        refused = True
    t.judge(promises, f"the gateway refuses an NBD client with the credential {credential}", refused, "it was served")


async def may_not(t, promises, credential, *words):
    config = t.cluster.configure("stranger", credential, managers=t.cluster.addresses)
    worked, _, said = await t.cluster.command(*words, config=config, seconds=30)
    t.judge(promises, f"{credential} may not {' '.join(words)}", not worked and "no answer within" not in said, said)


async def roles(t):
    c = t.cluster
    await t.does("setup", "volume", "create", "other", "--size=64M", "--chunk-size=64M")
    await c.issue("other", "client", "other")
    await c.issue("viewer", "viewer")
    for credential in None, "other-tls", "viewer-tls", "node-1-tls", "manager-tls":
        await is_refused(t, "P44", credential)
    for credential in "other", "viewer", "node-1", "manager":
        await may_not(t, "P44", credential, "attach", VOLUME, "--force", "--socket=stranger.sock")
        await may_not(t, "P44", credential, "volume", "delete", VOLUME, "--force", "--yes")
        await may_not(t, "P44", credential, "volume", "resize", VOLUME, "--size=1G")
        await may_not(t, "P44", credential, "node", "trust", "1")
    await may_not(t, "P44", "other", "volume", "show", VOLUME)


async def renew(t):
    c = t.cluster
    await c.issue_to_clients()
    await c.issue_to_servers()
    for n, manager in enumerate(c.managers):
        await manager.stop(signal.SIGTERM)
        c.managers[n] = c.start_manager(n)
        await asyncio.sleep(1)
    await rolling_restart(t, "P46")
    await t.load.stop()  # Its connections were opened with the credential before.
    t.start_load()
    await t.serving("P46", "after a renewal", 3)


async def tls(t):
    c = t.cluster
    await roles(t)
    await asyncio.gather(takeovers(t), storm(t, c.ids[:2], 8))
    await t.settle("P45")
    await c.kill_control()
    await storm(t, c.ids, 10)
    await t.serving("P45 P21", "on its grant, with no manager")
    c.start_control()
    await t.settle("P45")

    shutil.copytree("admin-tls", "stolen-tls")
    await c.command("tls", "init", "new-ca", config=None)
    old, new = (Path(name, "ca-cert.pem").read_text() for name in ("ca", "new-ca"))
    for certificates in old + new, new + old, new:
        t.say("credentials are renewed")
        Path("ca/ca-cert.pem").write_text(certificates)
        if certificates.startswith(new):
            shutil.copy("new-ca/ca-key.pem", "ca/ca-key.pem")
        await renew(t)
    shutil.copy("ca/ca-cert.pem", "stolen-tls")
    await is_refused(t, "P44 P46", "stolen-tls")
    await may_not(t, "P44 P46", "stolen", "volume", "list")
    t.record.note("told_to_stop", owner=t.gateway.owner)
    await t.gateway.stop(signal.SIGTERM)
    volume = await c.ask("volume", "show", VOLUME) or {}
    t.judge("P46", "a renewed gateway releases its volume", volume.get("owner", 1) is None, t.gateway.log.read_text()[-400:])
    await t.attach()


async def revocation(t):
    c = t.cluster
    await c.issue("stolen", "client", VOLUME)
    await c.issue("dismissed", "admin")
    thief = await Connection.open(t.gateway.address, "stolen-tls")

    async def is_closed():
        return not thief.alive, "it is open"

    await t.does("P76", "tls", "revoke", "stolen-tls", "dismissed-tls")
    await t.expect("P76", "the gateway closes a revoked client's connection", is_closed, 30)
    await asyncio.gather(takeovers(t), storm(t, c.ids[:1], 6))
    await c.kill_control()
    c.start_control()
    await t.settle("P76")
    for credential in "stolen", "dismissed":
        await is_refused(t, "P76", f"{credential}-tls")
        await may_not(t, "P76", credential, "volume", "show", VOLUME)

    await t.does("P76", "tls", "revoke", "gateway-tls")
    await t.stalled("P76")
    await c.kill_control()
    for node in c.ids:
        await c.nodes[node].stop()
        c.start_node(node)
    await t.stalled("P76", 6)
    c.start_control()
    await t.does("P76", "volume", "show", VOLUME)
    await c.issue_to_clients()
    await t.settle("P76")

    node = await t.busiest_leader()
    await t.does("P76", "node", "ok-to-stop", node)
    await t.does("P76", "tls", "revoke", f"node-{node}-tls")
    await t.serving("P76", f"while node {node}'s credential is revoked", 5)
    await t.nodes_are("P76", "down", [node])
    await c.issue(f"node-{node}", "node", node)
    await t.settle("P76")


def talk_nonsense(doors, dice):
    openings = b"", b"\xff" * 64, b"\0\0\0\3IHAVEOPT", b"POST /v1/volumes HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n"
    for door in doors * 100:
        with socket.create_connection(door, 30) as connection, contextlib.suppress(OSError):
            connection.sendall(dice.choice(openings) + dice.randbytes(dice.randrange(9000)))


def resident_mib(process):
    return int(Path(f"/proc/{process.child.pid}/statm").read_text().split()[1]) >> 8


async def bad_input(t):
    c = t.cluster
    doors = [(ip(node), NODE_PORT) for node in c.ids] + [(ip(MANAGER), MANAGER_PORT), t.gateway.address]
    processes = [*c.nodes.values(), *c.managers, t.gateway]
    before = list(map(resident_mib, processes))
    await asyncio.gather(asyncio.to_thread(talk_nonsense, doors, t.dice), t.serving("P47", "amid noise on every port"))
    wrong = await bad_requests(*t.gateway.address)
    t.judge("P11 P47", "each bad request gets its documented error", not wrong, wrong)
    with contextlib.ExitStack() as crowd:
        for door in doors:
            for _ in range(1200):
                crowd.enter_context(await asyncio.to_thread(socket.create_connection, door, 30))
        await t.serving("P47", "beside 1,200 silent connections to every port")
        await t.does("P47", "status", "--wait", "20s")
        await t.sweep("P47")
        growth = {process.name: resident_mib(process) - was for process, was in zip(processes, before)}
        t.judge("P47", "no process grows by 512 MiB", max(growth.values()) < 512, growth)
        await t.attach(promises="P47")
