//! Putting runs in the filesystem, as the content of their maps' "won" records.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use pactfs_client::{Client, Files, Staged, Stager};
use pactfs_host::Host;
use pactfs_records::{RunIndex, Sorter};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::op::{Op, WriteAt};
use pactfs_types::{Error, FsPath};
use tokio::runtime::Handle;

use super::run::Run;
use crate::job::Win;

const PIECE_BYTES: u64 = 1 << 20;

/// Sorts a map's output and stores it, for the attempt's commit to put in its "won" record. It blocks.
pub fn store_run(runtime: &Handle, txn: &Files, sorter: Sorter) -> pactfs_records::Result<(Staged, RunIndex)> {
    let mut writer = RunWriter { runtime, stager: txn.stager(Some(COPIES_MIN)) };
    let index = sorter.finish(&mut writer)?;
    let staged = runtime.block_on(writer.stager.finish());
    Ok((staged.map_err(|error| pactfs_records::Error::Write(io::Error::other(error)))?, index))
}

struct RunWriter<'a> {
    runtime: &'a Handle,
    stager: Stager,
}

impl Write for RunWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.runtime.block_on(self.stager.write(Bytes::copy_from_slice(bytes))).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Saves a shelved run, unless someone has. The content comes and the recipe goes in one commit, so a crash leaves the
/// run either shelved or saved. If the job has fallen back or ended, there is no such record.
pub(super) async fn save_run(host: &Host, client: &Client, record: &FsPath, run: &Arc<Run>) -> Result<(), Error> {
    let save = |txn: pactfs_client::Transaction| async move {
        let mut win = Win::from_note(&txn.read_note(record).await?)?;
        if win.shelved.take().is_none() {
            return Ok(());
        }
        let mut stager = txn.stager(Some(COPIES_MIN));
        for start in (0..run.bytes()).step_by(PIECE_BYTES as usize) {
            let (piece, run) = (start..run.bytes().min(start + PIECE_BYTES), run.clone());
            let piece = host.blocking(move || run.read(piece)).await;
            stager.write(piece.map_err(|why| Error::corrupt(why.to_string()))?).await?;
        }
        let content = stager.finish().await?.write_op(record, WriteAt::Offset(0));
        txn.commit_with(vec![content, Op::WriteNote { path: record.clone(), note: win.to_note() }]).await
    };
    client.transact(save).await
}
