//! The programs that the night's tasks run. Each is an ordinary process that reads stdin, and knows nothing of jobs.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Subcommand;
use pactfs_client::Files;
use pactfs_types::FsPath;

use super::plan::{KMER_BASES, KMER_STEP, LANES};
use super::{bare, data_tasks};
use crate::digest::{key_of, lines};

const BUFFER_BYTES: usize = 256 << 10;

#[derive(Subcommand, Debug)]
pub enum Program {
    /// Prints each word with a count of 1
    Words,
    /// Prints every eighth 21-mer of each FASTQ read with a count of 1
    Kmers,
    /// Adds up the counts of neighbouring lines with the same key
    Sum,
    /// Puts each alignment's chromosome and position before it, as a key that sorts
    Position,
    /// Sorts alignments into the local files lane-0 to lane-3, by their second field
    Lanes,
    /// For each line of an offset and several tracks, adds the tracks to the bytes of FILE at that offset
    Pile {
        /// In pactfs when run inside a transaction, and otherwise local
        file: String,
    },
    /// Makes or reads the pieces of a night's data that stdin lists
    DataTasks {
        /// The night's folder
        root: String,
    },
    /// Runs one job of a bare night
    BareJob {
        /// The night's local folder
        root: PathBuf,
        /// As JSON
        job: String,
    },
}

impl Program {
    pub fn run(self) -> Result<()> {
        // Rust's own stdout is buffered by line.
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, File::from(io::stdout().as_fd().try_clone_to_owned()?));
        match self {
            Self::Words => each_line(|line| {
                line.split(|&byte| byte == b' ').try_for_each(|word| write_parts(&mut out, [word, b"\t1\n"]))
            })?,
            Self::Kmers => {
                let mut number = 0;
                each_line(|line| {
                    number += 1;
                    let mut kmers = line.windows(KMER_BASES).step_by(KMER_STEP).take_while(|_| number % 4 == 2);
                    kmers.try_for_each(|kmer| write_parts(&mut out, [kmer, b"\t1\n"]))
                })?;
            }
            Self::Sum => sum(&mut out)?,
            Self::Position => each_line(|line| {
                let (chromosome, position) = (field(line, 2)?, field(line, 3)?);
                let zeros = &b"000000000"[position.len().min(9)..];
                write_parts(&mut out, [chromosome, b":", zeros, position, b"\t", line, b"\n"])
            })?,
            Self::Lanes => {
                let create = |lane| Ok(BufWriter::with_capacity(BUFFER_BYTES, File::create(format!("lane-{lane}"))?));
                let mut lanes = (0..LANES).map(create).collect::<Result<Vec<_>>>()?;
                each_line(|line| write_parts(&mut lanes[number(field(line, 1)?)? as usize % LANES], [line, b"\n"]))?;
                lanes.iter_mut().try_for_each(Write::flush)?;
            }
            Self::Pile { file } => pile(&file)?,
            Self::BareJob { root, job } => bare::run_job(root, &job, &mut out)?,
            Self::DataTasks { root } => data_tasks::run_as_task(root.parse()?, &mut out)?,
        }
        Ok(out.flush()?)
    }
}

fn sum(out: &mut impl Write) -> Result<()> {
    let (mut key, mut total) = (Vec::new(), 0);
    let mut print = |key: &[u8], total: u64| match total {
        0 => Ok(()),
        1 => write_parts(out, [key, b"\t1\n"]),
        _ => Ok(out.write_all(key).and_then(|()| writeln!(out, "\t{total}"))?),
    };
    each_line(|line| {
        let next = key_of(line);
        if next != key {
            print(&key, std::mem::take(&mut total))?;
            next.clone_into(&mut key);
        }
        total += number(line.get(next.len() + 1..).context("a line has no count")?)?;
        Ok(())
    })?;
    print(&key, total)
}

fn pile(file: &str) -> Result<()> {
    let target = Target::open(file)?;
    each_line(|line| {
        let mut fields = line.split(|&byte| byte == b'\t');
        let offset = number(fields.next().context("an empty line")?)?;
        let mut tracks = fields.peekable();
        let mut bytes = target.read(offset, tracks.peek().context("a line has no track")?.len())?;
        for track in tracks {
            bytes.iter_mut().zip(track).for_each(|(byte, depth)| *byte = byte.wrapping_add(*depth));
        }
        target.write(offset, bytes)
    })
}

enum Target {
    Local(File),
    Joined(tokio::runtime::Runtime, Files, FsPath),
}

impl Target {
    fn open(file: &str) -> Result<Self> {
        Ok(match Files::join_from_env() {
            Some(files) => {
                Self::Joined(tokio::runtime::Builder::new_current_thread().enable_all().build()?, files, file.parse()?)
            }
            None => Self::Local(File::options().read(true).write(true).open(Path::new(file))?),
        })
    }

    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        match self {
            Self::Local(file) => {
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, offset)?;
                Ok(bytes)
            }
            Self::Joined(runtime, files, path) => {
                Ok(runtime.block_on(files.read_range(path, offset, length as u64))?.into())
            }
        }
    }

    fn write(&self, offset: u64, bytes: Vec<u8>) -> Result<()> {
        match self {
            Self::Local(file) => Ok(file.write_all_at(&bytes, offset)?),
            Self::Joined(runtime, files, path) => Ok(runtime.block_on(files.write(path, offset, bytes.into()))?),
        }
    }
}

fn each_line(mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    let (mut stdin, mut buffer, mut filled) = (io::stdin().lock(), vec![0; BUFFER_BYTES], 0);
    loop {
        let read = stdin.read(&mut buffer[filled..])?;
        if read == 0 {
            anyhow::ensure!(filled == 0, "a line is too long, or the last one is unfinished");
            return Ok(());
        }
        filled += read;
        let whole = memchr::memrchr(b'\n', &buffer[..filled]).map_or(0, |last| last + 1);
        lines(&buffer[..whole]).try_for_each(&mut take)?;
        buffer.copy_within(whole..filled, 0);
        filled -= whole;
    }
}

fn write_parts<const N: usize>(out: &mut impl Write, parts: [&[u8]; N]) -> Result<()> {
    Ok(parts.iter().try_for_each(|part| out.write_all(part))?)
}

fn field(line: &[u8], index: usize) -> Result<&[u8]> {
    line.split(|&byte| byte == b'\t').nth(index).context("a line has too few fields")
}

fn number(digits: &[u8]) -> Result<u64> {
    let value = |sum: u64, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + u64::from(digit - b'0'));
    digits.iter().try_fold(0, value).context("a number has other characters than digits")
}
