//! The file of a backup of the metadata: a hash chain of compressed records, written and read as a stream.
//!
//! ```text
//! "pactfs metadata\n"  manifest  rows  rows ...  end
//! record = length (u32, little-endian), zstd frame, BLAKE3 of the previous record's hash and this frame
//! ```
//!
//! The chain shows a record that is changed, lost, repeated or from another file, and the last record shows that the file
//! is whole. It guards against accidents, not against forgery.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pactfs_types::metadata_backup::{BackupManifest, BackupRow};
use pactfs_types::wire;
use serde::{Deserialize, Serialize};

/// Since format 4.
const BACKUP_MAGIC: &[u8; 16] = b"pactfs metadata\n";
/// Far above a page of rows, and little enough that a damaged length cannot exhaust the memory.
const RECORD_BYTES_MAX: usize = 64 << 20;
const ZSTD_LEVEL: i32 = 1;
const DAMAGED: &str = "it is damaged";

/// Since format 4.
#[derive(Serialize, Deserialize)]
enum BackupRecord {
    Manifest(BackupManifest),
    Rows(Vec<BackupRow>),
    End,
}

fn link(previous: &blake3::Hash, frame: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(previous.as_bytes()).update(frame).finalize()
}

pub struct BackupWriter<W> {
    out: W,
    hash: blake3::Hash,
}

impl<W: Write> BackupWriter<W> {
    pub fn new(mut out: W, manifest: &BackupManifest) -> io::Result<Self> {
        out.write_all(BACKUP_MAGIC)?;
        let mut writer = Self { out, hash: blake3::hash(BACKUP_MAGIC) };
        writer.write(&BackupRecord::Manifest(manifest.clone())).map(|()| writer)
    }

    pub fn add(&mut self, rows: Vec<BackupRow>) -> io::Result<()> {
        self.write(&BackupRecord::Rows(rows))
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write(&BackupRecord::End)
    }

    fn write(&mut self, record: &BackupRecord) -> io::Result<()> {
        let record = wire::encode(record);
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(record.len()));
        zstd_safe::compress(&mut frame, &record, ZSTD_LEVEL).expect("there is room for the worst case");
        self.hash = link(&self.hash, &frame);
        [&(frame.len() as u32).to_le_bytes(), &frame[..], self.hash.as_bytes()]
            .into_iter()
            .try_for_each(|part| self.out.write_all(part))
    }
}

pub struct BackupReader<R> {
    input: R,
    hash: blake3::Hash,
}

impl<R: Read> BackupReader<R> {
    pub fn open(mut input: R) -> Result<(Self, BackupManifest)> {
        let mut magic = [0; BACKUP_MAGIC.len()];
        fill(&mut input, &mut magic)?;
        ensure!(magic == *BACKUP_MAGIC, "it is damaged, or was not written by `pactfs admin backup`");
        let mut reader = Self { input, hash: blake3::hash(BACKUP_MAGIC) };
        let BackupRecord::Manifest(manifest) = reader.read()? else { bail!(DAMAGED) };
        Ok((reader, manifest))
    }

    /// `None` only at the end of a file that is whole.
    pub fn next_rows(&mut self) -> Result<Option<Vec<BackupRow>>> {
        match self.read()? {
            BackupRecord::Rows(rows) => Ok(Some(rows)),
            BackupRecord::End if self.input.read(&mut [0])? == 0 => Ok(None),
            BackupRecord::End | BackupRecord::Manifest(_) => bail!(DAMAGED),
        }
    }

    fn read(&mut self) -> Result<BackupRecord> {
        let (mut length, mut hash) = ([0; 4], [0; blake3::OUT_LEN]);
        fill(&mut self.input, &mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= RECORD_BYTES_MAX, DAMAGED);
        let mut frame = vec![0; length];
        fill(&mut self.input, &mut frame)?;
        fill(&mut self.input, &mut hash)?;
        self.hash = link(&self.hash, &frame);
        ensure!(self.hash == hash, DAMAGED);

        let bytes = zstd_safe::get_frame_content_size(&frame).ok().flatten().context(DAMAGED)?;
        let mut record = Vec::with_capacity(RECORD_BYTES_MAX.min(bytes as usize));
        zstd_safe::decompress(&mut record, &frame).ok().context(DAMAGED)?;
        wire::decode(&record).context("it was written by a later release")
    }
}

fn fill(input: &mut impl Read, buffer: &mut [u8]) -> Result<()> {
    input.read_exact(buffer).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => anyhow!("it is partial or damaged: it ends too soon"),
        _ => error.into(),
    })
}

#[cfg(test)]
mod tests {
    use pactfs_types::Format;
    use pactfs_types::metadata_backup::BackupRowEnd;

    use super::*;

    fn pages_of(file: &[u8]) -> Result<Vec<Vec<BackupRow>>> {
        let (mut reader, _) = BackupReader::open(file)?;
        std::iter::from_fn(|| reader.next_rows().transpose()).collect()
    }

    #[test]
    fn any_cut_flip_or_addition_is_refused() {
        let (filesystem, position) = Default::default();
        let manifest =
            BackupManifest { format: Format(4), name: "monday".into(), filesystem, position, created_ms: 1, files: 2 };
        let row = |key: &'static str| BackupRow {
            key: key.into(),
            written: position,
            end: BackupRowEnd::Current,
            value: "v".into(),
        };
        let (mut file, pages) = (Vec::new(), [vec![row("one")], vec![row("two")]]);
        let mut writer = BackupWriter::new(&mut file, &manifest).unwrap();
        pages.iter().for_each(|page| writer.add(page.clone()).unwrap());
        writer.finish().unwrap();

        let refusal = |file: &[u8]| pages_of(file).unwrap_err().to_string();
        assert_eq!(pages_of(&file).unwrap(), pages);
        assert_eq!(refusal(&[&file[..], b"x"].concat()), DAMAGED);
        for at in 0..file.len() {
            assert!(refusal(&file[..at]).contains("partial"), "cut at {at}");
            let mut flipped = file.clone();
            flipped[at] ^= 1;
            assert!(refusal(&flipped).contains("damaged"), "flipped at {at}");
        }
    }
}
