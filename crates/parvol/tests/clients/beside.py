"""Writes across the first border without a pause, and checks what a read-only attachment shows meanwhile.

    beside.py WRITER_URI READER_URI
"""

import sys
import threading

import nbd

BORDER = 64 << 20
HALF = 128 << 10
READS = 600

writer, reader = nbd.NBD(), nbd.NBD()
writer.connect_uri(sys.argv[1])
reader.connect_uri(sys.argv[2])
assert reader.is_read_only()
acknowledged, done = 0, False


def write():
    global acknowledged
    while not done:
        writer.pwrite((acknowledged + 1).to_bytes(8, "big") * (HALF // 4), BORDER - HALF)
        acknowledged += 1


thread = threading.Thread(target=write, daemon=True)
thread.start()
seen = [0]
while len(seen) < READS or len(set(seen)) < READS // 10:
    assert thread.is_alive()
    # Across the border, and on each side of it.
    offset, length = [(-HALF, 2 * HALF), (-512, 1024), (0, 4096), (-4096, 4096)][len(seen) % 4]
    least = max(acknowledged, seen[-1])
    data = bytes(reader.pread(length, BORDER + offset))
    assert data == data[:8] * (length // 8), f"torn: {data[:8].hex()} to {data[-8:].hex()}"
    seen.append(int.from_bytes(data[:8], "big"))
    assert seen[-1] >= least, f"stale: {seen[-1]} after {least}"
done = True
thread.join()
print(len(seen), "reads beside", acknowledged, "writes")
