//! `put` and `write`: uploading first, and committing afterwards.
//!
//! Bytes go to datanodes first, many blocks at once, and only then does one step name them. So a command that fails
//! or is killed leaves nothing, even inside a transaction that goes on.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use indicatif::ProgressBar;
use pactfs_client::{Change, Courier, Files};
use pactfs_transfer::LocalAccounts;
use pactfs_types::acl::Acls;
use pactfs_types::op::{AttributeChange, IfExists, Kind, Op, WriteAt};
use pactfs_types::{Error, FsPath};
use rustix::fs::FileType;

use crate::context::joined_socket;
use crate::local_tree::{LocalTree, names_in, read_link_in, stat_in};
use crate::replay::Input;
use crate::{output, streams, units};

const CHUNK_BYTES: usize = 1 << 20;
/// A tree goes to the coordinator in steps of this many entries, unless the transaction is someone else's.
const ENTRIES_PER_STEP: usize = 1024;

#[derive(Args)]
#[command(after_help = "Examples:\n  pactfs put -r ./reads /reads\n  sort names.txt | pactfs put - /tables/names")]
pub struct PutArgs {
    /// Store a whole tree
    #[arg(short, short_alias = 'R')]
    recursive: bool,
    /// How many copies to keep, if not the usual number
    #[arg(long, value_name = "N")]
    copies: Option<u8>,
    /// A file or folder on this machine, or - for stdin
    local: PathBuf,
    /// The new name itself, never a folder to copy into
    path: FsPath,
}

enum Item {
    Folder(Preserved),
    Link {
        target: String,
    },
    File {
        local: PathBuf,
        bytes: u64,
    },
    /// Follows all that is in the folder, which would change its time, and which its mode might keep out.
    FolderEnd(Preserved),
}

/// What a copy keeps of its original.
#[derive(Clone)]
struct Preserved {
    mode: u16,
    acls: Acls,
    mtime_ns: i64,
}

impl Preserved {
    fn new(mode: u32, mtime: i64, mtime_nsec: i64) -> Self {
        // The copy has another owner, with whose rights a program was never meant to run.
        let bits = if mode & libc::S_IFMT == libc::S_IFDIR { 0o3777 } else { 0o777 };
        let mtime_ns = mtime.saturating_mul(1_000_000_000).saturating_add(mtime_nsec);
        Self { mode: mode as u16 & bits, acls: Acls::NONE, mtime_ns }
    }

    fn of(file: &File, metadata: &fs::Metadata) -> io::Result<Self> {
        static ACCOUNTS: LazyLock<LocalAccounts> = LazyLock::new(LocalAccounts::default);
        let plain = Self::new(metadata.mode(), metadata.mtime(), metadata.mtime_nsec());
        let kind = if metadata.is_dir() { Kind::Dir } else { Kind::File };
        let (mode, acls) = ACCOUNTS.acls_of(file, kind, plain.mode).map_err(io::Error::other)?;
        Ok(Self { mode, acls, ..plain })
    }

    /// Sets the time and any ACLs, and for a folder also a mode that would have kept us from filling it.
    fn last_op(&self, path: &FsPath, is_folder: bool) -> Op {
        let acls = AttributeChange::of_copy(self.mode, self.acls.clone());
        let mode = Some(self.mode).filter(|mode| is_folder && mode & 0o700 != 0o700).or(acls.mode);
        let change = AttributeChange { mode, mtime_ns: Some(self.mtime_ns), ..acls };
        Op::SetAttributes { path: path.clone(), change }
    }
}

impl PutArgs {
    pub async fn run(self, files: &Files) -> Result<()> {
        let make_parents = self.check()?;
        let metadata = (!self.reads_stdin()).then(|| fs::metadata(&self.local)).transpose();
        match metadata.map_err(|error| unreadable(&self.local, error))? {
            Some(metadata) if metadata.is_file() || metadata.is_dir() => {
                ensure!(self.recursive || metadata.is_file(), "{} is a folder; add -r", self.local.display());
                let tree = &LocalTree::open(&self.local).map_err(|error| unreadable(&self.local, error))?;
                Ok(self.put_items(files, &make_parents, tree, &survey(tree, &self.local, &self.path)?).await?)
            }
            Some(_) => self.put_stream(files, make_parents, &open(&self.local)?).await,
            None => self.put_stream(files, make_parents, &streams::stdin()?).await,
        }
    }

    pub fn input(&self) -> Input {
        match fs::metadata(&self.local) {
            _ if self.reads_stdin() => Input::Stdin,
            Ok(metadata) if metadata.is_file() || metadata.is_dir() => Input::Repeatable,
            _ => Input::Stream,
        }
    }

    /// Stores one file, or stdin. A courier that finds anything else leaves.
    pub async fn run_for(self, files: &Files, courier: &mut Courier) -> Result<()> {
        let make_parents = self.check()?;
        let kept = match self.reads_stdin() {
            true => courier.open_stdin().await.map(|()| None)?,
            false => {
                courier.open(&self.local).await.map(|(mode, secs, nsec)| Some(Preserved::new(mode, secs, nsec)))?
            }
        };
        let first = std::iter::once(make_parents).chain(self.create(&self.path, kept.as_ref())).collect();
        let last = kept.map(|kept| kept.last_op(&self.path, false));
        self.destination(&self.path).take_from(courier, files, first, last).await
    }

    /// Returns what must be done first.
    fn check(&self) -> Result<Op> {
        self.copies.map(pactfs_types::config::check_copies).transpose()?;
        let parent = self.path.parent().context("/ is a folder; give the new file's or tree's own name")?;
        Ok(Op::Mkdir { path: parent, parents: true, mode: None })
    }

    fn reads_stdin(&self) -> bool {
        self.local == Path::new("-")
    }

    fn destination<'a>(&self, path: &'a FsPath) -> Destination<'a> {
        Destination { path, at: WriteAt::Offset(0), copies: self.copies }
    }

    async fn put_stream<S>(&self, files: &Files, make_parents: Op, source: &S) -> Result<()>
    where
        for<'a> &'a S: Read,
    {
        let first = std::iter::once(make_parents).chain(self.create(&self.path, None)).collect();
        self.destination(&self.path).take_stream(files, first, source).await
    }

    async fn put_items(
        &self,
        files: &Files,
        make_parents: &Op,
        tree: &LocalTree,
        items: &[(FsPath, Item)],
    ) -> Result<(), Error> {
        let sizes = items.iter().map(|(_, item)| if let Item::File { bytes, .. } = item { *bytes } else { 0 });
        let progress = &output::byte_progress(Some(sizes.sum()));
        let entries_per_step = if joined_socket().is_some() { usize::MAX } else { ENTRIES_PER_STEP };
        let put_all = |files: Files| async move {
            progress.reset();
            let mut change = files.change().await?;
            change.push(make_parents.clone());
            for (number, (path, item)) in items.iter().enumerate() {
                if number > 0 && number % entries_per_step == 0 {
                    std::mem::replace(&mut change, files.change().await?).apply().await?;
                }
                self.add(&mut change, tree, path, item, progress).await?;
            }
            finish(change).await
        };
        files.atomically(put_all).await
    }

    async fn add(
        &self,
        change: &mut Change,
        tree: &LocalTree,
        path: &FsPath,
        item: &Item,
        progress: &ProgressBar,
    ) -> Result<(), Error> {
        match item {
            Item::Folder(kept) => {
                change.push(Op::Mkdir { path: path.clone(), parents: false, mode: Some(kept.mode | 0o700) })
            }
            Item::FolderEnd(kept) => change.push(kept.last_op(path, true)),
            Item::Link { target } => change.push(Op::Symlink { target: target.clone(), path: path.clone() }),
            Item::File { local, .. } => {
                let (mut file, kept) = open_surveyed(tree, local).map_err(|error| unreadable(local, error))?;
                let mut source = || read_chunk(&mut file).map_err(|error| unreadable(local, error));
                change.extend(self.create(path, Some(&kept)));
                self.destination(path).stage(change, source()?, &mut source, progress).await?;
                change.push(kept.last_op(path, false));
            }
        }
        Ok(())
    }

    fn create(&self, path: &FsPath, kept: Option<&Preserved>) -> impl Iterator<Item = Op> {
        let mode = kept.map(|kept| kept.mode);
        let set_copies = self.copies.map(|copies| Op::SetAttributes {
            path: path.clone(),
            change: AttributeChange { copies: Some(copies), ..AttributeChange::default() },
        });
        std::iter::once(Op::Create { path: path.clone(), if_exists: IfExists::Overwrite, mode }).chain(set_copies)
    }
}

/// All that is to be stored, each folder before what it holds, so that a bad name is refused before any byte is sent.
fn survey(tree: &LocalTree, top: &Path, path: &FsPath) -> Result<Vec<(FsPath, Item)>> {
    let not_utf8 = |local: &Path| format!("{local:?} is not UTF-8, as names and links in pactfs must be; rename it");
    let stat = tree.stat_of_top().map_err(|error| unreadable(top, error))?;
    if FileType::from_raw_mode(stat.st_mode) != FileType::Directory {
        return Ok(vec![(path.clone(), Item::File { local: top.to_owned(), bytes: stat.st_size as u64 })]);
    }
    let (mut items, mut ends) = (Vec::new(), Vec::new());
    let mut unseen = vec![(top.to_owned(), path.clone())];
    while let Some((local, path)) = unseen.pop() {
        let list = |folder: File| Ok((Preserved::of(&folder, &folder.metadata()?)?, names_in(&folder)?, folder));
        let (kept, names, folder) =
            tree.open_below(&local).and_then(list).map_err(|error| unreadable(&local, error))?;
        items.push((path.clone(), Item::Folder(kept.clone())));
        for name in names {
            let local = local.join(&name);
            let below = path.join(name.to_str().with_context(|| not_utf8(&local))?)?;
            let stat = stat_in(&folder, &name).map_err(|error| unreadable(&local, error))?;
            match FileType::from_raw_mode(stat.st_mode) {
                FileType::Directory => unseen.push((local, below)),
                FileType::RegularFile => items.push((below, Item::File { local, bytes: stat.st_size as u64 })),
                FileType::Symlink => {
                    let target = read_link_in(&folder, &name).map_err(|error| unreadable(&local, error))?;
                    let target = target.to_str().with_context(|| not_utf8(&local))?.to_owned();
                    items.push((below, Item::Link { target }));
                }
                _ => bail!("{} is not a file, a folder or a link; move it out of the tree", local.display()),
            }
        }
        ends.push((path, Item::FolderEnd(kept)));
    }
    items.extend(ends.into_iter().rev());
    Ok(items)
}

/// A file that was surveyed, from its start, with the mode and time of what has its name now.
fn open_surveyed(tree: &LocalTree, local: &Path) -> io::Result<(File, Preserved)> {
    let mut file = tree.open_below(local)?;
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::other("it is no longer a file"));
    }
    file.rewind()?;
    let kept = Preserved::of(&file, &metadata)?;
    Ok((file, kept))
}

#[derive(Args)]
#[command(after_help = "Example:\n  printf ACGT | pactfs write --offset 1000 /scratch/depth.bin")]
#[command(group = clap::ArgGroup::new("where").required(true))]
pub struct WriteArgs {
    /// Where to start. A gap reads as zeros
    #[arg(long, group = "where", value_name = "N", value_parser = units::parse_size)]
    offset: Option<u64>,
    /// Write wherever the file ends when the transaction commits
    #[arg(long, group = "where")]
    append: bool,
    path: FsPath,
}

impl WriteArgs {
    pub async fn run(self, files: &Files) -> Result<()> {
        self.destination().take_stream(files, vec![self.create()], &streams::stdin()?).await
    }

    pub async fn run_for(self, files: &Files, courier: &mut Courier) -> Result<()> {
        courier.open_stdin().await?;
        self.destination().take_from(courier, files, vec![self.create()], None).await
    }

    fn create(&self) -> Op {
        Op::Create { path: self.path.clone(), if_exists: IfExists::Keep, mode: None }
    }

    fn destination(&self) -> Destination<'_> {
        Destination { path: &self.path, at: self.offset.map_or(WriteAt::End, WriteAt::Offset), copies: None }
    }
}

/// Bytes to store. A chunk that is not full is the last.
trait ChunkSource {
    async fn next_chunk(&mut self) -> Result<Bytes, Error>;
}

impl<F: FnMut() -> Result<Bytes, Error>> ChunkSource for F {
    async fn next_chunk(&mut self) -> Result<Bytes, Error> {
        self()
    }
}

impl ChunkSource for Courier {
    async fn next_chunk(&mut self) -> Result<Bytes, Error> {
        self.read(CHUNK_BYTES).await.map_err(unreadable_input)
    }
}

#[derive(Clone, Copy)]
struct Destination<'a> {
    path: &'a FsPath,
    at: WriteAt,
    copies: Option<u8>,
}

impl Destination<'_> {
    /// Runs `first` and writes `source`, which can be read only once, as one change.
    async fn take_stream<S>(self, files: &Files, first: Vec<Op>, source: &S) -> Result<()>
    where
        for<'a> &'a S: Read,
    {
        let next_chunk = || read_chunk(&mut &*source).map_err(unreadable_input);
        let head = next_chunk()?;
        let (progress, is_spent) = (&output::byte_progress(None), &Cell::new(false));
        let attempt = |files: Files| {
            let (first, head) = (first.clone(), head.clone());
            async move {
                // Rare, since the coordinator itself retries a transaction that commits in its first request.
                if is_spent.replace(head.len() == CHUNK_BYTES) {
                    let why = "the transaction was aborted, and a pipe cannot be read twice; run the command again";
                    return Err(Error::unavailable(why));
                }
                let mut change = files.change().await?;
                change.extend(first);
                self.stage(&mut change, head, &mut { next_chunk }, progress).await?;
                finish(change).await
            }
        };
        Ok(files.atomically(attempt).await?)
    }

    /// The same, in a courier's transaction, and then runs `last`.
    async fn take_from(self, courier: &mut Courier, files: &Files, first: Vec<Op>, last: Option<Op>) -> Result<()> {
        let mut change = files.change().await?;
        change.extend(first);
        self.stage(&mut change, courier.next_chunk().await?, courier, &ProgressBar::hidden()).await?;
        change.extend(last);
        Ok(change.apply().await?)
    }

    /// Adds to `change` a write of `chunk` and those after it.
    async fn stage(
        self,
        change: &mut Change,
        mut chunk: Bytes,
        source: &mut impl ChunkSource,
        progress: &ProgressBar,
    ) -> Result<(), Error> {
        if chunk.len() < CHUNK_BYTES && self.copies.is_none() {
            progress.inc(chunk.len() as u64);
            return change.write(self.path, self.at, chunk).await;
        }
        let mut stager = change.stager(self.copies);
        while chunk.len() == CHUNK_BYTES {
            stager.write(chunk).await?;
            progress.inc(CHUNK_BYTES as u64);
            chunk = source.next_chunk().await?;
        }
        progress.inc(chunk.len() as u64);
        change.push(stager.finish_with(chunk).await?.write_op(self.path, self.at));
        Ok(())
    }
}

/// The last change of a transaction of our own carries the commit, which saves a round trip.
async fn finish(change: Change) -> Result<(), Error> {
    if joined_socket().is_some() { change.apply().await } else { change.commit().await }
}

fn read_chunk(source: &mut impl Read) -> io::Result<Bytes> {
    // Tasks mostly write little, and the first large allocation of a process is a tenth of its running time.
    const FIRST_BYTES: usize = 32 << 10;
    let mut chunk = Vec::with_capacity(FIRST_BYTES);
    if source.take(FIRST_BYTES as u64).read_to_end(&mut chunk)? == FIRST_BYTES {
        chunk.reserve_exact(CHUNK_BYTES - FIRST_BYTES);
        source.take((CHUNK_BYTES - FIRST_BYTES) as u64).read_to_end(&mut chunk)?;
    }
    chunk.shrink_to_fit();
    Ok(chunk.into())
}

fn unreadable_input(error: io::Error) -> Error {
    Error::invalid(format!("cannot read the input: {error}"))
}

fn open(local: &Path) -> Result<File, Error> {
    File::open(local).map_err(|error| unreadable(local, error))
}

fn unreadable(local: &Path, error: io::Error) -> Error {
    Error::invalid(format!("cannot read {}: {error}", local.display()))
}
