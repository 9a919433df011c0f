//! An order-preserving encoding for the keys of all rows: a table's tag, and then parts whose bytes sort as their
//! values do.
//!
//! Numbers take only the bytes they need, since there are a billion keys at the target size. No part's encoding is a
//! prefix of another's, so the rows that share their first parts are exactly one range.

use std::ops::{Deref, Range};

use pactfs_types::batch::RowKey;
use pactfs_types::{BlockId, CopyId, InodeId, NodeName, Position, SessionId, TxnId};

/// Every kind of row in the store. The tags are on disk: never change or reuse one. The name-replica keeps 0xf0 for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Table {
    /// (folder, name): what the name stands for.
    Entry = 1,
    /// (inode): its kind and permissions. (file, 0): its size, its eras and its log of patches, unless it has none of these.
    Inode = 2,
    /// (0, folder): its totals, if they are kept. (1, folder): its quota, if it has one. Since format 4.
    Tree = 3,
    /// (file, era, end offset): where a range of its bytes is stored. (file, the highest era, number): a patch, from format 8 on.
    Extent = 4,
    /// (inode): its note, if it has one.
    Note = 5,
    /// (name): a named snapshot.
    NamedPin = 6,
    /// (folder): who may remove all of its tree, if that is not simply whoever may empty it. (folder, 0): when it was last
    /// renamed, from format 9 on.
    Removers = 7,
    /// (inode): its hot fields, which are merged at commit. Reading it is not validated. Its tag was once 18.
    Activity = 8,
    /// (file, folder): how many names it has there, if it has ever been linked or moved.
    Home = 9,
    /// The one row that counts the removed folders which are not yet taken apart, if there are any.
    Removed = 10,
    /// (inode, root): how it last lost a name, for the readers of named snapshots. (file, folder): a further name that it
    /// lost with the same tree. Its tag was once 26.
    Tombstone = 11,
    /// (user or group, name): its quota, if it has one. Since format 2.
    Quota = 12,
    /// (inode): its extended attributes, if it has any. Since format 2.
    Xattrs = 13,
    /// (name): the only files whose bytes that named snapshot keeps, if it has been narrowed. Since format 3.
    KeptFiles = 14,
    /// (which): a setting that transactions read. 0 is the site path. Since format 4.
    Setting = 15,

    /// The one row that says which filesystem this is. This table and those below keep no history.
    Filesystem = 16,
    /// The one row of [`Counters`](crate::Counters).
    Counters = 17,
    /// (number): the queue of work that commits leave for later.
    DeferredWork = 19,
    /// (block): its copies and references.
    Block = 20,
    /// (datanode, block): the copies that blocks list, by datanode.
    Held = 21,
    /// (datanode, copy): copies to be deleted.
    Doomed = 22,
    /// (redundancy, block): blocks with fewer copies or fragments than wanted, and since when, if that is before the row was written.
    Short = 23,
    /// (block): blocks with more copies or fragments than wanted, or on their way from one form to the other.
    Surplus = 24,
    /// (file): files that may be worth compacting.
    Fragmented = 25,
    /// (file, era): extents that have been written ahead of their commit.
    Staged = 27,
    /// (user or group, name): how much it owns, if anything. Since format 2.
    Usage = 32,
    /// The one row that says which inodes the usage counts. Since format 2.
    Tally = 33,
    /// (file, folder): how many of its names that folder's totals count. Since format 4.
    Counted = 34,
    /// (position, inode): that batch gave an older inode its first row of activity. Since format 4.
    FirstChange = 35,
    /// (file): files that have patches, and whether folding them is urgent. Since format 8.
    Patched = 36,
    /// (block): the checksums of a coded block's twelve fragments. Since format 4.
    FragmentSums = 40,
    /// (second from which it may be coded, block): blocks that await coding. Since format 4.
    Uncoded = 41,
    /// The block manager's: coded blocks whose fragments may be too close together. Since format 4.
    Crowded = 42,

    /// The one row that says which format is in force, if that is not the first. Since format 2.
    Format = 63,

    /// The namenode's: sessions that are open.
    Session = 64,
    /// The namenode's: how transactions ended.
    Outcome = 65,
    /// The namenode's, for anything else.
    Namenode = 66,
    /// The namenode's: the registry of users, and revoked nodes. Since format 2.
    Account = 70,
    /// The block manager's: the datanodes it knows.
    Datanode = 80,
    /// The block manager's: copies that were lost while their transactions were open, and those known to be corrupt.
    Lost = 81,
    /// The block manager's: the one row that counts its own transactions.
    Gatherings = 82,
    /// The block manager's: the one row about rollbacks of the namenodes, if there has been any. Since format 2.
    Rollback = 83,
    /// The block manager's: the one row that lists the machines and racks in maintenance, if there are any. Since format 4.
    Maintenance = 84,
    /// The block manager's: the one row that says how widely every block is spread, while that is known. Since format 4.
    AllSpread = 85,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(RowKey);

impl Key {
    pub fn new(table: Table) -> Self {
        Self::from_bytes(&[table as u8])
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(RowKey::from_slice(bytes))
    }

    #[must_use]
    pub fn with(mut self, part: impl KeyPart) -> Self {
        part.put(&mut self);
        self
    }

    /// Adds the last part, which needs no terminator.
    #[must_use]
    pub fn with_name(mut self, name: &str) -> Self {
        self.0.extend_from_slice(name.as_bytes());
        self
    }

    pub fn is_in(&self, table: Table) -> bool {
        self.0[0] == table as u8
    }

    pub(crate) fn is_versioned(&self) -> bool {
        self.0[0] < Table::Filesystem as u8
    }

    /// Reads back the parts after the table's tag.
    pub fn parts(&self) -> Parts<'_> {
        Parts(&self.0[1..])
    }

    /// Every key that starts with this one.
    pub fn all(self) -> Range<Self> {
        let last = self.iter().rposition(|&byte| byte != u8::MAX).expect("no table has the highest tag");
        let mut end = Self::from_bytes(&self[..last]);
        end.0.push(self[last] + 1);
        self..end
    }

    /// Every key that continues this one with more than `after`: the rest of a paged scan.
    pub fn all_after(self, after: Option<impl KeyPart>) -> Range<Self> {
        match after {
            Some(part) => self.clone().with(part).all().end..self.all().end,
            None => self.all(),
        }
    }

    /// The least key above this one.
    #[must_use]
    pub fn successor(mut self) -> Self {
        self.0.push(0);
        self
    }
}

impl From<RowKey> for Key {
    fn from(key: RowKey) -> Self {
        Self(key)
    }
}

impl From<Key> for RowKey {
    fn from(key: Key) -> Self {
        key.0
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// What is left of a key. Keys are our own, so one of the wrong shape panics.
pub struct Parts<'a>(&'a [u8]);

impl<'a> Parts<'a> {
    pub fn take<T: KeyPart>(&mut self) -> T {
        T::take(self)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Passes over a part that the caller knows already.
    #[must_use]
    pub fn skip<T: KeyPart>(mut self) -> Self {
        T::take(&mut self);
        self
    }

    pub fn name(self) -> &'a str {
        std::str::from_utf8(self.0).expect("names are UTF-8")
    }

    fn bytes(&mut self, count: usize) -> &'a [u8] {
        self.0.split_off(..count).expect("the key ends too soon")
    }
}

pub trait KeyPart {
    fn put(self, key: &mut Key);
    fn take(parts: &mut Parts<'_>) -> Self;
}

/// A number up to this is its own single byte. A first byte above it says how many big-endian bytes follow.
const ONE_BYTE_MAX: u8 = u8::MAX - 8;

impl KeyPart for u64 {
    fn put(self, key: &mut Key) {
        if self <= ONE_BYTE_MAX.into() {
            key.0.push(self as u8);
        } else {
            let bytes = &self.to_be_bytes()[self.leading_zeros() as usize / 8..];
            key.0.push(ONE_BYTE_MAX + bytes.len() as u8);
            key.0.extend_from_slice(bytes);
        }
    }

    fn take(parts: &mut Parts<'_>) -> Self {
        match parts.bytes(1)[0] {
            small @ ..=ONE_BYTE_MAX => small.into(),
            first => parts.bytes((first - ONE_BYTE_MAX).into()).iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)),
        }
    }
}

macro_rules! narrow_parts {
    ($($number:ty),*) => {$(
        impl KeyPart for $number {
            fn put(self, key: &mut Key) {
                u64::from(self).put(key);
            }

            fn take(parts: &mut Parts<'_>) -> Self {
                u64::take(parts).try_into().expect("the number was put as this type")
            }
        }
    )*};
}

narrow_parts!(u8, u32);

macro_rules! struct_parts {
    ($($name:ident { $($field:tt),* })*) => {$(
        impl KeyPart for $name {
            fn put(self, key: &mut Key) {
                $(self.$field.put(key);)*
            }

            fn take(parts: &mut Parts<'_>) -> Self {
                Self { $($field: parts.take()),* }
            }
        }
    )*};
}

struct_parts! {
    Position { 0 }
    SessionId { 0 }
    TxnId { session, seq }
    BlockId { txn, index }
    InodeId { txn, index }
    CopyId { block, nonce }
}

impl<A: KeyPart, B: KeyPart> KeyPart for (A, B) {
    fn put(self, key: &mut Key) {
        self.0.put(key);
        self.1.put(key);
    }

    fn take(parts: &mut Parts<'_>) -> Self {
        (parts.take(), parts.take())
    }
}

impl KeyPart for NodeName {
    fn put(self, key: &mut Key) {
        key.0.extend_from_slice(self.as_bytes());
        key.0.push(0);
    }

    fn take(parts: &mut Parts<'_>) -> Self {
        let length = parts.0.iter().position(|&byte| byte == 0).expect("a node's name is terminated");
        Parts(&parts.bytes(length + 1)[..length]).name().parse().expect("the name was valid when put")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_their_order_and_come_back() {
        let mut numbers: Vec<u64> = (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain(240..260).collect();
        numbers.push(u64::MAX);
        numbers.sort_unstable();
        let keys: Vec<Key> = numbers.iter().map(|&number| Key::new(Table::DeferredWork).with((number, 7u8))).collect();
        assert!(keys.is_sorted());
        for (key, number) in keys.iter().zip(numbers) {
            assert_eq!(key.parts().take::<(u64, u8)>(), (number, 7));
            assert!(Key::new(Table::DeferredWork).with(number).all().contains(key));
            assert!(!Key::new(Table::DeferredWork).all_after(Some(number)).contains(key));
        }
    }

    #[test]
    fn one_datanode_does_not_cover_another_whose_name_is_longer() {
        let key = |name: &str| Key::new(Table::Held).with(name.parse::<NodeName>().unwrap());
        assert!(!key("dn1").all().contains(&key("dn10").with(0u8)));
        assert_eq!(&*key("dn1").with(3u8).parts().take::<NodeName>(), "dn1");
    }
}
