"""Clients that hang or die with a write under way, and their successors.

    successors.py VOLUME PORT GATEWAY_PID [CREDENTIAL]

On a shared export it tries only the clients that close their connections.
"""
import contextlib, os, signal, socket, ssl, struct, sys, time

KIB, MIB = 1 << 10, 1 << 20
READ, WRITE = 0, 1
CAN_MULTI_CONN = 1 << 8
OLD, NEW = 0x11, 0x22
# In seconds. It only turns a hang into a failure.
LIMIT = 60
VOLUME, ADDRESS, GATEWAY = sys.argv[1], ("127.0.0.1", int(sys.argv[2])), int(sys.argv[3])
CREDENTIAL = sys.argv[4] if len(sys.argv) > 4 else None
has_names = False


def command(kind, offset, length, fill=0):
    data = bytes([fill]) * (length if kind == WRITE else 0)
    return struct.pack(">IHHQQI", 0x25609513, 0, kind, 0, offset, length) + data


class Client:
    def __init__(self):
        self.socket = socket.create_connection(ADDRESS, LIMIT)
        export = f"{VOLUME}/{os.urandom(8).hex()}".encode() if has_names else b""
        self.choice = struct.pack(">8sII", b"IHAVEOPT", 1, len(export)) + export
        if CREDENTIAL:
            self.start_tls()
        else:
            self.socket.sendall(struct.pack(">I", 3) + self.choice)

    def start_tls(self):
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))
        self.take(38)
        context = ssl.create_default_context(cafile=f"{CREDENTIAL}/ca-cert.pem")
        context.check_hostname = False
        context.load_cert_chain(f"{CREDENTIAL}/client-cert.pem", f"{CREDENTIAL}/client-key.pem")
        self.socket = context.wrap_socket(self.socket)
        self.socket.sendall(self.choice)

    def greeted(self):
        self.flags = int.from_bytes(self.take(10 if CREDENTIAL else 28)[-2:], "big")
        return self

    def take(self, count):
        data = b""
        while len(data) < count:
            more = self.socket.recv(count - len(data))
            assert more, "the gateway closed the connection"
            data += more
        return data

    def await_replies_or_close(self, count):
        left = 16 * count
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            while left and (more := self.socket.recv(left)):
                left -= len(more)

    def send_what_fits(self, data):
        self.socket.settimeout(0.2)
        try:
            self.socket.sendall(data)
        except TimeoutError:
            pass
        self.socket.settimeout(LIMIT)

    def skip(self, count):
        """Stops early once nothing comes for 0.2 s, and gives how much is left."""
        self.socket.settimeout(0.2)
        try:
            while count:
                count -= len(self.socket.recv(count) or sys.exit("the gateway closed the connection"))
        except TimeoutError:
            pass
        self.socket.settimeout(60)
        return count

    def run(self, kind, offset, length, fill=0):
        self.socket.sendall(command(kind, offset, length, fill))
        assert struct.unpack(">IIQ", self.take(16))[1] == 0
        return self.take(length) if kind == READ else None

    def port(self):
        return self.socket.getsockname()[1]


def wait_until(condition):
    deadline = time.monotonic() + LIMIT
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


def gateway_has_closed(port):
    """A socket that no process holds has inode 0."""
    rows = [line.split() for line in open("/proc/net/tcp")]
    return not any(row[1].endswith(f":{ADDRESS[1]:04X}") and row[2].endswith(f":{port:04X}") and row[9] != "0" for row in rows)


def check(successor, old_port, page):
    wait_until(lambda: gateway_has_closed(old_port))
    assert successor.run(READ, page, 16 * KIB) == bytes([NEW]) * 16 * KIB, "the old write undid its successor's"


def pause():
    os.kill(GATEWAY, signal.SIGSTOP)
    wait_until(lambda: open(f"/proc/{GATEWAY}/stat").read().rsplit(")")[-1].split()[0] == "T")


def hung_client(page):
    hung, successor = Client().greeted(), Client().greeted()
    reads = b"".join(command(READ, n * MIB, MIB) for n in range(100))
    hung.send_what_fits(reads + command(WRITE, page, 16 * KIB, OLD) + command(WRITE, 0, MIB, OLD))
    successor.run(WRITE, page, 16 * KIB, NEW)
    port = hung.port()
    hung.socket.close()
    check(successor, port, page)


def paused_gateway(page):
    """The old write is still in the closed connection's send buffer when the gateway goes on."""
    old = Client().greeted()
    pause()
    old.send_what_fits(command(WRITE, 0, MIB, OLD) + command(WRITE, page, 16 * KIB, OLD))
    port = old.port()
    old.socket.close()
    successor = Client()
    os.kill(GATEWAY, signal.SIGCONT)
    successor.greeted().run(WRITE, page, 16 * KIB, NEW)
    check(successor, port, page)


def turns_during_a_pause(page, seconds, excess):
    """The successor sends something before the old client's write. With `excess`, the old client's socket is full."""
    old, successor = Client().greeted(), Client().greeted()
    for client in old, successor:
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    pause()
    successor.socket.sendall(command(WRITE, 0, 512, NEW))
    old.send_what_fits(command(WRITE, MIB, 512, OLD) + command(WRITE, page, 16 * KIB, OLD) + excess)
    time.sleep(seconds)
    successor.socket.sendall(command(WRITE, page, 16 * KIB, NEW))
    time.sleep(0.02)
    os.kill(GATEWAY, signal.SIGCONT)
    assert [struct.unpack(">IIQ", successor.take(16))[1] for _ in range(2)] == [0, 0]
    old.await_replies_or_close(2)
    port = old.port()
    old.socket.close()
    check(successor, port, page)


def doubt_during_a_pause(page):
    """Nothing tells whether the old client's write came before or after its successor's."""
    old, successor = Client().greeted(), Client().greeted()
    pause()
    for client, offset, fill in (old, 0, OLD), (old, page, OLD), (successor, page, NEW), (old, MIB, OLD):
        client.socket.sendall(command(WRITE, offset, 16 * KIB, fill))
        time.sleep(0.4)
    os.kill(GATEWAY, signal.SIGCONT)
    assert struct.unpack(">IIQ", successor.take(16))[1] == 0
    old.await_replies_or_close(3)
    port = old.port()
    old.socket.close()
    check(successor, port, page)


def hang_up_during_a_pause(page):
    """The old client is killed only after its successor has begun, so the end of its stream comes last."""
    old, successor = Client().greeted(), Client().greeted()
    old.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    pause()
    old.socket.sendall(command(WRITE, 0, 512, OLD) + command(WRITE, page, 16 * KIB, OLD))
    time.sleep(0.6)
    successor.socket.sendall(command(READ, page, 16 * KIB))
    time.sleep(0.6)
    port = old.port()
    old.socket.close()
    time.sleep(0.02)
    os.kill(GATEWAY, signal.SIGCONT)
    seen = successor.take(16 + 16 * KIB)[16:]
    wait_until(lambda: gateway_has_closed(port))
    assert successor.run(READ, page, 16 * KIB) == seen, "the old write landed after its successor had read"


def replies_read_during_a_pause(page):
    """The successor makes room for its replies before the old client writes, so epoll reports it first."""
    old, successor = Client().greeted(), Client().greeted()
    successor.socket.sendall(command(READ, 0, 24 * MIB))
    successor.take(16)
    time.sleep(0.2)
    pause()
    left = successor.skip(24 * MIB)
    old.socket.sendall(command(WRITE, page, 512, OLD))
    time.sleep(1.2)
    successor.socket.sendall(command(WRITE, page, 16 * KIB, NEW))
    time.sleep(0.02)
    os.kill(GATEWAY, signal.SIGCONT)
    while left:
        left = successor.skip(left)
    assert struct.unpack(">IIQ", successor.take(16))[1] == 0
    old.await_replies_or_close(1)
    port = old.port()
    old.socket.close()
    check(successor, port, page)


def split_write_during_a_pause(page):
    """The old write's header comes before the successor's write, and the end of its data after that."""
    old, successor = Client().greeted(), Client().greeted()
    write = command(WRITE, page, 16 * KIB, OLD)
    pause()
    old.socket.sendall(command(WRITE, 0, 512, OLD) + write[:KIB])
    time.sleep(0.6)
    successor.socket.sendall(command(WRITE, page, 16 * KIB, NEW))
    time.sleep(0.6)
    old.socket.sendall(write[KIB:])
    time.sleep(0.02)
    os.kill(GATEWAY, signal.SIGCONT)
    assert struct.unpack(">IIQ", successor.take(16))[1] == 0
    old.await_replies_or_close(2)
    port = old.port()
    old.socket.close()
    check(successor, port, page)


def late_write(page):
    """The old client wakes, or the network delivers its write, after its successor's has been answered."""
    old, successor = Client().greeted(), Client().greeted()
    port = old.port()
    old.run(WRITE, page, 16 * KIB, OLD)
    successor.run(WRITE, page, 16 * KIB, NEW)
    with contextlib.suppress(OSError):
        old.socket.sendall(command(WRITE, page, 16 * KIB, OLD))
    old.await_replies_or_close(1)
    old.socket.close()
    check(successor, port, page)


if not Client().greeted().flags & CAN_MULTI_CONN:
    # Without names, the first client that is replaced would bar all later ones.
    has_names = True
    late_write(152 * MIB)
    for at, (seconds, excess) in enumerate((s, e) for s in (0.02, 1.5) for e in (b"", command(WRITE, 0, MIB, OLD))):
        turns_during_a_pause((140 + at) * MIB, seconds, excess)
    doubt_during_a_pause(150 * MIB)
    replies_read_during_a_pause(153 * MIB)
    split_write_during_a_pause(154 * MIB)
hang_up_during_a_pause(151 * MIB)
hung_client(128 * MIB)
# A paused gateway answers no TLS handshake.
for attempt in range(0 if CREDENTIAL else 10):
    paused_gateway((129 + attempt) * MIB)
