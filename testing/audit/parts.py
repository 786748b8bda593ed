"""Runs the parts of the audit side by side, each in namespaces of its own, and gives the verdict on each promise."""

import asyncio
import gc
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

import checker
import disk
import promises
from cluster import Cluster
from desk import Desk
from load import Record
from local import Room, shell
from machine import WATCH
from mounted import MountedTrial
from planted import Planted
from recipes import Recipes
from trial import Trial
from trials import TRIALS

SUITES = {"recipes": Recipes, "desk": Desk, "planted": Planted}
PARTS = ["script", *TRIALS, *SUITES]
LONGEST_PART = 1200  # Seconds.


def judge(path):
    gc.disable()  # The record has no cycles, and so many objects that looking for them takes most of the time.
    record = checker.Record(*checker.load(path))
    violations = [violation[:3000] for violation in record.violations()]
    violations += [f"it stopped early, for want of this: {note['why']}" for note in record.notes["stopped"]]
    periods = [period for period in record.notes["serving"] if record.longest_wait(period)[0] <= checker.LONGEST_WAIT]
    met = [note["promises"] for note in record.notes["met"] + record.notes["stalled"] + record.notes["faultless"] + periods]
    return dict(violations=violations, met=met, counts=record.counts(), **record.pace())


def run_trial(options, logs):
    plan, faults = TRIALS[options.name]
    prefix = f"{options.cgroups}-{options.name}"
    cluster = Cluster(plan, options.parvol, options.versions, logs, prefix, options.machines)
    try:
        kind = MountedTrial if plan.file_system else Trial
        asyncio.run(kind(cluster, Record("record.jsonl"), options.seed).run(faults))
    finally:
        disk.lift_limits(prefix)
        for process in cluster.processes:
            process.send(signal.SIGKILL)
    return "record.jsonl"


def run_script(options, logs):
    options.dir = "room"
    try:
        Room(options).run()
    finally:
        shell(f"cp -r room/logs-* '{logs}'")
    return f"room/logs-{WATCH}/record.jsonl"


def run_suite(options):
    """A test's first line of documentation names its promises."""
    Desk.binary = Recipes.binary = options.parvol
    shell("ip link set lo up")
    tests = list(unittest.defaultTestLoader.loadTestsFromTestCase(SUITES[options.name]))
    labels = {test.id(): test.shortDescription() or "" for test in tests}
    result = unittest.TextTestRunner(verbosity=2).run(unittest.TestSuite(tests))
    failed = {getattr(test, "test_case", test).id(): why for test, why in result.failures + result.errors}
    violations = [f"{labels[test]}: {test}: {why.strip().splitlines()[-1]}" for test, why in failed.items()]
    return dict(violations=violations, met=[labels[test] for test in labels if test not in failed], counts={})


def run_part(options):
    """As the first process of new namespaces. Disks and the record are in memory, which goes with the namespaces."""
    logs = Path(options.dir).resolve()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    shell(f"mkdir '{logs}/memory'; mount -t tmpfs none '{logs}/memory'; mount -t tmpfs none /run; mount -t tmpfs none /dev/shm")
    os.chdir(logs / "memory")
    tempfile.tempdir, os.environ["XDG_STATE_HOME"] = os.getcwd(), os.path.abspath("state")
    if options.name in SUITES:
        result = run_suite(options)
    else:
        record = (run_script if options.name == "script" else run_trial)(options, logs)
        print("the record is judged", flush=True)
        result = judge(record)
        if result["violations"]:
            shell(f"gzip -1 < {record} > '{logs}/record.jsonl.gz'")
    (logs / "result.json").write_text(json.dumps(result))
    os._exit(0)  # A thread may still be waiting for a process that will never answer.


class Part:
    def __init__(self, name, options, cgroups):
        self.name, self.dir, self.began = name, Path(options.dir) / name, time.monotonic()
        self.cgroups = f"{cgroups}-{name}"
        shutil.rmtree(self.dir, ignore_errors=True)
        self.dir.mkdir(parents=True)
        alone = "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net"
        flags = [f"--{key}={getattr(options, key)}" for key in ("parvol", "versions", "etcd", "faketime", "seed", "patience", "machines")]
        command = *alone, sys.executable, os.path.abspath(sys.argv[0]), "part", name, self.dir, f"--cgroups={cgroups}"
        with open(self.dir / "diary.log", "w") as diary:
            how = dict(stdin=subprocess.DEVNULL, stdout=diary, stderr=diary, start_new_session=True)
            self.child = subprocess.Popen([*command, *flags], **how)

    def is_over(self):
        return self.child.poll() is not None or time.monotonic() > self.began + LONGEST_PART

    def end(self):
        self.child.kill()
        self.child.wait()
        disk.lift_limits(self.cgroups)
        disk.remove_cgroups(self.cgroups)

    def result(self):
        try:
            return json.loads((self.dir / "result.json").read_text())
        except OSError:
            last_words = (self.dir / "diary.log").read_text()[-1500:]
            return dict(violations=[f"it did not finish: {last_words}"], met=[], counts={})

    def report(self, result):
        line = f"{'FAILED' if result['violations'] else 'ok':7}{self.name:15}{time.monotonic() - self.began:4.0f} s"
        if requests := result["counts"].get("requests"):
            line += f"{requests:10,} requests, {result['writes_per_s']:5,} writes a second"
        if result.get("longest_wait") and result["longest_wait"][0]:
            line += "; longest wait {} s, {}".format(*result["longest_wait"])
        print(line, *(f"{'':7}{' '.join(violation.split())[:400]}" for violation in result["violations"][:5]), sep="\n", flush=True)
        if not result["violations"]:
            shutil.rmtree(self.dir)


def run_all(options):
    """Returns what is wrong, or None."""
    waiting, running, results = list(options.only or PARTS), [], {}
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, signal.default_int_handler)
    try:
        while waiting or running:
            if waiting and len(running) < options.jobs:
                running.append(Part(waiting.pop(0), options, f"parvol-audit-{os.getpid()}"))
            for part in [part for part in running if part.is_over()]:
                part.end()
                running.remove(part)
                results[part.name] = part.result()
                part.report(results[part.name])
            time.sleep(0.5)
    except KeyboardInterrupt:
        return "The audit was interrupted."
    finally:
        for part in running:
            part.end()

    print(f"\n{sum(result['counts'].get('requests', 0) for result in results.values()):,} requests were judged.\n")
    unchecked = []
    for number, verdict, evidence in promises.verdicts(results):
        if verdict != "not checked" or not options.only:
            print(f"{number:2} {verdict:12}{promises.PROMISES[number]} ({evidence})")
            unchecked += [number] * (verdict == "not checked" and number not in promises.LEFT_TO_OTHERS)
    if failed := [name for name, result in results.items() if result["violations"]]:
        return f"\nThese parts failed: {', '.join(failed)}. Their logs, records and violations are in {options.dir}."
    return f"\nNothing checked the promises {unchecked}." if unchecked else None
