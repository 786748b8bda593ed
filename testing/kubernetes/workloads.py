"""Claims, idle pods, and PostgreSQL with clients that note what it has confirmed."""
import subprocess
import threading
import time

import hosts
from deployment import WORKERS, apply, get, kubectl, parvol
from hosts import STATE, TARGET, on, wait_for

UNPACKED = TARGET / "debian/postgresql"
POSTGRESQL = max(UNPACKED.glob("usr/lib/postgresql/*"))
BIN = "/" + str(POSTGRESQL.relative_to(UNPACKED)) + "/bin"
# A database that has lost its files would make new ones here, and then lack its receipts.
START = """
trap 'kill -INT $!; wait' TERM
[ -e $PGDATA/ready ] || {
    rm -rf $PGDATA; initdb --data-checksums --auth=trust --username=postgres --no-sync
    echo host all all all trust >> $PGDATA/pg_hba.conf; touch $PGDATA/ready; /busybox/sync -f $PGDATA
}
chmod 700 $PGDATA; rm -f $PGDATA/postmaster.pid
postgres -h '*' -k /tmp -c shared_buffers=32MB -c max_wal_size=64MB -c min_wal_size=32MB & wait $!
"""
now = time.monotonic


def load_postgresql():
    (STATE / "passwd").write_text("postgres:x:999:999::/tmp:/bin/sh\n")
    files = [POSTGRESQL / it for it in ["bin/postgres", "bin/initdb", "lib/plpgsql.so", "lib/dict_snowball.so", "lib/amcheck.so"]]
    files = [f"{it}=/{it.relative_to(UNPACKED)}" for it in [*files, UNPACKED / "usr/share/postgresql" / POSTGRESQL.name]]
    hosts.add_image("postgres", *files, "/usr/share/zoneinfo/UTC", f"{STATE}/passwd=/etc/passwd", hosts=WORKERS)


def storage_class(name, **parameters):
    apply("storage.k8s.io/v1", "StorageClass", name, provisioner="parvol.csi", allowVolumeExpansion=True, parameters=parameters)


def claim(name, size="1Gi", of_class="parvol", mode="ReadWriteOnce", **spec):
    spec = {"storageClassName": of_class, "accessModes": [mode], "resources": {"requests": {"storage": size}}, **spec}
    apply("v1", "PersistentVolumeClaim", name, spec=spec)


def volume_of(claim):
    return wait_for(f"{claim} has a volume", lambda: get(f"pvc/{claim}")["spec"].get("volumeName"))


def grow(claim, size):
    kubectl(f"patch pvc/{claim} --patch", f'{{"spec": {{"resources": {{"requests": {{"storage": "{size}"}}}}}}}}')


def capacity(claim):
    return get(f"pvc/{claim}")["status"].get("capacity", {}).get("storage")


def snapshot(name, claim):
    spec = {"volumeSnapshotClassName": "parvol", "source": {"persistentVolumeClaimName": claim}}
    apply("snapshot.storage.k8s.io/v1", "VolumeSnapshot", name, spec=spec)
    return {"apiGroup": "snapshot.storage.k8s.io", "kind": "VolumeSnapshot", "name": name}


def await_snapshot(name):
    wait_for(f"{name} is ready", lambda: get(f"volumesnapshot/{name}").get("status", {}).get("readyToUse"))


def template(image, claim, container, **spec):
    container = {"name": image, "image": f"localhost/{image}", "imagePullPolicy": "Never", **container}
    if claim:
        container["volumeMounts"] = [{"name": "data", "mountPath": "/data"}]
        spec["volumes"] = [{"name": "data", "persistentVolumeClaim": {"claimName": claim}}]
    return {"containers": [container], "automountServiceAccountToken": False, **spec}


def controlled(kind, name, spec, **fields):
    pod = {"metadata": {"labels": {"app": name}}, "spec": spec}
    apply("apps/v1", kind, name, spec={"selector": {"matchLabels": {"app": name}}, "template": pod, **fields})


def idle(name, claim, node):
    """The pod NAME-0, which does nothing but have the claim at /data."""
    spec = template("pause", claim, {}, nodeSelector={"kubernetes.io/hostname": node}, terminationGracePeriodSeconds=1)
    controlled("StatefulSet", name, spec)


def shell(name, script):
    """Waits until the script succeeds in the pod NAME-0, and gives what it printed."""
    def attempt():
        said = kubectl(f"exec {name}-0 -- sh -ec", f"{script}; echo succeeded", check=False)
        return said.endswith("succeeded") and said
    return wait_for(f"{name} runs `{script}`", attempt, pause=0.5).removesuffix("succeeded").strip()


def mebibytes(name):
    return int(shell(name, "df -Pm /data").split()[-5])


def remove(*objects):
    kubectl("delete --timeout=180s --cascade=foreground", *objects)


class Database:
    """PostgreSQL as an unprivileged StatefulSet, on the claim of the same name."""

    def __init__(self, name, receipts=()):
        self.name, self.receipts = name, set(receipts)
        variables = [{"name": "PGDATA", "value": "/data/pg"}, {"name": "PATH", "value": f"{BIN}:/busybox"}]
        user = {"runAsUser": 999, "runAsGroup": 999, "fsGroup": 999, "fsGroupChangePolicy": "OnRootMismatch"}
        controlled("StatefulSet", name, template("postgres", name, {"env": variables, "command": ["sh", "-ec", START]}, securityContext=user))
        wait_for(f"{name} serves", lambda: self.query("create table if not exists receipts (n bigint primary key); select 1") == "1")

    def pod(self):
        return get(f"pod/{self.name}-0") or {"metadata": {}, "spec": {}, "status": {}}

    def node(self):
        return self.pod()["spec"].get("nodeName")

    def client(self, program, pod=None):
        address = (pod or self.pod())["status"].get("podIP", "/nowhere")
        libraries = ":".join(map(str, UNPACKED.glob("usr/lib/*-linux-gnu")))
        return ["env", f"LD_LIBRARY_PATH={libraries}", POSTGRESQL / "bin" / program, f"host={address} user=postgres dbname=postgres connect_timeout=2"]

    def query(self, text, pod=None):
        return on("control", *self.client("psql", pod), "-qAtXc", text, check=False)

    def await_successor(self, old, seconds):
        """Waits for the first commit of another pod than that, and gives the time just before it was sent."""
        def commit():
            pod, receipt, sent = self.pod(), str(time.time_ns()), now()
            is_new = pod["metadata"].get("uid") != old["metadata"]["uid"]
            if is_new and self.query(f"insert into receipts values ({receipt}) returning n", pod) == receipt:
                self.receipts.add(receipt)
                return sent
        return wait_for(f"a new pod of {self.name} commits", commit, seconds)

    def check(self):
        assert self.receipts, "nothing was committed"
        missing = self.receipts - set(self.query("select n from receipts").split())
        assert not missing, f"{len(missing)} of {len(self.receipts)} confirmed receipts are missing"
        on("control", *self.client("pg_amcheck"), "--install-missing", "--heapallindexed")
        parvol(f"volume verify {volume_of(self.name)}")


class Session(threading.Thread):
    """One connection that commits receipts, or only reads, until its first error."""

    def __init__(self, database, writes=True):
        super().__init__(daemon=True)
        self.database, self.writes, self.answered, self.is_stopping = database, writes, [], False
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        self.psql = hosts.spawn("control", *database.client("psql"), "-qAtX", "-vON_ERROR_STOP=1", bufsize=1, **pipes)
        self.start()
        wait_for("the session works", lambda: len(self.answered) > 20)

    def run(self):
        while not self.is_stopping:
            receipt = str(time.time_ns())
            # An answer that has come has been committed, since psql prints it only once the server is ready again.
            self.psql.stdin.write(f"insert into receipts values ({receipt}) returning n;\n" if self.writes else "select max(n) from receipts;\n")
            if not (answer := self.psql.stdout.readline()):
                return
            if self.writes:
                self.database.receipts.add(answer.strip())
            self.answered.append(now())
            time.sleep(0.01)
        self.psql.stdin.close()

    def stop(self):
        """It must have had no error. Gives its longest pause."""
        count = len(self.answered)
        wait_for("the session answers", lambda: len(self.answered) > count or not self.is_alive(), 30)
        assert self.is_alive(), f"the session has ended: {self.psql.stderr.read()}"
        self.is_stopping = True
        self.join()
        return max(later - earlier for earlier, later in zip(self.answered, self.answered[1:]))
