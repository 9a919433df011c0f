//! What a participant and its owner say to each other: one request at a time on each connection, then its answer.
//!
//! A frame is three little-endian `u32`s (version, length of message, length of body), the message, and the body.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::{BufMut, Bytes, BytesMut};
use pactfs_types::op::{Piece, Step, StepResult};
use pactfs_types::{Result, TxnId, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufStream};
use tokio::net::UnixStream;

use crate::FileRange;

const VERSION: u32 = 1;
const MESSAGE_BYTES_MAX: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// A named snapshot to read, in place of the transaction.
    pub at: Option<String>,
    pub action: Action,
}

#[derive(Serialize, Deserialize)]
pub enum Action {
    Describe,
    Run(Vec<Step>),
    /// For each small write, its index in `ops` and how much of the body is its own.
    Apply {
        ops: Step,
        small_writes: Vec<(usize, usize)>,
    },
    /// The body is one block.
    Store {
        copies: Option<u8>,
    },
    Flush,
    Read(Vec<FileRange>),
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    Description(Description),
    Results(Vec<StepResult>),
    Piece(Piece),
    /// For each range, how much of the body is its own, and whether that is all of it.
    Portions(Vec<Result<(usize, bool)>>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Description {
    pub txn: TxnId,
    pub block_bytes: u32,
}

pub struct Connection(BufStream<UnixStream>);

impl Connection {
    pub fn new(stream: UnixStream) -> Self {
        Self(BufStream::new(stream))
    }

    pub async fn send(&mut self, message: &impl Serialize, body: &[Bytes]) -> io::Result<()> {
        let message = wire::encode(message);
        for word in [VERSION as usize, message.len(), body.iter().map(Bytes::len).sum()] {
            self.0.write_u32_le(u32::try_from(word).map_err(io::Error::other)?).await?;
        }
        self.0.write_all(&message).await?;
        for part in body {
            self.0.write_all(part).await?;
        }
        self.0.flush().await
    }

    pub async fn receive<T: DeserializeOwned>(
        &mut self,
        values_max: usize,
        body_bytes_max: usize,
    ) -> io::Result<(T, Bytes)> {
        if self.0.read_u32_le().await? != VERSION {
            return Err(io::Error::other("the other process runs another version of pactfs"));
        }
        let (message_bytes, body_bytes) = (self.0.read_u32_le().await? as usize, self.0.read_u32_le().await? as usize);
        if message_bytes > MESSAGE_BYTES_MAX || body_bytes > body_bytes_max {
            return Err(io::Error::other("a frame is too large"));
        }
        let message = self.read(message_bytes).await?;
        let (message, _) = wire::decode_within(&message, values_max).map_err(io::Error::other)?;
        Ok((message, self.read(body_bytes).await?))
    }

    async fn read(&mut self, bytes: usize) -> io::Result<Bytes> {
        let mut buffer = BytesMut::with_capacity(bytes).limit(bytes);
        while buffer.has_remaining_mut() {
            if self.0.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(buffer.into_inner().freeze())
    }
}

/// A name for a socket that fits in a socket address, which holds about 100 bytes, however deep its folder is.
pub struct ShortPath {
    pub path: PathBuf,
    _folder: Option<File>,
}

impl ShortPath {
    pub fn of(socket: &Path) -> io::Result<Self> {
        match socket.parent().zip(socket.file_name()) {
            Some((folder, name)) if socket.as_os_str().len() > 100 => {
                let folder = File::options().read(true).custom_flags(libc::O_PATH).open(folder)?;
                Ok(Self {
                    path: Path::new(&format!("/proc/self/fd/{}", folder.as_raw_fd())).join(name),
                    _folder: Some(folder),
                })
            }
            _ => Ok(Self { path: socket.to_owned(), _folder: None }),
        }
    }
}

/// The first `bytes` of a body, if it has that many.
pub fn take(body: &mut Bytes, bytes: usize) -> Option<Bytes> {
    (bytes <= body.len()).then(|| body.split_to(bytes))
}
