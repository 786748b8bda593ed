"""The recorded loads: an NBD client, and, as a program, the user of a mount (load.py RECORD VOLUME=MOUNTPOINT...).

Each sector names its write and its place. A record has a JSON line for each request, and a later line for the same request replaces the earlier.
"""
import itertools, json, mmap, os, random, socket, struct, sys, threading, time

now = time.monotonic
WINDOW, WINDOWS, CHUNK = 4096, 3, 64 * 2048  # In sectors. A window lies across each border between two chunks.
SECTORS, ZERO, GARBAGE = WINDOW * WINDOWS, bytes(512), -1
magic = lambda volume: b"SCRT" if volume.startswith("secret") else b"OPEN"


def encode(volume, id, at, count):
    return b"".join(struct.pack("<4sQI", magic(volume), id, sector) * 32 for sector in range(at, at + count))


def decode(volume, data, at):
    """Runs of [write's id, sectors]. Zeroes have the id 0."""
    ids = []
    for n in range(len(data) // 512):
        sector = data[n * 512:n * 512 + 512]
        word, id, place = struct.unpack_from("<4sQI", sector)
        ids.append(0 if sector == ZERO else id if (word, place) == (magic(volume), at + n) and sector == sector[:16] * 32 else GARBAGE)
    return [[id, len(list(run))] for id, run in itertools.groupby(ids)]


class Record:
    def __init__(self, path):
        self.file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def __call__(self, **line):
        os.write(self.file, json.dumps(line, separators=(",", ":")).encode() + b"\n")


class Client:
    """One connection. Its number orders it among a volume's writers, and is the high part of its writes' ids."""
    numbers, rush_until = itertools.count(1), 0

    def __init__(self, record, volume, era, role, address, export):
        self.socket = socket.create_connection(address, 1)
        self.socket.settimeout(3), self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.input.read(18), self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export)) + export.encode())
        struct.unpack(">QH", self.input.read(10)), self.socket.settimeout(None)
        self.record, self.volume, self.role, self.address, self.export = record, volume, role, address, export
        self.number, self.count, self.pending, self.lock, self.closed, self.loading, self.answers = next(Client.numbers), 0, {}, threading.Lock(), False, False, 0
        record(k="open", c=self.number, vol=volume, era=era, role=role, t=now())
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self):
        try:
            while True:
                _, error, cookie = struct.unpack(">IIQ", self.input.read(16))
                op = self.pending[cookie]
                if op["k"] == "r" and not error:
                    data = self.input.read(op["n"] * 512)
                    if len(data) < op["n"] * 512:
                        break
                    op["got"] = decode(self.volume, data, op["at"])
                op.update(t1=now(), err=error), self.record(**op), self.pending.pop(cookie)
                self.answers += not error
        except (OSError, ValueError, struct.error):
            pass
        self.closed = True
        with self.lock:
            [self.record(**op) for op in self.pending.values()]
        self.record(k="closed", c=self.number, t=now())

    def send(self, kind, at, count):
        with self.lock:
            self.count += 1
            op = dict(k=kind, c=self.number, s=self.count, at=at, n=count, t0=now())
            if not self.closed:
                self.pending[self.count] = op
                place = (at // WINDOW + 1) * CHUNK - WINDOW // 2 + at % WINDOW
                data = encode(self.volume, self.number << 24 | self.count, at, count) if kind == "w" else b""
                try:
                    self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, dict(r=0, w=1, t=4, z=6)[kind], self.count, place * 512, count * 512) + data)
                except OSError:
                    pass
        return op

    def wait(self, ops, seconds=100):
        """Whether all of them succeeded."""
        end = now() + seconds
        while any("err" not in op for op in ops) and not self.closed and now() < end:
            time.sleep(0.005)
        return all(op.get("err") == 0 for op in ops)

    def sweep(self):
        return [self.send("r", at, WINDOW) for at in range(0, SECTORS, WINDOW)]

    def load(self, seed):
        def run(dice):
            while self.loading and not self.closed:
                for _ in range(dice.choice((1, 1, 1, 2, 4, 8, 32))):
                    while len(self.pending) >= 64 and not self.closed:
                        time.sleep(0.002)
                    count = dice.choice((1, 2, 7, 8, 8, 8, 16, 32, 32)) if dice.random() > 0.004 else dice.randrange(64, 1024)
                    middle = WINDOW // 2 + int(dice.choice((-1, 1)) * dice.random() ** 5 * WINDOW / 2)
                    at = dice.randrange(WINDOWS) * WINDOW + max(0, min(WINDOW - count, middle - count // 2))
                    self.send("r" if self.role == "reader" else dice.choices("wrtz", (56, 40, 3, 1))[0], at, count)
                time.sleep((0.002 if now() < Client.rush_until else 0.018) * (3 if self.role == "reader" else 1))
        self.loading = True
        threading.Thread(target=run, args=(random.Random(seed * 1000 + self.number),), daemon=True).start()

    def close(self):
        self.loading = False
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.listener.join(), self.input.close(), self.socket.close()


def use_mount(record, volume, point, began, number, threads=4):
    """Direct and synced I/O of 4 KiB on a file. Each thread has its own blocks. A further one reads from the page cache."""
    path, counter = f"{point}/data", itertools.count(1)
    if not os.path.exists(path):
        with open(path + ".new", "wb") as file:
            file.write(bytes(SECTORS * 512)), file.flush(), os.fsync(file.fileno())
        os.rename(path + ".new", path), os.fsync(os.open(point, os.O_RDONLY))
    record(k="open", c=number, vol=volume, era=int(open(f"{sys.argv[1]}.era").read()), role="mount", t=began)
    direct, cached = os.open(path, os.O_RDWR | os.O_DIRECT | os.O_DSYNC), os.open(point, os.O_RDONLY)

    def request(kind, at, count, buffer):
        op = dict(k=kind, c=number, s=next(counter), at=at, n=count, t0=now())
        try:
            if kind == "w":
                buffer[:] = encode(volume, number << 24 | op["s"], at, count)
                record(**op), os.pwritev(direct, [buffer], at * 512)
            elif kind == "r":
                os.preadv(direct, [buffer], at * 512), op.update(got=decode(volume, buffer[:], at))
            else:
                os.stat("data", dir_fd=cached)
            record(**op, t1=now(), err=0)
        except OSError as error:
            record(**op, t1=now(), err=1000 + error.errno), time.sleep(0.05)

    def run(lane):
        dice, buffer = random.Random(number + lane), mmap.mmap(-1, 4096)
        while True:
            block = int(dice.random() ** 3 * (SECTORS // 8 // threads)) * threads + lane
            request("c" if lane == threads else dice.choice("wwr"), block * 8, 8, buffer), time.sleep(0.05 if lane == threads else dice.random() * 0.02)
    request("r", 0, SECTORS, mmap.mmap(-1, SECTORS * 512))
    [threading.Thread(target=run, args=(lane,), daemon=True).start() for lane in range(threads + 1)]


if __name__ == "__main__":
    import signal
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    record, began = Record(sys.argv[1]), now()
    record(k="user", host=socket.gethostname(), t=began)
    for n, pair in enumerate(sys.argv[2:]):
        use_mount(record, *pair.split("="), began, int(began * 1000) * 4 + n)
    while True:
        time.sleep(1)
