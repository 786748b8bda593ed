"""Mounts in namespaces of their own. A mount that runs in GROUP can be cut off."""

import os, sys

if "OWN_NAMESPACES" not in os.environ:
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "--ipc",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            '"$@"; exit $?',
            "sh",
            sys.executable,
            *sys.argv,
        ],
        {**os.environ, "OWN_NAMESPACES": "1"},
    )
from kit_clients import *
import contextlib, signal


def sh(s, **k):
    return subprocess.run(s, shell=True, check=True, capture_output=True, text=True, **k).stdout


def cut(g):
    sh("nft -f -", input=f"table inet t{g} {{\nchain o {{\ntype filter hook output priority 0;\nmeta skgid {g} drop\n}}\n}}\n")


def mount(c, v, at, *o, group=0, wait=True, pre=()):
    log = open(c.dir / f"{at}.log", "a")
    p = subprocess.Popen([*pre, PARVOL, "mount", v, c.dir / at, *o], env=c.env, group=group, stdout=log, stderr=log)
    p.at, p.log = c.dir / at, (c.dir / f"{at}.log").read_text
    c.mounts.append(p)
    if wait:
        wait_for("mount", lambda: "is mounted" in p.log() or p.poll() is not None)
        assert p.poll() is None, p.log()
    return p


def volume(c, v, fs, size="512M"):
    c.run("volume", "create", v, "--size", size, "--chunk-size", "64M")
    g, p = attach(c, v)
    i = c.dir / "image"
    sh(f"truncate -s {size} {i}; mkfs.{fs} -q {i} && qemu-img convert -n --target-is-zero -f raw -O raw {i} '{uri(p)}' && rm {i}")
    g.terminate()
    g.wait()


@contextlib.contextmanager
def rig(*o):
    # This private namespace has copies of the mounts of other tests, which would keep those busy.
    for line in reversed(open("/proc/self/mounts").readlines()):
        if line.startswith("/dev/loop") and line.split()[1].startswith(("/dev/shm/", "/tmp/")):
            subprocess.run(["umount", "-lc", line.split()[1]])
    with cluster(*(o or ("--node-capacity", "2G"))) as c:
        c.mounts, c.users = [], []
        try:
            yield c
        finally:
            sh("nft flush ruleset")
            for u in c.users:
                with contextlib.suppress(OSError):
                    os.killpg(u.pid, 9)
            for _ in range(2):
                for m in c.mounts:
                    m.terminate()
                within(15, lambda: all(m.poll() is not None for m in c.mounts))
            time.sleep(2)


def user(c, name, script, *pre):
    path = c.dir / f"{name}.out"
    u = subprocess.Popen([*pre, "sh", "-ec", script], stdout=open(path, "a"), stderr=subprocess.STDOUT, start_new_session=True)
    u.log = path.read_text
    c.users.append(u)
    return u
