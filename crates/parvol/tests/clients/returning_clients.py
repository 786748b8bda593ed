"""Whom the gateway takes for the writer, and whom for a client that it has replaced: returning_clients.py PORT|SOCKET CASE [ARGUMENT...]"""
import ctypes
import os
import socket
import struct
import sys
import time

import nbd

SO_ATTACH_FILTER, TCP_REPAIR = 26, 19


class Client:
    """Each host is another loopback address. Its connection stays open until it is ended."""

    everyone = []

    def __init__(self, host, name=None):
        if sys.argv[1].isdigit():
            self.link = socket.create_connection(("127.0.0.1", sys.argv[1]), source_address=(f"127.0.0.{host}", 0))
        else:
            self.link = socket.socket(socket.AF_UNIX)
            self.link.connect(sys.argv[1])
        self.disk = nbd.NBD()
        self.disk.set_export_name(f"disk/{name}" if name else "")
        self.disk.connect_socket(self.link.dup().detach())
        self.everyone.append(self)
        self.data = os.urandom(512)

    def writes(self):
        self.disk.pwrite(self.data, 0)
        return self

    def is_refused(self):
        try:
            self.writes()
            sys.exit("a replaced client has written over its successor")
        except nbd.Error as error:
            assert error.errno == "EPERM", error
        assert self.disk.pread(512, 0) != self.data

    def is_served(self):
        try:
            self.writes()
        except nbd.Error as error:
            assert error.errno == "EPERM", error
            sys.exit("the lone client is locked out")

    def close(self):
        self.link.shutdown(socket.SHUT_RDWR)

    def reset(self):
        """Its connection breaks, and the gateway sees that."""
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.link.close()
        del self.disk

    def forget(self):
        """Its kernel drops the connection without a word."""
        self.link.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        self.link.close()
        del self.disk

    def fall_silent(self):
        """A socket filter of one instruction drops every packet."""
        program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
        self.link.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)


def tool():
    Client(2).writes()
    Client(2).writes().disk.shutdown()
    successor = Client(3, "new").writes()
    Client(2).is_refused()
    successor.writes().close()
    Client(2).is_refused()
    Client(3, "new").writes()


def addresses():
    client = Client(2, "lone").writes()
    for host, end in (3, Client.forget), (2, Client.forget), (3, Client.reset), (2, Client.close):
        end(client)
        client = Client(host, "lone").writes()


def goodbyes():
    for host in 2, 3, 2, 3:
        Client(host).writes().close()
        Client(host).writes().disk.shutdown()


def reading():
    Client(2).writes()
    Client(3).writes().close()
    Client(3).disk.pread(512, 0)
    Client(2).is_refused()


def paused():
    Client(2).writes()
    successor = Client(3).writes()
    for cookie in range(32):
        successor.link.sendall(struct.pack("!IHHQQI", 0x25609513, 0, 0, cookie, 0, 1 << 20))
    time.sleep(1)
    # So it looks once the probes of its closed window have backed off.
    successor.fall_silent()
    Client(2).is_refused()


def gone():
    """The old client's connection hangs or breaks. Its successor has left when it returns."""
    old = Client(4).writes()
    if sys.argv[3] != "hangs":
        getattr(old, sys.argv[3])()
    Client(int(sys.argv[4])).writes().close()
    Client(4).is_refused()


def twice_broken():
    Client(2).writes().reset()
    Client(2).writes().reset()
    Client(2).is_served()


def printed():
    """Two clients share the printed URI. The first's connection breaks, and so does its successor's."""
    name = sys.argv[3]
    Client(2, name).writes().close()
    Client(2, name).writes().disk.shutdown()
    Client(2, name).writes().reset()
    Client(3, name).writes().reset()
    Client(2, name).is_refused()


def before_restart():
    Client(2, "old").writes()
    Client(2, "new").writes()


def after_restart():
    Client(2, "old").is_refused()
    Client(2, "new").writes()


def proxied():
    """A proxy to a Unix socket closes its side when it loses its client, which has not left."""
    Client(2, "old").writes().close()
    Client(2, "new").writes().disk.shutdown()
    Client(2, "old").is_refused()
    Client(2, "last").writes()
    Client(2, "new").writes()


def outlives_its_gateway():
    """It says goodbye to a gateway that was fenced long ago, once a file has appeared."""
    client = Client(2, "first").writes()
    print("written", flush=True)
    while not os.path.exists(sys.argv[3]):
        time.sleep(0.01)
    client.disk.shutdown()


def numbered():
    return [f"client-{number}" for number in range(int(sys.argv[3]), int(sys.argv[4]) + 1)]


def in_turn():
    for name in numbered():
        Client(2, name).writes()


def only_the_last():
    *replaced, last = numbered()
    Client(2, last).writes().reset()
    for name in replaced:
        Client(2, name).is_refused()
    Client(2, last).writes()


def nameless():
    Client(2).writes().reset()


def named():
    Client(3, "new").writes()


def nameless_is_refused():
    Client(2).is_refused()


def named_is_refused():
    Client(3, "new").is_refused()


def nameless_leaves():
    Client(2).writes().disk.shutdown()


def names():
    Client(2).writes()
    Client(2, "old").writes()
    Client(2, "new").writes().close()
    for name in None, "old":
        Client(2, name).is_refused()
        Client(4, name).is_refused()
    for host in 3, 2:
        Client(host, "new").writes()


def shared():
    old = [Client(host, "old").writes() for host in (2, 3)]
    old[0].writes().disk.shutdown()
    new = [Client(2, "new") for _ in range(2)]
    for client in reversed(new):
        client.writes()
    old[1].is_refused()
    Client(2, "old").is_refused()


globals()[sys.argv[2]]()
