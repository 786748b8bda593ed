"""Machines and their faults. Each has a network namespace, a host name, a boot id and an installed program. Each node's disk can lose its cache."""
import json, os, signal, subprocess, threading, time, uuid
from pathlib import Path
from load import now

DIR, BEGAN, losses, lock = Path.cwd(), now(), {}, threading.Lock()


def say(*words):
    print(f"{now() - BEGAN:6.1f} [{now():.1f} {time.strftime('%H:%M:%S')}]", *words, flush=True)


def sh(*words, input=None):
    subprocess.run(list(map(str, words)), input=input, text=True, check=True, stdout=subprocess.DEVNULL)


def within(seconds, condition, step=0.05):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(step)
    return result


def lose(name, matches):
    """Drops packets between machines. The recorder and the operator are on the bridge itself, and still reach them all."""
    with lock:
        if losses.get(name, []) != matches:
            losses[name] = matches
            rules = "".join(f"{match} drop\n" for matches in losses.values() for match in matches)
            sh("nft", "-f", "-", input=f"flush ruleset\ntable bridge cuts {{\nchain forward {{\ntype filter hook forward priority 0;\n{rules}}}\n}}\n")


class Disk:
    def __init__(self, path):
        self.path = path
        path.parent.mkdir(), path.touch(), self.insert()

    def insert(self, image=None):
        words = [DIR.parent / "disk", self.path, *([str(image.stat().st_size), image] if image else [str(1 << 30)])]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        assert self.process.stdout.readline() == "ready\n"
        image and image.unlink(), self("delay 150")

    def replace(self, image=None):
        self.process.stdin.close(), self.process.wait(), sh("umount", "--lazy", self.path), self.insert(image)

    def image(self):
        self(f"dump {self.path.parent}.image")
        return Path(f"{self.path.parent}.image")

    def __call__(self, command):
        print(command, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())


class Machine:
    all = []

    def __init__(self, name, version):
        Machine.all.append(self)
        self.name, self.ip, self.commands, self.running, self.disk = name, f"10.9.0.{10 + len(Machine.all)}", {}, {}, None
        self.home, self.cgroup = DIR / name, Path(os.environ["RECORD_CGROUP"]) / f"{DIR.name}-{name}"
        self.parvol = self.home / "parvol"
        self.home.mkdir(), self.cgroup.mkdir(), self.install(version), self.new_boot_id(), sh("ip", "netns", "add", name)
        sh("ip", "link", "add", f"v{len(Machine.all)}", "master", "hub", "up", "type", "veth", "peer", "eth0", "netns", name)
        sh("ip", "-n", name, "-batch", "-", input=f"addr add {self.ip}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")

    def install(self, version):
        os.link(DIR.parent / version, self.home / "new"), os.rename(self.home / "new", self.parvol), (self.home / "new").unlink(missing_ok=True)

    def new_boot_id(self):
        self.boot_id = self.home / str(uuid.uuid4())
        self.boot_id.write_text(self.boot_id.name + "\n")

    def start(self, role, *words, at_boot=False):
        words = words or self.commands[role]
        self.commands |= {role: words} if at_boot else {}
        script = f'echo $$ > {self.cgroup}/cgroup.procs; hostname {self.name}; mount --make-slave /proc && mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
        with open(DIR / f"{self.name}-{role}.log", "a") as log:
            self.running[role] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{self.name}", "unshare", "--uts", "--mount", "--propagation", "unchanged", "sh", "-c", script, "sh", *map(str, words)],
                stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True, env=os.environ | dict(XDG_STATE_HOME=str(self.home / "state")))
        return self.running[role]

    def stop(self, role, number=signal.SIGKILL):
        if process := self.running.pop(role, None):
            process.send_signal(number), process.send_signal(signal.SIGCONT), process.wait(100)

    def cut(self, sides=("saddr", "daddr"), only=""):
        lose(self.ip, [f"ip {side} {self.ip} {only}" for side in sides])

    def boot(self):
        self.cut(()), [self.start(role) for role in self.commands if role not in self.running]


def power_off(machines, seed):
    """No reset is sent, and the disks lose or tear what was not synced."""
    disks = [it.disk for it in machines if it.disk]
    [disk("hold") for disk in disks], time.sleep(0.01), [it.cut() for it in machines[:len(machines) == 1]]
    victims = [(it, role, process) for it in machines for role, process in list(it.running.items())]
    [process.kill() for _, _, process in victims]
    lost = sum(disk(f"lose {seed}") for disk in disks)
    [it.stop(role) for it, role, _ in victims], [it.new_boot_id() for it in machines], [disk("run") for disk in disks]
    return lost


class Cluster:
    def __init__(self, nodes, etcd, keys, version):
        sh("mount", "-t", "tmpfs", "run", "/run"), sh("mount", "--make-rshared", "/")
        sh("ip", "-batch", "-", input="link set lo up\nlink add hub address 02:00:00:00:00:01 type bridge\naddr add 10.9.0.1/24 dev hub\nlink set hub up\n")
        self.servers, self.hosts = [Machine(f"server{n + 1}", version) for n in range(nodes)], [Machine(f"host{n + 1}", version) for n in range(3)]
        self.managers, self.parvol = self.servers[:3] if etcd else [Machine("control", version)], DIR.parent / version
        line = f'managers = {json.dumps([f"{it.ip}:7100" for it in self.managers])}\n{keys}\n'
        (DIR / "client.toml").write_text(line)
        os.environ["PARVOL_CONFIG"] = str(DIR / "client.toml")
        for it in self.managers:
            client, peer = f"http://{it.ip}:2379", f"http://{it.ip}:2380"
            etcd and it.start("etcd", "etcd", "--name", it.name, "--data-dir", it.home / "etcd", "--listen-client-urls", client, "--advertise-client-urls", client,
                              "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
                              "--initial-cluster", ",".join(f"{m.name}=http://{m.ip}:2380" for m in self.managers), at_boot=True)
            store = f'etcd = {json.dumps([f"http://{m.ip}:2379" for m in self.managers])}' if etcd else 'metadata = "metadata"'
            (it.home / "manager.toml").write_text(f'listen = "{it.ip}:7100"\n{store}\nrepair_wait = "12s"\n')
            it.start("manager", it.parvol, "manager", "run", "--config", it.home / "manager.toml", "--insecure", at_boot=True)
        for id, it in enumerate(self.servers, 1):
            it.id, it.disk = id, Disk(it.home / "data" / "store")
            (it.home / "node.toml").write_text(f'{line}id = {id}\nlisten = "{it.ip}:7200"\ndata = "data"\ncapacity = "200M"\ninitial_size = "200M"\nallow_volatile_store = true\n')
            it.start("node", it.parvol, "node", "run", "--config", it.home / "node.toml", "--insecure", at_boot=True)
        assert within(90, lambda: (self.ask("status") or {}).get("nodes", {}).get("up") == nodes, 0.3), "no cluster"

    def run(self, *words, quiet=False, seconds=100):
        began = now()
        try:
            done = subprocess.run([self.parvol, *map(str, words)], capture_output=True, text=True, timeout=seconds, stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(words, 124, "", "no answer")
        if not quiet:
            say("  parvol", *words, f"-> {done.returncode} in {now() - began:.1f} s", (done.stdout + done.stderr).strip()[-900:] if done.returncode else "")
        return done

    def ok(self, *words, **how):
        return self.run(*words, **how).returncode == 0

    def ask(self, *words):
        try:
            return json.loads(self.run(*words, "--json", quiet=True).stdout)
        except ValueError:
            return None
