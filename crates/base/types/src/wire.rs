//! Serialization: how messages and rows become bytes. These functions use the first stable format, unless
//! [another is applied](crate::Format::apply).

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most that [`decode_within`] takes from a user. It is enough for one step that fills a transaction with small files.
pub const USER_VALUES_MAX: usize = 17 << 17;

/// A kind of server, named by what it is asked and what it answers.
pub trait Protocol: 'static {
    type Request: Serialize + DeserializeOwned + Send + Sync + 'static;
    type Response: Serialize + DeserializeOwned + Send + Sync + 'static;
}

#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(#[from] postcard::Error);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("our types always encode").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes a message of at most `values_max` values, and says how many it has.
///
/// A bound on bytes is no bound on memory, since a value of one byte may become a struct of a hundred. Each byte that
/// is not the content of a string counts as a value.
pub fn decode_within<T: DeserializeOwned>(bytes: &[u8], values_max: usize) -> Result<(T, usize), Malformed> {
    let mut decoder = postcard::Deserializer::from_flavor(Rationed { bytes: Slice::new(bytes), left: values_max });
    let message = T::deserialize(&mut decoder)?;
    Ok((message, values_max - decoder.finalize()?))
}

struct Rationed<'de> {
    bytes: Slice<'de>,
    left: usize,
}

impl<'de> Flavor<'de> for Rationed<'de> {
    type Remainder = usize;
    type Source = &'de [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.left = self.left.checked_sub(1).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.bytes.pop()
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.left)
    }
}
