//! C14 and C15: nonsense at every door, while a proper client goes on undisturbed.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use anyhow::{Result, ensure};
use parvol_testbed::usage;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::STALL;
use crate::lab::admin;
use crate::lab::cluster::Plan;
use crate::lab::network::Host;
use crate::nbd::{Connection, EINVAL, ENOSPC, raw_header};
use crate::rig::{self, CRUISE, Rig, Shape};
use crate::{SECTOR_BYTES, Tally};

/// Far less than the lengths that the strangers claim.
const MEMORY_KIB: u64 = 1 << 20;

pub fn strangers() -> Result<Tally> {
    Rig::run(&Plan::default(), Shape::default(), |rig| {
        rig.load.set_rate(CRUISE);
        let _lingering = babble(rig)?;
        misuse_nbd()?;
        misconfigure()?;
        rig.expect_service()?;
        ensure!(rig.load.totals().failed == 0, "C15: a proper client was disturbed");
        let mut peaks = vec![usage::peak_memory_kib(rig.gateway()?.pid())?];
        for process in rig.cluster.processes() {
            peaks.push(usage::peak_memory_kib(process.pid())?);
        }
        ensure!(peaks.iter().all(|&peak| peak < MEMORY_KIB), "C15: memory peaked at {peaks:?} KiB");
        Ok(())
    })
}

/// Noise, after openings that each protocol might fall for. Some connections are left open.
fn babble(rig: &Rig) -> Result<Vec<Box<dyn Write>>> {
    let openings: [&[u8]; _] = [
        b"",
        b"pv\x01\x00\xff\xff\xff\xff\xff\xff\xff\xff",
        b"\0\0\0\x03IHAVEOPT\0\0\0\x07\xff\xff\xff\xff",
        b"POST /v1/volumes HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 99999999999\r\n\r\n",
    ];
    let (mut rng, mut lingering) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
    for turn in 0..200 {
        let mut doors: Vec<Box<dyn Write>> = Vec::new();
        for host in [Host::Manager(0), Host::Node(1), Host::Node(2), Host::Node(3)] {
            let stream = TcpStream::connect(host.address())?;
            stream.set_write_timeout(Some(STALL))?;
            doors.push(Box::new(stream));
        }
        doors.push(Box::new(UnixStream::connect(format!("{}.sock", rig.gateway_host()))?));
        let mut noise = vec![0; 1 << rng.random_range(0..16)];
        rng.fill(&mut noise[..]);
        for door in &mut doors {
            door.write_all(&[openings[turn % openings.len()], &noise].concat()).ok();
        }
        if turn < 16 {
            lingering.extend(doors);
        }
    }
    Ok(lingering)
}

/// Each gets its error, on a connection that lives on.
fn misuse_nbd() -> Result<()> {
    let connection = Connection::open(&rig::address(1)?)?;
    let (read, write, trim, end) = (0, 1, 4, connection.sectors * SECTOR_BYTES as u64);
    let cases = [
        (read, 1, 512, EINVAL),
        (read, 0, 511, EINVAL),
        (read, end, 512, EINVAL),
        (read, u64::MAX - 511, 1024, EINVAL),
        (read, 0, u32::MAX - 511, EINVAL),
        (write, 7, 512, EINVAL),
        (write, end - 512, 1024, ENOSPC),
        (trim, u64::MAX - 511, u32::MAX - 511, EINVAL),
        (99, 0, 512, EINVAL),
    ];
    for (cookie, (command, offset, length, error)) in (0..).zip(cases) {
        let payload = vec![0xff; if command == write { length as usize } else { 0 }];
        connection.send(&[raw_header(command, cookie, offset, length), payload].concat())?;
        let reply = connection.receive()?;
        ensure!(
            reply == (cookie, error),
            "C15: command {command} for {length} bytes at {offset} got {reply:?}"
        );
    }
    // Half a write, which must leave no trace, and one that is too long to wait for.
    connection.send(&[raw_header(write, 0, 0, 4096), vec![0xff; 2048]].concat())?;
    Ok(Connection::open(&rig::address(1)?)?.send(&raw_header(write, 0, 0, u32::MAX - 511))?)
}

fn misconfigure() -> Result<()> {
    let good = fs::read_to_string("node-1.toml")?;
    let spare = good.replace(&Host::Node(1).address(), "127.0.0.1:7400");
    fs::create_dir("noise")?;
    fs::write("noise/store", vec![0xa5; 8 << 20])?;
    fs::write("binary.toml", [0xff; 64])?;
    fs::write("misspelt.toml", spare.replace("capacity", "capacty"))?;
    fs::write("absurd.toml", spare.replace("'768M'", "'99999999999999999999T'"))?;
    fs::write("taken.toml", &spare)?;
    fs::write("noise.toml", spare.replace("disks/1/data", "noise"))?;
    fs::write(
        "exposed.toml",
        good.replace(&Host::Node(1).ip(), "192.0.2.254").replace("disks/1/data", "exposed"),
    )?;
    let files = ["missing", "binary", "misspelt", "absurd", "taken", "noise", "exposed"];
    let commands = [
        "volume create odd --size 1000",
        "volume create small --size 1G --chunk-size 1M",
        "volume create vast --size 16000000T --chunk-size 64M",
        "volume create ../db --size 1G",
        "volume resize db --size 1M",
        "node drain 4000000000",
        "attach nothing --socket nothing.sock",
        "attach db --force --listen 192.0.2.254:10809",
    ];
    let nodes = files.map(|file| format!("node run --config {file}.toml"));
    for command in nodes.iter().map(String::as_str).chain(commands) {
        let output = admin::attempt(command)?;
        let said = String::from_utf8_lossy(&output.stderr);
        let refused = matches!(output.status.code(), Some(1 | 2)) && !said.is_empty();
        ensure!(refused, "C15: `parvol {command}` ended with {} and said: {said}", output.status);
    }
    Ok(())
}
