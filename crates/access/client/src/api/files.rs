//! The operations on files, written once for a client, a transaction and a participant.

use std::path::Path;

use bytes::Bytes;
use pactfs_types::op::{
    Answer, AttributeChange, Detail, Entry, Fields, IfExists, Listing, NamedSnapshot, Op, PAGE_MAX, ReadVersion,
    Removal, Stat, Step, StepResult, WriteAt, XattrChange, Xattrs,
};
use pactfs_types::site::{SITE_SETTING, Site, SiteSetting};
use pactfs_types::{Error, ErrorKind, FsPath, NAME_BYTES_MAX, Result, TxnId};

use super::backend::{Answered, Autocommit, Backend, Power};
use super::change::{Change, Stager};
use super::pinned::PinnedFile;
use super::read::read_whole;
use super::reader::Reader;
use super::transact::transact;
use crate::config::TRANSACTION_VARIABLE;
use crate::data::range::{FileRange, TO_THE_END, concatenate};
use crate::join::participant::Participant;
use crate::link::errors::unexpected;

/// The filesystem, as a [`Client`](crate::Client), a [`Transaction`](crate::Transaction) or a participant in one sees
/// it.
///
/// Each call takes effect wholly or not at all. Clones are cheap.
#[derive(Clone)]
pub struct Files(pub(crate) Backend);

/// Scope.
impl Files {
    /// Takes part in the transaction that another process [shares](crate::Transaction::share) on `socket`. It needs
    /// a tokio runtime but no credentials, and connects when it is first used.
    pub fn join(socket: impl AsRef<Path>) -> Self {
        Self(Backend::Joined(Participant::new(socket.as_ref())))
    }

    /// The filesystem as the transaction of `change` sees it. That commits only if what is read here still holds.
    pub fn beneath(change: &Change) -> Self {
        Self(change.transaction())
    }

    /// Joins the transaction that this process was started under, if there is one.
    pub fn join_from_env() -> Option<Self> {
        std::env::var_os(TRANSACTION_VARIABLE).filter(|socket| !socket.is_empty()).map(Self::join)
    }

    /// The filesystem at a named snapshot, for reading. What is read there is in no transaction's read set.
    pub fn at(&self, snapshot: &str) -> Self {
        let at = Some(snapshot.to_owned());
        Self(match &self.0 {
            Backend::Autocommit(autocommit) => Backend::Autocommit(Autocommit::new(autocommit.login.clone(), at)),
            Backend::Owned(owner, _) => Backend::Autocommit(Autocommit::new(owner.login.clone(), at)),
            Backend::Joined(participant) => Backend::Joined(participant.at(snapshot)),
        })
    }

    /// A `Files` whose reads all see one snapshot: this one if it is a transaction, or else a new transaction that
    /// is never committed.
    pub async fn consistent(&self) -> Result<Self> {
        match &self.0 {
            Backend::Autocommit(autocommit) => autocommit.begin_reader().await.map(Self),
            _ => Ok(self.clone()),
        }
    }

    /// As [`consistent`](Self::consistent), and runs its first `steps`. Nothing has been seen before them, so it begins
    /// again if they find the session ended, as it is when the user has just left a group.
    pub async fn consistent_with(&self, steps: impl Fn() -> Vec<Step>) -> Result<(Self, Vec<StepResult>)> {
        let mut files = self.consistent().await?;
        let mut results = files.run_steps(steps()).await;
        if let (Backend::Autocommit(_), Backend::Owned(reader, _)) = (&self.0, &files.0)
            && results.as_ref().is_err_and(|error| error.kind == ErrorKind::Expired)
            && reader.session.has_expired().await
        {
            files = self.consistent().await?;
            results = files.run_steps(steps()).await;
        }
        Ok((files, results?))
    }

    /// Runs `work` within one transaction: this one if it is one, or else a new one, as
    /// [`Client::transact`](crate::Client::transact) does. An enclosing transaction is not rolled back if `work` fails.
    /// To leave nothing half done in it, read first and end with one [`Change`].
    pub async fn atomically<T, F>(&self, mut work: impl FnMut(Files) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        match &self.0 {
            Backend::Autocommit(autocommit) => {
                transact(&autocommit.login, autocommit.at.clone(), |txn| work(Self(Backend::Owned(txn, Power::Commit))))
                    .await
            }
            _ => work(self.clone()).await,
        }
    }

    /// The transaction that this is part of, if any.
    pub async fn transaction_id(&self) -> Result<Option<TxnId>> {
        match &self.0 {
            Backend::Autocommit(_) => Ok(None),
            Backend::Owned(owner, _) => Ok(Some(owner.driver.id)),
            Backend::Joined(participant) => Ok(Some(participant.describe().await?.txn)),
        }
    }

    /// For a participant that holds a file's bytes back: the owner will not commit until [`Self::settle`] has named
    /// that file too, even if this process dies. Anybody else commits for themselves, and for them it does nothing.
    pub async fn owe(&self, name: &str) -> Result<()> {
        match &self.0 {
            Backend::Joined(participant) => participant.owe(name).await,
            _ => Ok(()),
        }
    }

    /// For a participant whose work has gone wrong, perhaps unnoticed: the owner will not commit. For anybody else it does
    /// nothing.
    pub async fn doom(&self, why: pactfs_types::Error) -> Result<()> {
        match &self.0 {
            Backend::Joined(participant) => participant.doom(why).await,
            _ => Ok(()),
        }
    }

    /// The file has been written, or whoever wanted it knows that it has not.
    pub async fn settle(&self, name: &str) -> Result<()> {
        match &self.0 {
            Backend::Joined(participant) => participant.settle(name).await,
            _ => Ok(()),
        }
    }

    /// Does [`Client::close`](crate::Client::close) if this is a client, and nothing for a transaction or a snapshot.
    /// Call it before a process exits.
    pub async fn close(&self) {
        if let Backend::Autocommit(Autocommit { login, at: None, .. }) = &self.0 {
            login.close().await;
        }
    }
}

/// The primitives.
impl Files {
    /// Runs several operations in one request, all or none, and answers each.
    pub async fn run(&self, step: Step) -> Result<Vec<Answer>> {
        self.0.run(vec![step]).await?.pop().ok_or_else(unexpected)?
    }

    /// As [`Self::run`], but a step that both changes and asks shares one request with its commit. The price is that
    /// its answers can be lost.
    pub async fn run_at_once(&self, step: Step) -> Result<Answered> {
        self.0.run_at_once(step).await
    }

    /// As [`Self::run`], for a step of a few operations that is known to succeed. A transaction's owner does not wait for it. Later
    /// steps see its effect, and if it fails after all the transaction does not commit.
    pub async fn defer(&self, step: Step) -> Result<()> {
        match &self.0 {
            Backend::Owned(owner, _) => owner.driver.defer(step).await,
            _ => self.run(step).await.map(drop),
        }
    }

    /// Runs several steps in order in one request. Each succeeds or fails by itself.
    pub async fn run_steps(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        self.0.run(steps).await
    }

    /// Starts to gather operations and bytes that will take effect together.
    pub async fn change(&self) -> Result<Change> {
        Change::new(&self.0).await
    }

    /// Starts to store a stream of bytes for this transaction to name in an [`Op::Write`], with this many copies or
    /// the cluster's usual number. Outside a transaction use [`Change::stager`].
    pub fn stager(&self, copies: Option<u8>) -> Stager {
        Stager::new(self.0.clone(), copies)
    }

    /// Waits until everything written so far is on datanodes, still invisible to others.
    pub async fn flush(&self) -> Result<()> {
        self.0.flush().await
    }

    async fn ask(&self, op: Op) -> Result<Answer> {
        self.run(vec![op]).await?.pop().ok_or_else(unexpected)
    }

    async fn perform(&self, op: Op) -> Result<()> {
        self.ask(op).await.map(drop)
    }
}

/// Reading.
impl Files {
    /// The metadata of a file or folder. It follows symbolic links. A transaction that asks for this conflicts with any
    /// write to the file, since it is told the version; [`stat_fields`](Self::stat_fields) asks for less.
    pub async fn stat(&self, path: &FsPath) -> Result<Stat> {
        self.stat_following(path, true).await
    }

    /// As [`stat`](Self::stat), but of a symbolic link itself.
    pub async fn lstat(&self, path: &FsPath) -> Result<Stat> {
        self.stat_following(path, false).await
    }

    async fn stat_following(&self, path: &FsPath, follow: bool) -> Result<Stat> {
        match self.ask(Op::Stat { path: path.clone(), follow }).await? {
            Answer::Stat(stat) => Ok(stat),
            _ => Err(unexpected()),
        }
    }

    /// Gives a short path at and below which this transaction can list and read what is in a folder, however deep
    /// that lies. See [`Op::HoldFolder`].
    pub async fn hold_folder(&self, path: &FsPath) -> Result<FsPath> {
        match self.ask(Op::HoldFolder { path: path.clone() }).await? {
            Answer::Stat(stat) => Ok(pactfs_types::op::held_path(stat.inode)),
            _ => Err(unexpected()),
        }
    }

    /// Whether the name exists, even as a dangling symbolic link.
    pub async fn exists(&self, path: &FsPath) -> Result<bool> {
        match self.stat_fields(path, false, Fields::Basic).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// A whole folder at one snapshot, in bytewise order of name.
    pub async fn list(&self, path: &FsPath, detail: Detail) -> Result<Vec<Entry>> {
        self.list_starting(path, "", detail).await
    }

    /// As [`list`](Self::list), but it reads only the range of names that begin with `start`.
    pub async fn list_starting(&self, path: &FsPath, start: &str, detail: Detail) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        self.list_in_pages(path, start, detail, |page| entries.extend(page)).await?;
        Ok(entries)
    }

    /// As [`list_starting`](Self::list_starting), but it holds only the page that it gives to `take`.
    pub async fn list_in_pages(
        &self,
        path: &FsPath,
        start: &str,
        detail: Detail,
        mut take: impl FnMut(Vec<Entry>),
    ) -> Result<()> {
        let mut page = self.list_page_starting(path, start, None, detail).await?;
        if page.more {
            let files = self.consistent().await?;
            if matches!(self.0, Backend::Autocommit(_)) {
                page = files.list_page_starting(path, start, None, detail).await?;
            }
            while page.more {
                let after = page.entries.last().map(|last| last.name.clone());
                take(page.entries);
                page = files.list_page_starting(path, start, after, detail).await?;
            }
        }
        take(page.entries);
        Ok(())
    }

    /// As [`list_page`](Self::list_page), for the names that begin with `start`.
    pub async fn list_page_starting(
        &self,
        path: &FsPath,
        start: &str,
        after: Option<String>,
        detail: Detail,
    ) -> Result<Listing> {
        let mut page = self.list_page(path, after.or_else(|| shortly_before(start)), detail).await?;
        while let Some(early) = page.entries.pop_if(|last| page.more && last.name.as_str() < start) {
            page = self.list_page(path, Some(early.name), detail).await?;
        }
        page.more &= page.entries.last().is_some_and(|last| last.name.starts_with(start));
        page.entries.retain(|entry| entry.name.starts_with(start));
        Ok(page)
    }

    /// The next page of a folder. Outside a transaction each page has its own snapshot.
    pub async fn list_page(&self, path: &FsPath, after: Option<String>, detail: Detail) -> Result<Listing> {
        match self.ask(Op::List { path: path.clone(), after, limit: PAGE_MAX, detail }).await? {
            Answer::Listing(listing) => Ok(listing),
            _ => Err(unexpected()),
        }
    }

    /// A whole file. Above 1 GiB use a [`reader`](Self::reader).
    pub async fn read(&self, path: &FsPath) -> Result<Bytes> {
        self.read_range(path, 0, TO_THE_END).await
    }

    /// Reads a range, cut short at the end of the file.
    pub async fn read_range(&self, path: &FsPath, offset: u64, length: u64) -> Result<Bytes> {
        self.read_many(&[FileRange { path: path.clone(), offset, length }]).await?.pop().ok_or_else(unexpected)?
    }

    /// Reads many ranges at one snapshot, usually with one request to the coordinator and one to each datanode.
    /// Each succeeds or fails by itself. They may add up to 1 GiB.
    pub async fn read_many(&self, ranges: &[FileRange]) -> Result<Vec<Result<Bytes>>> {
        Ok(read_whole(&self.0, ranges).await?.into_iter().map(|parts| parts.map(concatenate)).collect())
    }

    /// The version of a file that this transaction sees now, for [`Reader::of_version`]. It reads none of its bytes,
    /// nor its size.
    pub async fn version(&self, path: &FsPath) -> Result<ReadVersion> {
        match self.ask(Op::Locate { path: path.clone(), offset: 0, length: 0 }).await? {
            Answer::Located(located) => Ok(located.version),
            _ => Err(unexpected()),
        }
    }

    /// Streams a range of any length at one snapshot, reading ahead in bounded memory. It gives one version of the
    /// file, and what is appended to that. If its own transaction renames the file, or rewrites what is yet to be read,
    /// it fails.
    pub fn reader(&self, path: &FsPath, offset: u64, length: u64) -> Reader {
        Reader::new(self.0.clone(), FileRange { path: path.clone(), offset, length })
    }

    /// For many reads of one file. At a [named snapshot](Self::at), few of them need the coordinator.
    pub fn pinned_file(&self, path: &FsPath) -> PinnedFile {
        PinnedFile::new(self.0.clone(), path.clone())
    }

    /// The small value kept with a file's or folder's metadata. Empty if there is none.
    pub async fn read_note(&self, path: &FsPath) -> Result<Bytes> {
        match self.ask(Op::ReadNote { path: path.clone() }).await? {
            Answer::Note(note) => Ok(note),
            _ => Err(unexpected()),
        }
    }

    /// Where the machines see the filesystem. A cluster that began before format 4 has no such path until it is given one.
    pub async fn site(&self) -> Result<Option<Site>> {
        Ok(SiteSetting::from_note(self.read_note(&SITE_SETTING.parse()?).await)?.map(|setting| setting.site))
    }

    /// For administrators.
    pub async fn set_site(&self, site: &Site) -> Result<()> {
        match self.write_note(&SITE_SETTING.parse()?, site.to_string().into()).await {
            Err(error) if error.kind == ErrorKind::NotFound => Err(Error::before_finalize("a site path")),
            result => result,
        }
    }

    /// The extended attributes of a file or folder.
    pub async fn xattrs(&self, path: &FsPath) -> Result<Xattrs> {
        match self.ask(Op::ReadXattrs { path: path.clone() }).await? {
            Answer::Xattrs(xattrs) => Ok(xattrs),
            _ => Err(unexpected()),
        }
    }

    /// Lists the named snapshots.
    pub async fn snapshots(&self) -> Result<Vec<NamedSnapshot>> {
        match self.ask(Op::ListSnapshots).await? {
            Answer::Snapshots(snapshots) => Ok(snapshots),
            _ => Err(unexpected()),
        }
    }
}

/// Writing.
impl Files {
    /// Creates the file if it is missing, but not its parents. A gap reads as zeros.
    pub async fn write(&self, path: &FsPath, offset: u64, data: Bytes) -> Result<()> {
        self.write_after(vec![create(path, IfExists::Keep)], path, WriteAt::Offset(offset), data).await
    }

    /// Writes wherever the file ends at commit, and creates it if it is missing.
    pub async fn append(&self, path: &FsPath, data: Bytes) -> Result<()> {
        self.write_after(vec![create(path, IfExists::Keep)], path, WriteAt::End, data).await
    }

    /// Makes `data` the file's whole content, and makes its missing parents.
    pub async fn put(&self, path: &FsPath, data: Bytes) -> Result<()> {
        let parent = path.parent().ok_or_else(|| Error::is_a_directory("/ is a folder"))?;
        let first = vec![Op::Mkdir { path: parent, parents: true, mode: None }, create(path, IfExists::Truncate)];
        self.write_after(first, path, WriteAt::Offset(0), data).await
    }

    async fn write_after(&self, first: Step, path: &FsPath, at: WriteAt, data: Bytes) -> Result<()> {
        let own_transaction = matches!(self.0, Backend::Autocommit(_));
        self.atomically(|files| {
            let (first, data) = (first.clone(), data.clone());
            async move {
                let mut change = files.change().await?;
                change.extend(first);
                change.write(path, at, data).await?;
                if own_transaction { change.commit().await } else { change.apply().await }
            }
        })
        .await
    }

    /// Makes an empty file, and fails if the name exists.
    pub async fn create(&self, path: &FsPath) -> Result<()> {
        self.perform(create(path, IfExists::Refuse)).await
    }

    /// Sets the size of a file. If it grows, the new bytes read as zeros.
    pub async fn truncate(&self, path: &FsPath, size: u64) -> Result<()> {
        self.perform(Op::Truncate { path: path.clone(), size }).await
    }

    /// Makes a folder. Its parent must exist, and the name must not.
    pub async fn mkdir(&self, path: &FsPath) -> Result<()> {
        self.perform(Op::Mkdir { path: path.clone(), parents: false, mode: None }).await
    }

    /// As `mkdir -p`.
    pub async fn mkdir_all(&self, path: &FsPath) -> Result<()> {
        self.perform(Op::Mkdir { path: path.clone(), parents: true, mode: None }).await
    }

    /// As rename(2).
    pub async fn rename(&self, from: &FsPath, to: &FsPath) -> Result<()> {
        self.perform(Op::Rename { from: from.clone(), to: to.clone(), replace: true }).await
    }

    /// Copies a file, or with `recursive` a tree, by sharing its blocks. Replaces a file, never a folder.
    /// A symbolic link is followed, unless `recursive`.
    pub async fn copy(&self, from: &FsPath, to: &FsPath, recursive: bool) -> Result<()> {
        self.perform(Op::Clone { from: from.clone(), to: to.clone(), recursive }).await
    }

    /// Removes a file, a link or an empty folder.
    pub async fn remove(&self, path: &FsPath) -> Result<()> {
        self.perform(Op::Remove { path: path.clone(), what: Removal::FileOrEmptyFolder }).await
    }

    /// Removes anything, at a cost that does not depend on its size.
    pub async fn remove_tree(&self, path: &FsPath) -> Result<()> {
        self.perform(Op::Remove { path: path.clone(), what: Removal::Tree }).await
    }

    /// Makes `path` a hard link to the file at `target`.
    pub async fn link(&self, target: &FsPath, path: &FsPath) -> Result<()> {
        self.perform(Op::Link { target: target.clone(), path: path.clone() }).await
    }

    /// Makes `path` a symbolic link to `target`.
    pub async fn symlink(&self, target: &str, path: &FsPath) -> Result<()> {
        self.perform(Op::Symlink { target: target.to_owned(), path: path.clone() }).await
    }

    /// Changes the attributes that are set in `change`, and leaves the others.
    pub async fn set_attributes(&self, path: &FsPath, change: AttributeChange) -> Result<()> {
        self.perform(Op::SetAttributes { path: path.clone(), change }).await
    }

    /// Sets or removes one extended attribute, whose name must begin with `user.`.
    pub async fn change_xattr(&self, path: &FsPath, name: &str, change: XattrChange) -> Result<()> {
        self.perform(Op::ChangeXattr { path: path.clone(), name: name.to_owned(), change }).await
    }

    /// Replaces the value that [`read_note`](Self::read_note) gives.
    pub async fn write_note(&self, path: &FsPath, note: Bytes) -> Result<()> {
        self.perform(Op::WriteNote { path: path.clone(), note }).await
    }

    /// Keeps the whole filesystem as it is now, under a name. It is refused in a transaction, where it would hold
    /// neither that transaction's changes nor what others have committed since that began.
    pub async fn create_snapshot(&self, name: &str) -> Result<()> {
        self.perform(Op::CreateSnapshot { name: name.to_owned() }).await
    }

    /// Deletes a named snapshot.
    pub async fn delete_snapshot(&self, name: &str) -> Result<()> {
        self.perform(Op::DeleteSnapshot { name: name.to_owned() }).await
    }
}

fn create(path: &FsPath, if_exists: IfExists) -> Op {
    Op::Create { path: path.clone(), if_exists, mode: None }
}

/// A name that sorts before `start`, with next to none in between. A listing leaves out the name that it starts after.
pub(super) fn shortly_before(start: &str) -> Option<String> {
    let mut name = (0..=NAME_BYTES_MAX).rev().find_map(|bytes| start.get(..bytes))?.to_owned();
    let last = name.pop()?;
    name.extend(('\0'..last).next_back());
    name.extend(std::iter::repeat_n(char::MAX, (NAME_BYTES_MAX - name.len()) / char::MAX.len_utf8()));
    Some(name)
}
