"""Sends more than the gateway takes at once, shuts the socket down for sending, and only then reads the replies.

Usage: half_close.py SOCKET, or half_close.py HOST PORT CREDENTIAL for TLS.
"""

import socket
import ssl
import struct
import sys

READ, WRITE, DISCONNECT = 0, 1, 2
EXPORT_NAME, STARTTLS = 1, 5
# Unread replies of this size make the gateway stop taking commands, and the writes fit the socket's buffer.
READS, READ_BYTES, WRITES = 4, 32 << 20, 64


def take(sock, count):
    data = bytearray()
    while len(data) < count:
        part = sock.recv(min(count - len(data), 1 << 20))
        assert part, "the gateway closed the connection"
        data += part
    return data


def option(code):
    return b"IHAVEOPT" + struct.pack(">II", code, 0)


def command(kind, cookie, offset, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, kind, cookie, offset, length)


def connect(where):
    sock = socket.socket(socket.AF_UNIX if len(where) == 1 else socket.AF_INET)
    sock.settimeout(60)
    sock.connect(where[0] if len(where) == 1 else (where[0], int(where[1])))
    take(sock, 18)
    sock.sendall(struct.pack(">I", 3))
    if len(where) > 1:
        sock.sendall(option(STARTTLS))
        take(sock, 20)
        context = ssl.create_default_context(cafile=f"{where[2]}/ca-cert.pem")
        context.check_hostname = False
        context.load_cert_chain(f"{where[2]}/client-cert.pem", f"{where[2]}/client-key.pem")
        sock = context.wrap_socket(sock)
    sock.sendall(option(EXPORT_NAME))
    take(sock, 10)
    return sock


for fill, goodbye in [(1, command(DISCONNECT, 0, 0, 0)), (2, b"")]:
    sock = connect(sys.argv[1:])
    reads = [command(READ, cookie, 0, READ_BYTES) for cookie in range(READS)]
    writes = [command(WRITE, READS + at, at * 512, 512) + bytes([fill]) * 512 for at in range(WRITES)]
    sock.sendall(b"".join(reads + writes) + goodbye)
    # An SSLSocket's own shutdown would stop it decrypting.
    socket.socket.shutdown(sock, socket.SHUT_WR)
    for _ in range(READS + WRITES):
        _, error, cookie = struct.unpack(">IIQ", take(sock, 16))
        assert error == 0
        take(sock, READ_BYTES if cookie < READS else 0)
    assert sock.recv(1) == b""

    sock = connect(sys.argv[1:])
    sock.sendall(command(READ, 0, 0, WRITES * 512))
    assert take(sock, 16 + WRITES * 512)[16:] == bytes([fill]) * (WRITES * 512)
