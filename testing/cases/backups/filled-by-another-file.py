"""Another file has taken all of an XFS file system, with the room that backups leave free. They can still be deleted.

With --control it stays small.
"""
from kit_backups import *


def test():
    with Cluster(under=UNDER) as cluster:
        place, image = cluster.dir / "backups", cluster.dir / "xfs.img"
        place.mkdir()
        subprocess.run(f"truncate -s 310M {image} && mkfs.xfs -q {image} && mount -o loop {image} {place}", shell=True, check=True)
        try:
            url = f"file://{place}"
            cluster.run("volume", "create", "db", "--size", "64M")
            for name in ("db@a", "db@b"):
                with Attached(cluster, "db") as disk:
                    disk.pwrite(os.urandom(MIB), 0)
                cluster.run("snapshot", "create", name)
                cluster.run("backup", "create", name, "--to", url)
            with open(place / "other", "wb") as other:
                for step in [] if CONTROL else [MIB] * 310 + [4096] * 512:
                    try:
                        os.posix_fallocate(other.fileno(), os.fstat(other.fileno()).st_size, step)
                    except OSError:
                        pass
            deleted = not say(cluster.run("backup", "delete", "db@a", "--from", url, "--yes", check=False)).returncode
            cluster.run("backup", "verify", "db@b", "--from", url)
            return deleted, "a backup can be deleted", "it was" if deleted else "it could not be"
        finally:
            subprocess.run(["umount", "-l", place])


main(test)
