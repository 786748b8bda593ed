"""A process whose writing connection another has replaced cannot write again: replaced_process.py SOCKET"""
import subprocess
import sys

import nbd


def connect():
    handle = nbd.NBD()
    handle.connect_unix(sys.argv[1])
    return handle


def write_from_another_process(fill):
    subprocess.run([sys.executable, *sys.argv, fill], check=True)


if len(sys.argv) == 3:
    connect().pwrite(sys.argv[2].encode() * 512, 0)
    sys.exit()

# A process that has closed its connection may come back, and may replace its own.
first = connect()
first.pwrite(b"a" * 512, 0)
first.shutdown()
write_from_another_process("b")
own = [connect(), connect(), connect()]
for handle in own:
    handle.pwrite(b"c" * 512, 0)

write_from_another_process("d")
again = connect()
try:
    again.pwrite(b"c" * 512, 0)
    sys.exit("the replaced process has written over its successor")
except nbd.Error as error:
    assert error.errno == "EPERM", error
assert again.pread(512, 0) == b"d" * 512
write_from_another_process("e")
