//! The messages between an executor and its successor, which may be of a later release.
//!
//! Each is its length in four bytes, and then itself. Both sides begin by sending their [`Formats`], and all that follows is in
//! the newest that both know.

use std::io;

use pactfs_job_api::job::Term;
use pactfs_job_api::protocol::{KeptLine, LogTail, Update};
use pactfs_job_api::scripts::ScriptUpdate;
use pactfs_types::format::Since;
use pactfs_types::{Format, Formats};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

/// A predecessor's first message: what the successor must tell the scheduler when it enrols. Since format 3.
#[derive(Serialize, Deserialize)]
pub(super) struct Handover {
    pub attempts: Vec<Update>,
    pub lines: Vec<KeptLine>,
    pub term_seen: Term,
    /// Each with its cores.
    #[serde(with = "Since::<4>")]
    pub scripts: Vec<(ScriptUpdate, u32)>,
}

/// Since format 3.
#[derive(Serialize, Deserialize)]
pub(super) enum ToSuccessor {
    Updates(Vec<Update>),
    LogTails(Vec<LogTail>),
    /// Since format 4.
    ScriptsEnded(Vec<ScriptUpdate>),
}

pub(super) struct Sender(OwnedWriteHalf, Format);

pub(super) struct Receiver(OwnedReadHalf, Format);

/// Agrees on a format. It also returns all those that the other side speaks.
pub(super) async fn greet(socket: UnixStream) -> io::Result<(Sender, Receiver, Formats)> {
    let (reading, writing) = socket.into_split();
    let (mut sender, mut receiver) = (Sender(writing, Format::FIRST), Receiver(reading, Format::FIRST));
    sender.send(&Formats::SPOKEN).await?;
    let theirs: Formats = receiver.receive().await?;
    let agreed = Formats::SPOKEN.newest_first().find(|&format| theirs.contains(format));
    let agreed = agreed.ok_or_else(|| io::Error::other(format!("its program speaks only {theirs}")))?;
    Ok((Sender(sender.0, agreed), Receiver(receiver.0, agreed), theirs))
}

impl Sender {
    pub async fn send(&mut self, message: &(impl Serialize + Sync)) -> io::Result<()> {
        let encoded = self.1.encode(message);
        self.0.write_u32_le(encoded.len() as u32).await?;
        self.0.write_all(&encoded).await
    }
}

impl Receiver {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut encoded = vec![0; self.0.read_u32_le().await? as usize];
        self.0.read_exact(&mut encoded).await?;
        self.1.decode(&encoded).map_err(io::Error::other)
    }
}
