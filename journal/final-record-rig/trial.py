"""One cluster under load: trial.py nbd|mount|upgrade safe|waived SEED SECONDS. Each round has a fault, and beside it an operator's action."""
import itertools, json, os, random, re, signal, struct, sys, threading, time, traceback
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from lab import BEGAN, DIR, Cluster, Machine, lose, power_off, say, sh, within
from load import SECTORS, Client, Record, decode, now

KIND, MODE, SEED, SECONDS = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
dice, record, ports, names = random.Random(f"{KIND}{MODE}{SEED}"), Record("record"), itertools.count(10809), itertools.count(1)
shape = SEED + (MODE == "waived")  # Three nodes or four, and a lone manager or three with etcd on the servers.
cluster = Cluster(3 + (shape + (KIND == "mount")) % 2, KIND == "upgrade" or (shape // 2 + (KIND == "mount")) % 2 == 0,
                  "never_restored = true" if MODE == "waived" else "", "old" if KIND == "upgrade" else "new")
servers, hosts, era, kept, LOAD = cluster.servers, cluster.hosts, 0, [], Path(__file__).with_name("load.py")
KEY = dice.randbytes(32)
Path("key").write_text(KEY.hex()), Path("wrong").write_text(dice.randbytes(32).hex()), Path("record.era").write_text("0")
key_for = lambda volume: ("--key-file", DIR / "key") if volume.startswith("secret") else ()
nap = lambda low, high: time.sleep(dice.uniform(low, high))


def expect(promise, text, holds, is_fatal=False):
    record(k="expected", promise=promise) if holds else (record(k="broken", promise=promise, text=text), say("BROKEN", promise, text, cluster.run("status", quiet=True).stdout))
    if is_fatal and not holds:
        raise TimeoutError(text)
    return holds


def rush():
    Client.rush_until = now() + 0.8
    nap(0.1, 0.3)


def together(*jobs):
    errors = []
    def run(job):
        try:
            job()
        except Exception as error:
            traceback.print_exc(), errors.append(error)
    threads = [threading.Thread(target=run, args=(job,), daemon=True) for job in jobs]
    [it.start() for it in threads], [it.join() for it in threads]
    if errors:
        raise errors[0]


def doom(*clients):
    [record(k="doomed", c=it.number, t=now()) for it in clients if it]


def connect(volume, role, address, export):
    try:
        return Client(record, volume, era, role, address, export)
    except (OSError, struct.error):
        return None


def attach(machine, name, role, *options, port=None):
    """Starts a gateway, again if it gives up, and connects to it."""
    volume, end, port = name.split("@")[0], now() + 100, port or next(ports)
    label, client = f"{name}-{port}", None
    while not client:
        now() < end or expect("C7", f"no attachment of {name} in 100 s", False, True)
        process = machine.start(label, machine.parvol, "attach", name, "--listen", f"{machine.ip}:{port}", "--insecure", *options, *key_for(volume))
        while not client and process.poll() is None and now() < end:
            client = connect(volume, role, (machine.ip, port), f"{name}/client-{next(names)}" if role == "owner" else name) or time.sleep(0.03)
        client or time.sleep(0.5)
    client.machine, client.label, client.process = machine, label, process
    return client


def end(client, number=SIGKILL):
    doom(client), client.machine.stop(client.label, number), client.close()


class Attached:
    """A volume with an NBD writer and a reader. The owner may be on a storage server."""

    def __init__(self, name):
        self.name, self.owner, self.reader, self.replaced = name, None, None, []
        assert within(30, lambda: cluster.ok("volume", "create", name, "--size", "256M", "--chunk-size", "64M", *(("--encrypt", *key_for(name)) if key_for(name) else ())), 1)
        self.ensure()

    def ensure(self):
        if not self.owner or self.owner.closed or self.owner.process.poll() is not None:
            self.take_over("dead")
        if not self.reader or self.reader.closed:
            self.reader and end(self.reader)
            self.reader = attach(hosts[2], self.name, "reader", "--read-only")
            self.reader.send("w", 0, 8), self.reader.sweep(), self.reader.load(SEED)

    def take_over(self, how, machine=None):
        old = self.owner
        machine = machine or dice.choice([it for it in hosts[:2] + servers[:1] if not old or it != old.machine])
        say("  takeover of", self.name, "from", how, "to", machine.name), doom(old)
        how in ("paused", "killed", "stopped") and old.process.send_signal(dict(paused=SIGSTOP, killed=SIGKILL, stopped=SIGTERM)[how])
        is_cut = how == "cut" and old.machine in hosts
        is_cut and old.machine.cut()
        same_port = old and (old.machine != machine or how == "stopped") and not any(it.endswith(f"-{old.address[1]}") for it in machine.running if it != old.label)
        how == "stopped" and old.process.wait(60)
        new = self.owner = attach(machine, self.name, "owner", "--force", port=old.address[1] if same_port else None)
        self.replaced = self.replaced if same_port and KIND == "nbd" else []
        old and record(k="fenced", c=old.number, t=now())
        new.sweep(), new.load(SEED)
        if old:
            is_cut and old.machine.cut(()), old.process.send_signal(SIGCONT), time.sleep(0.4 * (not old.closed))
            old.close(), old.process.kill(), old.process.wait(), old.machine.running.get(old.label) is old.process and old.machine.stop(old.label)
        new.wait([new.send("w", 0, 8)]) and self.return_of_the_replaced()

    def replace_client(self):
        old = self.owner
        if new := connect(self.name, "owner", old.address, f"{self.name}/client-{next(names)}"):
            new.machine, new.label, new.process, self.owner = old.machine, old.label, old.process, new
            doom(old), record(k="replaced", c=old.number, t=float("inf"))
            if new.wait([new.send("w", 2040, 16)]):
                record(k="replaced", c=old.number, t=now()), self.replaced.append(old.export)
            new.sweep(), new.load(SEED), time.sleep(0.2), old.close(), self.return_of_the_replaced()

    def return_of_the_replaced(self):
        for export in self.replaced[-1:]:
            if ghost := connect(self.name, "returned", self.owner.address, export):
                doom(ghost), ghost.wait([ghost.send("w", 2040, 16)], 20), ghost.close()

    def answers(self):
        return self.owner.answers

    def is_served(self, seconds):
        return self.owner.wait([self.owner.send("w", window * 4096 + 2044, 8) for window in range(3)] + self.owner.sweep(), seconds) and self.reader.wait(self.reader.sweep(), seconds)

    def stop(self, is_paused=False):
        end(self.reader), doom(self.owner), self.owner.process.send_signal(SIGSTOP) if is_paused else end(self.owner, SIGTERM)
        within(60, lambda: cluster.ok("volume", "detach", self.name, *["--force"] * is_paused), 1) and record(k="fenced", c=self.owner.number, t=now())
        self.reader = self.owner = None

    def read_snapshot(self, volume, name):
        client = attach(hosts[2], f"{volume}@{name}", f"@{name}")
        expect("C21", f"{volume}@{name} is not read", client.wait(client.sweep())), end(client)

    volumes = property(lambda self: [self.name])


class Mounted:
    """Two volumes with one user, and standbys on three hosts. For an upgrade it is one plain mount."""

    def __init__(self, *volumes):
        self.volumes, self.users, self.clients, self.served, self.input, self.rest = volumes, [], [], {}, open("record"), ""
        for name in volumes:
            assert within(30, lambda: cluster.ok("volume", "create", name, "--size", "256M", "--chunk-size", "64M", *(("--encrypt", *key_for(name)) if key_for(name) else ())), 1)
        self.lock = threading.Lock()
        self.ensure()

    def follow(self):
        with self.lock:
            *lines, self.rest = (self.rest + self.input.read()).split("\n")
            for line in map(json.loads, (it for it in lines if KIND == "mount" or '"mount"' in it or '"user"' in it or len(it.partition('"c":')[2].partition(",")[0]) > 6)):
                if line["k"] == "user":
                    self.users.append(line)
                elif line["k"] == "open" and line["role"] == "mount":
                    self.clients.append(line["c"])
                elif line["k"] == "w" and line.get("err") == 0:
                    self.served[line["c"]] = line["t0"]
        return len(self.users)

    host = property(lambda self: next(it for it in hosts if it.name == self.users[-1]["host"]))

    def ensure(self):
        if KIND == "upgrade" and "mount" not in hosts[1].running:
            host = hosts[1]
            host.start("mount", host.parvol, "mount", self.volumes[0], host.home / "files", "--format")
            assert within(60, lambda: os.path.ismount(host.home / "files"))
            host.start("user", sys.executable, LOAD, DIR / "record", f"{self.volumes[0]}={host.home}/files")
        for host in hosts if KIND == "mount" else ():
            if "mount" not in host.running or host.running["mount"].poll() is not None:
                "mount" in host.running and say("  the standby of", host.name, "had ended with", host.running["mount"].returncode)
                pairs = [f"{name}={host.home}/{name}" for name in self.volumes]
                host.start("mount", host.parvol, "mount", *pairs[0].split("="), "--with", pairs[1], "--standby", "--format", *key_for(self.volumes[0]),
                           "--", sys.executable, LOAD, DIR / "record", *pairs)

    def is_served(self, seconds):
        since = now()
        return within(seconds, lambda: self.follow() and len(self.clients) >= len(self.volumes) and all(self.served.get(c, 0) > since for c in self.clients[-len(self.volumes):]), 0.1)

    def doom(self):
        self.follow(), [record(k="doomed", c=c, t=now()) for c in self.clients]

    def lose_host(self, how):
        self.doom()
        count, host = self.follow(), self.host
        say("  the owner", host.name, "is", how)
        if how == "moved":
            cluster.ok("volume", "move", self.volumes[0])
            return
        freeze = (host.cgroup / "cgroup.freeze").write_text
        how in ("cut", "off") and host.cut(), how in ("killed", "off") and host.stop("mount"), how == "paused" and freeze("1")
        began = now()
        expect("C25", f"no standby took over from a host that is {how}", within(100, lambda: self.follow() > count), True)
        say(f"  {self.host.name} took over after {now() - began:.1f} s"), time.sleep(0.5), host.cut(()), freeze("0")

    def replace_gateway(self, how):
        pid = (cluster.ask("volume", "show", dice.choice(self.volumes)) or {}).get("gateway_pid")
        if how == "reloaded":
            self.host.running["mount"].send_signal(signal.SIGUSR1)
        elif pid and any(str(pid) in file.read_text().split() for file in self.host.cgroup.rglob("cgroup.procs")):
            os.kill(pid, SIGKILL if how == "killed" else SIGSTOP), how == "paused" and (nap(1, 3), os.kill(pid, SIGCONT))

    def stop(self, _=False):
        self.doom()
        for host in sorted(hosts, key=lambda it: it == self.host):
            host.stop("user"), host.stop("mount", SIGTERM)
        [within(60, lambda: cluster.ok("volume", "detach", name), 1) for name in self.volumes]

    def read_snapshot(self, volume, name):
        host, point = hosts[2], DIR / "snapshot"
        def mounted():
            process = host.start("snapshot", host.parvol, "mount", f"{volume}@{name}", point, *key_for(volume))
            return within(60, lambda: os.path.ismount(point) or process.poll() is not None) and os.path.ismount(point)
        expect("C21", f"{volume}@{name} is not mounted", within(60, mounted, 1), True)
        number, began = next(Client.numbers), now()
        record(k="open", c=number, vol=volume, era=era, role=f"@{name}", t=began)
        record(k="r", c=number, s=1, at=0, n=SECTORS, t0=began, got=decode(volume, (point / "data").read_bytes(), 0), t1=now(), err=0), host.stop("snapshot", SIGTERM)


def listed():
    """The state of each snapshot."""
    rows = within(60, lambda: (it := cluster.run("snapshot", "list", quiet=True)).returncode == 0 and it.stdout + "\n", 0.5) or ""
    return {row.split()[0]: row for row in rows.splitlines() if "@" in row}


def snapshot(only=None, meanwhile=lambda: None):
    name, volumes = f"s{next(names)}", only or [volume for load in loads for volume in load.volumes]
    rush()
    began = now()
    made = []
    together(meanwhile, lambda: made.append(cluster.ok("snapshot", "create", *(f"{volume}@{name}" for volume in volumes)) and now()))
    if not made[0]:
        rows = lambda: [row for it, row in listed().items() if it.endswith(f"@{name}") and "deleting" not in row]
        is_settled = within(60, lambda: len(it := rows()) in (0, len(volumes)) and "creating" not in "".join(it), 1)
        if not expect("C21", f"a part of the group {name} stays", is_settled) or not rows():
            return
    record(k="snapshot", name=name, volumes=volumes, era=era, t0=began, t1=made[0] or now()), kept.append((name, volumes)), unread.append((name, volumes))


def disturbed_snapshots():
    """An owner or the managers are paused, or an owner is replaced, just as a group is taken."""
    def disturb():
        load, how = dice.choice(loads), dice.choice(("owner", "owner", "managers", "replace"))
        nap(0.01, 0.07)
        if isinstance(load, Mounted) and how != "managers":
            return load.replace_gateway("paused" if how == "owner" else "killed")
        if how == "replace":
            return load.take_over(dice.choice(("live", "killed", "paused")))
        victims = [load.owner.process] if how == "owner" else list(filter(None, (it.running.get("manager") for it in cluster.managers)))
        [it.send_signal(SIGSTOP) for it in victims], nap(0.2, 1), [it.send_signal(SIGCONT) for it in victims]
    for _ in range(3):
        snapshot(meanwhile=disturb)


def read_snapshots(*groups):
    [load.read_snapshot(volume, name) for name, volumes in groups for load in loads for volume in load.volumes if volume in volumes]


def rollback(is_paused=False):
    global era
    index = dice.randrange(len(kept))
    name, volumes = kept[index]
    sleepers = [it.owner for it in loads if is_paused and isinstance(it, Attached)]
    together(*(lambda it=it: it.stop(is_paused) for it in loads)), begin.set(), nap(0, 0.4)
    done = within(100, lambda: cluster.ok("volume", "rollback", *(f"{it}@{name}" for it in volumes), "--delete-later-snapshots", "--yes"), 1)
    expect("C26", "the rollback does not end", done, True)
    for old in sleepers:
        old.process.send_signal(SIGCONT), time.sleep(0.3), end(old)
    del kept[index + 1:]
    era += 1
    record(k="rollback", name=name, era=era), Path("record.era").write_text(str(era)), together(*(load.ensure for load in loads))


def off(machines):
    for load in loads:
        isinstance(load, Attached) and doom(*(it for it in (load.owner, load.reader) if it and it.machine in machines))
    return say("  sectors lost:", power_off(machines, dice.randrange(1 << 30)))


def fault(name, is_alone):
    """Ends by itself. If it strikes one node and nothing else happens, the load must be served meanwhile."""
    a, b, c = dice.sample(servers, 3)
    say("  on", a.name, b.name, c.name)
    def lasts(low=0.2, high=4):
        if is_alone and not any(isinstance(it, Attached) and it.owner.machine == a for it in loads):
            expect("C12" if name == "no manager" else "C7", f"not served for 10 s during: {name}", all(it.is_served(10) for it in loads))
        nap(low, high)
    if "restored" in name:
        image = a.disk.image()
        nap(3, 4)
    rush()
    if name in ("killed", "restarted", "emptied", "restored"):
        a.stop("node", SIGTERM if name == "restarted" else SIGKILL), lasts(0, 2)
        name in ("emptied", "restored") and a.disk.replace(image if name == "restored" else None)
    elif name == "paused":
        a.running["node"].send_signal(SIGSTOP), lasts(), a.running["node"].send_signal(SIGCONT)
    elif name in ("cut", "mute", "deaf"):
        a.cut(dict(cut=("saddr", "daddr"), mute=("saddr",), deaf=("daddr",))[name]), lasts()
    elif name == "lossy":
        a.cut(only="numgen random mod 100 < 15"), nap(2, 4)
    elif name == "split":  # The reader, and perhaps an owner, stay with one node.
        side = ", ".join(it.ip for it in (a, hosts[2], dice.choice(hosts[:2])))
        [it.doom() for it in loads if isinstance(it, Mounted)]
        lose("split", [f"ip saddr {{ {side} }} ip daddr != {{ {side} }}", f"ip saddr != {{ {side} }} ip daddr {{ {side} }}"]), nap(3, 7), lose("split", [])
    elif name.startswith("one stays off"):
        if "late" in name:  # They are killed, so no write is torn.
            [it.stop(role) for it in servers + cluster.managers for role in it.commands]
        else:
            off(servers + [it for it in cluster.managers if it not in servers])
        "late" in name and lose("late", [f"ip saddr {b.ip} tcp dport 7100"])  # It reaches its peers before it reaches a manager.
        [it.boot() for it in servers + cluster.managers if it != a], "late" in name and time.sleep(6), lose("late", []), time.sleep(4)
        MODE == "safe" and cluster.ok("node", "trust", "--without", a.id), nap(3, 5)
        expect("C9", "sound disks are said to lack acknowledged writes", within(20, lambda: "trust neither" not in cluster.run("status", quiet=True).stdout, 1))
        if "--accept-loss" in cluster.run("status", quiet=True).stdout:  # It loses nothing if a power cut tore the write.
            cluster.ok("node", "trust", "--without", a.id, "--accept-loss")
        if is_alone:
            together(*(load.ensure for load in loads)), expect("C9", "not served without the third node", all(load.is_served(30) for load in loads))
        nap(1, 3)
    elif name == "metadata lost":
        [it.stop("manager") for it in cluster.managers]
        first = cluster.managers[0]
        (first.home / "metadata").unlink(missing_ok=True)
        recovery = lambda: first.start("recover", first.parvol, "manager", "recover", "--config", first.home / "manager.toml", "--insecure").wait(90) == 0
        expect("C16", "no recovery", within(40, recovery, 1)), first.stop("recover")
    elif name == "hung disk":
        a.disk("hold"), lasts(), a.disk("run")
    elif name == "power":
        off([a]), lasts()
    elif name == "all power":
        off(servers + [it for it in cluster.managers if it not in servers]), nap(0, 1)
        for it in dice.sample(servers, len(servers)):
            it.boot(), nap(0, 1)
    elif name == "second fault":
        a.stop("node"), nap(1, 2), rush(), off([b]), b.boot(), nap(2, 5)
    elif name == "restored holder":  # Only a and b have the last writes, and a forgets them.
        c.stop("node"), nap(1, 2), rush(), b.stop("node"), a.stop("node"), a.disk.replace(image), a.boot(), c.boot(), nap(5, 7)
    elif name == "no majority":
        [it.stop("node") for it in servers[1:]], time.sleep(6)
        expect("C18", "ok with one node", (cluster.ask("status") or {}).get("health") != "ok")
    elif name == "no manager":
        [it.stop(role) for it in cluster.managers for role in ("manager", "etcd")], a.stop("node")
        if is_alone:
            served = lambda it: it.owner.wait([it.owner.send("w", 2044 + 4096 * n, 8) for n in range(3)], 10) if isinstance(it, Attached) else it.is_served(10)
            expect("C12", "not served for 10 s with no manager and a node down", all(map(served, loads)))
        nap(1, 3)
    elif name == "lost":
        a.stop("node")
        if len(servers) > 3:
            expect("C13", "no rebuild", within(90, lambda: not replicas(a), 1))
        a.disk.replace()
    elif name == "maintenance":
        within(30, lambda: cluster.ok("node", "maintenance", "--host", a.name, "--for", "1h"), 1)
        expect("maintenance", "not ok to stop", within(60, lambda: cluster.ok("node", "ok-to-stop", "--host", a.name, quiet=True), 0.2))
        before = replicas(a)
        a.stop("node", SIGTERM), lasts(0, 0), time.sleep(15 if len(servers) > 3 else 2)
        expect("maintenance", f"{before} replicas became {replicas(a)}", replicas(a) == before)
        a.boot(), within(30, lambda: cluster.ok("node", "maintenance", "--host", a.name, "--for", "0"), 1)
    [it.boot() for it in servers + cluster.managers]


def replicas(server):
    nodes = within(30, lambda: isinstance(it := cluster.ask("node", "list"), list) and it, 0.5)
    return next(it["replicas"] for it in nodes if it["id"] == server.id)


def settle():
    for it in servers + cluster.managers:
        for role in it.commands:
            expect("C8", f"the {role} of {it.name} has ended by itself", it.running[role].poll() is None, True)
    together(*(load.ensure for load in loads))
    expect("C7", "not served 100 s after the fault", all(load.is_served(100) for load in loads), True)
    expect("C9/C13", "not healthy 100 s after the fault", within(100, lambda: cluster.ok("status", "--wait", "20s", quiet=True), 0.5), True)
    for id in re.findall(r"was replaced after other nodes had been trusted.*discard-lost-writes (\d+)", cluster.run("status", quiet=True).stdout):
        cluster.ok("node", "discard-lost-writes", id)  # As `status` advises. Until then, nothing of those chunks is rebuilt there.
    read_snapshots(*unread), unread.clear()
    while len(kept) > 2:
        group = kept.pop(dice.randrange(2))
        read_snapshots(group), [cluster.ok("snapshot", "delete", f"{it}@{group[0]}", "--yes") for it in group[1]]


def deck(cards):
    while True:
        yield from dice.sample(cards, len(cards))


def rounds():
    faults = ["killed", "restarted", "paused", "cut", "mute", "deaf", "hung disk", "power", "all power", "second fault", "emptied", "restored", "restored holder", "no majority", "no manager", "maintenance", "lost",
              "lossy", "split", "one stays off", "one stays off and one is late", "metadata lost"]
    actions = {"none": lambda: None, "none ": lambda: None, "snapshot": snapshot, "disturbed snapshots": disturbed_snapshots, "rollback": rollback, "rollback from a paused owner": lambda: rollback(True)}
    attached = [it for it in loads if isinstance(it, Attached)]
    if attached:
        actions |= {f"takeover from {how}": lambda how=how: dice.choice(attached).take_over(how) for how in ("live", "paused", "killed", "cut")}
        actions |= {name: lambda: together(*(it.replace_client for it in attached)) for name in ("new client", "new client ")}
    else:
        actions |= {f"owner {how}": lambda how=how: loads[0].lose_host(how) for how in ("cut", "off", "killed", "paused", "moved")}
        actions |= {f"gateway {how}": lambda how=how: loads[0].replace_gateway(how) for how in ("killed", "paused", "reloaded")}
    script = [it.split("+") for it in os.environ.get("ROUNDS", "").split(",") if it]  # Such as "emptied+rollback,power+none".
    for name, action in itertools.cycle(script) if script else zip(deck(faults), deck(list(actions))):
        if now() - BEGAN > SECONDS:
            return
        action = action if kept or "rollback" not in action else "snapshot"
        say(f"ROUND {name} + {action}"), record(k="round", fault=name, action=action.strip(), t=now()), begin.clear()
        users = not attached and loads[0].follow()
        is_cut_off = name in ("all power", "no majority", "second fault", "restored holder", "no manager", "split") or "stays off" in name
        def act():
            "rollback" in action or (begin.set(), nap(*(3, 6) if "restored" in name else (0, 1.2)))
            actions[action]()
        together(act, lambda: (begin.wait(100), fault(name, action.startswith("none")))), settle()
        if users and not action.startswith(("owner", "rollback")) and not is_cut_off:
            expect("C25", "the volume was taken from a live owner", loads[0].follow() == users)
        elif users and loads[0].follow() > users + 1:
            say("  the user was started", loads[0].follow() - users, "times")


def upgrade():
    """The blocks of docs/upgrading.md. A restart is a SIGTERM and a start, and a reload is SIGUSR1."""
    mixed = deck(["killed", "paused", "cut", "power", "all power", "emptied", "second fault"])

    def replace(version):
        for it in cluster.managers:
            expect("C20", "not healthy", cluster.ok("status", "--wait", "10m"), True), it.install(version), it.stop("manager", SIGTERM), it.boot()
        for it in servers:
            code = within(100, lambda: (code := cluster.run("node", "ok-to-stop", "--host", it.name, quiet=True).returncode) != 75 and [code], 0.2)
            expect("C20", f"ok-to-stop gave {code}", code == [0], True), rush(), it.install(version), it.stop("node", SIGTERM), it.boot()
            expect("C20", "not served for 10 s", all(load.is_served(10) for load in loads))
            if it in servers[:2]:  # A fault and a takeover while the nodes' versions are mixed.
                name, how = next(mixed), dice.choice(("live", "killed", "paused"))
                settle(), say(f"ROUND {name} + takeover from {how}, with mixed versions"), record(k="round", fault=name, action=f"takeover from {how}", t=now())
                together(lambda: fault(name, False), lambda: (nap(0, 1.2), loads[0].take_over(how))), settle(), snapshot(["open"]), settle()
        expect("C20", "not healthy", cluster.ok("status", "--wait", "10m"), True)
        version == "new" and expect("C20", "the level rose beside old gateways", not cluster.ok("cluster", "upgrade"))
        for it in hosts:
            it.install(version), "mount" in it.running and it.running["mount"].send_signal(signal.SIGUSR1)
        loads[0].take_over("stopped", loads[0].owner.machine), end(loads[0].reader), settle()
        cluster.parvol = DIR.parent / version
        is_even = lambda: len({row.split()[-2] for row in cluster.run("cluster", "versions", quiet=True).stdout.splitlines()[1:] if row.endswith((" no", " yes"))}) == 1
        expect("C20", "versions stay mixed", within(20, is_even, 1)), snapshot(["files"]), settle()
    snapshot(["open"]), settle()
    for version in "new", "old", "new":
        say("ROUND install", version), record(k="round", fault="none", action=f"install {version}", t=now()), replace(version)
    rush(), expect("C20", "the level does not rise", within(10, lambda: cluster.ok("cluster", "upgrade"), 1), True), settle()
    say(cluster.run("cluster", "versions").stdout), read_snapshots(*kept)
    expect("C20", "the mount's user was started again", loads[1].follow() == 1)
    loads[1].stop(), read_snapshots(*kept), loads.pop(), kept.__setitem__(slice(None), [it for it in kept if it[1] == ["open"]])
    host = hosts[1]
    host.start("mount", host.parvol, "mount", "files", host.home / "files", "--", sys.executable, LOAD, DIR / "record", f"files={host.home}/files")
    expect("C19", "the files are not served by a new mount", files.is_served(60)), files.stop()
    kept and (rollback(), settle())
    [cluster.ok("snapshot", "delete", f"open@{name}", "--yes") for name, _ in kept], kept.clear(), loads.append(Attached("secret"))


def look_for_secrets():
    volume = next((it for load in loads for it in load.volumes if key_for(it)), None)
    if volume:
        for key in ("--key-file", "wrong"), ():
            expect("C27", "a wrong key is taken", cluster.run("attach", volume, "--force", "--socket", "wrong.sock", *key, seconds=20, quiet=True).returncode == 1)
        expect("C27", "a wrong key disturbed the owner", all(load.is_served(20) for load in loads))
        is_open = False
        for path in itertools.chain((it.disk.image() for it in servers), DIR.glob("*/metadata"), DIR.glob("*/etcd/member/*/*"), DIR.glob("*.log")):
            data = path.read_bytes()
            path.suffix == ".image" and path.unlink()
            has = lambda word: bool(re.search(b"(?s)" + word + rb"(.{12})" + word + rb"\1", data))
            is_open |= has(b"OPEN")
            expect("C27", f"{path.name} has a secret", not (has(b"SCRT") or KEY in data or KEY.hex().encode() in data))
        assert is_open or KIND == "mount", "the search misses plain text"


loads, unread, begin, code = [], [], threading.Event(), 0
try:
    say(cluster.run("node", "list").stdout)
    if KIND == "mount":
        loads += [Mounted(*(("secret-data", "secret-log") if shape % 2 else ("data", "log")))]
    else:
        loads += [Attached("open"), Attached("secret") if KIND == "nbd" else (files := Mounted("files"))]
    settle(), KIND == "upgrade" and upgrade()
    modes = {it["waiver"] for it in cluster.ask("node", "list")}
    assert modes == {"never_restored" if MODE == "waived" else None}, modes
    rounds(), read_snapshots(*kept), look_for_secrets()
    [expect("C5", f"the replicas of {it} differ", cluster.ok("volume", "verify", it)) for load in loads for it in load.volumes]
    if KIND == "mount":
        loads[0].stop(), loads[0].ensure(), settle()
except Exception:
    traceback.print_exc()
    code = 2
for load in loads:
    load.doom() if isinstance(load, Mounted) else [(doom(it), it.close()) for it in (load.owner, load.reader) if it]
[(it.cut(()), (it.cgroup / "cgroup.freeze").write_text("0"), it.disk and it.disk("run"), it.boot()) for it in Machine.all]
for number in SIGTERM, SIGKILL:  # A mount gives its loop device back, which it cannot once this namespace has ended.
    users = [process for it in hosts for role, process in it.running.items() if role in ("user", "mount", "snapshot")]
    [process.send_signal(number) for process in users], within(20, lambda: all(process.poll() is not None for process in users))
time.sleep(1), say("ended with", code), os._exit(code)
