"""A host that another has replaced cannot write again, unless it had disconnected: replaced_host.py PORT"""
import socket
import sys

import nbd

named = ()


def connect(host):
    """Each host is another loopback address."""
    handle = nbd.NBD()
    handle.set_export_name(f"disk/{host}" if host in named else "")
    link = socket.create_connection(("127.0.0.1", sys.argv[1]), source_address=(f"127.0.0.{host}", 0))
    handle.connect_socket(link.dup().detach())
    return handle, link


def write(host, handle):
    try:
        handle.pwrite(bytes([host]) * 512, 0)
        return True
    except nbd.Error:
        return False


def writer(host):
    handle, link = connect(host)
    assert write(host, handle), f"host {host} was refused"
    return handle, link


def assert_fenced(host, successor):
    again, _ = connect(host)
    assert not write(host, again), f"host {host} has written over its successor"
    assert again.pread(512, 0) == bytes([successor]) * 512


# A live migration there and back: each source flushes and disconnects once its target runs.
source, _ = writer(2)
for host in 3, 2:
    target, _ = writer(host)
    try:
        source.flush(), source.shutdown()
    except nbd.Error:
        pass
    source = target

# It hangs. That bars every client without a name, so the others have one from here on.
named = 3, 4, 5
hung, _ = writer(3)
assert_fenced(2, successor=3)

# It disconnects only because a write was refused.
cut, link = writer(4)
assert not write(3, hung)
hung.shutdown()
assert_fenced(3, successor=4)

# Its connection breaks before there is a successor.
link.shutdown(socket.SHUT_RDWR)
successor = writer(5)
assert_fenced(4, successor=5)
writer(5)
