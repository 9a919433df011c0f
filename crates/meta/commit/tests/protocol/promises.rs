//! S0 to S4 of `verify/model/PROTOCOL.md`, as those who use a coordinator would see them.

use std::collections::BTreeMap;

use bytes::Bytes;
use pactfs_commit::Epoch;
use pactfs_types::{Position, Reign};

#[derive(Default)]
pub struct Promises {
    pub decided: Vec<Bytes>,
    /// Where each reign began.
    pub reigns: BTreeMap<Reign, Position>,
    reads: Vec<Read>,
    pub reads_confirmed: usize,
    /// By member, view and round: whether the read waits for every batch that was decided when it began.
    member_reads: Vec<(char, Epoch, u64, bool)>,
    pub member_reads_confirmed: usize,
}

struct Read {
    reign: Reign,
    round: u64,
    /// When it began.
    decided: usize,
    newest_reign: Reign,
}

/// A batch says which reign appended it, and the position that it was promised.
pub fn batch(reign: Reign, position: u64) -> Bytes {
    [reign.0.to_le_bytes(), position.to_le_bytes()].concat().into()
}

fn reign_of(batch: &[u8]) -> Reign {
    Reign(u64::from_le_bytes(*batch.first_chunk().unwrap()))
}

impl Promises {
    pub fn applied(&mut self, position: Position, applied: &Bytes) {
        let reign = reign_of(applied);
        assert_eq!(*applied, batch(reign, position.0), "a batch is decided at another position than it was given");
        match self.decided.get(position.0 as usize - 1) {
            Some(before) => assert_eq!(before, applied, "S1: two batches are decided at {position}"),
            None => self.decided.push(applied.clone()),
        }
        let mut later = self.reigns.range(Reign(reign.0 + 1)..);
        assert!(later.all(|(_, began_at)| position <= *began_at), "S4: an aborted batch is decided at {position}");
    }

    pub fn took_over(&mut self, reign: Reign, position: Position) {
        assert!(self.reigns.insert(reign, position).is_none(), "two takeovers share reign {reign}");
        let mut missing = self.decided.iter().skip(position.0 as usize);
        assert!(missing.all(|batch| reign_of(batch) > reign), "S2: reign {reign} lacks a decided batch");
    }

    pub fn read_began(&mut self, reign: Reign, round: u64) {
        let newest_reign = *self.reigns.keys().last().unwrap();
        self.reads.push(Read { reign, round, decided: self.decided.len(), newest_reign });
    }

    pub fn member_read_began(&mut self, member: char, epoch: Epoch, round: u64, includes: Position) {
        let is_newest = self.reigns.keys().all(|reign| reign.0 <= epoch.counter);
        self.member_reads.push((member, epoch, round, is_newest && includes.0 as usize >= self.decided.len()));
    }

    pub fn confirmed_as_member(&mut self, member: char, epoch: Epoch, round: u64) {
        for (.., is_fresh) in self.member_reads.extract_if(.., |it| (it.0, it.1) == (member, epoch) && it.2 <= round) {
            assert!(is_fresh, "S3: a member confirms a stale read");
            self.member_reads_confirmed += 1;
        }
    }

    pub fn confirmed(&mut self, reign: Reign, round: u64, applied: usize) {
        for read in self.reads.extract_if(.., |read| read.reign == reign && read.round <= round) {
            assert!(applied >= read.decided, "S3: a stale read is confirmed");
            assert_eq!(reign, read.newest_reign, "S0: a superseded view confirms a read");
            self.reads_confirmed += 1;
        }
    }
}
