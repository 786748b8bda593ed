#!/usr/bin/python3
"""Does a volume of 200 chunks come back by itself after an ordinary pair of faults, and when?

    PARVOL=target/release/parvol case.py CASE apart|etcd|shared [--never-restored]      # as root; without CASE, lists the cases

Prints a line of JSON. The time runs from the moment at which two servers, a manager and a gateway run and reach each other, until every chunk
has answered a write. After 45 s it runs the command that `status` gives. At the end it reads back every acknowledged write.
"""
import itertools, json, os, random, re, struct, sys, threading, time
from signal import SIGCONT, SIGSTOP, SIGTERM

from kit import GIB, Cluster, Machine, Nbd, answered, need, within

PATIENCE, CHUNKS, sleep = 45, 200, time.sleep


class Trial:
    def __init__(self, layout):
        word = "never_restored = true" if "--never-restored" in sys.argv else ""
        self.cluster = Cluster(layout=layout, node=f'initial_size = "16M"\n{word}')
        self.a, self.b, self.c = random.sample(self.cluster.servers, 3)
        self.host, self.spare, self.writes, self.client = Machine("host"), Machine("spare"), [], None
        self.places = itertools.count()
        self.cluster.run("volume", "create", "db", "--size", "2000G")
        self.attach(self.host), self.serve(90), self.cluster.healthy()
        threading.Thread(target=self.load, daemon=True).start(), sleep(4)

    def attach(self, machine, *options):
        self.client, self.socket, self.owner = None, self.cluster.attach(machine, "db", *options), machine

    def write(self, client, chunk):
        offset = chunk * 10 * GIB + next(self.places) * 4096
        self.writes.append(request := client.write(offset, struct.pack("Q", offset + 1) * 512))
        return request

    def load(self):
        while not sleep(0.03):
            try:
                (client := self.client) and len(client.pending) < 64 and self.write(client, random.randrange(CHUNKS))
            except OSError:
                pass

    def serve(self, seconds):
        end = time.monotonic() + seconds
        if not within(seconds, self.socket.exists):
            return False
        client = self.client = self.client or Nbd(self.socket)
        requests = [self.write(client, chunk) for chunk in range(CHUNKS)]
        return within(end - time.monotonic(), lambda: answered(requests)) and not any(it["error"] for it in requests)

    def lose(self, server):
        """The first fault, which the cluster has got over when the second comes."""
        server.power_off()
        assert self.serve(30), "one fault stalled the volume"
        sleep(12)

    def everything(self):
        return {*self.cluster.servers, *self.cluster.managers}

    def change_manager(self):
        for machine in [m for m in self.cluster.managers if "manager" in m.running]:
            machine.signal(SIGTERM, "manager"), machine.start("manager"), sleep(2)

    # ---- The cases. Server a is the one that stays away.

    def one_server_dies(self):
        self.a.power_off()

    def power_cut_all_return(self, missing=None):
        [m.power_off() for m in self.everything() | {self.host}], sleep(5)
        [m.boot("gateway") for m in self.everything() | {self.host} if m is not missing], self.attach(self.host, "--resume")

    def power_cut_one_missing(self):
        self.power_cut_all_return(self.a)

    def power_cut_of_servers_one_missing(self):
        [m.power_off() for m in self.cluster.servers], sleep(10), self.b.boot(), self.c.boot()

    def clean_shutdown_one_missing(self):
        self.host.signal(SIGTERM), [m.signal(SIGTERM, "node") for m in self.cluster.servers]
        [m.power_off() for m in self.everything()], sleep(2), [m.boot() for m in self.everything() - {self.a}], self.attach(self.host)

    def two_reboot(self):
        self.a.power_off(), self.b.power_off(), sleep(10), self.a.boot(), self.b.boot()

    def two_die_one_returns(self):
        self.a.power_off(), self.b.power_off(), sleep(10), self.b.boot()

    def down_and_node_restarts(self):
        self.lose(self.a), self.b.signal(SIGTERM, "node"), self.b.start("node")

    def down_and_reboot(self):
        self.lose(self.a), self.b.power_off(), sleep(30), self.b.boot()

    def down_and_pause(self):
        self.lose(self.a), self.b.signal(SIGSTOP), sleep(4), self.b.signal(SIGCONT)

    def down_and_cut(self):
        self.lose(self.a), self.b.cut(), sleep(10), self.b.cut(False)

    def down_and_switch_reboots(self):
        machines = self.everything() - {self.a} | {self.host}
        self.lose(self.a), [m.cut() for m in machines], sleep(30), [m.cut(False) for m in machines]

    def down_and_manager_changes(self):
        self.lose(self.a), self.change_manager()

    def down_manager_changes_then_restart(self):
        self.lose(self.a), self.change_manager(), sleep(10), self.b.signal(SIGTERM, "node"), self.b.start("node")

    def down_and_restart_manager_changes_meanwhile(self):
        self.lose(self.a), self.b.signal(SIGTERM, "node"), self.change_manager(), sleep(3), self.b.start("node")

    def down_and_host_dies(self):
        self.lose(self.a), self.host.power_off(), self.attach(self.spare, "--force")

    def down_and_restart_while_detached(self):
        self.lose(self.a), self.host.signal(SIGTERM), self.b.signal(SIGTERM, "node"), self.b.start("node"), self.attach(self.host)

    def move_in_with(self, server):
        self.host.signal(SIGTERM), self.attach(server), self.serve(60), sleep(4)

    def host_dies_with_node_takeover(self):
        self.move_in_with(self.a), self.a.power_off(), self.attach(self.spare, "--force")

    def host_reboots_with_node(self):
        self.move_in_with(self.a), self.a.power_off(), sleep(10), self.a.boot("gateway"), self.attach(self.a, "--resume")

    def down_and_host_reboots_with_node(self):
        self.move_in_with(self.b), self.lose(self.a), self.b.power_off(), sleep(10), self.b.boot("gateway"), self.attach(self.b, "--resume")

    def down_and_host_pauses_with_node(self):
        self.move_in_with(self.b), self.lose(self.a), self.b.signal(SIGSTOP), sleep(6), self.b.signal(SIGCONT)

    def reboots_in_turn_too_fast(self):
        self.b.power_off(), sleep(10), self.b.boot(), self.a.power_off()

    def down_and_host_cut_then_restart(self):
        self.lose(self.a), self.host.cut(), sleep(3), self.b.signal(SIGTERM, "node"), self.b.start("node"), sleep(7), self.host.cut(False)


cases = list(vars(Trial))[list(vars(Trial)).index("one_server_dies"):]
if len(sys.argv) < 2:
    sys.exit(print(*[it for it in cases if it[0] != "_" and it != "move_in_with"], sep="\n"))
case, layout = sys.argv[1:3]
trial = Trial(layout)
getattr(trial, case)()
began, result = time.monotonic(), dict(case=case, layout=layout)
if trial.serve(PATIENCE):
    result["by_itself"] = round(time.monotonic() - began, 1)
else:
    result["status"] = trial.cluster.problems()
    advice, began = re.search(r"`parvol (node trust [^`]*)`", result["status"]), time.monotonic()
    result["advice"] = advice and trial.cluster.run(*advice[1].split(), check=False).returncode == 0 and advice[1]
    result["after_advice"] = round(time.monotonic() - began, 1) if trial.serve(30) else None
if result.get("by_itself") is not None or result.get("after_advice") is not None:
    client, trial.client = trial.client, None
    acknowledged = [it["offset"] for it in list(trial.writes) if it.get("error") == 0]
    reads = [(client.read(offset, 4096), within(30, lambda: len(client.pending) < 256, 0.001))[0] for offset in acknowledged]
    need("reads", 60, lambda: answered(reads))
    result.update(checked=len(reads), wrong=sum(it["data"] != struct.pack("Q", it["offset"] + 1) * 512 for it in reads))
print(json.dumps(result), flush=True)
os._exit(0)
