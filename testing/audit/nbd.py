"""A pipelined NBD client, with simple replies only."""

import asyncio
import struct

READ, WRITE, DISCONNECT, FLUSH, TRIM, ZEROES, STATUS = 0, 1, 2, 3, 4, 6, 7
CHANGES = WRITE, TRIM, ZEROES
EPERM, EIO, EINVAL, ENOSPC, ESHUTDOWN = 1, 5, 22, 28, 108
LOST = -1  # The connection ended before the answer came.
UNSENT = -2  # It ended before the whole request had left the client.


class Connection:
    @classmethod
    async def open(cls, host, port):
        self = cls()
        self.reader, self.writer = await asyncio.open_connection(host, port, limit=1 << 22)
        try:
            await self.reader.readexactly(18)
            self.writer.write(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
            self.size, _flags = struct.unpack(">QH", await self.reader.readexactly(10))
        except BaseException:
            self.writer.close()
            raise
        self.waiting, self.cookie, self.alive = {}, 0, True
        self.listener = asyncio.create_task(self._listen())
        return self

    def send(self, command, offset, length, payload=b""):
        """Puts a request on the wire, after all earlier ones. The future gives (error, data)."""
        answer = asyncio.get_running_loop().create_future()
        if not self.alive:
            answer.set_result((LOST, b""))
            return answer
        self.cookie += 1
        self.waiting[self.cookie] = answer, length if command == READ else 0
        self.writer.write(struct.pack(">IHHQQI", 0x25609513, 0, command, self.cookie, offset, length) + payload)
        return answer

    def close(self):
        self.listener.cancel()
        self.writer.transport.abort()

    async def _listen(self):
        try:
            while True:
                magic, error, cookie = struct.unpack(">IIQ", await self.reader.readexactly(16))
                assert magic == 0x67446698, "not a simple reply"
                answer, length = self.waiting[cookie]
                data = b"" if error else await self.reader.readexactly(length)
                del self.waiting[cookie]
                if not answer.cancelled():
                    answer.set_result((error, data))
        except (OSError, EOFError):
            pass
        finally:
            self.alive = False
            for answer, _ in self.waiting.values():
                if not answer.cancelled():
                    answer.set_result((LOST, b""))
