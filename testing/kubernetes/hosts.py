"""A real Kubernetes on one machine: the host `control`, and `node1`, `node2` and so on.

Each host has its own network, mount, PID, IPC, UTS and cgroup namespaces, below the caller's cgroups and on the caller's
cores. No route leads out. A host sees the machine's files and sysctls read-only, and has a /dev of its own.
"""
import contextlib
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / "target"
STATE = TARGET / "kubernetes/state"
INSIDE = Path("/run/state")  # where a host sees STATE, and may write to it
API = "10.76.0.1"
# The kubelet would write these. With protectKernelDefaults it only reads them, and it reads stand-ins.
SYSCTLS = {"vm/overcommit_memory": 1, "vm/panic_on_oom": 0, "kernel/panic": 10, "kernel/panic_on_oops": 1,
           "kernel/keys/root_maxkeys": 1000000, "kernel/keys/root_maxbytes": 25000000}
DEVICES = {"null": (1, 3), "zero": (1, 5), "full": (1, 7), "random": (1, 8), "urandom": (1, 9), "tty": (5, 0),
           "kmsg": (1, 3), "fuse": (10, 229), "loop-control": (10, 237)}


def sh(script, **options):
    return subprocess.run(["sh", "-ec", script], check=True, **options)


def wait_for(what, condition, seconds=180, pause=0.2):
    """Gives the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"not within {seconds} s: {what}"
        time.sleep(pause)
    return value


def hierarchies():
    """Each mounted cgroup hierarchy, as its mount point, its options (none for version 2) and the caller's group."""
    own = {frozenset(line.split(":")[1].split(",")) - {""}: line.split(":", 2)[2] for line in read("/proc/self/cgroup").splitlines()}
    for _, point, kind, options, *_ in map(str.split, read("/proc/self/mounts").splitlines()):
        for names, group in own.items():
            if kind == "cgroup2" and not names or kind == "cgroup" and names and names <= set(options.split(",")):
                yield point, ",".join(sorted(names)), Path(point + group)


def read(path):
    try:
        return Path(path).read_text(errors="replace").strip()
    except OSError:
        return ""


def groups(host=""):
    return [Path(line, host) for line in read(STATE / "cgroups").splitlines()]


def members(host):
    return {int(pid) for group in groups(host)[:1] for file in group.rglob("cgroup.procs") for pid in read(file).split()}


def make_group(group):
    group.mkdir(exist_ok=True)
    if (group / "cpuset.cpus").exists() and not (group / "cgroup.controllers").exists():
        (group / "cpuset.mems").write_text(read(group.parent / "cpuset.mems"))
        (group / "cpuset.cpus").write_text(read(STATE / "cores"))


def pid(host):
    number = int(read(STATE / host / "pid") or 0)
    # Version 1 does not promise a whole list of a group's members while they change.
    assert f"/{groups()[0].name}/{host}/" in read(f"/proc/{number}/cgroup"), f"{host} is not running"
    return number


def environment():
    programs = ["sidecars/bin", "conda/kubernetes/bin", "debian/containerd/usr/bin", "debian/containerd/usr/sbin"]
    path = ":".join(str(TARGET / it) for it in programs)
    return {"PATH": f"{path}:/usr/sbin:/usr/bin:/sbin:/bin", "KUBECONFIG": f"{INSIDE}/kubeconfig", "HOME": "/run", "STATE": str(STATE)}


def spawn(host, *command, **options):
    procs = " ".join(f"'{group}/system/cgroup.procs'" for group in groups(host))
    enter = ["sh", "-ec", f'for it in {procs}; do echo 0 > "$it"; done; exec "$@"', "sh", "nsenter", "-t", pid(host), *"-m -n -p -u -i -C".split()]
    return subprocess.Popen(list(map(str, [*enter, *command])), env=environment(), text=True, **options)


def on(host, *command, input="", check=True):
    """Gives what the command printed. If it may fail, that includes its errors."""
    process = spawn(host, *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    output, errors = process.communicate(input)
    assert not (check and process.returncode), f"{command} failed on {host}: {output}{errors}"
    return (output + errors if process.returncode else output).strip()


def start(host):
    """Starts a host's first process, which sets its namespaces up and then waits for `go`."""
    home = STATE / host
    home.mkdir(exist_ok=True)
    for name in ["go", "ready"]:
        (home / name).unlink(missing_ok=True)
    for group in groups(host):
        make_group(group), make_group(group / "system")

    def enter_group():
        for group in groups(host):
            (group / "cgroup.procs").write_text("0")

    with open(home / "init.log", "a") as log:
        parent = subprocess.Popen(["unshare", "-mnpuiC", "--fork", sys.executable, "-B", __file__, host], env=environment(),
                                  stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, preexec_fn=enter_group)
    wait_for(f"{host} starts", (home / "ready").exists, 20)
    for group in groups(host):  # Version 2 allows no process beside groups that have controllers.
        for number in read(group / "cgroup.procs").split():
            with contextlib.suppress(ProcessLookupError):
                (group / "system" / "cgroup.procs").write_text(number)
    (home / "pid").write_text(read(f"/proc/{parent.pid}/task/{parent.pid}/children"))


def init(host):
    mounts, home = list(hierarchies()), INSIDE / host
    (STATE / host / "boot_id").write_text(f"{uuid.uuid4()}\n")
    sh(f"""mount -t tmpfs -o mode=755 tmpfs /run; mkdir {INSIDE}; mount --bind "$STATE" {INSIDE}; cd {home}
           mkdir -p lib log sysctl; [ -e machine-id ] || echo {secrets.token_hex(16)} > machine-id
           hostname {host}; ip link set lo up; mount -t proc proc /proc
           umount -l /sys; mount -t sysfs -o ro sysfs /sys; mount -t tmpfs -o mode=755 tmpfs /sys/fs/cgroup
           mount --bind ../cores /sys/devices/system/cpu/online  # The kubelet asks for all that this lists.
           mount --bind lib /var/lib; mount --bind log /var/log; mount -t tmpfs tmpfs /tmp; mount -o remount,bind,ro /
           [ ! -e /etc/machine-id ] || mount --bind machine-id /etc/machine-id
           mkdir /run/net; mount --bind /proc/sys/net /run/net; mount --bind -o ro /proc/sys /proc/sys
           mount --move /run/net /proc/sys/net; mount --bind boot_id /proc/sys/kernel/random/boot_id; cp boot_id /run
           umount -l /dev; mount -t tmpfs -o mode=755 tmpfs /dev; mkdir /dev/pts /dev/shm
           mount -t devpts -o newinstance,ptmxmode=666 devpts /dev/pts; ln -s pts/ptmx /dev/ptmx; ln -s /proc/self/fd /dev/fd""")
    os.chdir(home), os.umask(0)
    for name, numbers in DEVICES.items():
        os.mknod(f"/dev/{name}", 0o20666, os.makedev(*numbers))
    for number in range(256):
        os.mknod(f"/dev/loop{number}", 0o60600, os.makedev(7, number))
    os.umask(0o22)
    for name, value in SYSCTLS.items():
        sh(f"echo {value} > sysctl/{Path(name).name}; mount --bind sysctl/{Path(name).name} /proc/sys/{name}")
    for point, options, _ in mounts:
        sh(f"mkdir -p {point}; mount -t {f'cgroup -o {options}' if options else 'cgroup2'} cgroup {point}")
    sh("mount --make-rshared /; echo 1 > /proc/sys/net/ipv4/ip_forward; touch ready")
    wait_for("the network is ready", Path("go").exists)
    commands, running = control_plane() if host == "control" else node_programs(host), {}
    while True:  # As an init system does: start what is missing, and reap orphans.
        for command in set(commands) - set(running.values()):
            words = command.split()
            log = [(os.POSIX_SPAWN_OPEN, 1, f"{words[0]}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), (os.POSIX_SPAWN_DUP2, 1, 2)]
            running[os.posix_spawnp(words[0], words, os.environ, file_actions=log)] = command
        if running.pop(os.wait()[0], None):
            time.sleep(0.5)


def control_plane():
    client = f"--kubeconfig={INSIDE}/kubeconfig --leader-elect=false --secure-port=0"
    return [
        "etcd --data-dir=/var/lib/etcd --listen-client-urls=http://127.0.0.1:2379 --advertise-client-urls=http://127.0.0.1:2379"
        " --listen-peer-urls=http://127.0.0.1:2380",
        f"kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address={API} --advertise-address={API} --allow-privileged"
        " --tls-cert-file=../cert.pem --tls-private-key-file=../key.pem --token-auth-file=../tokens --authorization-mode=RBAC"
        " --service-account-key-file=../cert.pem --service-account-signing-key-file=../key.pem --service-account-issuer=parvol-kubernetes"
        " --service-cluster-ip-range=10.79.0.0/24 --kubelet-preferred-address-types=InternalIP",
        f"kube-controller-manager {client} --service-account-private-key-file=../key.pem --root-ca-file=../ca.pem"
        " --flex-volume-plugin-dir=/run/flex",
        f"kube-scheduler {client}",
    ]


def node_programs(host):
    number, kubeconfig = int(host[4:]), f"--kubeconfig={INSIDE}/kubeconfig"
    Path("cni").mkdir(exist_ok=True)
    Path("cni/pods.conflist").write_text(json.dumps({"cniVersion": "1.0.0", "name": "pods", "plugins": [{
        "type": "bridge", "bridge": "cni0", "isDefaultGateway": True,
        "ipam": {"type": "host-local", "subnet": f"10.78.{number}.0/24", "dataDir": "/run/cni-addresses"}}]}))
    Path("containerd.toml").write_text(f"""version = 2
        [plugins."io.containerd.internal.v1.opt"]
        path = "/run/opt"
        [plugins."io.containerd.grpc.v1.cri"]
        sandbox_image = "localhost/pause:latest"
        restrict_oom_score_adj = true  # for a root without CAP_SYS_RESOURCE
        disable_apparmor = true
        cni = {{ bin_dir = "{TARGET}/debian/containerd/usr/lib/cni", conf_dir = "{Path.cwd()}/cni" }}
        """)
    Path("kubelet.json").write_text(json.dumps({
        "apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration", "address": f"10.76.0.{10 + number}",
        "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}}, "authorization": {"mode": "AlwaysAllow"},
        "readOnlyPort": 0, "healthzPort": 0, "protectKernelDefaults": True, "oomScoreAdj": 0, "failSwapOn": False,
        "cgroupDriver": "cgroupfs", "makeIPTablesUtilChains": False, "resolvConf": "", "volumePluginDir": "/run/flex",
        "imageGCHighThresholdPercent": 100, "evictionHard": {"memory.available": "0%"}, "maxOpenFiles": 16384}))
    return [
        "containerd --config=containerd.toml",
        f"kubelet --config=kubelet.json {kubeconfig} --node-ip=10.76.0.{10 + number}",
        f"kube-proxy {kubeconfig} --proxy-mode=nftables --cluster-cidr=10.78.0.0/16 --conntrack-max-per-core=0 --oom-score-adj=0",
    ]


def network(host, script):
    subprocess.run(["nsenter", "-t", str(pid(host)), "-n", "sh", "-ec", script], check=True)


def boot(host):
    number = int(host[4:])
    start(host)
    network("control", f"""ip link add {host} type veth peer name eth0 address 02:00:00:00:00:{number:02x} netns {pid(host)}
                           ip link set {host} master lan up; ip route replace 10.78.{number}.0/24 via 10.76.0.{10 + number}""")
    network(host, f"ip addr add 10.76.0.{10 + number}/24 dev eth0; ip link set eth0 up; ip route add 10.78.0.0/15 via {API}")
    (STATE / host / "go").touch()


def succeeds(host, *command):
    return spawn(host, *command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).wait() == 0


def nodes():
    return sorted(it.name for it in STATE.glob("node*") if members(it.name))


def up(count):
    STATE.mkdir(mode=0o700, parents=True)
    name = "parvol-kubernetes-" + secrets.token_hex(4)
    (STATE / "cgroups").write_text("\n".join(str(group / name) for _, _, group in hierarchies()))
    (STATE / "cores").write_text(re.search(r"Cpus_allowed_list:\s*(\S+)", read("/proc/self/status"))[1] + "\n")
    for group in groups():
        make_group(group)
    token = secrets.token_hex(16)
    (STATE / "tokens").write_text(f"{token},admin,admin,system:masters\n")
    sh(f"""openssl req -x509 -newkey rsa:2048 -nodes -keyout ca-key.pem -out ca.pem -subj /CN=authority
           openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=api -CA ca.pem -CAkey ca-key.pem \
               -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{API},IP:10.79.0.1""",
       cwd=STATE, capture_output=True)
    (STATE / "kubeconfig").write_text(json.dumps({
        "apiVersion": "v1", "kind": "Config", "current-context": "it", "users": [{"name": "it", "user": {"token": token}}],
        "clusters": [{"name": "it", "cluster": {"server": f"https://{API}:6443", "certificate-authority": "ca.pem"}}],
        "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}]}))
    start("control")
    network("control", f"ip link add lan address 02:00:00:00:01:00 type bridge; ip addr add {API}/24 dev lan; ip link set lan up")
    (STATE / "control" / "go").touch()
    wait_for("the API server answers", lambda: succeeds("control", "kubectl", "get", "--raw=/readyz"))
    hosts = [f"node{number + 1}" for number in range(count)]
    for host in hosts:
        boot(host)
    for host in hosts:
        wait_for(f"containerd answers on {host}", lambda: succeeds(host, "ctr", "version"))
    add_image("pause")
    wait_for("the nodes are ready", lambda: succeeds("control", "kubectl", "wait", "--for=condition=Ready", *(f"node/{it}" for it in hosts)))
    wait_for("there is a service account", lambda: succeeds("control", "kubectl", "get", "serviceaccount", "default"))


def load_image(archive, hosts=None):
    for host in hosts or nodes():
        on(host, "ctr", "-n", "k8s.io", "images", "import", archive)


def add_image(name, *files, hosts=None):
    subprocess.run([ROOT / "scripts/container-image", f"localhost/{name}:latest", STATE / "image.tar", *files], check=True)
    load_image(STATE / "image.tar", hosts)


def processes(host, pattern):
    """The ids, as this machine knows them, of the host's processes whose command lines match."""
    return [it for it in members(host) if re.search(pattern, read(f"/proc/{it}/cmdline").replace("\0", " "))]


def loop_devices(host):
    """Those that are mounted for the host's pods, or are the output of a mount's guard, each with its sequence number."""
    names = set()
    for number in members(host):
        names |= set(re.findall(r" /var/lib/kubelet/.* /dev/(loop\d+) ", read(f"/proc/{number}/mountinfo")))
        with contextlib.suppress(OSError):
            names |= set(re.findall(r"^/dev/(loop\d+)$", os.readlink(f"/proc/{number}/fd/1")))
    return {name: read(f"/sys/block/{name}/diskseq") for name in names}


def remove_groups(host):
    for group in groups(host):
        for folder, _, _ in os.walk(group, topdown=False):
            os.rmdir(folder)


def crash(host):
    """Cuts its power. It can `boot` again with its /var/lib."""
    if members(host):
        loops = loop_devices(host)
        if host != "control" and members("control"):
            network("control", f"ip link delete {host} || true")  # First, so that its peers hear nothing.
        for number in [pid(host)] if read(STATE / host / "pid") else members(host):
            os.kill(number, signal.SIGKILL)
        for number in members(host):  # nsenter stops when its child does, and must go on to reap that.
            with contextlib.suppress(ProcessLookupError):
                os.kill(number, signal.SIGCONT)
        wait_for(f"{host} has ended", lambda: not members(host))
        for name, sequence in loops.items():  # A real power cut would reset them.
            if read(f"/sys/block/{name}/diskseq") == sequence and read(f"/sys/block/{name}/loop/backing_file"):
                sh(f"echo 'write back' > /sys/block/{name}/queue/write_cache; losetup -d /dev/{name}")
    (STATE / host / "pid").unlink(missing_ok=True)
    remove_groups(host)


def down():
    for host in [*sorted(it.name for it in STATE.glob("node*")), "control"]:
        crash(host)
    remove_groups("")
    shutil.rmtree(STATE, ignore_errors=True)


if __name__ == "__main__":
    init(sys.argv[1])
