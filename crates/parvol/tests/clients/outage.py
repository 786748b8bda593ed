"""A client that hears nothing for 17 s while a reply is under way: outage.py PORT"""
import ctypes, socket, struct, sys, time

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27

client = socket.create_connection(("127.0.0.1", int(sys.argv[1])), 80)
replies = client.makefile("rb")
client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
assert len(replies.read(28)) == 28
flush = struct.pack(">IHHQQI", 0x25609513, 0, 3, 0, 0, 0)

# A socket filter of one instruction, which drops every packet.
program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))
client.sendall(flush)
time.sleep(17)
client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)

client.sendall(flush)
assert replies.read(32) == 2 * struct.pack(">IIQ", 0x67446698, 0, 0)
