"""A parvol cluster on the host `control`, and the chart installed against it as docs/kubernetes.md says.

node1 and node2 are workers. node3 counts as a node of the control plane, so the driver's controller runs there.
"""
import json
import os
import shutil
import subprocess

import hosts
from hosts import API, INSIDE, ROOT, STATE, TARGET, on, wait_for

WORKERS, CONTROLLER = ["node1", "node2"], "node3"
NAMESPACE = "parvol"
BINARIES = ROOT / os.environ.get("BINARIES", "target/release")
PARVOL, HOME = BINARIES / "parvol", INSIDE / "parvol"
CREDENTIAL = "/var/lib/parvol-host-tls"  # A host's /etc is read-only.
MANAGER = f"{API}:7100"


def kubectl(line, *words, **options):
    return on("control", "kubectl", *line.split(), *words, **options)


def get(what):
    """An empty dictionary if there is no such object."""
    return json.loads(kubectl(f"get {what} --output=json --ignore-not-found") or "{}")


def apply(api_version, kind, name, **fields):
    kubectl("apply -f -", input=json.dumps({"apiVersion": api_version, "kind": kind, "metadata": {"name": name}, **fields}))


def events(name):
    return kubectl(f"get events --field-selector=involvedObject.name={name} --output=jsonpath={{.items[*].message}}")


def parvol(line):
    return json.loads(on("control", PARVOL, *line.split(), "--json", "--config", HOME / "admin.toml"))


def helm(verb, *options):
    values = f"managers={{{MANAGER}}},tls.hostDirectory={CREDENTIAL}"
    on("control", "helm", verb, "parvol", ROOT / "deploy/kubernetes", "--namespace", NAMESPACE, "--set", values, *options)
    await_driver()


def pods_of(part, node=None):
    where = f"--field-selector=spec.nodeName={node}" if node else ""
    return f"pods --namespace={NAMESPACE} --selector=app.kubernetes.io/component={part} {where}"


def await_driver():
    for it in ["daemonset/parvol-plugin", "deployment/parvol-controller"]:
        kubectl(f"rollout status --namespace={NAMESPACE} --timeout=180s {it}")

    def are_ready(part, count):
        pods = get(pods_of(part)).get("items", [])
        states = [it["status"].get("containerStatuses", [{}]) for it in pods if "deletionTimestamp" not in it["metadata"]]
        return len(pods) == len(states) == count and all(it.get("ready") for pod in states for it in pod)

    wait_for("the driver runs", lambda: are_ready("holder", 3) and are_ready("plugin", 3) and are_ready("controller", 2))


def log_of(node, part):
    """All that the present and the last containers of that part have printed on the node."""
    container = "holder" if part == "holder" else "driver"
    return "\n".join(map(hosts.read, (STATE / node / "log/pods").glob(f"{NAMESPACE}_parvol-{part}-*/{container}/*.log")))


def start_parvol():
    def issue(holder, name):
        on("control", PARVOL, "tls", "issue", *holder.split(), "--authority", HOME / "ca", "--out", HOME / name)

    def configure(holder, name, **settings):
        issue(holder, name)
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in {"credential": name, **settings}.items()]
        (STATE / "parvol" / f"{name}.toml").write_text("".join(lines))

    def serve(holder, name, **settings):
        configure(holder, name, **settings)
        with open(STATE / "parvol" / f"{name}.log", "w") as log:
            hosts.spawn("control", PARVOL, holder.split()[0], "run", "--config", HOME / f"{name}.toml", stdout=log, stderr=log)

    on("control", PARVOL, "tls", "init", HOME / "ca")
    configure("admin", "admin", managers=[MANAGER])
    serve("manager", "manager", listen=MANAGER, metadata="/dev/shm/metadata", allow_shared_hosts=True)
    for id in [1, 2, 3]:
        on("control", "mkdir", f"/dev/shm/store-{id}")
        store = {"data": f"/dev/shm/store-{id}", "capacity": "2G", "allow_volatile_store": True}
        serve(f"node {id}", f"store-{id}", id=id, listen=f"{API}:720{id}", managers=[MANAGER], **store)
    for node in hosts.nodes():
        configure(f"host {node}", node, managers=[MANAGER])
        on(node, "cp", "-a", HOME / node, CREDENTIAL)
    wait_for("parvol is up", lambda: "3 up" in on("control", PARVOL, "status", "--config", HOME / "admin.toml", check=False))


def load_driver(tag=None):
    """With a tag, it is a later version: the same programs, of which parvol is another file."""
    archive, binaries = STATE / "image.tar", STATE / "binaries"
    binaries.mkdir(exist_ok=True)
    shutil.copy(BINARIES / "parvol-csi", binaries)
    subprocess.run(["objcopy", *([f"--add-section=.later={__file__}"] if tag else []), PARVOL, binaries / "parvol"], check=True)
    subprocess.run([ROOT / "scripts/driver-image", binaries, archive, *filter(None, [tag])], check=True)
    shutil.rmtree(binaries)
    hosts.load_image(archive)


def install():
    start_parvol()
    load_driver()
    kubectl(f"label node {CONTROLLER} node-role.kubernetes.io/control-plane=")
    kubectl(f"taint node {CONTROLLER} node-role.kubernetes.io/control-plane:NoSchedule")
    kubectl("apply -f", TARGET / "sidecars/snapshot-crds.yaml")
    kubectl("wait --for=condition=Established crd --all")
    with open(STATE / "control/snapshot-controller.log", "w") as log:
        hosts.spawn("control", "snapshot-controller", f"--kubeconfig={INSIDE}/kubeconfig", stdout=log, stderr=log)
    kubectl(f"create namespace {NAMESPACE}")
    kubectl(f"create secret generic parvol-admin --namespace={NAMESPACE} --from-file={HOME}/admin")
    helm("install")
