//! The operations on files, written once for a client, a transaction and a participant.

use std::path::Path;

use bytes::Bytes;
use pactfs_types::op::{
    Answer, AttributeChange, Detail, Entry, IfExists, Listing, NamedSnapshot, Op, PAGE_MAX, Removal, Stat, Step,
    StepResult, WriteAt,
};
use pactfs_types::{Error, ErrorKind, FsPath, Result, TxnId};
use serde::{Deserialize, Serialize};

use crate::backend::{Backend, Outside};
use crate::cluster::unexpected;
use crate::join::Participant;
use crate::{Change, Client, ClientConfig, Options, PinnedFile, Reader, Stager, TRANSACTION_VARIABLE, read};

/// A length that reaches the end of any file.
pub const TO_THE_END: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRange {
    pub path: FsPath,
    pub offset: u64,
    /// Cut short at the end of the file.
    pub length: u64,
}

/// The filesystem, as a [`Client`], a [`Transaction`](crate::Transaction) or a participant in one sees it.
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

    /// Joins the transaction that this process was started under, if there is one.
    pub fn join_from_env() -> Option<Self> {
        std::env::var_os(TRANSACTION_VARIABLE).filter(|socket| !socket.is_empty()).map(Self::join)
    }

    /// Joins the transaction that this process was started under, or else connects to the environment's cluster.
    pub fn from_env(options: Options) -> Result<Self> {
        match Self::join_from_env() {
            Some(joined) => crate::check_joinable(None).map(|()| joined),
            None => Ok(Client::connect(&ClientConfig::from_env()?, options)?.files()),
        }
    }

    /// The filesystem at a named snapshot, for reading. What is read there is in no transaction's read set.
    pub fn at(&self, snapshot: &str) -> Self {
        let at = Some(snapshot.to_owned());
        Self(match &self.0 {
            Backend::Cluster(outside) => Backend::Cluster(Outside { account: outside.account.clone(), at }),
            Backend::Owned(owner, _) => Backend::Cluster(Outside { account: owner.0.account.clone(), at }),
            Backend::Joined(participant) => Backend::Joined(participant.at(snapshot)),
        })
    }

    /// A `Files` whose reads all see one snapshot: this one if it is a transaction, or else a new transaction that
    /// is never committed.
    pub async fn consistent(&self) -> Result<Self> {
        match &self.0 {
            Backend::Cluster(outside) => Ok(outside.begin().await?.never_committed()),
            _ => Ok(self.clone()),
        }
    }

    /// Runs `work` within one transaction: this one if it is one, or else a new one, as [`Client::transact`] does.
    /// So that failing halfway leaves nothing in a transaction that goes on, read first and end with one [`Change`].
    pub async fn atomically<T, F>(&self, mut work: impl FnMut(Files) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        match &self.0 {
            Backend::Cluster(outside) => {
                outside.account.transact(outside.at.clone(), |txn| work(Files::clone(&txn))).await
            }
            _ => work(self.clone()).await,
        }
    }

    /// The transaction that this is part of, if any.
    pub async fn transaction_id(&self) -> Result<Option<TxnId>> {
        match &self.0 {
            Backend::Cluster(_) => Ok(None),
            Backend::Owned(owner, _) => Ok(Some(owner.0.id)),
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

    /// The file has been written, or whoever wanted it knows that it has not.
    pub async fn settle(&self, name: &str) -> Result<()> {
        match &self.0 {
            Backend::Joined(participant) => participant.settle(name).await,
            _ => Ok(()),
        }
    }

    /// Does [`Client::close`] if this is a client, and nothing for a transaction or a snapshot. Call it before a process exits.
    pub async fn close(&self) {
        if let Backend::Cluster(Outside { account, at: None }) = &self.0 {
            account.close().await;
        }
    }
}

/// The primitives.
impl Files {
    /// Runs several operations in one request, all or none, and answers each.
    pub async fn run(&self, step: Step) -> Result<Vec<Answer>> {
        self.0.run(vec![step]).await?.pop().ok_or_else(unexpected)?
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

    pub async fn exists(&self, path: &FsPath) -> Result<bool> {
        match self.lstat(path).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// A whole folder at one snapshot, in bytewise order of name.
    pub async fn list(&self, path: &FsPath, detail: Detail) -> Result<Vec<Entry>> {
        let mut page = self.list_page(path, None, detail).await?;
        if !page.more {
            return Ok(page.entries);
        }
        let files = self.consistent().await?;
        if matches!(self.0, Backend::Cluster(_)) {
            page = files.list_page(path, None, detail).await?;
        }
        let mut entries = page.entries;
        while page.more {
            page = files.list_page(path, entries.last().map(|last| last.name.clone()), detail).await?;
            entries.append(&mut page.entries);
        }
        Ok(entries)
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

    /// Cut short at the end of the file.
    pub async fn read_range(&self, path: &FsPath, offset: u64, length: u64) -> Result<Bytes> {
        self.read_many(&[FileRange { path: path.clone(), offset, length }]).await?.pop().ok_or_else(unexpected)?
    }

    /// Reads many ranges at one snapshot, usually with one request to the coordinator and one to each datanode.
    /// Each succeeds or fails by itself. They may add up to 1 GiB.
    pub async fn read_many(&self, ranges: &[FileRange]) -> Result<Vec<Result<Bytes>>> {
        Ok(read::whole(&self.0, ranges).await?.into_iter().map(|parts| parts.map(read::concatenate)).collect())
    }

    /// Streams a range of any length at one snapshot, reading ahead in bounded memory.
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
        let own_transaction = matches!(self.0, Backend::Cluster(_));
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

    pub async fn truncate(&self, path: &FsPath, size: u64) -> Result<()> {
        self.perform(Op::Truncate { path: path.clone(), size }).await
    }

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

    pub async fn link(&self, target: &FsPath, path: &FsPath) -> Result<()> {
        self.perform(Op::Link { target: target.clone(), path: path.clone() }).await
    }

    pub async fn symlink(&self, target: &str, path: &FsPath) -> Result<()> {
        self.perform(Op::Symlink { target: target.to_owned(), path: path.clone() }).await
    }

    pub async fn set_attributes(&self, path: &FsPath, change: AttributeChange) -> Result<()> {
        self.perform(Op::SetAttributes { path: path.clone(), change }).await
    }

    pub async fn write_note(&self, path: &FsPath, note: Bytes) -> Result<()> {
        self.perform(Op::WriteNote { path: path.clone(), note }).await
    }

    /// Keeps the whole filesystem as it is now, under a name. It is refused in a transaction, where it would hold
    /// neither that transaction's changes nor what others have committed since that began.
    pub async fn create_snapshot(&self, name: &str) -> Result<()> {
        self.perform(Op::CreateSnapshot { name: name.to_owned() }).await
    }

    pub async fn delete_snapshot(&self, name: &str) -> Result<()> {
        self.perform(Op::DeleteSnapshot { name: name.to_owned() }).await
    }
}

fn create(path: &FsPath, if_exists: IfExists) -> Op {
    Op::Create { path: path.clone(), if_exists, mode: None }
}
