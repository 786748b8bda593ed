"""What docs/kubernetes.md promises. Each trial gets the database `pg`, which is checked after it, and may return figures."""
import contextlib
import json
import os
import re
import secrets
import signal
import time
from pathlib import Path

import hosts
from deployment import (CONTROLLER, HOME, NAMESPACE, PARVOL, WORKERS, apply, await_driver, events, get, helm, kubectl,
                        load_driver, log_of, parvol, pods_of)
from hosts import on, processes, wait_for
from workloads import (Database, Session, await_snapshot, capacity, claim, controlled, grow, idle, mebibytes, now, remove,
                       shell, snapshot, storage_class, template, volume_of)

TRIALS = {}
XFS = {"csi.storage.k8s.io/fstype": "xfs"}
COMMANDS = {"controller": "^parvol-csi controller", "plugin": "^parvol-csi node", "holder": "^parvol-csi holder"}
CAP_SYS_RESOURCE = 1 << 24


def trial(function):
    TRIALS[function.__name__] = function


def send(node, pattern, number=signal.SIGKILL):
    for it in wait_for(f"{node} runs {pattern}", lambda: processes(node, pattern)):
        with contextlib.suppress(ProcessLookupError):
            os.kill(it, number)


def other_worker(node):
    return next(it for it in WORKERS if it != node)


def as_host(node, line):
    return on(node, "timeout", 20, PARVOL, *line.split(), "--config", HOME / f"{node}.toml", check=False)


def await_event(name, words):
    wait_for(f"an event of {name} says `{words}`", lambda: words in events(name))


@trial
def sanity(pg):
    """csi-sanity passes against the installed controller and plugin."""
    spec = template("pause", None, {}, nodeName=CONTROLLER, terminationGracePeriodSeconds=1)
    controlled("StatefulSet", "sanity", spec)
    shell("sanity", "true")
    # The plugin gives a volume only to a pod, so the targets are in an idle one's directory.
    pods, controller = "/var/lib/kubelet/pods", get(pods_of("controller"))["items"][0]
    volumes = f"{pods}/{get('pod/sanity-0')['metadata']['uid']}/volumes"
    on(CONTROLLER, "ln", "-sf", f"{pods}/{controller['metadata']['uid']}/volumes/kubernetes.io~empty-dir/socket/csi.sock", "/run/controller.sock")
    options = {"endpoint": "/var/lib/kubelet/plugins/parvol.csi/csi.sock", "controllerendpoint": "/run/controller.sock",
               "mountdir": f"{volumes}/sanity", "stagingdir": "/var/lib/kubelet/sanity", "testvolumesize": 64 << 20}
    said = on(CONTROLLER, "csi-sanity", "--ginkgo.no-color", *(f"--csi.{key}={value}" for key, value in options.items()))
    remove("statefulset/sanity")
    return re.search(r"\d+ Passed.*", said)[0]


@trial
def restarts(pg):
    """Restarting the plugin, the controller or the kubelet, and an upgrade, give no error and no pause over 1 s."""
    load_driver("later")
    node, volume, pauses = pg.node(), volume_of("pg"), {}

    def restart_kubelet():
        old = processes(node, "^kubelet ")
        send(node, "^kubelet ")
        wait_for("another kubelet runs", lambda: set(processes(node, "^kubelet ")) - set(old))
        wait_for("it has the volume's figures", lambda: '"pvcRef"' in kubectl(f"get --raw /api/v1/nodes/{node}/proxy/stats/summary", check=False))

    def upgrade():
        old = parvol(f"volume show {volume}")["gateway_pid"]
        helm("upgrade", "--set", "image.tag=later")
        new = wait_for("the gateway is replaced", lambda: {parvol(f"volume show {volume}")["gateway_pid"]} - {old, None}).pop()
        on(node, "cmp", f"/proc/{new}/exe", "/var/lib/parvol-csi/parvol")
        assert ".later" in on(node, "readelf", "--sections", f"/proc/{new}/exe")

    steps = {"plugin": lambda: kubectl(f"delete {pods_of('plugin')}"), "controller": lambda: kubectl(f"delete {pods_of('controller')}"),
             "kubelet": restart_kubelet, "upgrade": upgrade}
    for name, step in steps.items():
        session = Session(pg)
        step()
        await_driver()
        pauses[name] = round(session.stop(), 2)
    assert max(pauses.values()) <= 1, pauses
    return f"longest pauses in seconds: {pauses}"


def lose_mount(pg, pattern):
    old, _, reader = pg.pod(), Session(pg), Session(pg, writes=False)
    killed = now()
    send(pg.node(), pattern)
    back = pg.await_successor(old, 60)
    assert reader.answered[-1] < back
    return f"back after {back - killed:.0f} s; the last old answer came after {reader.answered[-1] - killed:.1f} s"


@trial
def killed_holder(pg):
    """The database is back within 60 s, unaided."""
    return lose_mount(pg, COMMANDS["holder"])


@trial
def lost_device(pg):
    """The same if the mount lives, but loses its device together with the shell that keeps that."""
    return lose_mount(pg, r"^\S*sh -c read -r _; rm -f ")


@trial
def reboot(pg):
    """A node that is back before it is NotReady runs its database again."""
    node, _ = pg.node(), Session(pg)
    hosts.crash(node), hosts.boot(node)
    began = now()
    wait_for("the database serves", lambda: pg.query("select 1") == "1")
    figures = f"serves {now() - began:.0f} s after the boot"
    await_driver()
    return figures


def lose_node(pg, fault, repair, while_lost=lambda node, pod: None, while_moving=lambda: None):
    old, node, volume, _, reader = pg.pod(), pg.node(), volume_of("pg"), Session(pg), Session(pg, writes=False)
    is_ready = lambda: "NotReady" not in kubectl(f"get node {node}")
    began = now()
    fault(node)
    wait_for(f"{node} is not ready", lambda: not is_ready())
    noticed = now()
    while_moving()
    moved = pg.await_successor(old, 30 - (now() - noticed))
    assert pg.node() != node
    while_lost(node, old)
    writer = Session(pg)
    repair(node)
    wait_for(f"{node} is ready", is_ready)
    wait_for("its old pod and mount have gone", lambda: not processes(node, f"^postgres|parvol mount {volume}"))
    assert "only the volumes of host" in as_host(node, f"attach {volume} --force --socket /run/taken.sock")
    await_driver()
    writer.stop()
    assert reader.answered[-1] < moved, "the old pod answered after the new one had committed"
    return f"commits {moved - noticed:.0f} s after NotReady; the last old answer came {reader.answered[-1] - began:.1f} s after the fault"


@trial
def dead_node(pg):
    """The database commits elsewhere within 30 s of NotReady, and the node cannot attach its volume when it returns."""
    return lose_node(pg, hosts.crash, hosts.boot)


@trial
def killed_failover(pg):
    """The same if both controllers are killed while they fence the node."""
    before = set(log_of(CONTROLLER, "controller").splitlines())

    def kill_controllers():
        wait_for("the fence has begun", lambda: "detaching it" in (parvol(f"volume show {volume_of('pg')}")["owner"] or ""), 30)
        send(CONTROLLER, COMMANDS["controller"])
        assert not any("deleting the pod" in it for it in set(log_of(CONTROLLER, "controller").splitlines()) - before), "the kill came too late"

    return lose_node(pg, hosts.crash, hosts.boot, while_moving=kill_controllers)


@trial
def isolated_node(pg):
    """The database also moves from a node with 100 other pods that reaches only the database's clients. Its pod gives no old answer."""
    def is_frozen(node, pod):
        events = on(node, "sh", "-c", f"cat $(find /sys/fs/cgroup -path '*pod{pod['metadata']['uid']}/cgroup.freeze')")
        assert events == "1" and processes(node, "^postgres"), "the old database is not frozen"

    spec = template("pause", None, {}, nodeSelector={"kubernetes.io/hostname": pg.node()}, terminationGracePeriodSeconds=0)
    controlled("ReplicaSet", "crowd", spec, replicas=100)
    wait_for("the other pods run", lambda: get("replicaset/crowd").get("status", {}).get("readyReplicas") == 100, 600, 1)
    rules = "table inet cut { chain host { type filter hook input priority 0; iifname eth0 drop; }; }"
    figures = lose_node(pg, lambda node: on(node, "nft", rules), lambda node: on(node, "nft", "delete table inet cut"), is_frozen)
    remove("replicaset/crowd")
    return figures


@trial
def outage(pg):
    """A node that loses parvol for a while keeps its pod, which pauses and has no error."""
    node, session = pg.node(), Session(pg)
    on(node, "nft", "table inet cut { chain host { type filter hook input priority 0; tcp sport 7100-7299 drop; }; }")
    wait_for("its mount has been silent for long", lambda: (parvol(f"volume show {volume_of('pg')}")["owner_silent_seconds"] or 0) >= 15)
    on(node, "nft", "delete table inet cut")
    return f"paused for {session.stop():.0f} s"


@trial
def lost_kubernetes(pg):
    """A node that loses only Kubernetes keeps its database. A volume that has lost its assignment gets it again."""
    old, node, session = pg.pod(), pg.node(), Session(pg)
    on(node, "nft", "table inet cut { chain host { type filter hook input priority 0; tcp sport 6443 drop; }; }")
    wait_for(f"{node} is not ready", lambda: "NotReady" in kubectl(f"get node {node}"))
    time.sleep(15)  # Longer than the controller takes to move a pod.
    on(node, "nft", "delete table inet cut")
    wait_for(f"{node} is ready", lambda: "NotReady" not in kubectl(f"get node {node}"))
    session.stop()
    kept = pg.pod()["metadata"]
    assert kept.get("uid") == old["metadata"]["uid"] and "deletionTimestamp" not in kept, "its pod was deleted"
    # It fails if the controller assigns the volume again before the fence has ended.
    on("control", PARVOL, "volume", "unassign", volume_of("pg"), node, "--force", "--config", HOME / "admin.toml", check=False)
    pg.await_successor(old, 60)
    await_driver()


@trial
def blind_holder(pg):
    """A holder without hostPID mounts nothing, and the pod's events say why."""
    def replace_holder(node, sees_host):
        kubectl(f"patch --namespace={NAMESPACE} daemonset/parvol-holder --patch", json.dumps({"spec": {"template": {"spec": {"hostPID": sees_host}}}}))
        kubectl(f"delete {pods_of('holder', node)}")
        await_driver()

    node = other_worker(pg.node())
    replace_holder(node, False)
    claim("blind", "64Mi"), idle("blind", "blind", node)
    await_event("blind-0", "give it hostPID")
    replace_holder(node, True)
    shell("blind", "touch /data/file")
    remove("statefulset/blind", "pvc/blind")


@trial
def killed_format(pg):
    """A first mount that is killed while it formats recovers, and no later one formats again."""
    node = other_worker(pg.node())
    for kind in ["ext4", "xfs"]:
        # The limit makes the format last.
        storage_class(f"slow-{kind}", iops="20", **{"csi.storage.k8s.io/fstype": kind})
        claim(kind, "60Gi", f"slow-{kind}")
        volume = volume_of(kind)
        assert parvol(f"volume show {volume}")["limits"]["iops"] == 20
        idle(kind, kind, node)
        copier = wait_for("the format has begun", lambda: processes(node, "^parvol mount-format"), pause=0.01)[0]
        wait_for("it has written", lambda: re.search(r"syscw: [1-9]", hosts.read(f"/proc/{copier}/io")), pause=0.005)
        send(node, COMMANDS["holder"] if kind == "ext4" else f"parvol mount {volume}")
        parvol(f"volume set {volume} --iops 0")
        shell(kind, "echo kept > /data/file; sync /data/file /data")
        assert re.search(f"{volume}: .*holds only an interrupted format", log_of(node, "holder"))
        remove(f"statefulset/{kind}")
        wait_for("the volume is free", lambda: not parvol(f"volume show {volume}")["host"])
        idle(kind, kind, node)
        wait_for("the next mount has a device", lambda: processes(node, f"^(parvol-pin|.*/(blkid|mount) )"), pause=0.005)
        send(node, f"parvol mount {volume}")
        assert shell(kind, "cat /data/file") == "kept"
        remove(f"statefulset/{kind}", f"pvc/{kind}")


@contextlib.contextmanager
def killing(part, node, call, stalled):
    """Kills that part in the call which the block sets off. The process `stalled` is stopped, so that the call lasts."""
    before = set(log_of(node, part).splitlines())
    count = lambda words: sum(f"/{call}{words}" in it for it in set(log_of(node, part).splitlines()) - before)
    send(*stalled, signal.SIGSTOP)
    try:
        yield
        wait_for(f"{call} is under way", lambda: count(" begins") > count(":"), pause=0.002)
        send(node, COMMANDS[part])
        assert not count(" is done"), f"{call} was done before the kill"
    finally:
        send(*stalled, signal.SIGCONT)
    # The kubelet would wait longer before each restart.
    kubectl(f"delete {pods_of(part, node)}")
    await_driver()


@trial
def killed_calls(pg):
    """A volume's whole life, with the controller or the plugin killed in each call."""
    node, session = other_worker(pg.node()), Session(pg)
    manager, holder = ("control", "parvol manager run"), (node, COMMANDS["holder"])
    mount = lambda claim: (node, f"parvol mount {volume_of(claim)}")
    controller = lambda call: killing("controller", CONTROLLER, call, manager)
    plugin = lambda call, stalled: killing("plugin", node, call, stalled)
    free = lambda claim: wait_for("the volume is free", lambda: not parvol(f"volume show {volume_of(claim)}")["host"])
    storage_class("xfs", **XFS)
    with controller("CreateVolume"):
        claim("first", "320Mi", "xfs")
    with plugin("NodeStageVolume", holder):
        idle("first", "first", node)
    digest = shell("first", "head -c 8000000 /dev/urandom > /data/file; sync /data/file /data; md5sum /data/file")
    with controller("CreateSnapshot"):
        source = snapshot("early", "first")
    await_snapshot("early")
    with plugin("NodeExpandVolume", mount("first")), controller("ControllerExpandVolume"):
        grow("first", "640Mi")
    wait_for("the claim has grown", lambda: capacity("first") == "640Mi")
    with plugin("NodeUnpublishVolume", holder):
        kubectl("delete --wait=false statefulset/first")
    free("first")
    with controller("CreateVolume"):
        claim("restored", "320Mi", "xfs", dataSource=source)
    volume_of("restored")
    with controller("CreateVolume"):
        claim("cloned", "640Mi", "xfs", dataSource={"kind": "PersistentVolumeClaim", "name": "first"})
    idle("cloned", "cloned", node)
    assert shell("cloned", "md5sum /data/file") == digest
    with plugin("NodePublishVolume", mount("cloned")):
        idle("second", "cloned", node)
    assert shell("second", "md5sum /data/file") == digest
    remove("statefulset/second")
    with plugin("NodeUnstageVolume", manager):
        kubectl("delete --wait=false statefulset/cloned")
    free("cloned")
    for name in ["first", "restored"]:
        idle(name, name, node)
        assert shell(name, "md5sum /data/file") == digest
        remove(f"statefulset/{name}")
        free(name)
    with controller("DeleteVolume"):
        remove("pvc/first")
    with controller("DeleteSnapshot"):
        kubectl("delete --wait=false volumesnapshot/early")
    remove("pvc/restored", "pvc/cloned")
    session.stop()


@trial
def copies(pg):
    """An encrypted database is cloned under load. Its snapshot is restored, to a larger size, after its claim is deleted."""
    kubectl(f"create secret generic volume-key --from-literal=key={secrets.token_hex(32)}")
    secret = {f"csi.storage.k8s.io/{call}-secret-{field}": value for call in ["provisioner", "node-stage", "node-publish"]
              for field, value in [("name", "volume-key"), ("namespace", "${pvc.namespace}")]}
    storage_class("encrypted", encrypted="true", **secret, **XFS)
    claim("orders", "512Mi", "encrypted", "ReadWriteOncePod")
    orders = Database("orders")
    session, volume = Session(orders), volume_of("orders")
    before, source = set(orders.receipts), snapshot("monday", "orders")
    await_snapshot("monday")
    claim("staging", "512Mi", "encrypted", dataSource={"kind": "PersistentVolumeClaim", "name": "orders"})
    Database("staging", before).check()
    session.stop()
    orders.check()
    remove("statefulset/orders", "statefulset/staging", "pvc/orders", "pvc/staging")
    wait_for("its PersistentVolume has gone", lambda: not get(f"pv/{volume}"))

    claim("restored", "1Gi", "encrypted", dataSource=source)
    Database("restored", before).check()
    assert capacity("restored") == "1Gi" and mebibytes("restored") > 900
    assert parvol(f"volume show {volume_of('restored')}")["wrapped_key"]
    remove("statefulset/restored", "pvc/restored", "volumesnapshot/monday")


@trial
def rescue(pg):
    """A claim that is deleted while it has a snapshot is put back to work, and its volume outlasts that snapshot."""
    node, names = other_worker(pg.node()), lambda: [it["name"] for it in parvol("volume list")]
    for name, is_used in [("used", True), ("claimed", False)]:
        claim(name, "64Mi"), idle(name, name, node)
        shell(name, "echo old > /data/file; sync /data/file /data")
        snapshot(name, name), await_snapshot(name)
        remnant = volume_of(name) + ".deleted"
        remove(f"statefulset/{name}", f"pvc/{name}")
        wait_for("it is kept", lambda: remnant in names())
        apply("v1", "PersistentVolume", name, spec={
            "capacity": {"storage": "64Mi"}, "accessModes": ["ReadWriteOnce"], "persistentVolumeReclaimPolicy": "Retain",
            "csi": {"driver": "parvol.csi", "volumeHandle": remnant}})
        claim(name, "64Mi", "", volumeName=name)
        if is_used:
            idle(name, name, node)
            shell(name, "echo new >> /data/file; sync /data/file")
            snapshot("later", name), await_snapshot("later")
            # Only its use is then left to speak for it.
            remove(f"statefulset/{name}", f"pvc/{name}", "volumesnapshot/later")
            wait_for("the volume is free", lambda: not parvol(f"volume show {remnant}")["host"])
            remove(f"pv/{name}")
        remove(f"volumesnapshot/{name}")
        wait_for("the driver has deleted the snapshots", lambda: not get("volumesnapshotcontents").get("items"))
        assert remnant in names() and not parvol(f"volume show {remnant}")["snapshots"]
        if not is_used:
            idle(name, name, node)
            assert shell(name, "cat /data/file") == "old"
            remove(f"statefulset/{name}", f"pvc/{name}")
            wait_for("the volume is free", lambda: not parvol(f"volume show {remnant}")["host"])
            remove(f"pv/{name}")
        parvol(f"volume delete {remnant} --yes")


@trial
def orphaned_restore(pg):
    """A restore that is interrupted goes on after its source has been renamed, as the deletion of that claim does."""
    node = other_worker(pg.node())
    claim("old", "512Mi"), idle("old", "old", node)
    digest = shell("old", "head -c 300000000 /dev/urandom > /data/file; sync /data/file /data; md5sum /data/file")
    source, old = snapshot("monday", "old"), volume_of("old")
    await_snapshot("monday")
    remove("statefulset/old")
    wait_for("the volume is free", lambda: not parvol(f"volume show {old}")["host"])
    # The controller's own copy could end before a kill. This one is the same, and slow.
    name = parvol(f"snapshot list {old}")[0]["name"]
    kubectl(f"scale --namespace={NAMESPACE} deployment/parvol-controller --replicas=0")
    wait_for("no controller runs", lambda: not processes(CONTROLLER, COMMANDS["controller"]))
    claim("new", "512Mi", dataSource=source)
    new = "pvc-" + get("pvc/new")["metadata"]["uid"]
    copy = hosts.spawn("control", PARVOL, "volume", "clone", f"{old}@{name}", new, "--bandwidth=64K", "--config", HOME / "admin.toml")
    wait_for("the copy has begun", lambda: new in [it["name"] for it in parvol("volume list")])
    send("control", "parvol volume clone")
    copy.wait()
    parvol(f"volume rename {old} {old}.deleted")
    kubectl(f"scale --namespace={NAMESPACE} deployment/parvol-controller --replicas=2")
    await_driver()
    idle("new", "new", node)
    assert shell("new", "md5sum /data/file") == digest
    remove("statefulset/new", "pvc/new", "pvc/old", "volumesnapshot/monday")
    parvol(f"volume delete {old}.deleted --force --yes")


@trial
def growth(pg):
    """A claim reports growth only once df shows it."""
    may_grow_ext4 = int(re.search(r"CapBnd:\s*(\w+)", Path("/proc/self/status").read_text())[1], 16) & CAP_SYS_RESOURCE
    storage_class("xfs", **XFS)
    for name, of_class, can_grow in [("growing-xfs", "xfs", True), ("growing-ext4", "parvol", may_grow_ext4)]:
        claim(name, "512Mi", of_class), idle(name, name, pg.node())
        assert mebibytes(name) < 512
        grow(name, "2Gi")
        if can_grow:
            wait_for(f"{name} has grown", lambda: capacity(name) == "2Gi")
            assert mebibytes(name) > 1900
        else:
            await_event(f"{name}-0", "its file system has not")
            assert capacity(name) == "512Mi" and mebibytes(name) < 512
        remove(f"statefulset/{name}", f"pvc/{name}")
    return "XFS and ext4 grew" if may_grow_ext4 else "XFS grew; ext4 cannot without CAP_SYS_RESOURCE, and its claim did not say that it had"


@trial
def credentials(pg):
    """A node's credential opens no other node's volume, and no pod on a worker has another."""
    node, volume = pg.node(), volume_of("pg")
    assert volume in as_host(node, f"volume show {volume}") and "is attached by" in as_host(node, f"attach {volume} --socket /run/it.sock")
    for line in [f"volume show {volume}", f"attach {volume} --force --socket /run/it.sock", f"volume detach {volume} --force"]:
        assert "only the volumes of host" in as_host(other_worker(node), line), line
    for line in ["volume list", f"volume unassign {volume} {node}", f"volume delete {volume} --force --yes"]:
        assert "does not allow" in as_host(node, line), line
    for pod in get("pods --all-namespaces")["items"]:
        if pod["spec"]["nodeName"] in WORKERS:
            assert not any("secret" in it or "projected" in it for it in pod["spec"]["volumes"]), pod["metadata"]["name"]


@trial
def sharing(pg):
    """A second pod on the node shares a claim, and leaves nothing behind."""
    node, session = pg.node(), Session(pg)
    pins = len(processes(node, "^parvol-pin"))
    idle("beside", "pg", node)
    shell("beside", "test -e /data/pg/ready")
    remove("statefulset/beside")
    wait_for("the mount has forgotten the pod", lambda: len(processes(node, "^parvol-pin")) == pins, 30)
    session.stop()


@trial
def mistakes(pg):
    """A claim's events say what to change."""
    storage_class("misspelt", iop="5"), storage_class("keyless", encrypted="true"), storage_class("narrow", bandwidth="1K")
    cases = {"misspelt": ({"of_class": "misspelt"}, "its parameters are"), "keyless": ({"of_class": "keyless"}, "provisioner-secret"),
             "narrow": ({"of_class": "narrow"}, "64"), "shared": ({"mode": "ReadWriteMany"}, "set accessModes"),
             "raw": ({"volumeMode": "Block"}, "set volumeMode")}
    for name, (options, _) in cases.items():
        claim(name, **options)
    for name, (_, words) in cases.items():
        await_event(name, words)
    remove(*(f"pvc/{name}" for name in cases))
