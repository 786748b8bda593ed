"""With plenty of room, a trim across a border must get no ENOSPC if it overlaps a write that waits for a long resync."""
from kit_clients import *
import signal

BORDER = 10 << 30


def loopback_bytes():
    with open("/proc/net/dev") as counters:
        return int(counters.read().split("lo:")[1].split()[0])


def test():
    with cluster("--node-capacity", "4G") as c:
        c.run("volume", "create", "v", "--size", "20G")
        client = Raw(attach(c, "v")[1])
        assert client.do(WRITE, BORDER - M, b"x" * 2 * M)[0] == 0
        c.healthy()
        returning, other = {1, 2, 3} - {c.ask("volume", "show", "v")["chunks"][1]["leader"]}

        # One node misses more of the second chunk than a log keeps.
        c.signal(returning, signal.SIGKILL)
        for at in range(400):
            assert client.do(WRITE, BORDER + (100 + at) * M, b"f" * M)[0] == 0
        limit_loopback("50mbit")  # Its resync then takes over a minute on any machine.
        before = loopback_bytes()
        c.restart(returning)
        wait_for("the resync", lambda: loopback_bytes() > before + 50 * M)
        if not CONTROL:
            c.signal(other, signal.SIGKILL)

        client.send(WRITE, BORDER + M - 4 * K, b"y" * 8 * K)
        answer = client.wait(client.send(TRIM, BORDER - M, 2 * M), 45)
        return not answer or not answer[0], "the trim waits or succeeds", answer


main(test)
