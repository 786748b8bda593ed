#!/usr/bin/env python3
"""Resumes a real guest (node 1, perhaps with the gateway) from an image of its memory and disk, under a recorded load.
Usage: guests.py SEED SECONDS [KEY=VALUE...] [--control]   Keys fix a choice of `trial`. PEER_TIMEOUT sets the nodes' (default: theirs).
leads=1 skips the trials in which the guest leads nothing.
--control copies the guest but never resumes it. excused=1 runs what C8 says nothing can cover, to show that the checker sees a loss."""
from rig import *
seed, deadline = int(sys.argv[1]), now() + float(sys.argv[2]); fixed = dict(a.split("=") for a in sys.argv[3:] if "=" in a)
dice = random.Random(seed); timeout = os.environ.get("PEER_TIMEOUT")
more = f'peer_timeout = "{timeout}"\ndisk_timeout = "5s"\n' if timeout else ""
for n in (2, 3, MANAGER, OWNER, OTHER): host(n)
node_file(1, more, "/mnt/store"); node_file(2, more); node_file(3, more)
Guest.prepare(); boss = manager(); nodes = {n: node(n) for n in (2, 3)}; guest = Guest()
START = "parvol node run --config /node1.toml --insecure & N=$!"
assert within(90, lambda: b"READY" in guest.said); guest.do(START)
if not within(40, lambda: up() == 3): print(keep_logs(f"setup{seed}")); sys.exit(2)
print("modes", [n.get("waiver") for n in ask("node", "list")], flush=True)

def trial(t):
    global guest
    c = {k: fixed.get(k, dice.choice(v)) for k, v in dict(gateway=["host", "host", "guest"], life=["0.15", "0.3", "0.6", "2"], behind=["cut", "cut", "paused", "no"],
        knower=["well", "paused", "cut", "cut-from-guest", "killed"], owner=["stays", "stays", "replaced-before", "replaced-after", "released", "killed"], manager=["well", "cut-from-guest"]).items()}
    if c["gateway"] == "guest" and c["owner"] in ("released", "killed"): c["owner"] = "stays"
    forgets = c["gateway"] == "guest" or c["owner"] == "killed"
    if forgets and "excused" not in fixed and c["knower"] != "well": c["knower"] = "paused"   # slow, but not lost
    S, K = dice.sample([2, 3], 2); name = f"v{t}"; r = Record(name); stops, gateways = [], []
    assert run("volume", "create", name, "--size", "192M", "--chunk-size", "64M").returncode == 0
    def owner(who, n, *options):
        gateways.append(g := attach(n, name, "--shared", *options)); stops.append(r.load(who, g.address, [0.8, 0])); return g
    if c["gateway"] == "guest":
        address = ("10.9.0.1", 9000 + t); guest.do(f"parvol attach {name} --listen 10.9.0.1:{9000 + t} --insecure --shared & G=$!"); stops.append(r.load("owner", address, [0.8, 0], 0.06))
    else: first = owner("owner", OWNER)
    assert within(30, lambda: r.answered(0) > 20)
    gateways.append(reader := attach(OTHER, name, "--read-only")); stops.append(r.load("reader", reader.address, [0]))
    for attempt in range(5):     # until the guest leads a chunk
        healthy(10); leaders = [k["leader"] for k in ask("volume", "show", name)["chunks"]]
        if 1 in leaders or attempt == 4: break
        busiest = max((2, 3), key=leaders.count); end(nodes[busiest]); time.sleep(0.7); nodes[busiest] = node(busiest); time.sleep(1.5)
    if "leads" in fixed and 1 not in leaders:
        for stop in stops: stop()
        for g in gateways: end(g)
        guest.do("kill -9 $G"); run("volume", "delete", name, "--yes", "--force"); return None, True
    def stopped():
        if c["behind"] == "cut": cut(S, 1)
        if c["behind"] == "paused": nodes[S].send_signal(signal.SIGSTOP)
        if c["manager"] != "well": cut(MANAGER, 1)
    twin = guest.image(stopped); imaged = now()
    if c["owner"] == "replaced-before": owner("successor", OTHER, "--force")
    time.sleep(float(c["life"]))
    if c["owner"] == "released": first.terminate(); within(0.5, lambda: first.poll() is not None)
    guest.ask("stop")
    if c["owner"] == "killed": end(first)
    if c["owner"] == "unheard": cut(OWNER, MANAGER)     # only by name: it lives and reaches the nodes, but no manager
    if c["knower"] == "paused": nodes[K].send_signal(signal.SIGSTOP)
    if c["knower"] == "cut": cut(K, 1, S, MANAGER, OWNER, OTHER)
    if c["knower"] == "cut-from-guest": cut(K, 1)
    if c["knower"] == "killed": end(nodes[K])
    heal(S); nodes[S].send_signal(signal.SIGCONT)
    if "--control" in sys.argv: guest.ask("cont")
    else: guest.give_way_to(twin); guest, twin = twin, guest
    resumed = now()
    if c["gateway"] == "guest": stops.append(r.load("resumed owner", address, dice.choice([[0], [0.8, 0]]), 0.06))
    if c["owner"] == "unheard": time.sleep(2)
    if c["owner"] in ("replaced-after", "released", "killed", "unheard"): owner("successor", OTHER, "--force")
    gateways.append(late := attach(OTHER, name, "--read-only")); stops.append(r.load("new reader", late.address, [0]))
    time.sleep(2.5 if forgets and "excused" not in fixed else 6.5); healed = now()
    heal()
    if c["knower"] == "killed": nodes[K] = node(K)
    nodes[K].send_signal(signal.SIGCONT); twin.destroy(); time.sleep(1.5)
    well = healthy(20)
    for stop in stops: stop()
    time.sleep(0.2); last = attach(OWNER, name, "--force"); gateways.append(last)
    served = within(15, lambda: os.path.exists(last.address)); settled = now()
    served = served and r.read_all("last owner", last.address); well = healthy(10)
    verify = run("volume", "verify", name); wrong = r.check(settled)
    print(f"{'WRONG' if wrong else 'held' if served and well and not verify.returncode else 'STUCK'} {seed}/{t} {c} behind={S} leaders={leaders} ops={len(r.ops)} forgotten={r.answered(imaged, resumed)}"
        f" after={r.answered(resumed, healed)}w/{r.answered(resumed, healed, False)}r imaged={imaged:.2f} resumed={resumed:.2f} served={served} ok={well} verify={verify.returncode}", *wrong[:4], sep="\n  ", flush=True)
    if wrong or not served or not well or verify.returncode:
        json.dump(r.ops, open(f"{D}/record.log", "w")); print(run("status").stdout, verify.stdout, verify.stderr, keep_logs(f"{seed}-{t}"), flush=True)
    for g in gateways: end(g)
    guest.do("kill -9 $G"); run("volume", "delete", name, "--yes", "--force")
    return bool(wrong), served and well
t = bad = done = 0
try:
    while now() < deadline:
        t += 1; wrong, fit = trial(t); bad += bool(wrong); done += wrong is not None
        if not fit: break
except AssertionError: import traceback; traceback.print_exc(); print(run("status").stdout, keep_logs(f"setup{seed}")); sys.exit(bad and 1 or 2)
keep_logs(f"end{seed}"); print(f"expected: no wrong answer; got: wrong answers in {bad} of {done} resumes"); sys.exit(1 if bad else 0 if done else 2)
