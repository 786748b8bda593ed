"""Reads until the gateway closes the connection: reader.py URI"""
import sys, time
import nbd

handle = nbd.NBD()
handle.set_uri_allow_local_file(True)
handle.connect_uri(sys.argv[1])
print("connected", flush=True)
try:
    while handle.pread(512, 0):
        time.sleep(0.05)
except nbd.Error:
    pass
