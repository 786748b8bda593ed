"""An NBD client that is fast enough for a heavy load, and that can misbehave: hang, half-close, reset."""

import asyncio
import fcntl
import socket
import ssl
import struct
import termios

import nbd

STARTTLS, GO, STRUCTURED_REPLIES, SET_META_CONTEXT = 5, 7, 8, 10
DATA, HOLE, EXTENTS, FIRST_ERROR = 1, 2, 5, 1 << 15
REQUEST, SIMPLE, STRUCTURED = struct.Struct(">IHHQQI"), struct.Struct(">IIQ"), struct.Struct(">IHHQI")
NOT_READY = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError


def take(sock, count):
    data = b""
    while len(data) < count:
        if not (more := sock.recv(count - len(data))):
            raise ConnectionError("the gateway closed the connection")
        data += more
    return data


def negotiate(sock, option, body=b""):
    """Returns the replies that came before the acknowledgment."""
    sock.sendall(struct.pack(">8sII", b"IHAVEOPT", option, len(body)) + body)
    replies = []
    while True:
        _, _, kind, length = struct.unpack(">QIII", take(sock, 20))
        reply = take(sock, length)
        if kind >> 31:
            raise ConnectionError(f"option {option} was refused: {reply}")
        if kind == 1:
            return replies
        replies.append(reply)


def handshake(address, credential, structured, name):
    sock = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
    try:
        sock.settimeout(60)
        sock.connect(address)
        if sock.family == socket.AF_INET:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        take(sock, 18)
        sock.sendall(struct.pack(">I", 3))
        if credential:
            negotiate(sock, STARTTLS)
            context = ssl.create_default_context(cafile=f"{credential}/ca-cert.pem")
            context.load_cert_chain(f"{credential}/client-cert.pem", f"{credential}/client-key.pem")
            sock = context.wrap_socket(sock, server_hostname=address[0])
        choice = struct.pack(">I", len(name)) + name.encode()
        if structured:
            negotiate(sock, STRUCTURED_REPLIES)
            negotiate(sock, SET_META_CONTEXT, choice + struct.pack(">II", 1, 15) + b"base:allocation")
        export = next(reply for reply in negotiate(sock, GO, choice + bytes(2)) if reply[:2] == bytes(2))
        sock.setblocking(False)
        return sock, struct.unpack_from(">Q", export, 2)[0]
    except BaseException:
        sock.close()
        raise


class Connection:
    @classmethod
    async def open(cls, address, credential=None, structured=True, name=""):
        """`address` is a socket's path, or a host and a port. `name` is that of the export."""
        return cls(*await asyncio.to_thread(handshake, address, credential, structured, name))

    def __init__(self, sock, size):
        self.sock, self.size, self.loop = sock, size, asyncio.get_running_loop()
        self.input, self.output = bytearray(), bytearray()
        self.queued = 0  # Bytes of requests so far. A request's cookie is this count at its end.
        self.waiting, self.alive, self.flushing = {}, True, False
        self.resume()

    def send(self, command, offset, length, payload, answered):
        """`answered` is called with the error and the data, which for block status is (length, flags) pairs."""
        self.queued += REQUEST.size + len(payload)
        if not self.alive:
            self.loop.call_soon(answered, nbd.UNSENT, b"")
            return self.queued
        self.output += REQUEST.pack(0x25609513, 0, command, self.queued, offset, length)
        self.output += payload
        if answered:
            self.waiting[self.queued] = answered, length if command == nbd.READ else 0, [], []
        if not self.flushing:
            self.flushing = True
            self.loop.add_writer(self.sock, self.flush)
        return self.queued

    def flush(self):
        try:
            while self.output:
                del self.output[: self.sock.send(self.output[: 1 << 18])]
        except NOT_READY:
            return
        except OSError:
            self.receive()
            return self.close()
        self.flushing = False
        self.loop.remove_writer(self.sock)

    def delivered(self):
        """How many bytes of requests the gateway's machine has, read or not. It does not work with TLS."""
        handed_over = self.queued - len(self.output)
        if self.sock.family == socket.AF_UNIX:
            return handed_over
        return handed_over - struct.unpack("i", fcntl.ioctl(self.sock, termios.TIOCOUTQ, bytes(4)))[0]

    def hang(self):
        self.loop.remove_reader(self.sock)

    def resume(self):
        if self.alive:
            self.loop.add_reader(self.sock, self.receive)

    async def half_close(self):
        while self.alive and self.output:
            await asyncio.sleep(0.01)
        if self.alive:
            self.sock.shutdown(socket.SHUT_WR)

    def close(self, reset=False):
        if not self.alive:
            return
        self.alive = False
        self.loop.remove_reader(self.sock)
        self.loop.remove_writer(self.sock)
        if reset:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.sock.close()
        waiting, self.waiting = self.waiting, {}
        for cookie, (answered, *_) in waiting.items():
            answered(nbd.UNSENT if cookie > self.queued - len(self.output) else nbd.LOST, b"")

    def receive(self):
        ended = False
        try:
            for _ in range(64):
                if ended := not (data := self.sock.recv(1 << 17)):
                    break
                self.input += data
        except NOT_READY:
            pass
        except OSError:
            ended = True
        while len(self.input) >= SIMPLE.size and self.take_reply():
            pass
        if ended:
            self.close()

    def take_reply(self):
        magic, error, cookie = SIMPLE.unpack_from(self.input)
        answered, length, pieces, errors = self.waiting[cookie]
        if magic == 0x67446698:
            if (data := self.take_body(SIMPLE.size, 0 if error else length)) is None:
                return False
        else:
            assert magic == 0x668E33EF, "not a reply"
            if len(self.input) < STRUCTURED.size:
                return False
            _, last, kind, _, size = STRUCTURED.unpack_from(self.input)
            if (body := self.take_body(STRUCTURED.size, size)) is None:
                return False
            if kind >= FIRST_ERROR:
                errors.append(int.from_bytes(body[:4], "big"))
            elif kind == EXTENTS:
                pieces.append((b"", body[4:]))
            elif kind in (DATA, HOLE):
                pieces.append((body[:8], body[8:] if kind == DATA else bytes(int.from_bytes(body[8:], "big"))))
            if not last & 1:
                return True
            error, data = (errors[0], b"") if errors else (0, b"".join(piece for _, piece in sorted(pieces)))
        del self.waiting[cookie]
        answered(error, data)
        return True

    def take_body(self, header, size):
        if len(self.input) < header + size:
            return None
        body = bytes(self.input[header : header + size])
        del self.input[: header + size]
        return body
