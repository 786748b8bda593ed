#!/usr/bin/env python3
"""Runs the main job on many machines. Start it on each with the same arguments, but for --me.

The machines are numbered: first the hosts of busy volumes, then those of quiet ones, the managers, and the servers.
All that take part meet before each step, and each appends what it saw to OUT/steps. `report.py` sums those up.
`parvol`, and if wanted `etcd` and `perf`, must be on the path. TLS holds what the step `credentials` made.
"""
import argparse, contextlib, http.client, json, lzma, mmap, os, re, select, shutil, signal, socket, ssl, statistics, subprocess, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import usage

K, M, G = 1 << 10, 1 << 20, 1 << 30
SPANS, MEETING_PORT, ECHO_PORT, DIAL_PORT = 190, 7001, 7002, 7003


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(me=0, busy=1, quiet=0, managers=1, servers=3, clusters=1, each=19, meet=0, span=2).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in ("hosts", "out", "data", "state", "tls"):
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--waived", action="store_true")
    parser.add_argument("steps", nargs="+", help="NAME or NAME:KEY=NUMBER,KEY=NUMBER")
    return parser.parse_args()


def wait_for(condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(condition.__qualname__)
        time.sleep(0.1)


def each(work, items):
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(work, items))


class Machine:
    def __init__(self, options):
        self.o, self.state, self.tls = options, Path(options.state), Path(options.tls).resolve()
        roles = [(role, n) for role in ("busy", "quiet", "managers", "servers") for n in range(getattr(options, role))]
        self.hosts = {role: [options.hosts.format(i) for i, it in enumerate(roles) if it[0] == role] for role, _ in roles}
        (self.role, self.n), self.count = roles[options.me], options.meet or len(roles)
        self.host = options.hosts.format(options.me)
        self.cluster = self.n % options.clusters
        self.volumes = {"busy": [f"b{self.n}"], "quiet": [f"q{self.n}x{i}" for i in range(options.each)]}.get(self.role, [])
        self.span = options.span * M if self.role == "busy" else 16 * K
        self.log_span = 16 * M if self.role == "busy" else 256 * K
        self.state.mkdir(parents=True, exist_ok=True)

    def meet(self, name):
        """A barrier. It gives up on those that do not come."""
        first, deadline = (self.hosts["busy"][0], MEETING_PORT), time.time() + 150
        if self.o.me == 0:
            with socket.create_server(first, backlog=2000) as listener:
                listener.settimeout(1)
                others = []
                while len(others) < self.count - 1 and time.time() < deadline:
                    try:
                        others.append(listener.accept()[0])
                    except TimeoutError:
                        pass
            start = time.time() + (3 if self.count > 200 else 0.5)
            for other in others:
                with other:
                    other.send(repr(start).encode())
        else:
            while True:
                try:
                    with socket.create_connection(first, 200) as connection:
                        start = float(connection.recv(99))
                        break
                except (OSError, ValueError):
                    if time.time() > deadline:
                        raise
                    time.sleep(1 if self.count > 200 else 0.2)
        time.sleep(max(0, start - time.time()))
        return start

    def spawn(self, name, *words):
        with open(self.state / f"{name}.log", "a") as log:
            process = subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.state / f"{name}.pid").write_text(str(process.pid))

    def config(self, name, credential, **keys):
        own = self.state / f"{name}-tls"
        shutil.copytree(self.tls / credential, own, dirs_exist_ok=True)
        subprocess.run(["chmod", "-R", "go-rwx", own])
        if not name.startswith("manager"):
            keys["managers"] = [f"{it}:{7100 + self.cluster}" for it in self.hosts["managers"]]
            keys |= {"never_restored": self.o.waived}
        (self.state / f"{name}.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in (keys | {"credential": str(own)}).items()))
        return self.state / f"{name}.toml"

    def ask(self, *words, timeout=100):
        done = subprocess.run(["parvol", *words, "--config", self.state / "admin.toml"], capture_output=True, text=True, timeout=timeout)
        return done.stdout if done.stdout or not done.returncode else done.stderr

    def pids(self):
        """Of the node, the managers or the gateways. A mount's gateway is its child."""
        try:
            found = {it.stem: int(it.read_text()) for it in self.state.glob("*.pid")}
            if self.role == "busy" and found:
                children = " ".join(it.read_text() for it in Path(f"/proc/{found['mount']}/task").glob("*/children")).split()
                return {"gateway": int(it) for it in children if "mount-gateway" in Path(f"/proc/{it}/cmdline").read_text()}
            return found
        except (OSError, ValueError):  # One is starting or ending.
            return {}

    def manager_sample(self):
        """A manager's counts of requests and decisions, how long it took to give them, and where its threads wait."""
        if self.role != "managers" or "manager0" not in (pids := self.pids()):
            return {}
        found, began = {"futexes": usage.futexes(pids["manager0"]), "manager": usage.seconds_run(pids["manager0"])}, time.time()
        context = ssl._create_unverified_context(certfile=self.tls / "admin/client-cert.pem", keyfile=self.tls / "admin/client-key.pem")
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPSConnection(self.host, 7100, timeout=3, context=context)) as connection:
            connection.request("GET", "/metrics?relay=false")
            text = connection.getresponse().read().decode()
            found |= {name: float(value) for name, value in re.findall(r"^parvol_(manager_(?:active|requests_total|decision_seconds_(?:sum|count))|cluster_chunks_(?:leaderless|unknown|degraded)) (\S+)", text, re.M)}
        return found | {"answered": round(time.time() - began, 2)}

    def profile(self, after, seconds, *stacks):
        threading.Timer(after, usage.profile, (Path(self.o.out) / f"profile-{time.time() + after:.0f}", seconds, *stacks)).start()

    def logs(self):
        """Keeps the start and the end of each log."""
        room = 300 * K if self.role == "servers" else 600 * K
        with lzma.open(Path(self.o.out) / f"logs-{time.time():.0f}.xz", "wt", preset=2) as file:
            for it in self.state.glob("*.log"):
                text = it.read_text(errors="replace")
                file.writelines(f"{it.stem} {line}\n" for line in (text if len(text) < 2 * room else text[:room] + text[-room:]).splitlines())

    def credentials(self):
        issue = lambda out, *words: subprocess.run(["parvol", "tls", "issue", *words, "--authority", self.tls / "ca", "--out", self.tls / out], check=True, capture_output=True)
        self.tls.mkdir(exist_ok=True)
        subprocess.run(["parvol", "tls", "init", self.tls / "ca"], check=True, capture_output=True)
        issue("admin", "admin", "--name", "trial")
        issue("manager", "manager")
        each(lambda n: issue(f"node-{n}", "node", str(n)), range(1, self.o.servers + 1))

    def control(self):
        if self.role != "managers":
            return
        address, data = socket.gethostbyname(self.host), Path(self.o.data)
        members = [f"http://{socket.gethostbyname(it)}" for it in self.hosts["managers"]]
        if len(members) > 1:
            own = members[self.n]
            self.spawn("etcd", "etcd", f"--name=m{self.n}", f"--data-dir={data}/etcd", f"--listen-client-urls={own}:2379", f"--advertise-client-urls={own}:2379",
                       f"--listen-peer-urls={own}:2380", f"--initial-advertise-peer-urls={own}:2380", "--initial-cluster=" + ",".join(f"m{n}={it}:2380" for n, it in enumerate(members)))
        for cluster in range(self.o.clusters):
            place = {"etcd": [f"{it}:2379" for it in members], "etcd_prefix": f"/c{cluster}x"} if len(members) > 1 else {"metadata": f"{data}/metadata-{cluster}"}
            config = self.config(f"manager{cluster}", "manager", listen=f"{address}:{7100 + cluster}", **place)
            self.spawn(f"manager{cluster}", "parvol", "manager", "run", "--config", config, *["--insecure"] * (len(members) > 1))

    def serve(self):
        """Also after a power cut."""
        if self.role == "servers":
            config = self.config("node", f"node-{self.n + 1}", id=self.n + 1, listen=f"{socket.gethostbyname(self.host)}:7200", data=f"{self.o.data}/node",
                                 capacity="6G", host=self.host, rack=f"rack-{self.n * 30 // self.o.servers}", allow_volatile_store=True)
            self.spawn("node", "parvol", "node", "run", "--config", config)

    def up(self):
        self.config("admin", "admin")
        self.control()
        self.serve()
        began, seen = time.time(), {}

        def all_are_up():
            seen.setdefault(count := self.ask("node", "list", "--json").count('"up"'), round(time.time() - began, 1))
            return count >= self.o.servers // self.o.clusters
        if self.role == "busy" and self.n < self.o.clusters:
            wait_for(all_are_up)
        return seen

    def create(self):
        return self.attach(opens=0)

    def attach(self, creates=1, opens=1, profile=0):
        """`profile` is for how many seconds the managers are sampled."""
        def one(name):
            began, config, said, log = time.time(), self.state / "admin.toml", "", self.state / ("mount.log" if self.role == "busy" else f"{name}.log")
            skip = log.stat().st_size if log.exists() else 0
            while creates and time.time() < began + 100 and not re.search("Created|exists", said):
                said += self.ask("volume", "create", name, "--size", "2000G")
            created = time.time()
            if opens and self.role == "busy":
                self.spawn("mount", "parvol", "mount", name, self.state / "mount", "--driver", "fuse", "--format", "--config", config)
                wait_for(lambda: "is mounted at" in log.read_text()[skip:])
            elif opens:
                self.spawn(name, "parvol", "attach", name, "--shared", "--socket", self.target(name), "--config", config)
                wait_for(lambda: "is ready at" in log.read_text()[skip:])
            return {"created": round(created - began, 2), "attached": round(time.time() - began, 2), "said": said[:400]}
        if profile and self.role == "managers":
            self.profile(0, profile)
        return each(one, self.volumes)

    def target(self, name):
        return self.state / (f"mount/{name}" if self.role == "busy" else f"{name}.sock")

    def load(self, stream, **options):
        if not (self.state / "load").exists():
            subprocess.run(["cc", "-O2", "-o", self.state / "load", Path(__file__).with_name("load.c"), "-lm"], check=True)
        place = dict(o=5 * G, s=self.log_span, b=4 * K, d=1, m="seq") if stream == "log" else dict(n=SPANS, S=10 * G, s=self.span, b=16 * K, m="zipf")
        words = [word for key, value in (place | options).items() for word in (f"-{key}", str(value))]
        process = subprocess.Popen([self.state / "load", "-T", self.state, *words, *map(self.target, self.volumes)], stdout=subprocess.PIPE)
        return lambda: json.loads(process.communicate()[0])

    def sweep(self, reads):
        options = dict(m="once", t=120, d=8, R=reads)
        return self.volumes and {stream: self.load(stream, b=min(self.span, 256 * K), **options)() for stream in ("pages", "log")}

    def fill(self):
        if self.role == "busy":
            subprocess.run(["fallocate", "-l", f"{SPANS * 10}G", self.target(self.volumes[0])], check=True)
        return self.sweep(0)

    def check(self):
        return self.sweep(100)

    def verify(self):
        return [self.ask("volume", "verify", name)[-200:] for name in self.volumes[:1]]

    def status(self):
        return self.o.me == 0 and self.ask("status")

    def rest(self, t):
        time.sleep(t)

    def run(self, t=10, log=2000, pages=38000, depth=63, quiet=100, reads=0, busy=999, kib=16, trace=0, profile=0):
        """Rates are for each volume. A rate of 0 is flat out, and -1 is none. `profile` is the second from which quiet hosts are sampled, for ten."""
        streams, count = {}, len(self.volumes)
        if self.role == "busy" and self.n < busy:
            streams = {"log": dict(r=log), "pages": dict(r=pages, d=depth, R=reads, b=kib * K)}
            streams["log"] |= {"W": self.state / "waits"} if trace else {}
        elif self.role == "quiet" and quiet > 0:
            streams = {"log": dict(r=quiet * count // 10), "pages": dict(r=quiet * count * 9 // 10, d=32, R=reads)}
        running = {stream: self.load(stream, t=t, w=1, **options) for stream, options in streams.items() if options["r"] >= 0}
        logs = {it: it.stat().st_size for it in self.state.glob("*.log")}
        if profile and self.role == "quiet":
            self.profile(profile, 10, "fp")
        time.sleep(1.2)
        watched = usage.watch(self.pids(), t - 0.5)
        result = {stream: finish() for stream, finish in running.items()}
        time.sleep(0.3)
        said = [line[:240] for file, at in logs.items() for line in file.read_text(errors="replace")[at:].splitlines()]
        return result | {"usage": watched(), "lines": len(said), "said": said[:4]}

    def probe(self):
        """The hardware alone: a synced write; a round trip of 4 KiB to some servers; and what a host can send to them at once."""
        def timed(work, count):
            waits = sorted(-time.perf_counter() + (work(), time.perf_counter())[1] for _ in range(count))
            return [round(waits[int(count * it)] * 1e6) for it in (0.5, 0.99)]

        def echo(connection):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with connection:
                size = int(connection.recv(8, socket.MSG_WAITALL))
                while connection.recv(size, socket.MSG_WAITALL):
                    connection.send(b".")

        def connect(host, size):
            connection, data = socket.create_connection((host, ECHO_PORT), 20), bytes(size)
            connection.settimeout(None)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.send(b"%8d" % size)
            return lambda: (connection.sendall(data), connection.recv(1))

        def stream(send, count=0):
            end = time.time() + 2
            while time.time() < end:
                count += bool(send())
            return count / 2

        if self.role == "servers":
            listener = socket.create_server((self.host, ECHO_PORT))
            threading.Thread(daemon=True, target=lambda: [threading.Thread(daemon=True, target=echo, args=listener.accept()[:1]).start() for _ in range(999)]).start()
            file, block = os.open(f"{self.o.data}/probe", os.O_CREAT | os.O_RDWR | os.O_DIRECT | os.O_DSYNC), mmap.mmap(-1, 4 * K)
            speed = timed(lambda: sum(range(100_000)), 50)[0]
            return {"sync": timed(lambda: os.pwrite(file, block, 0), 300), "speed": speed}
        if self.role == "busy":
            time.sleep(1.5)
            servers = (self.hosts["servers"] * 8)[self.n * 8 % self.o.servers:][:8]
            trips = [timed(connect(it, 4 * K), 100) for it in servers]
            return {"trip": [statistics.median(it) for it in zip(*trips)], "mib": sum(each(stream, [connect(it, M) for it in servers]))}

    def dial(self, t=12):
        """The network alone: each host opens a bare connection to every server at once, round after round. Gives when each round ended."""
        end, ends = time.time() + t, []
        if self.role == "servers":
            with socket.create_server((self.host, DIAL_PORT), backlog=4096) as listener:
                while time.time() < end + 1:
                    if select.select([listener], [], [], 0.2)[0]:
                        listener.accept()[0].close()
        elif self.volumes:
            addresses, began = [socket.gethostbyname(it) for it in self.hosts["servers"]], time.time()
            time.sleep(0.3)
            while time.time() < end and len(ends) < 30:
                sockets, poll = {}, select.poll()
                for address in addresses:
                    it = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                    it.connect_ex((address, DIAL_PORT))
                    poll.register(sockets.setdefault(it.fileno(), it), select.POLLOUT)
                while sockets and time.time() < end:
                    for number, _ in poll.poll(200):
                        poll.unregister(number)
                        sockets.pop(number).close()
                ends += [] if sockets else [round(time.time() - began - 0.3, 2)]
            return {"ends": ends}

    def stop(self, *roles):
        def one(file):
            pid = int(file.read_text())
            file.unlink()
            try:
                os.kill(pid, signal.SIGTERM)
                wait_for(lambda: ") Z" in Path(f"/proc/{pid}/stat").read_text(), 30)
            except (ProcessLookupError, FileNotFoundError):
                pass
        each(one, list(self.state.glob("*.pid")) if self.role in roles else [])

    def detach(self):
        self.stop("busy", "quiet")

    def wipe(self):
        self.stop("managers", "servers")
        for it in [*Path(self.o.data).glob("node"), *Path(self.o.data).glob("metadata*"), *Path(self.o.data).glob("etcd"), *self.state.glob("*.table"), *self.state.glob("*.log")]:
            shutil.rmtree(it) if it.is_dir() else it.unlink()


if __name__ == "__main__":
    machine = Machine(arguments())
    timeline = usage.timeline(machine.pids, machine.manager_sample)
    for step in machine.o.steps:
        name, _, settings = step.partition(":")
        start = time.time() if machine.count == 1 else machine.meet(step)
        try:
            result = getattr(machine, name)(**{key: int(value) for key, value in (it.split("=") for it in settings.split(",") if it)})
        except Exception:
            result = {"failed": traceback.format_exc()[-400:]}
            print(step, result)
        record = dict(step=step, start=start, took=round(time.time() - start, 2), role=machine.role, host=machine.host, result=result)
        with open(Path(machine.o.out) / "steps", "a") as file:
            print(json.dumps(record, separators=(",", ":")), file=file)
        if machine.role == "busy" and machine.n == 0:
            print(step, record["took"], {key: {k: v for k, v in it.items() if k not in ("waits", "ticks", "seconds")} for key, it in result.items() if key in ("log", "pages")} or result if isinstance(result, dict) else result, flush=True)
    if machine.count > 1:
        machine.meet("end")
    with lzma.open(Path(machine.o.out) / f"timeline-{time.time():.0f}.xz", "wt") as file:
        json.dump({"role": machine.role, "host": machine.host, "cores": os.cpu_count()} | timeline(), file)
