"""A relay to a manager, which drops each call that has some text until a file exists: failing_relay.py CONFIG NEW_CONFIG FILE TEXT"""
import os
import select
import socket
import socketserver
import sys
import tomllib

config, new_config, cue, text = sys.argv[1:]
with open(config, "rb") as file:
    host, port = tomllib.load(file)["managers"][0].rsplit(":", 1)


class Relay(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection((host, port)) as manager:
            while True:
                source = select.select([self.request, manager], [], [])[0][0]
                data = source.recv(1 << 16)
                if not data or source is self.request and text.encode() in data and not os.path.exists(cue):
                    return
                (self.request if source is manager else manager).sendall(data)


with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
    with open(f"{new_config}.new", "w") as file:
        file.write(f'managers = ["127.0.0.1:{server.server_address[1]}"]\n')
    os.rename(f"{new_config}.new", new_config)
    server.serve_forever()
