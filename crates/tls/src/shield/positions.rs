//! Where decrypted bytes were in the socket's stream, for [`Net::position`](parvol_io::Net::position).
//!
//! That is known exactly at the marks, which are the positions that [`Net::arrivals`](parvol_io::Net::arrivals)
//! has given, because decryption pauses at each.

use std::collections::VecDeque;

/// Further marks replace the last one, so that a connection which is not being served holds bounded memory.
const MARKS: usize = 2 * parvol_types::limits::NBD_ARRIVALS;

#[derive(Default)]
pub struct Positions {
    /// How much of the socket's stream TLS has been given, and how many bytes it has made of that.
    read: u64,
    decrypted: u64,
    /// The marks beyond `read`.
    ahead: VecDeque<u64>,
    /// The other marks, each after the value that `decrypted` had there.
    passed: VecDeque<(u64, u64)>,
}

impl Positions {
    pub fn mark(&mut self, position: u64, inbox_bytes: usize) {
        let consumed = self.decrypted - inbox_bytes as u64;
        while self.passed.front().is_some_and(|&(decrypted, _)| decrypted < consumed) {
            self.passed.pop_front();
        }
        if self.ahead.back().or(self.passed.back().map(|(_, mark)| mark)) == Some(&position) {
            return;
        }
        if self.ahead.len() + self.passed.len() >= MARKS && self.ahead.pop_back().is_none() {
            self.passed.pop_back();
        }
        self.ahead.push_back(position);
        self.advance(0, 0);
    }

    /// The most that TLS may be given at once.
    pub fn bytes_to_mark(&self) -> usize {
        self.ahead.front().map_or(usize::MAX, |mark| (mark - self.read) as usize)
    }

    pub fn advance(&mut self, read_bytes: usize, decrypted_bytes: usize) {
        self.read += read_bytes as u64;
        self.decrypted += decrypted_bytes as u64;
        while let Some(&mark) = self.ahead.front().filter(|&&mark| mark <= self.read) {
            self.ahead.pop_front();
            self.passed.push_back((self.decrypted, mark));
        }
    }

    /// The socket's stream has been consumed up to here, which counts the bytes that TLS is never given.
    pub fn skip_to(&mut self, position: u64) {
        self.advance(position.saturating_sub(self.read) as usize, 0);
    }

    /// The position of the end of the first `bytes` of an inbox that holds `inbox_bytes`.
    pub fn of(&self, bytes: usize, inbox_bytes: usize) -> u64 {
        let Some(later_bytes) = inbox_bytes.checked_sub(bytes) else { return self.read + 1 };
        let end = self.decrypted - later_bytes as u64;
        let next = self.passed.partition_point(|&(decrypted, _)| decrypted < end);
        self.passed.get(next).map_or(self.read, |&(_, mark)| mark)
    }
}
