//! A mounted file system follows its volume's size. Growing ext4 needs `CAP_SYS_RESOURCE`, so a guest tests that.

use crate::Mount;
use crate::harness::{Cluster, wait_until};

fn size_mib(mount: &Mount) -> u64 {
    let space = rustix::fs::statvfs(&mount.point).unwrap();
    (space.f_blocks * space.f_frsize) >> 20
}

fn unmount(mut mount: Mount) {
    mount.signal("TERM");
    mount.process.assert_succeeds();
}

#[test]
fn a_file_system_grows_while_it_is_in_use() {
    for kind in ["xfs", "btrfs"] {
        let cluster = Cluster::with_file_system(kind);
        let mut mount = Mount::start(&cluster, "");
        let open = mount.save("before", b"before").unwrap();
        cluster.run("volume resize db --size 1G");
        mount.await_words("with its volume");
        assert!(size_mib(&mount) > 900, "{}", mount.process.log());

        cluster.run("volume resize db --size 2G");
        mount.kill_gateway();
        cluster.run("volume resize db --size 3G");
        wait_until("it has grown again", || size_mib(&mount) > 2900);
        drop((open, mount.save("after", b"after").unwrap()));
        unmount(mount);
        let mount = Mount::start(&cluster, "");
        assert_eq!([mount.load("before"), mount.load("after")], [&b"before"[..], b"after"]);
    }
}

#[test]
fn growth_that_was_not_wanted_is_made_up_for_at_the_next_mount() {
    let cluster = Cluster::with_file_system("xfs");
    for (arguments, size) in [("--no-grow", "512M"), ("-o ro", "1G")] {
        let mut mount = Mount::begin(&cluster, arguments);
        mount.await_words("is mounted at");
        cluster.run(&format!("volume resize db --size {size}"));
        mount.await_words("has grown");
        assert!(size_mib(&mount) <= 320);
        unmount(mount);
    }
    assert!(size_mib(&Mount::start(&cluster, "")) > 900);
}
