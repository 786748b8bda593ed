//! The load's clock, its file, and the running totals that a test watches.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::sector::Salt;
use crate::MIB;
use crate::history::{Answer, Moment, READER, Record, Request, Verb};

/// How many things have happened so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Owners reached.
    pub owners: u64,
    /// Requests served.
    pub served: u64,
    /// Of those, the writes.
    pub written: u64,
    /// Requests that got an error, or no answer before their connection ended.
    pub failed: u64,
    /// Of those, the ones refused with `EPERM`.
    pub refused: u64,
    /// Reads of a read-only attachment that have ended. They count for nothing above.
    pub read_beside: u64,
}

pub struct Recorder {
    pub salt: Salt,
    began: Instant,
    last_reading: Mutex<u64>,
    book: Mutex<Book>,
}

struct Book {
    file: BufWriter<File>,
    failure: io::Result<()>,
    totals: Totals,
    longest_wait: Duration,
    /// Every mebibyte that a write may have changed.
    touched: BTreeSet<u64>,
}

impl Recorder {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = BufWriter::with_capacity(1 << 16, File::create(path)?);
        let book = Book {
            file,
            failure: Ok(()),
            totals: Totals::default(),
            longest_wait: Duration::ZERO,
            touched: BTreeSet::new(),
        };
        let (salt, began) = (Salt(rand::random()), Instant::now());
        Ok(Self { salt, began, last_reading: Mutex::new(0), book: Mutex::new(book) })
    }

    pub fn now(&self) -> Moment {
        let mut last = self.last_reading.lock().unwrap();
        *last = (self.began.elapsed().as_nanos() as u64).max(*last + 1);
        Moment(*last)
    }

    pub fn record(&self, record: &Record) {
        let mut line = serde_json::to_vec(record).expect("a record is plain data");
        line.push(b'\n');
        let book = &mut *self.book.lock().unwrap();
        if let Err(error) = book.file.write_all(&line) {
            book.failure = Err(error);
        }
        match record {
            Record::Chunk(_) | Record::Snapshot(_) => {}
            Record::Attached(_) => book.totals.owners += 1,
            Record::Ended(exchange) if exchange.owner == READER => book.totals.read_beside += 1,
            Record::Ended(exchange) => {
                let wait = Duration::from_nanos(exchange.ended.0 - exchange.sent.0);
                book.longest_wait = book.longest_wait.max(wait);
                book.totals.served += u64::from(exchange.answer.is_success());
                book.totals.failed += u64::from(!exchange.answer.is_success());
                book.totals.refused += u64::from(exchange.answer == Answer::Refused);
                if let Request(Verb::Write, span) = &exchange.request {
                    book.totals.written += u64::from(exchange.answer.is_success());
                    book.touched.extend(span.start / MIB..span.end.div_ceil(MIB));
                }
            }
        }
    }

    pub fn totals(&self) -> Totals {
        self.book.lock().unwrap().totals
    }

    pub fn take_longest_wait(&self) -> Duration {
        std::mem::take(&mut self.book.lock().unwrap().longest_wait)
    }

    pub fn touched(&self) -> Vec<u64> {
        self.book.lock().unwrap().touched.iter().copied().collect()
    }

    pub fn flush(&self) -> io::Result<()> {
        let book = &mut *self.book.lock().unwrap();
        std::mem::replace(&mut book.failure, Ok(())).and_then(|()| book.file.flush())
    }
}
