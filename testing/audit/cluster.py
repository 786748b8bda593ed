"""A trial's processes, each in a network namespace of its own. It knows parvol only by its command line.

It must run in the first process of new PID, network and mount namespaces, which end with it.
"""

import asyncio
import json
import signal
import subprocess
import uuid
from pathlib import Path
from typing import NamedTuple

from disk import Disk
from local import drop, shell

MANAGER, GATEWAYS, BYSTANDER, CLIENT = 20, (30, 31), 32, 254  # A node's host has its number.
NODE_PORT, MANAGER_PORT, GATEWAY_PORT = 7200, 7100, 11000
VOLUME = "audit"
FIRST, TODAY, NEXT = "0.1.0", "today", "next"


def ip(host):
    return f"192.0.2.{host}"


def toml(settings):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


class Plan(NamedTuple):
    nodes: int = 3
    chunks: int = 8
    capacity_mib: int = 256
    repair_wait: str = "10m"
    tls: bool = False
    etcd: bool = False  # With two managers. Otherwise there is one, with a file.
    tcp: bool = True  # Whether NBD is served on a port, and not on a Unix socket.
    longest: bool = False  # Whether the load includes writes of up to 32 MiB.
    loses_cache: bool = False  # Whether the drives can lose power.
    disks_per_server: int = 1  # A server has the host and the control group of its first node.
    file_system: str | None = None  # The load goes through a mount of this, and not over NBD.
    version: str = TODAY  # Of the program that the cluster starts with.


class Process:
    view = None  # What a gateway's requests are recorded as, unless it is an owner.
    export = ""  # What a gateway's clients ask for.

    def __init__(self, name, host, logs, *command):
        self.name, self.host, self.may_end, self.log = name, host, False, logs / f"{name}.log"
        with open(self.log, "a") as log:
            words = map(str, ("nsenter", f"--net=/run/netns/m{host}", *command))
            # In a session of its own, it also has a share of its own of a busy machine's processors.
            how = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            self.child = subprocess.Popen(words, **how)

    def running(self):
        return self.child.poll() is None

    def send(self, number):
        self.may_end |= number in (signal.SIGKILL, signal.SIGTERM)
        self.child.send_signal(number)

    async def stop(self, number=signal.SIGKILL):
        self.send(number)
        while self.running():
            await asyncio.sleep(0.01)


class Cluster:
    def __init__(self, plan, binary, versions, logs, cgroup_prefix, machines):
        self.plan, self.binary, self.logs = plan, Path("parvol").absolute(), logs
        self.programs = {TODAY: binary} | {name: f"{versions}/parvol-{name}" for name in (FIRST, NEXT)}
        self.install(plan.version)
        self.ids = list(range(1, plan.nodes + 1))
        self.processes, self.nodes, self.managers, self.etcd = [], {}, [], None
        self.addresses = [f"{ip(MANAGER)}:{MANAGER_PORT + n}" for n in range(2 if plan.etcd else 1)]
        self.insecure = [] if plan.tls else ["--insecure"]
        self.settings = {node: {} for node in self.ids}
        shell("ip link set lo up; ip link add hub address 02:00:00:00:00:01 up type bridge")
        shell(f"ip addr add {ip(CLIENT)}/24 dev hub; ip netns attach m{CLIENT} 1")
        self.hosts = [*self.ids, MANAGER, *GATEWAYS, BYSTANDER]
        for m in self.hosts:
            shell(
                f"ip netns add m{m}; ip link add v{m} up master hub type veth peer name eth0 netns m{m};"
                f"ip -n m{m} addr add {ip(m)}/24 dev eth0; ip -n m{m} link set eth0 up; ip -n m{m} link set lo up"
            )
        self.machines = machines
        if machines == "vm":
            shell("mount --make-rshared /")  # A node's own mount namespace must follow the disks' unmounts.
        size = plan.capacity_mib * 5 // 4 + 64
        self.disks = {node: Disk(node, size, cgroup_prefix, plan.loses_cache) for node in self.ids}
        self.cut_off = set()

    def install(self, version):
        """For every process that starts from now on."""
        self.version = version
        assert Path(self.programs[version]).exists(), f"run `make other-versions` to build {self.programs[version]}"
        shell(f"ln -s '{self.programs[version]}' parvol.new; mv parvol.new parvol")

    def configure(self, name, credential, **settings):
        settings |= dict(credential=f"{credential}-tls") if self.plan.tls else {}
        Path(f"{name}.toml").write_text(toml(settings))
        return f"{name}.toml"

    def spawn(self, name, host, *command):
        self.processes.append(Process(name, host, self.logs, *command))
        return self.processes[-1]

    async def command(self, *words, config="admin.toml", seconds=60, host=None):
        """Returns whether it succeeded, its output, and its output with its errors."""
        there = ["nsenter", f"--net=/run/netns/m{host}"] if host else []
        words = [*there, self.binary, *map(str, words), *(["--config", config] if config else [])]
        how = dict(stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=seconds)
        try:
            done = await asyncio.to_thread(subprocess.run, words, **how)
        except subprocess.TimeoutExpired:
            return False, "", f"no answer within {seconds} s"
        return done.returncode == 0, done.stdout, done.stdout + done.stderr

    async def ask(self, *words):
        """The command's JSON, or None."""
        try:
            return json.loads((await self.command(*words, "--json", seconds=20))[1])
        except ValueError:
            return None

    async def issue(self, name, *role):
        config = "admin.toml" if role[0] == "client" else None
        worked, _, said = await self.command("tls", "issue", *role, "--authority=ca", f"--out={name}-tls", config=config)
        assert worked, said

    async def issue_to_servers(self):
        await self.issue("admin", "admin")
        await self.issue("manager", "manager")
        for node in self.ids:
            await self.issue(f"node-{node}", "node", node)

    async def issue_to_clients(self):
        await self.issue("gateway", "client", VOLUME, *(f"--host={ip(host)}" for host in (*GATEWAYS, BYSTANDER)))
        await self.issue("client", "client", VOLUME)

    async def start(self):
        if self.plan.tls:
            await self.command("tls", "init", "ca", config=None)
            await self.issue_to_servers()
        self.configure("admin", "admin", managers=self.addresses)
        self.configure("gateway", "gateway", managers=self.addresses)
        self.start_control()
        for node in self.ids[:: self.plan.disks_per_server]:
            self.start_node(node)

    def start_etcd(self):
        url = "http://127.0.0.1:2379"
        urls = "--listen-client-urls", url, "--advertise-client-urls", url
        self.etcd = self.spawn("etcd", MANAGER, "etcd", "--data-dir", "etcd", *urls)

    def start_manager(self, n):
        store = dict(etcd=["http://127.0.0.1:2379"]) if self.plan.etcd else dict(metadata="metadata")
        name, settings = f"manager-{n}", dict(listen=self.addresses[n], repair_wait=self.plan.repair_wait, **store)
        config = self.configure(name, "manager", **settings)
        return self.spawn(name, MANAGER, self.binary, "manager", "run", "--config", config, *self.insecure)

    def start_control(self):
        if self.plan.etcd and not (self.etcd and self.etcd.running()):
            self.start_etcd()
        self.managers = [self.start_manager(n) for n in range(len(self.addresses))]

    async def kill_control(self, etcd_too=True):
        for process in self.managers + ([self.etcd] if self.etcd and etcd_too else []):
            await process.stop()

    def disks_of(self, server):
        return list(range(server, server + self.plan.disks_per_server))

    def start_node(self, node, **changes):
        self.settings[node] |= changes
        name, disk = f"node-{node}", self.disks[node]
        settings, *further = [
            dict(id=id, listen=f"{ip(node)}:{NODE_PORT + id - node}", data=str(self.disks[id].data)) for id in self.disks_of(node)
        ]
        settings |= dict(managers=self.addresses, capacity=f"{self.plan.capacity_mib}M", host=f"host-{node}")
        settings |= {} if self.version == FIRST else dict(allow_volatile_store=True)
        config = self.configure(name, name, **settings | self.settings[node])
        with open(config, "a") as file:
            file.writelines(f"[[disk]]\n{toml(table)}" for table in further)
        limited = "sh", "-c", f'echo $$ > {disk.cgroup}/cgroup.procs; exec "$@"', "sh"
        command = self.binary, "node", "run", "--config", config, *self.insecure
        self.nodes[node] = self.spawn(name, node, *limited, *self.on_machine(node), *command)

    def on_machine(self, host):
        """What goes before a node's command. Nodes that share a boot id wait for no witnesses."""
        if self.machines == "one":
            return ()
        Path(f"boot-{host}").write_text(f"{uuid.UUID(int=host)}\n")
        script = f'mount --bind boot-{host} /proc/sys/kernel/random/boot_id && exec "$@"'
        return "unshare", "--mount", "--propagation=slave", "sh", "-c", script, "sh"

    def start_gateway(self, owner, *flags):
        flags = () if self.version == FIRST else flags  # It has no --shared, and lets every connection write.
        return self.start_attachment(f"gateway-{owner}", GATEWAYS[owner % 2], VOLUME, "--force", *flags, owner=owner)

    def start_attachment(self, name, host, *words, owner=0, view=None):
        port = GATEWAY_PORT + len(self.processes)
        address = (ip(host), port) if self.plan.tcp else f"{port}.sock"
        where = ("--listen", "%s:%d" % address) if self.plan.tcp else ("--socket", address)
        command = self.binary, "attach", *words, "--config", "gateway.toml", *where, *self.insecure
        gateway = self.spawn(name, host, *command)
        gateway.owner, gateway.address, gateway.view = owner, address, view
        return gateway

    async def lose(self, rules):
        """For each host, what it drops of the packets that arrive, in the words of nft. It replaces the last loss."""
        for host in self.cut_off | set(rules):
            await asyncio.to_thread(drop, host, rules.get(host, []))
        self.cut_off = set(rules)

    def sent_by(self, host, match="", to=None):
        return {other: [f"ip saddr {ip(host)} {match}"] for other in to or self.hosts if other != host}

    def sent_to(self, host, match=""):
        return {host: [f"ip saddr != {ip(CLIENT)} {match}"]}

    def lose_here(self, matches):
        """Of the packets that reach the clients."""
        drop(CLIENT, matches)
