//! How messages and rows become bytes. Connections and files state their format's version once, at their start.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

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
