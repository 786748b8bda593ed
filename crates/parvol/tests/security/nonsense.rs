//! An owner with a true grant says whatever it likes. It may ruin its own volume, and nothing else (C15).

use std::io::Write;

use parvol_types::request::{Command, CrossChunkId, Decision, Op, Outcome};
use parvol_types::{ChunkId, Epoch, Range, Seq};
use parvol_wire::{Payload, Request, RequestBody, Response, ResponseBody};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, qemu_io};
use crate::intruder::{Intruder, as_user_of, load};

const CHUNK: u64 = 64 << 20;
const CHUNKS: u32 = 6;

/// Mostly `usual`, so that requests get past the first check and meet the later ones.
fn number(rng: &mut StdRng, usual: u64) -> u64 {
    let edges = [0, 1, 511, 512, CHUNK - 512, CHUNK, 1 << 32, 1 << 60, 1 << 63, u64::MAX - 511, u64::MAX];
    if rng.random_ratio(1, 8) { *edges.choose(rng).unwrap() } else { usual }
}

fn ask(rng: &mut StdRng, epoch: Epoch, seq: u64) -> RequestBody {
    let len = 512 * rng.random_range(1..9);
    let offset = *[0, 512, 4096, CHUNK - len].choose(rng).unwrap();
    let range = Range { offset: number(rng, offset), len: number(rng, len) };
    let near = |rng: &mut StdRng| {
        let usual = (seq + 1).saturating_sub(rng.random_range(0..4));
        Seq(number(rng, usual))
    };
    let border = CrossChunkId { epoch: Epoch { number: number(rng, epoch.number), ..epoch }, seq: near(rng) };
    let op = match rng.random_range(0..12) {
        0 => return RequestBody::Read { epoch, range },
        1 => return RequestBody::Extents { epoch, range },
        2 => return RequestBody::Fence(epoch),
        3 => Op::Zero(range),
        4 => Op::Prepare(border, range),
        5 => Op::Decide(border, range),
        6 => Op::Abort(border),
        7 => Op::Resolve(border, Decision::Commit),
        8 => Op::Resolve(border, Decision::Abort),
        9 => Op::Cancel(range),
        _ => Op::Write(range),
    };
    let predecessors = *[0, 0, 0, 0, 0, 1, 2, 40].choose(rng).unwrap();
    RequestBody::Command(Command {
        epoch,
        seq: near(rng),
        after: (0..predecessors).map(|_| near(rng)).collect(),
        op,
        fingerprint: Default::default(),
    })
}

#[test]
fn an_owner_that_talks_nonsense_harms_no_other_volume() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create mine --size 384M --chunk-size 64M");
    cluster.run("volume create theirs --size 384M --chunk-size 64M");
    let theirs = cluster.attach("theirs", "");
    qemu_io(&theirs.uri, &["write -P 7 63M 2M"]);
    let (key, client) = (cluster.key("mine"), cluster.issue("client", "client mine"));

    let (mut rng, mut taken) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..200 {
        let attachment = cluster.take(&client, "mine").unwrap();
        let tls = load(&client).client_config();
        let mut owner = Intruder::call(&cluster, tls, attachment.grant.as_ref(), as_user_of(key));
        let chunk = |index| ChunkId { volume: key.volume, index };
        for index in 0..CHUNKS {
            owner.send(&Request::new(1, chunk(index), RequestBody::Fence(attachment.epoch)));
            owner.receive::<Response>().expect("the node lives");
        }
        for turn in 0..60 {
            for index in 0..=CHUNKS {
                let ask = ask(&mut rng, attachment.epoch, turn / 4);
                let wanted =
                    if let RequestBody::Command(command) = &ask { command.op.payload_bytes() } else { 0 };
                let payload = Payload::new(vec![1; number(&mut rng, wanted) as usize % 8192].into());
                let head = parvol_wire::encode_head(&Request::new(2, chunk(index), ask), &payload);
                owner.stream.write_all(&[&head[..], payload.bytes()].concat()).expect("the node lives");
            }
            owner.send(&Request::new(3, chunk(0), RequestBody::Ping));
            let answers = std::iter::repeat_with(|| owner.receive::<Response>().expect("the node lives"));
            let answers = answers.take_while(|response| response.tag != 3);
            taken +=
                answers.filter(|it| matches!(it.answer, Ok(ResponseBody::Outcome(Outcome::Done)))).count();
        }
    }
    assert!(taken > 100, "only {taken} commands took effect, which tests little");
    assert!(["node-1", "node-2", "node-3"].iter().all(|node| cluster.pid(node).is_some()));
    qemu_io(&theirs.uri, &["read -P 7 63M 2M", "write -P 8 0 1M", "read -P 8 0 1M"]);
    cluster.run("volume verify theirs");
}
