//! The input of a map that has several small files. They are read many at a time, so a file costs no round trip of its own.

use std::io::Write;

use pactfs_client::{FileRange, Files};
use pactfs_records::{Error, Reading, Split};
use pactfs_types::FsPath;
use tokio::runtime::Handle;

use super::SplitSource;

/// The most that is read at once. A larger file is streamed by itself.
const BATCH_BYTES_MAX: u64 = 4 << 20;

/// Copies the records of each file in turn. It blocks.
pub(crate) fn copy_files(
    runtime: &Handle,
    pinned: &Files,
    mut files: &[(FsPath, u64)],
    reading: Reading,
    out: &mut dyn Write,
) -> pactfs_records::Result<()> {
    while let [(first, first_bytes), ..] = files {
        let mut total = 0;
        let fits = |(_, bytes): &&(FsPath, u64)| {
            total += bytes;
            total <= BATCH_BYTES_MAX
        };
        let batch = &files[..files.iter().take_while(fits).count()];
        if batch.is_empty() {
            let split = whole(*first_bytes);
            let copied = split.copy_records(reading, &mut SplitSource::new(runtime, pinned, first, split), out);
            copied.map_err(|error| naming(first, error))?;
        }
        let ranges = Vec::from_iter(batch.iter().map(|(path, bytes)| FileRange {
            path: path.clone(),
            offset: 0,
            length: *bytes,
        }));
        let unreadable = |error| Error::Read(std::io::Error::other(error));
        let contents = if ranges.is_empty() {
            Vec::new()
        } else {
            runtime.block_on(pinned.read_many(&ranges)).map_err(unreadable)?
        };
        for ((path, bytes), content) in batch.iter().zip(contents) {
            let content = content.map_err(unreadable)?;
            whole(*bytes).copy_records(reading, &mut &content[..], out).map_err(|error| naming(path, error))?;
        }
        files = &files[batch.len().max(1)..];
    }
    Ok(())
}

fn whole(file_bytes: u64) -> Split {
    Split { start: 0, end: file_bytes, file_bytes, bgzf: false }
}

fn naming(path: &FsPath, error: Error) -> Error {
    match error {
        Error::Malformed(why) => Error::Malformed(format!("{path:.200}: {why}")),
        error => error,
    }
}
