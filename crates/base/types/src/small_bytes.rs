//! Byte strings with the small-string optimisation, for the keys and values of rows.
//!
//! A commit writes a hundred rows on the one sequencer, and most of that cost was allocating, comparing and freeing
//! them. `SmallVec` spares the allocations, but clones a byte at a time and compares by calling `memcmp`.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Holds up to `N` bytes inline, and more on the heap. It orders, hashes and encodes as its bytes do.
#[derive(Clone)]
pub struct SmallBytes<const N: usize>(Storage<N>);

#[derive(Clone)]
enum Storage<const N: usize> {
    /// The length, and the bytes followed by zeros.
    Inline(u8, [u8; N]),
    Heap(Vec<u8>),
}

impl<const N: usize> SmallBytes<N> {
    pub fn from_slice(bytes: &[u8]) -> Self {
        let mut small = Self::default();
        small.extend_from_slice(bytes);
        small
    }

    /// As [`wire::encode`](crate::wire::encode).
    pub fn encoding<T: Serialize + ?Sized>(value: &T) -> Self {
        let mut bytes = [0; N];
        match postcard::to_slice(value, &mut bytes).map(|used| used.len()) {
            Ok(length) => Self(Storage::Inline(length as u8, bytes)),
            Err(_) => Self(Storage::Heap(crate::wire::encode(value).into())),
        }
    }

    #[inline]
    pub fn push(&mut self, byte: u8) {
        self.extend_from_slice(&[byte]);
    }

    #[inline]
    pub fn extend_from_slice(&mut self, more: &[u8]) {
        match &mut self.0 {
            Storage::Inline(length, bytes) => match bytes[usize::from(*length)..].get_mut(..more.len()) {
                Some(free) => {
                    free.copy_from_slice(more);
                    *length += more.len() as u8;
                }
                None => self.0 = Storage::Heap([&bytes[..usize::from(*length)], more].concat()),
            },
            Storage::Heap(bytes) => bytes.extend_from_slice(more),
        }
    }
}

impl<const N: usize> Default for SmallBytes<N> {
    fn default() -> Self {
        const { assert!(16 <= N && N <= u8::MAX as usize) };
        Self(Storage::Inline(0, [0; N]))
    }
}

impl<const N: usize> Deref for SmallBytes<N> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Storage::Heap(bytes) => bytes,
        }
    }
}

impl<const N: usize> Ord for SmallBytes<N> {
    /// The first 16 bytes mostly settle it, and padding with zeros keeps their order.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let head = |bytes: &[u8; N]| bytes.first_chunk().copied().map(u128::from_be_bytes);
        match (&self.0, &other.0) {
            (Storage::Inline(_, a), Storage::Inline(_, b)) if head(a) != head(b) => head(a).cmp(&head(b)),
            _ => self[..].cmp(&other[..]),
        }
    }
}

impl<const N: usize> PartialOrd for SmallBytes<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const N: usize> Eq for SmallBytes<N> {}

impl<const N: usize, T: AsRef<[u8]> + ?Sized> PartialEq<T> for SmallBytes<N> {
    fn eq(&self, other: &T) -> bool {
        self[..] == *other.as_ref()
    }
}

impl<const N: usize> Hash for SmallBytes<N> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

impl<const N: usize> AsRef<[u8]> for SmallBytes<N> {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl<const N: usize> Borrow<[u8]> for SmallBytes<N> {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl<const N: usize> From<&str> for SmallBytes<N> {
    fn from(text: &str) -> Self {
        Self::from_slice(text.as_bytes())
    }
}

impl<const N: usize> From<Vec<u8>> for SmallBytes<N> {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from_slice(&bytes)
    }
}

impl<const N: usize> fmt::Debug for SmallBytes<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl<const N: usize> Serialize for SmallBytes<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for SmallBytes<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from_slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    type Small = SmallBytes<20>;

    #[test]
    fn they_order_and_encode_as_their_bytes_do() {
        let with_last = |length: usize, last: u8| [vec![0; length], vec![last]].concat();
        let all: Vec<_> = (0..24).flat_map(|length| [0, 1, 255].map(|last| with_last(length, last))).collect();
        for a in all.iter().chain([&Vec::new()]) {
            let mut grown = Small::default();
            a.iter().for_each(|&byte| grown.push(byte));
            assert_eq!(Small::encoding(&grown), wire::encode(a));
            assert_eq!(wire::decode::<Small>(&wire::encode(a)).unwrap(), grown);
            all.iter().for_each(|b| assert_eq!(grown.cmp(&Small::from_slice(b)), a.cmp(b)));
        }
    }
}
