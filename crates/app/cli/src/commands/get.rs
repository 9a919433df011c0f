//! `cat` and `get`. Each reads one snapshot; `get` gives its copy its name only once it is whole and on the disk.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use pactfs_client::{Files, Reader, Spool, SpooledPage, TO_THE_END};
use pactfs_transfer::LocalAccounts;
use pactfs_types::acl::Acls;
use pactfs_types::op::{Fields, Kind, REMOVED_FOLDER, SYSTEM_FOLDER, Stat};
use pactfs_types::{FsPath, InodeId};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, mknodat};

use super::inspect::At;
use crate::walk::walk_published;
use crate::{output, streams, units};

const FILES_AT_ONCE: usize = 16;
const PAGE_ENTRIES: usize = 1024;

/// As on Linux.
const LINKS_FOLLOWED_MAX: usize = 40;
const OWN_DESCRIPTORS: &str = "/proc/self/fd";

static ACCOUNTS: LazyLock<LocalAccounts> = LazyLock::new(LocalAccounts::default);

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs cat --offset 1MiB --length 4KiB /reads/sample.fastq")]
pub struct CatArgs {
    /// Where to start in each file
    #[arg(long, value_name = "N", value_parser = units::parse_size)]
    offset: Option<u64>,
    /// The most to print of each file
    #[arg(long, value_name = "N", value_parser = units::parse_size)]
    length: Option<u64>,
    #[command(flatten)]
    at: At,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<FsPath>,
}

impl CatArgs {
    pub async fn print(self, files: &Files) -> Result<()> {
        let mut stdout = Stdout(streams::stdout()?);
        self.run(files, &mut stdout).await?;
        streams::close(stdout.0).context("cannot write to stdout")
    }

    pub async fn run(self, files: &Files, sink: &mut impl Sink) -> Result<()> {
        let mut files = self.at.of(files);
        if self.paths.len() > 1 {
            files = files.consistent().await?;
        }
        for path in &self.paths {
            let reader = files.reader(path, self.offset.unwrap_or(0), self.length.unwrap_or(TO_THE_END));
            if !print(reader, sink).await? {
                break;
            }
        }
        Ok(())
    }
}

/// False if the reader of stdout has left, as `head` does.
async fn print(mut reader: Reader, sink: &mut impl Sink) -> Result<bool> {
    while let Some(bytes) = reader.next().await? {
        match sink.print(&bytes).await {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(false),
            written => written.context("cannot write to stdout")?,
        }
    }
    Ok(true)
}

/// Our stdout, or a courier's.
pub trait Sink {
    fn print(&mut self, bytes: &[u8]) -> impl Future<Output = io::Result<()>> + Send;
}

/// Unlike the standard one, it does not search every byte for a newline.
struct Stdout(File);

impl Sink for Stdout {
    async fn print(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs get -r /results/kmers ./kmers")]
pub struct GetArgs {
    /// Copy a whole tree
    #[arg(short, short_alias = 'R')]
    recursive: bool,
    #[command(flatten)]
    at: At,
    path: FsPath,
    /// The new name itself, never a folder to copy into; - for stdout
    local: PathBuf,
}

#[derive(Default)]
struct Tree {
    /// What each holds, by the number that the walk has given it.
    folders: Vec<Listed>,
    spool: Spool,
    bytes: u64,
}

struct Listed {
    path: FsPath,
    /// Of its entries, with the number of each that is a folder.
    pages: Vec<SpooledPage<(String, Stat, Option<usize>)>>,
}

/// A tree may be deeper than a local path can reach too, so its copy is made from one descriptor that moves through it.
enum Stop<'a> {
    Enter(String),
    Other { folder: &'a FsPath, name: String, stat: Stat },
    Leave(Stat),
}

impl Tree {
    /// Gives the number that `root` has here.
    async fn list(&mut self, files: &Files, root: &FsPath) -> Result<usize> {
        let top = self.add_folder();
        let (mut holder, mut page) = (top, Vec::new());
        walk_published(files, root, Fields::Basic, |folder, entry| {
            if holder != top + folder.number || page.len() == PAGE_ENTRIES {
                self.add_page(holder, std::mem::take(&mut page));
            }
            holder = top + folder.number;
            if page.is_empty() {
                self.folders[holder].path = folder.path.clone();
            }
            let number = (entry.kind == Kind::Dir).then(|| self.add_folder());
            page.extend(entry.stat.map(|stat| (entry.name, stat, number)));
        })
        .await?;
        self.add_page(holder, page);
        Ok(top)
    }

    fn add_folder(&mut self) -> usize {
        self.folders.push(Listed { path: FsPath::root(), pages: Vec::new() });
        self.folders.len() - 1
    }

    fn add_page(&mut self, folder: usize, page: Vec<(String, Stat, Option<usize>)>) {
        let files = page.iter().filter(|(_, stat, _)| stat.kind == Kind::File);
        self.bytes = files.fold(self.bytes, |sum, (_, stat, _)| stat.size.saturating_add(sum));
        self.folders[folder].pages.push(self.spool.keep(page));
    }

    /// Adds to the root's tree what failed jobs have kept for the users whose folders we may read. No listing of the root
    /// shows it, but it may be the only copy.
    async fn add_kept_files(&mut self, files: &Files) -> Result<()> {
        let system = FsPath::root().join(SYSTEM_FOLDER)?;
        let removed = system.join(REMOVED_FOLDER)?;
        let mut entries = Vec::new();
        for (user, stat) in pactfs_transfer::folders_of_kept_files(files).await? {
            let number = self.list(files, &removed.join(&user)?).await?;
            entries.push((user, stat, Some(number)));
        }
        if !entries.is_empty() {
            for (name, path) in [(REMOVED_FOLDER, removed), (SYSTEM_FOLDER, system)] {
                let number = self.add_folder();
                self.add_page(number, entries);
                entries = vec![(name.to_owned(), files.stat(&path).await?, Some(number))];
            }
            self.add_page(0, entries);
        }
        Ok(())
    }

    fn keep_folders_attributes(&self, root: &File, top: &Stat, inherited: &Acls) -> io::Result<()> {
        let mut here = root.try_clone()?;
        for stop in self.tour() {
            match stop? {
                Stop::Enter(name) => here = open_folder(&here, &name)?,
                Stop::Leave(stat) => {
                    let above = open_folder(&here, "..")?;
                    keep_attributes(&std::mem::replace(&mut here, above), &stat, inherited)?;
                }
                Stop::Other { .. } => {}
            }
        }
        keep_attributes(root, top, inherited)
    }

    /// Takes back the modes that would keep us from removing a draft.
    fn unlock_folders(&self, root: &File) -> io::Result<()> {
        root.set_permissions(Permissions::from_mode(0o700))?;
        let mut here = root.try_clone()?;
        for stop in self.tour() {
            match stop? {
                Stop::Enter(name) => {
                    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                    here = rustix::fs::openat(&here, name, flags, Mode::empty())?.into();
                    fs::set_permissions(
                        format!("{OWN_DESCRIPTORS}/{}", here.as_raw_fd()),
                        Permissions::from_mode(0o700),
                    )?;
                }
                Stop::Leave(_) => here = open_folder(&here, "..")?,
                Stop::Other { .. } => {}
            }
        }
        Ok(())
    }

    /// Depth first, from inside the top folder and back to there.
    fn tour(&self) -> impl Iterator<Item = io::Result<Stop<'_>>> {
        let begin = |number: usize, stat: Option<Stat>| {
            let Listed { path, pages } = &self.folders[number];
            (path, pages.iter().flat_map(SpooledPage::items), stat)
        };
        let mut open = vec![begin(0, None)];
        std::iter::from_fn(move || {
            let (folder, entries, _) = open.last_mut()?;
            Some(Ok(match entries.next() {
                Some(Err(error)) => return Some(Err(io::Error::other(error))),
                Some(Ok((name, stat, None))) => Stop::Other { folder, name, stat },
                Some(Ok((name, stat, Some(number)))) => {
                    open.push(begin(number, Some(stat)));
                    Stop::Enter(name)
                }
                None => Stop::Leave(open.pop()?.2?),
            }))
        })
    }
}

impl Stop<'_> {
    /// Makes it in the folder `here`. A file is left empty, and returned with where its bytes are.
    fn make(self, here: &mut File, inherited: &Acls) -> Result<Option<(File, FsPath, Stat)>> {
        match self {
            Self::Enter(name) => {
                rustix::fs::mkdirat(&*here, &name, Mode::RWXU)?;
                *here = open_folder(here, &name)?;
            }
            Self::Leave(_) => *here = open_folder(here, "..")?,
            Self::Other { folder, name, stat: Stat { target: Some(target), .. } } => {
                let made = rustix::fs::symlinkat(target, &*here, &name);
                made.with_context(|| format!("cannot make the link {name} of {folder}"))?;
            }
            Self::Other { name, stat, .. } if stat.kind.is_special() => make_special(here, &name, &stat, inherited)?,
            Self::Other { folder, name, stat } => {
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let file = rustix::fs::openat(&*here, &name, flags, Mode::RUSR | Mode::WUSR)?;
                return Ok(Some((file.into(), folder.join(&name)?, stat)));
            }
        }
        Ok(None)
    }
}

fn open_folder(here: &File, name: &str) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(here, name, flags, Mode::empty())?.into())
}

/// Makes the rename of `renamed` to `local` outlast a power cut, also in a folder that cannot be read or synced.
fn sync_name(local: &Path, renamed: &File) -> io::Result<()> {
    File::open(folder_of(local)).and_then(|folder| folder.sync_all()).or_else(|_| Ok(rustix::fs::syncfs(renamed)?))
}

fn folder_of(local: &Path) -> &Path {
    local.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

enum Target {
    /// Where any links lead.
    Name(PathBuf),
    /// A device, a pipe or an open descriptor such as `/dev/stdout`, which a rename would destroy or miss.
    Stream(File),
}

impl Target {
    fn at(local: &Path) -> Result<Self> {
        if local.symlink_metadata().is_err() {
            return Ok(Self::Name(local.to_owned()));
        }
        // The kernel decides whether the links may be followed.
        let file = local.metadata().context("that is a link which cannot be followed; name the file itself")?;
        if !file.is_file() {
            return Ok(Self::Stream(File::options().write(true).open(local)?));
        }
        let mut name = local.to_owned();
        for _ in 0..=LINKS_FOLLOWED_MAX {
            if rustix::fs::statfs(folder_of(&name))?.f_type == rustix::fs::PROC_SUPER_MAGIC {
                return open_descriptor(&name, file.len()).map(Self::Stream);
            }
            match name.symlink_metadata()? {
                link if link.is_symlink() => name = folder_of(&name).join(name.read_link()?),
                // Another `get` may have replaced a file that is named directly.
                end if name == local || (end.dev(), end.ino()) == (file.dev(), file.ino()) => {
                    return Ok(Self::Name(name));
                }
                _ => break,
            }
        }
        bail!("that is a link which changed as it was followed; try again")
    }
}

/// For adding to the file of `size` that has this name in `/proc`. That must be empty, or else the descriptor must be one that
/// would itself add to it, as a process's output does.
#[expect(unsafe_code, reason = "it borrows a descriptor that only has a number")]
fn open_descriptor(descriptor: &Path, size: u64) -> Result<File> {
    let (folder, number) = (folder_of(descriptor), descriptor.file_name().unwrap_or_default());
    let facts = fs::read_to_string(folder.join("../fdinfo").join(number)).unwrap_or_default();
    let fact =
        |name, radix| facts.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), radix).ok());
    let (is_at_end, flags) = (fact("pos:", 10) == Some(size), fact("flags:", 8).unwrap_or(0) as i32);
    let is_clear = size == 0 || is_at_end || flags & libc::O_APPEND != 0;
    ensure!(is_clear, "that is open before the end of what it holds; empty it, or name the file itself");
    // Opened anew, it would stay where it is, and whoever wrote to it next would write over what we had added.
    let is_own = |folder: PathBuf| {
        folder.ends_with("fd") && fs::canonicalize("/proc/self").is_ok_and(|own| folder.starts_with(own))
    };
    let is_ours = folder.canonicalize().is_ok_and(is_own);
    let number = number.to_str().and_then(|number| number.parse::<RawFd>().ok());
    match number.filter(|_| is_ours && is_at_end && flags & libc::O_ACCMODE != libc::O_RDONLY) {
        // SAFETY: it is open, and nothing here closes a file that it has not opened.
        Some(number) => Ok(unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned()?.into()),
        None => Ok(File::options().append(true).open(descriptor)?),
    }
}

impl GetArgs {
    pub async fn run(self, files: &Files) -> Result<()> {
        if self.local == Path::new("-") {
            return CatArgs { offset: None, length: None, at: self.at, paths: vec![self.path] }.print(files).await;
        }
        let files = self.at.of(files).consistent().await?;
        let stat = files.stat_fields(&self.path, true, Fields::Basic).await?;
        let got = match stat.kind {
            Kind::Dir => self.get_tree(&files, &stat).await,
            _ => self.get_file(&files, &stat).await,
        };
        let unknown = ACCOUNTS.unknown();
        if !unknown.is_empty() {
            let names = output::list(unknown);
            output::note(format!("These users or groups are unknown on this machine, so no ACL names them: {names}"));
        }
        got.with_context(|| format!("cannot copy {} to {}", self.path, self.local.display()))
    }

    async fn get_file(&self, files: &Files, stat: &Stat) -> Result<()> {
        ensure!(!self.local.is_dir(), "that is a folder; give the new file's own name");
        let progress = output::byte_progress(Some(stat.size));
        let name = match Target::at(&self.local)? {
            Target::Name(name) => name,
            Target::Stream(stream) => {
                download(files, &self.path, &stream, &progress).await?;
                return Ok(streams::close(stream)?);
            }
        };
        let draft = draft_builder().tempfile_in(folder_of(&name))?;
        download(files, &self.path, draft.as_file(), &progress).await?;
        keep_attributes(draft.as_file(), stat, &acls_above(&name)?)?;
        draft.as_file().sync_all()?;
        let file = draft.persist(&name)?;
        Ok(sync_name(&name, &file)?)
    }

    async fn get_tree(&self, files: &Files, top: &Stat) -> Result<()> {
        ensure!(self.recursive, "it is a folder; add -r to copy the whole tree");
        let is_empty = || self.local.read_dir().is_ok_and(|mut names| names.next().is_none());
        let is_free = self.local.symlink_metadata().map_or(true, |existing| existing.is_dir() && is_empty());
        ensure!(is_free, "that exists; give a new name, or remove it first");
        let mut tree = Tree::default();
        tree.list(files, &self.path).await?;
        if top.inode == InodeId::ROOT {
            tree.add_kept_files(files).await?;
        }
        let draft = draft_builder().permissions(Permissions::from_mode(0o700)).tempdir_in(folder_of(&self.local))?;
        let progress = output::byte_progress(Some(tree.bytes));
        let root = File::open(draft.path())?;
        let (mut here, inherited) = (root.try_clone()?, &acls_above(&self.local)?);
        let made = tree
            .tour()
            .filter_map(|stop| stop.map_err(Into::into).and_then(|stop| stop.make(&mut here, inherited)).transpose());
        let get_one = async |made: Result<(File, FsPath, Stat)>| {
            let (file, path, stat) = made?;
            download(files, &path, &file, &progress).await?;
            keep_attributes(&file, &stat, inherited)?;
            anyhow::Ok(streams::close(file)?)
        };
        futures::stream::iter(made).map(get_one).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        // Only now, since their modes may keep us from filling them.
        let named = tree
            .keep_folders_attributes(&root, top, inherited)
            .and_then(|()| Ok(rustix::fs::syncfs(&root)?))
            .and_then(|()| fs::rename(draft.path(), &self.local));
        if named.is_ok() {
            _ = draft.keep();
        } else {
            _ = tree.unlock_folders(&root);
        }
        Ok(named.and_then(|()| sync_name(&self.local, &root))?)
    }
}

fn draft_builder() -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".pactfs-get-");
    builder
}

/// Those of the folder that holds `local`.
fn acls_above(local: &Path) -> Result<Acls> {
    let folder = rustix::fs::open(folder_of(local), OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    Ok(ACCOUNTS.acls_of(folder, Kind::Dir, 0)?.1)
}

fn make_special(here: &File, name: &str, stat: &Stat, inherited: &Acls) -> io::Result<()> {
    let kind = if stat.kind == Kind::Fifo { FileType::Fifo } else { FileType::Socket };
    mknodat(here, name, kind, Mode::empty(), 0)?;
    if stat.acls.is_none() {
        let (mode, _) = inherited.of_copy(stat.kind, stat.mode & 0o777, &stat.acls);
        return Ok(rustix::fs::chmodat(here, name, Mode::from_raw_mode(mode.into()), AtFlags::empty())?);
    }
    let made = rustix::fs::openat(here, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    ACCOUNTS.set_mode_and_acls(made, stat.kind, stat.mode & 0o777, &stat.acls).map_err(io::Error::other)
}

fn keep_attributes(local: &File, stat: &Stat, inherited: &Acls) -> io::Result<()> {
    let since = Duration::from_nanos(stat.mtime_ns.unsigned_abs());
    local.set_modified(if stat.mtime_ns < 0 { UNIX_EPOCH - since } else { UNIX_EPOCH + since })?;
    // The copy has another owner, with whose rights a program was never meant to run.
    let bits = if stat.kind == Kind::Dir { 0o3777 } else { 0o777 };
    let (mode, _) = inherited.of_copy(stat.kind, stat.mode & bits, &stat.acls);
    match stat.acls.is_none() {
        // It keeps any ACL that it has inherited.
        true => local.set_permissions(Permissions::from_mode(mode.into())),
        false => ACCOUNTS.set_mode_and_acls(local, stat.kind, mode, &stat.acls).map_err(io::Error::other),
    }
}

async fn download(files: &Files, path: &FsPath, mut file: &File, progress: &ProgressBar) -> Result<()> {
    let mut reader = files.reader(path, 0, TO_THE_END);
    while let Some(bytes) = reader.next().await? {
        file.write_all(&bytes)?;
        progress.inc(bytes.len() as u64);
    }
    Ok(())
}
