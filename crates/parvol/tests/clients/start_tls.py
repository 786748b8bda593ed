"""Prints the type of a gateway's reply to STARTTLS with data, without, and again under TLS.

Usage: start_tls.py HOST PORT CREDENTIAL"""

import socket
import ssl
import struct
import sys


def start_tls(sock, data=b""):
    sock.sendall(struct.pack(">8sII", b"IHAVEOPT", 5, len(data)) + data)
    with sock.makefile("rb") as replies:
        _, _, kind, length = struct.unpack(">QIII", replies.read(20))
        replies.read(length)
    print(hex(kind))


host, port, credential = sys.argv[1:]
clear = socket.create_connection((host, int(port)))
clear.recv(18, socket.MSG_WAITALL)
clear.sendall(struct.pack(">I", 1))
start_tls(clear, b"data")
start_tls(clear)
context = ssl.create_default_context(cafile=f"{credential}/ca-cert.pem")
context.check_hostname = False
context.load_cert_chain(f"{credential}/client-cert.pem", f"{credential}/client-key.pem")
start_tls(context.wrap_socket(clear))
