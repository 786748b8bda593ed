"""The corners of the NBD protocol, through libnbd.

    protocol.py SOCKET      whose export is a blank volume called disk, of three chunks of 64 MiB
"""

import errno
import os
import sys

import nbd

CHUNK = 64 << 20
SIZE = 3 * CHUNK
LARGEST = 32 << 20


def connect(structured=True, handshake_flags=None, negotiating=False):
    disk = nbd.NBD()
    disk.set_export_name("disk")
    disk.set_request_structured_replies(structured)
    if handshake_flags is not None:
        disk.set_handshake_flags(handshake_flags)
    disk.set_opt_mode(negotiating)
    disk.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    # Otherwise libnbd would refuse the bad requests itself.
    disk.set_strict_mode(0)
    disk.connect_unix(sys.argv[1])
    return disk


def fails(number, call, *arguments):
    try:
        call(*arguments)
    except nbd.Error as error:
        assert error.errnum == number, f"{call.__name__}: {error}"
    else:
        raise AssertionError(f"{call.__name__} succeeded")


def extents(disk, length, offset, flags=0):
    found = []
    disk.block_status(length, offset, lambda _context, _offset, entries, _error: found.extend(entries), flags)
    return found


def negotiation():
    disk, names = connect(negotiating=True), []
    disk.opt_list(lambda name, _description: names.append(name))
    assert names == ["disk"]
    disk.set_export_name("other")
    fails(errno.ENOENT, disk.opt_info)
    disk.set_export_name("disk")
    disk.opt_info()
    assert disk.get_size() == SIZE
    disk.opt_abort()


def block_status():
    disk = connect()
    disk.pwrite(os.urandom(8192), 4096)
    assert extents(disk, 1 << 20, 0) == [4096, 3, 8192, 0, (1 << 20) - 12288, 3]
    assert extents(disk, 1 << 20, 4096, nbd.CMD_FLAG_REQ_ONE) == [8192, 0]
    disk.trim(8192, 4096)
    assert extents(disk, 1 << 20, 0) == [1 << 20, 3]
    fails(errno.EINVAL, extents, disk, 512, SIZE)


def bad_requests(disk):
    data = os.urandom(1024)
    disk.pwrite(data, SIZE - 1024, nbd.CMD_FLAG_FUA)
    fails(errno.EINVAL, disk.pread, 512, 1)
    fails(errno.EINVAL, disk.pread, 100, 0)
    fails(errno.EINVAL, disk.pread, 1024, SIZE - 512)
    fails(errno.EINVAL, disk.pread, LARGEST + 512, 0)
    fails(errno.EINVAL, disk.pwrite, bytes(512), SIZE - 1000)
    fails(errno.EINVAL, disk.pwrite, bytes(LARGEST + 512), SIZE - LARGEST - 512)
    fails(errno.EINVAL, disk.trim, 1024, SIZE - 512)
    fails(errno.EINVAL, disk.cache, 512, 0)
    fails(errno.ENOSPC, disk.pwrite, bytes(1024), SIZE - 512)
    fails(errno.ENOSPC, disk.zero, 1024, SIZE - 512)
    disk.flush()
    assert disk.pread(1024, SIZE - 1024) == data


def borders():
    writer, reader = connect(), connect(structured=False)
    for before, length in [(512, 1024), (512, LARGEST), (LARGEST - 512, LARGEST), (3584, 16384)]:
        data = os.urandom(length)
        writer.pwrite(data, CHUNK - before)
        assert reader.pread(length, CHUNK - before) == data
    writer.zero(SIZE - 1024, 512, nbd.CMD_FLAG_FAST_ZERO)
    assert reader.pread(LARGEST, CHUNK - LARGEST // 2) == bytes(LARGEST)


def overlaps_in_flight():
    """Nothing is awaited, so only the wire order says what each read must see."""
    disk, start = connect(), 2 * CHUNK - 32768
    model, reads, cookies = bytearray(65536), [], []
    for step in range(300):
        at, length = step * 37 % 96 * 512, (1 + step * 11 % 32) * 512
        if step % 5 == 4:
            reads.append((nbd.Buffer(length), model[at : at + length]))
            cookies.append(disk.aio_pread(reads[-1][0], start + at))
        elif step % 13 == 12:
            model[at : at + length] = bytes(length)
            cookies.append(disk.aio_zero(length, start + at))
        else:
            model[at : at + length] = os.urandom(length)
            cookies.append(disk.aio_pwrite(nbd.Buffer.from_bytearray(model[at : at + length]), start + at))
    while disk.aio_in_flight():
        disk.poll(-1)
    assert all(disk.aio_command_completed(cookie) for cookie in cookies)
    assert all(buffer.to_bytearray() == expected for buffer, expected in reads)
    assert disk.pread(65536, start) == model


negotiation()
block_status()
bad_requests(connect())
bad_requests(connect(structured=False))
# Without fixed newstyle, libnbd chooses the export with EXPORT_NAME.
bad_requests(connect(handshake_flags=0))
bad_requests(connect(handshake_flags=nbd.HANDSHAKE_FLAG_NO_ZEROES))
borders()
overlaps_in_flight()
