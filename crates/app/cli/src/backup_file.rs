//! A backup's file: a hash chain of compressed records, written and read as a stream.
//!
//! ```text
//! "pactfs backup 1\n"  manifest  page  page ...  end
//! record = length (u32, little-endian), zstd frame, BLAKE3 of the previous record's hash and this frame
//! ```
//!
//! The chain shows a record that is changed, lost, repeated or from another file, and the last record shows that the file
//! is whole. It guards against accidents, not against forgery.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use pactfs_types::backup::Manifest;
use pactfs_types::wire;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 16] = b"pactfs backup 1\n";
/// Far above a page, and little enough that a damaged length cannot exhaust the memory.
const RECORD_BYTES_MAX: usize = 64 << 20;
const ZSTD_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
enum BackupRecord {
    Manifest(Manifest),
    Page(Bytes),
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
    pub fn new(mut out: W, manifest: &Manifest) -> io::Result<Self> {
        out.write_all(MAGIC)?;
        let mut writer = Self { out, hash: blake3::hash(MAGIC) };
        writer.write(&BackupRecord::Manifest(manifest.clone())).map(|()| writer)
    }

    pub fn add_page(&mut self, page: Bytes) -> io::Result<()> {
        self.write(&BackupRecord::Page(page))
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
    pub fn open(mut input: R) -> Result<(Self, Manifest)> {
        let mut magic = [0; MAGIC.len()];
        fill(&mut input, &mut magic)?;
        ensure!(magic == *MAGIC, "it is damaged, or is not a backup that this version of pactfs can read");
        let mut reader = Self { input, hash: blake3::hash(MAGIC) };
        let BackupRecord::Manifest(manifest) = reader.read()? else { bail!(DAMAGED) };
        Ok((reader, manifest))
    }

    /// `None` only at the end of a file that is whole.
    pub fn next_page(&mut self) -> Result<Option<Bytes>> {
        match self.read()? {
            BackupRecord::Page(page) => Ok(Some(page)),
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
        wire::decode(&record).context(DAMAGED)
    }
}

const DAMAGED: &str = "it is damaged";

fn fill(input: &mut impl Read, buffer: &mut [u8]) -> Result<()> {
    input.read_exact(buffer).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => anyhow!("it is partial or damaged: it ends too soon"),
        _ => error.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pages_of(file: &[u8]) -> Result<Vec<Bytes>> {
        let (mut reader, _) = BackupReader::open(file)?;
        std::iter::from_fn(|| reader.next_page().transpose()).collect()
    }

    #[test]
    fn any_cut_flip_or_addition_is_refused() {
        let (filesystem, position, datanodes) = Default::default();
        let manifest = Manifest {
            format: pactfs_types::Format::FIRST,
            name: "monday".into(),
            filesystem,
            position,
            created_ms: 1,
            files: 2,
            datanodes,
        };
        let (mut file, pages) = (Vec::new(), ["one", "two"].map(Bytes::from));
        let mut writer = BackupWriter::new(&mut file, &manifest).unwrap();
        pages.iter().for_each(|page| writer.add_page(page.clone()).unwrap());
        writer.finish().unwrap();

        assert_eq!(pages_of(&file).unwrap(), pages);
        assert!(pages_of(&[&file[..], b"x"].concat()).is_err());
        for at in 0..file.len() {
            assert!(pages_of(&file[..at]).is_err(), "cut at {at}");
            let mut flipped = file.clone();
            flipped[at] ^= 1;
            assert!(pages_of(&flipped).is_err(), "flipped at {at}");
        }
    }
}
