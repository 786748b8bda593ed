"""What a machine does for a few seconds: the kernel's counters, and stack samples sorted by kind of work."""
import collections, contextlib, os, re, shutil, subprocess, tempfile, threading, time
from pathlib import Path

# The first pattern that matches a sample's stack names it.
KINDS = [(kind, re.compile(pattern)) for kind, pattern in [
    ("mount", r"fuse_"),
    ("network", r"tcp_|sock_(send|recv)|net_rx|unix_stream"),
    ("disk", r"io_uring|io_wq|io_submit|ext4_|blk_|loop_"),
    ("polling", r"sched_yield|epoll|Reactor.*wait|Sockets.*wait|clock_gettime|vdso|futex|eventfd"),
    ("cipher", r"aes|gcm|ghash|rustls|aws_lc"),
    ("copying", r"memcpy|memmove|crc"),
    ("logic", r""),
]]


def threads(pid):
    """For each thread, the seconds that it has run and that it has waited for a core."""
    found = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            found[int(task.name)] = [int(it) / 1e9 for it in (task / "schedstat").read_text().split()[:2]]
        except OSError:
            pass
    return found


def is_loop(pid, tid):
    """A node's loop has a thread of its own. A gateway's is its main thread."""
    try:
        return bool(re.fullmatch(r"(node|disk)[- ]?\d*", Path(f"/proc/{pid}/task/{tid}/comm").read_text().strip()))
    except OSError:
        return False


def counters():
    names = "user nice system idle iowait irq softirq steal".split()
    found = dict(zip(names, (int(it) / 100 for it in open("/proc/stat").readline().split()[1:])))
    for words in map(str.split, open("/proc/diskstats")):
        found |= {f"{words[2]}.{name}": int(words[at]) for name, at in (("writes", 7), ("sectors", 9), ("busy_ms", 12))}
    tcp = dict(zip(*(line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))))
    return found | {"packets": int(tcp["OutSegs"]), "dialled": int(tcp["ActiveOpens"]), "accepted": int(tcp["PassiveOpens"]), "resent": int(tcp["RetransSegs"])}


def seconds_run(pid):
    try:
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / 100
    except OSError:
        return 0


def futexes(pid):
    """How many threads wait at each address, for the three commonest. A lock's queue shows as many at one."""
    found = collections.Counter()
    for file in Path(f"/proc/{pid}/task").glob("*/syscall"):
        with contextlib.suppress(OSError):
            if (words := file.read_text().split())[0] in ("202", "running"):
                found[words[:2][-1][-7:]] += 1
    return dict(found.most_common(3))


def timeline(pids, more=dict):
    """Samples the machine each second, until the result is called. `pids` and `more` are asked each time."""
    rows, ended = [], threading.Event()

    def sample():
        while True:
            now, sockets = counters(), re.search(r"TCP: inuse (\d+)", open("/proc/net/sockstat").read())
            row = {"at": round(time.time(), 2), "idle": round(now["idle"] + now["iowait"], 2), "own": round(sum(map(seconds_run, pids().values())), 2), "sockets": int(sockets[1])}
            rows.append(row | {key: now[key] for key in ("steal", "dialled", "accepted", "resent", "packets")} | more())
            if ended.wait(1):
                return
    threading.Thread(target=sample, daemon=True).start()
    return lambda: ended.set() or {key: [it.get(key) for it in rows[:]] for key in {key for it in rows[:] for key in it}}


def profile(file, seconds, stacks="dwarf,16384"):
    """Samples the whole machine, since short-lived threads escape a sample of one process, and writes the commonest functions to `file`."""
    data = tempfile.mktemp()
    subprocess.run(["perf", "record", "-aqNB", "--call-graph", stacks, "-e", "cpu-clock", "-F", "49", "-o", data, "sleep", str(seconds)])
    with open(file, "w") as out:
        for how, kept in (("--no-children -s comm", "%"), ("--no-children -s comm,sym", "%"), ("--children -s sym", "parvol_|rustls::|aws_lc")):
            subprocess.run(f"timeout 20 perf report -i {data} --stdio --no-inline -g none {how} | grep -E '{kept}' | tr -s ' ' | cut -c-170 | head -120; echo", shell=True, stdout=out)
    os.remove(data)


def sort_samples(file, pids, loops):
    text = subprocess.run(["perf", "script", "-i", file, "-F", "pid,tid,ip,sym", "--no-inline"], capture_output=True, text=True).stdout
    names, found = {pid: name for name, pid in pids.items()}, collections.defaultdict(collections.Counter)
    for sample in text.strip().split("\n\n"):
        head, _, stack = sample.strip().partition("\n")
        if ids := re.match(r"(\d+)/(\d+)", head):
            name = names.get(int(ids[1]), "other") + (".loop" if int(ids[2]) in loops else "")
            found[name][next(kind for kind, pattern in KINDS if pattern.search(stack))] += 1
    return found


def watch(pids, seconds):
    """`pids` maps names to processes. The result must be called, once the load is over, since that takes a core for a while."""
    with_stacks, file = shutil.which("perf") and pids, tempfile.mktemp()
    words = ["perf", "record", "-qgNB", "-e", "cpu-clock", "-F", "199", "-o", file, "-p", ",".join(map(str, pids.values())), "sleep", str(seconds)]
    perf = with_stacks and subprocess.Popen(words, stderr=subprocess.DEVNULL)
    before, began = (counters(), {name: threads(pid) for name, pid in pids.items()}), time.monotonic()
    time.sleep(seconds)
    after, took = (counters(), {name: threads(pid) for name, pid in pids.items()}), time.monotonic() - began
    result = {"cores": os.cpu_count(), "processes": {}}
    result["machine"] = {key: round((value - old) / took, 3) for key, value in after[0].items() if value != (old := before[0].get(key, 0))}
    loops = set()
    for name, pid in pids.items():
        spent = {tid: [(a - b) / took for a, b in zip(now, before[1][name].get(tid, [0, 0]))] for tid, now in after[1][name].items()}
        tid = next((it for it in spent if is_loop(pid, it)), pid)
        loop = spent.get(tid, [0, 0])
        loops.add(tid)
        result["processes"][name] = {"runs": round(sum(it[0] for it in spent.values()), 3), "loop": round(loop[0], 3), "queued": round(loop[1], 3)}

    def finish():
        if perf and perf.wait() == 0:
            result["samples"] = sort_samples(file, pids, loops)
            os.remove(file)
        return result
    return finish
