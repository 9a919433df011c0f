//! Versioned serialization: one number, the *format*, names everything that pactfs writes to a disk or sends to a peer.
//!
//! A program opens what any release has stored, but speaks only [some formats](Formats::SPOKEN) to its peers.
//! Each connection uses the newest that both ends speak. What is
//! stored uses the cluster's *format in force*, which rises only when an operator finalizes an upgrade, so until then
//! the older program can take over again. docs/internals/formats.md says how to change a format.
//!
//! One type serves for all formats. A field that a later one added is marked with [`Since`]:
//!
//! ```
//! # use pactfs_types::format::{Format, Since};
//! #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
//! struct Greeting {
//!     #[serde(with = "Since::<2>")]
//!     mood: u8,
//!     age: u8,
//! }
//!
//! let greeting = Greeting { mood: 7, age: 30 };
//! assert_eq!(Format(2).encode(&greeting), [7, 30][..]);
//! assert_eq!(Format(1).encode(&greeting), [30][..]);
//! assert_eq!(Format(2).decode::<Greeting>(&[7, 30]).unwrap(), greeting);
//! assert_eq!(Format(1).decode::<Greeting>(&[30]).unwrap(), Greeting { mood: 0, age: 30 });
//!
//! // Where no format is named it is the first, so signatures and hashes mean the same to every program.
//! assert_eq!(pactfs_types::wire::encode(&greeting), [30][..]);
//! ```

use std::cell::Cell;
use std::fmt;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::wire::{self, Malformed};

thread_local! {
    /// Serde gives a field no way to ask its encoder anything.
    static APPLIED: Cell<Format> = const { Cell::new(Format::FIRST) };
    /// Whether a row is being decoded, which may end before the fields that later formats added.
    static IS_ROW: Cell<bool> = const { Cell::new(false) };
}

/// A version of all layouts on disk and all messages on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u16);

impl Format {
    /// The first that is stable.
    pub const FIRST: Self = Self(1);

    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Bytes {
        self.apply(|| wire::encode(value))
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Malformed> {
        self.apply(|| wire::decode(bytes))
    }

    /// As [`Self::decode`], but the added fields at the end may be missing. So a row of an earlier format is read in one try.
    pub fn decode_row<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Malformed> {
        let outer = IS_ROW.replace(true);
        let row = self.decode(bytes);
        IS_ROW.set(outer);
        row
    }

    /// Has all that `coding` encodes or decodes be in this format.
    pub fn apply<T>(self, coding: impl FnOnce() -> T) -> T {
        let outer = APPLIED.replace(self);
        let result = coding();
        APPLIED.set(outer);
        result
    }
}

/// A range of formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    pub oldest: Format,
    pub newest: Format,
}

impl Formats {
    /// The formats that this program reads and writes on a disk.
    pub const KNOWN: Self = Self { oldest: Format::FIRST, newest: Format(9) };

    /// The formats that this program speaks to its peers. For a rolling upgrade, a release speaks its predecessor's too.
    pub const SPOKEN: Self = Self { oldest: Format(9), ..Self::KNOWN };

    pub fn contains(self, format: Format) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }

    pub fn newest_first(self) -> impl Iterator<Item = Format> {
        (self.oldest.0..=self.newest.0).rev().map(Format)
    }

    /// Refuses what is stored in a format that is too new. None is too old. `holder` is what has it, such as "the cluster".
    pub fn check(self, holder: &str, format: Format) -> Result<(), String> {
        if format <= self.newest {
            return Ok(());
        }
        let advice = "install a newer pactfs, since an upgrade that is finalized cannot be undone";
        Err(format!("{holder} is in format {format}, and this program knows only {self}; {advice}"))
    }
}

/// Marks a field that was added in format `N`. An earlier format leaves it out, and reads it as its default.
pub struct Since<const N: u16>;

impl<const N: u16> Since<N> {
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, encoder: S) -> Result<S::Ok, S::Error> {
        let is_present = encoder.is_human_readable() || APPLIED.get() >= Format(N);
        if is_present { field.serialize(encoder) } else { encoder.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(decoder: D) -> Result<T, D::Error> {
        let is_present = decoder.is_human_readable() || APPLIED.get() >= Format(N);
        match is_present.then(|| T::deserialize(decoder)) {
            Some(Err(_)) if IS_ROW.get() => Ok(T::default()),
            field => field.unwrap_or_else(|| Ok(T::default())),
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "format {newest}") } else { write!(f, "formats {oldest} to {newest}") }
    }
}
