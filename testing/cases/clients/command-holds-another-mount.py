"""Volume a is mounted on a directory that existed, and then `mount b -- sleep` starts, which never touches a. a is taken over.
Mounts are private, as in a container. The control makes them shared, as systemd does."""

from kit_mounts import *


def test():
    with rig() as c:
        if CONTROL:
            sh("mount --make-rshared /")
        for name in "ab":
            c.run("volume", "create", name, "--size", "256M", "--chunk-size", "64M")
        (c.dir / "old").mkdir()
        mount(c, "a", "old", "--format")
        other = mount(c, "b", "other", "--format", "--", "sh", "-c", "echo started; exec sleep 300")
        wait_for("the command", lambda: "started" in other.log())
        new = mount(c, "a", "new", "--force", wait=False)
        returned = bool(within(20, lambda: "is mounted at" in new.log()))
        return returned, "the takeover returns", f"returned: {returned}"


main(test)
