"""Another file has taken all of an XFS file system, with the room that backups leave free. They can still be deleted.

With --control it stays small. With --directories, their blocks have no room for another name either.
"""
from kit_backups import *


def fill_with_links(directory, file):
    for number in range(100 if CONTROL else 1_000_000):
        try:
            os.link(file, directory / f".{number:x}")
        except OSError:
            return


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
            if "--directories" in sys.argv:
                for directory in [it for it in place.rglob("*") if it.is_dir()]:
                    fill_with_links(directory, place / "other")
            deleted = not say(cluster.run("backup", "delete", "db@a", "--from", url, "--yes", check=False)).returncode
            cluster.run("backup", "verify", "db@b", "--from", url)
            return deleted, "a backup can be deleted", "it was" if deleted else "it could not be"
        finally:
            subprocess.run(["umount", "-l", place])


main(test)
