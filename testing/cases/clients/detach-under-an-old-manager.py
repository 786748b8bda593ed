"""The cluster runs 0.3.0, which OLD_PARVOL names. A plain mount of this version is cut off, and this version detaches it.
The control has a cluster of this version."""

from kit_mounts import *


def test():
    starter = sys.modules["cluster"]
    if not CONTROL:
        starter.PARVOL = os.environ["OLD_PARVOL"]
    with rig() as c:
        c.run("volume", "create", "v", "--size", "256M", "--chunk-size", "64M")
        mount(c, "v", "old", "--format", group=4242)
        cut(4242), time.sleep(8)
        detach = subprocess.run([PARVOL, "volume", "detach", "v"], env=c.env, capture_output=True, text=True, timeout=90)
        return "--host-is-off" in detach.stderr, "a refusal", f"exit code {detach.returncode}"


main(test)
