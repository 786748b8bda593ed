//! An experiment: TLS 1.3 records made here from the handshake's keys, with fewer copies.
//! It cannot update its keys.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::BytesMut;
use rustls::{ConnectionTrafficSecrets, Error};

pub const HEAD_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const DATA: u8 = 23;

pub struct Direction {
    key: LessSafeKey,
    iv: [u8; 12],
    seq: u64,
}

impl Direction {
    pub fn new((seq, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { panic!("another cipher") };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("it is a key"));
        Self { key, iv: iv.as_ref().try_into().expect("it is an IV"), seq }
    }

    fn nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.seq.to_be_bytes()).for_each(|(byte, seq)| *byte ^= seq);
        self.seq += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    pub fn seal(&mut self, pieces: &[std::io::IoSlice], mut total: usize) -> Vec<u8> {
        let mut out = Vec::with_capacity(total + 512);
        let (mut pieces, mut piece) = (pieces.iter(), &[][..]);
        while total > 0 {
            let len = total.min(16 << 10);
            let [high, low] = ((len + 1 + TAG_BYTES) as u16).to_be_bytes();
            let head = [DATA, 3, 3, high, low];
            out.extend_from_slice(&head);
            let start = out.len();
            while out.len() < start + len {
                if piece.is_empty() {
                    piece = pieces.next().expect("the total is theirs");
                }
                let part = piece.len().min(start + len - out.len());
                out.extend_from_slice(piece.split_off(..part).expect("it is within"));
            }
            out.push(DATA);
            let nonce = self.nonce();
            let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(head), &mut out[start..]);
            out.extend_from_slice(tag.expect("it is short").as_ref());
            total -= len;
        }
        out
    }

    pub fn open(&mut self, record: &[u8], inbox: &mut BytesMut) -> Result<(), Error> {
        let (head, rest) = record.split_at(HEAD_BYTES);
        let (body, tag) = rest.split_last_chunk::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let (start, nonce) = (inbox.len(), self.nonce());
        inbox.resize(start + body.len(), 0);
        let opened = self.key.open_separate_gather(nonce, Aad::from(head), body, tag, &mut inbox[start..]);
        let is_data = opened.is_ok() && !body.is_empty() && inbox.last() == Some(&DATA);
        inbox.truncate(if is_data { inbox.len() - 1 } else { start });
        opened.map_err(|_| Error::DecryptError)
    }
}

pub fn length(stream: &[u8]) -> usize {
    HEAD_BYTES + stream.get(3..5).map_or(0, |len| usize::from(len[0]) << 8 | usize::from(len[1]))
}
