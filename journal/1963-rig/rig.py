"""Machines for tests of resumes: each process has its own network namespace and boot id, and one may be a QEMU guest.
Importing this starts the script again in private namespaces, so nothing outlives it. PARVOL names the binary."""
import glob, json, os, random, shutil, signal, socket, struct, subprocess as sp, sys, threading, time, uuid
if "RIG" not in os.environ:
    os.execvpe("unshare", "unshare -nmpf --mount-proc --kill-child".split() + [sys.executable, "-u", *sys.argv], {**os.environ, "RIG": "1"})
PARVOL = os.environ.get("PARVOL", "target/release/parvol")
DEBIAN = os.environ.get("GUEST", "target/debian/guest")
D, MANAGER, OWNER, OTHER, CHUNK, now = "/run/rig", 10, 20, 21, 64 << 20, time.monotonic
def sh(line): sp.run(line, shell=True, check=True, executable="bash")
def within(seconds, condition):
    end = now() + seconds
    while not condition():
        if now() > end: return False
        time.sleep(0.03)
    return True
def mac(n): return f"52:54:00:00:00:{n:02x}"
sh(f"mount -t tmpfs rig /run; mkdir {D}; ip link set lo up; ip link add br0 address {mac(254)} type bridge; ip addr add 10.9.0.254/24 dev br0; ip link set br0 up")
os.environ["PARVOL_CONFIG"] = f"{D}/client.toml"
MANAGERS = 'managers = ["10.9.0.10:7100"]\n'
open(f"{D}/client.toml", "w").write(MANAGERS)
open(f"{D}/manager.toml", "w").write('listen = "10.9.0.10:7100"\nmetadata = "manager.redb"\n')
def host(n):
    open(f"{D}/boot{n}", "w").write(f"{uuid.uuid4()}\n")
    sh(f"ip netns add h{n}; ip link add v{n} type veth peer name eth0 netns h{n} address {mac(n)}; ip link set v{n} master br0 up;"
       f"ip -n h{n} addr add 10.9.0.{n}/24 dev eth0; ip -n h{n} link set eth0 up; ip -n h{n} link set lo up")
def node_file(n, more="", data=None):
    open(f"{D}/node{n}.toml", "w").write(f'id = {n}\nlisten = "10.9.0.{n}:7200"\n{MANAGERS}data = "{data or f"node{n}"}"\nallow_volatile_store = true\n'
        f'capacity = "1G"\ninitial_size = "36M"\nhost = "h{n}"\n{more}')
def spawn(n, *words, log=None):
    out = open(f"{D}/{log or n}.log", "a")
    return sp.Popen(["ip", "netns", "exec", f"h{n}", "sh", "-c", f'mount --bind {D}/boot{n} /proc/sys/kernel/random/boot_id && exec "$@"', "-", PARVOL, *words], stdout=out, stderr=out)
def node(n): return spawn(n, "node", "run", "--config", f"{D}/node{n}.toml", "--insecure")
def manager(): return spawn(MANAGER, "manager", "run", "--config", f"{D}/manager.toml", "--insecure")
def end(p, how=signal.SIGKILL): p.send_signal(how); p.wait()
def run(*words, seconds=20):
    try: return sp.run([PARVOL, *map(str, words)], capture_output=True, text=True, timeout=seconds)
    except sp.TimeoutExpired: return sp.CompletedProcess(words, 124, "", "timed out")
def ask(*words):
    try: return json.loads(run(*words, "--json").stdout)
    except ValueError: return {}
def healthy(seconds): return within(seconds, lambda: ask("status").get("health") == "ok" or time.sleep(0.2))
def up(): return [n["state"] for n in ask("node", "list") if isinstance(n, dict)].count("up")
def attach(n, name, *options):
    path = f"{D}/{uuid.uuid4().hex[:8]}.sock"
    p = spawn(n, "attach", name, "--socket", path, *options); p.address = path
    return p
cuts = []
def cut(a, *others):
    """Silently drops packets, both ways, between host `a` and the others."""
    for b in others: cuts.append((a, b))
    sh(";".join(f"ip netns exec h{a} iptables -A {c} 10.9.0.{b} -j DROP" for b in others for c in ("INPUT -s", "OUTPUT -d")))
def heal(*hosts):
    for a in hosts or {a for a, _ in cuts}: sh(f"ip netns exec h{a} iptables -F")
def keep_logs(name):
    to = f"/tmp/resumes-logs/{name}"; os.makedirs(to, exist_ok=True)
    for f in glob.glob(f"{D}/*.log"): shutil.copy(f, to)
    return to

def copy_into(source, target):
    """Unlike cp it never truncates the target, whose size QEMU may read meanwhile."""
    with open(source, "rb", 0) as a, open(target, "r+b", 0) as b:
        at = 0
        while True:
            try: at = a.seek(at, os.SEEK_DATA)
            except OSError: return
            stop = a.seek(at, os.SEEK_HOLE); b.seek(at)
            while at < stop: at += os.sendfile(b.fileno(), a.fileno(), at, stop - at)

class Guest:
    """Node 1's machine: QEMU's default, with its store on ext4 on a virtual disk."""
    lives = 0
    @staticmethod
    def prepare():
        r = f"{D}/root"; os.makedirs(r)
        open(f"{r}/init", "w").write(f"""#!/bin/busybox sh
/bin/busybox --install -s /bin; export PATH=/bin PARVOL_CONFIG=/client.toml
mount -t devtmpfs dev /dev; mount -t proc proc /proc; mount -t sysfs sys /sys
depmod; modprobe -a virtio_pci virtio_net virtio_blk
ip link set lo up; ip address add 10.9.0.1/24 dev eth0; ip link set eth0 up; mount -t ext4 /dev/vda /mnt
exec </dev/ttyS0 >/dev/ttyS0 2>&1; stty -echo; echo READY
while read -r line; do eval "$line" </dev/null; done
""")
        sh(f"""cd {r}; chmod +x init; mkdir -p bin dev proc sys mnt tmp run etc; cp $(which busybox) bin; strip -o bin/parvol {os.path.abspath(PARVOL)}; cp ../client.toml ../node1.toml .
echo {uuid.uuid4().hex} >etc/machine-id
ldd bin/* 2>/dev/null | grep -o '/[^ ]*\\.so[^ ]*' | sort -u | while read l; do install -D $l .$l; done
find {DEBIAN}/ -regextype egrep -regex '.*/((net_)?failover|virtio(_(blk|net|pci.*|ring))?)\\.ko(\\.xz)?' | while read m; do install -D $m lib/modules/${{m##*/lib/modules/}}; done
find . | busybox cpio -o -H newc >../initrd 2>/dev/null; truncate -s 2G ../disk1; mkfs.ext4 -q -J size=8 -E lazy_itable_init=0 -N 64 ../disk1""")
    def __init__(self, *more):
        Guest.lives += 1; i = self.i = Guest.lives; self.disk = f"{D}/disk{i}"
        sh(f"truncate -s 2G {self.disk}; ip tuntap add tap{i} mode tap; ip link set tap{i} master br0 up")
        self.p = sp.Popen(f"qemu-system-x86_64 -accel tcg -cpu max -m 448 -nodefaults -display none -no-reboot -kernel {glob.glob(DEBIAN + '/boot/vmlinuz*')[0]} -initrd {D}/initrd "
            f"-netdev tap,id=n,ifname=tap{i},script=no,downscript=no -device virtio-net-pci,netdev=n,mac={mac(1)} -drive file={self.disk},format=raw,if=virtio,file.locking=off "
            f"-chardev socket,id=s,path={D}/serial{i},server=on,wait=off -serial chardev:s -qmp unix:{D}/qmp{i},server,wait=off -global migration.announce-rounds=0".split() + ["-append", "panic=-1 no_timer_check console=ttyS0 loglevel=4", *more])
        self.serial, q = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
        assert within(20, lambda: not self.serial.connect_ex(f"{D}/serial{i}")) and within(20, lambda: not q.connect_ex(f"{D}/qmp{i}"))
        self.said = b""; threading.Thread(target=self.listen, daemon=True).start()
        self.qmp = q.makefile("rw"); self.ask("qmp_capabilities")
    def listen(self):
        with open(f"{D}/1.log", "ab", 0) as log:
            while data := self.serial.recv(4096): self.said += data; log.write(data)
    def ask(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.qmp, flush=True)
        while not {"return", "error"} & (answer := json.loads(self.qmp.readline())).keys(): pass
        assert "return" in answer, answer
        return answer["return"]
    def do(self, line): self.serial.sendall(line.encode() + b"\n")
    def image(self, when_stopped):
        """Copies memory and disk into a second QEMU, which stays stopped. This one goes on, after as short a pause as can be."""
        twin = Guest("-S", "-incoming", f"unix:{D}/in{self.i}")
        self.ask("migrate-set-parameters", **{"max-bandwidth": 1 << 34, "downtime-limit": 100}); self.ask("migrate", uri=f"unix:{D}/in{self.i}")
        assert within(30, lambda: self.ask("query-migrate")["status"] == "completed")
        copy = threading.Thread(target=copy_into, args=(self.disk, twin.disk)); copy.start(); when_stopped(); copy.join()
        self.ask("cont")
        return twin
    def give_way_to(self, twin):
        self.ask("stop"); sh(f"ip link set tap{self.i} nomaster")
        with open(f"{D}/1.log", "a") as log: log.write("\n==== RESUMED\n")
        twin.ask("cont")
    def destroy(self): end(self.p); os.unlink(self.disk); sh(f"ip link del tap{self.i}")

class Nbd:
    def __init__(self, address, name, seconds=60):
        s = self.s = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET); s.settimeout(1); s.connect(address); s.settimeout(3)
        self.take(18); s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode()); self.take(10); s.settimeout(seconds)
    def take(self, n):
        data = b""
        while len(data) < n:
            if not (more := self.s.recv(n - len(data))): raise OSError("closed")
            data += more
        return data
    def request(self, kind, at, data=b""):
        self.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, 1, at, 4096) + data)
        if self.take(16)[4:8] != bytes(4): raise OSError("refused")
    def write(self, at, value): self.request(1, at, struct.pack(">Q", value) * 512)
    def read(self, at):
        self.request(0, at); data = self.take(4096)
        return struct.unpack(">Q", data[:8])[0] if data == data[:8] * 512 else -1

class Record:
    """What clients sent and got. Each write has a value of its own, so each block is checked as a register, by zones."""
    def __init__(self, name, chunks=3):
        self.name, self.ops, self.values = name, [], iter(range(1, 1 << 60))
        self.blocks = [[c * CHUNK + 8192 * b for b in range(6)] for c in range(chunks)]
    def one(self, nbd, who, at, write):
        op = dict(who=who, at=at, write=write, value=next(self.values) if write else None, start=now(), end=None); self.ops.append(op)
        if write: nbd.write(at, op["value"])
        else: op["value"] = nbd.read(at)
        op["end"] = now()
    def load(self, who, address, shares, pace=0.02):
        """For each chunk, one client for each share of writes. Gives the function that stops them."""
        stop, open_ = threading.Event(), []
        def client(blocks, share):
            while not stop.is_set():
                try:
                    open_.append(nbd := Nbd(address, self.name))
                    while not stop.is_set(): self.one(nbd, who, random.choice(blocks), random.random() < share); time.sleep(pace)
                except OSError: time.sleep(0.1)
        for blocks in self.blocks:
            for share in shares: threading.Thread(target=client, args=(blocks, share), daemon=True).start()
        return stop.set
    def read_all(self, who, address, seconds=15):
        try:
            nbd = Nbd(address, self.name, seconds)
            for at in sum(self.blocks, []): self.one(nbd, who, at, False)
            return True
        except OSError: return False
    def answered(self, a, b=1e18, write=True): return sum(o["write"] == write and a < o["start"] and (o["end"] or 2e18) < b for o in self.ops)
    def check(self, settled=1e18):
        """`settled`: when the last takeover returned. No write may land later."""
        wrong = []
        for at in sum(self.blocks, []):
            ops = [dict(o) for o in self.ops if o["at"] == at]
            groups = {0: [dict(who="blank", write=True, value=0, start=-2, end=-1)]} | {o["value"]: [o | {"end": o["end"] or max(settled, o["start"])}] for o in ops if o["write"]}
            for o in ops:
                if o["write"] or not o["end"]: continue
                if o["value"] not in groups or o["end"] < groups[o["value"]][0]["start"]: wrong.append(f"block {at}: {o} was never written")
                else: groups[o["value"]].append(o)
            unanswered = {o["value"] for o in ops if o["write"] and not o["end"]}
            zones = [(min(o["end"] for o in g), max(o["start"] for o in g), g) for v, g in groups.items() if len(g) > 1 or v not in unanswered]
            for a, b, g in zones:
                for c, d, h in zones if a < b else []:
                    if g is not h and a < d and c < b:
                        last = max(g, key=lambda o: o["start"])
                        wrong.append(f"chunk {at // CHUNK} block {at}: {last['who']} read {g[0]['value']} at {b:.3f}, after {h[0]['value']} of {h[0]['who']} was answered or seen at {c:.3f}"); break
        return wrong
