"""Counts on two volumes in turn until a file appears. So at any instant the first has the second's count, or one more."""

import os
import sys

import nbd


def connect(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


# It lies across a border between chunks.
OFFSET = (64 << 20) - 512
mode, *uris = sys.argv[1:4]
volumes = [connect(uri) for uri in uris]
if mode == "read":
    print(*(int.from_bytes(volume.pread(512, OFFSET)[:8], "little") for volume in volumes))
count = 0
while mode != "read" and not os.path.exists(mode):
    count += 1
    for volume in volumes:
        volume.pwrite(count.to_bytes(8, "little") * 128, OFFSET)
    if count == 1:
        print("counting", flush=True)
