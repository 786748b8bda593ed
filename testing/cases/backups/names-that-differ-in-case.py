"""The volumes `db` and `DB` share a directory on exFAT, which ignores case and has no hard links.
Deleting a backup of one must not delete that of the other.

With --control nothing is deleted.
"""
from kit_backups import *


def test():
    with Cluster(under=UNDER) as cluster:
        place, image = cluster.dir / "backups", cluster.dir / "exfat.img"
        place.mkdir()
        subprocess.run(f"truncate -s 64M {image} && mkfs.exfat {image} && mount -t exfat-fuse -o loop {image} {place}",
                       shell=True, check=True, stdout=subprocess.DEVNULL)
        try:
            url = f"file://{place}"
            cluster.run("volume", "create", "db", "--size", "64M")
            with Attached(cluster, "db") as disk:
                disk.pwrite(os.urandom(MIB), 0)
            cluster.run("snapshot", "create", "db@monday")
            cluster.run("backup", "create", "db@monday", "--to", url)
            CONTROL or say(cluster.run("backup", "delete", "DB@monday", "--from", url, "--yes", check=False))
            is_sound = not say(cluster.run("backup", "verify", "db@monday", "--from", url, check=False)).returncode
            return is_sound, "the backup of db is sound", "it is" if is_sound else "it is gone"
        finally:
            subprocess.run(["umount", place])


main(test)
