#!/usr/bin/python3
"""A replaced NBD client writes again over TCP, if another on its host had written and disconnected cleanly.

`--control` leaves that other one out.
"""
import socket

import nbd
from kit_public import CONTROL, PARVOL, Cluster, listens, main, wait_for

PORT, OLD_HOST, NEW_HOST = 26500, "127.0.0.2", "127.0.0.3"


def write_from(host, byte, export=""):
    disk = nbd.NBD()
    disk.set_export_name(export)
    disk.connect_socket(socket.create_connection(("127.0.0.1", PORT), source_address=(host, 0)).detach())
    disk.pwrite(bytes([byte]) * 4096, 0)
    return disk


def test():
    with Cluster("--node-capacity", "256M") as cluster:
        cluster.run("volume", "create", "db", "--size", "64M")
        config = cluster.dir / "client.toml"
        cluster.helper(PARVOL, "attach", "db", "--listen", f"127.0.0.1:{PORT}", "--config", config, log="gateway.log", env=cluster.env)
        wait_for("the gateway", lambda: listens(PORT))
        _replaced = write_from(OLD_HOST, 1)
        if not CONTROL:
            write_from(OLD_HOST, 2).shutdown()
        successor = write_from(NEW_HOST, 3, "db/successor")
        try:
            write_from(OLD_HOST, 1)
        except nbd.Error:
            return successor.pread(512, 0)[0] == 3, "a refusal", "a refusal"
        return False, "a refusal", "the old host writes"


main(test)
