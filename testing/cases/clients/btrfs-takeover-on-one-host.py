"""`mount --force` takes btrfs from a busy mount of the same kernel that is cut off. The new mount must work, and stay."""

from kit_mounts import *

KIND = "ext4" if CONTROL else "btrfs"


def test():
    with rig() as c:
        volume(c, "v", KIND)
        old = mount(c, "v", "old", group=4242)
        sh(f"echo saved | dd of={old.at}/data conv=fsync")
        busy = user(c, "busy", f"cd {old.at}; while :; do echo x | dd of=busy conv=fsync status=none; echo; done")
        wait_for("writes", busy.log)
        if "--idle" in sys.argv:
            os.killpg(busy.pid, 9), sh(f"sleep 1; sync -f {old.at}")
        if "--uncut" not in sys.argv:
            cut(4242), time.sleep(1 if "--early" in sys.argv else 5)
        apart = ["unshare", "--mount", "sh", "-c", f'umount -lc {old.at}; exec "$@"', "sh"] * ("--apart" in sys.argv)
        new = mount(c, "v", "new", "--force", "--host-is-off", wait=False, pre=apart)
        is_mounted = within(18, lambda: "is mounted at" in new.log() or new.poll() is not None) and new.poll() is None
        print(sh("grep btrfs /proc/self/mountinfo; true"))
        sh("nft flush ruleset")
        within(20, lambda: old.poll() is not None and ("is mounted at" in new.log() or new.poll() is not None))
        at = f"/proc/{new.pid}/root{new.at}"
        seen = subprocess.getoutput(f"cat {at}/data && echo y | dd of={at}/more conv=fsync status=none")
        print("old:", old.poll(), old.log()[-500:], "new:", new.poll(), new.log()[-600:])
        return is_mounted and seen == "saved", "it mounts at once, and serves", f"mounted at once: {is_mounted}; afterwards: {seen}"


main(test)
