//! Where an object is about to be written: what is there now, and the operations that make room for it.
//!
//! A write changes its own key and no other. An object that exists is overwritten in place, as by `pactfs put`, unless other
//! keys show the same file: then it is [detached](Op::Detach) first. Either way it keeps its owner and its permissions, and
//! that takes the right to write it.

use pactfs_client::Files;
use pactfs_types::op::{Answer, Detachment, IfExists, Kind, Op, Rights, Step};
use pactfs_types::tokens::Scope;
use pactfs_types::{Error, ErrorKind, FsPath};
use s3s::S3Result;

use super::place::{by_no_link, found_bucket, stat_folder};
use super::uploads::share_range;
use crate::callers::Caller;
use crate::conditions::Conditions;
use crate::errors::{OrS3, from_fs, is_absence};
use crate::object::{Look, Object};

/// One commit can lay only so many extents in a file that exists. A larger object is a new file, which can borrow any number.
const IN_PLACE_BYTES_MAX: u64 = 8 << 30;

/// Who may use an object whose key is new.
#[derive(Clone, Copy)]
pub enum NewPermissions<'a> {
    Usual,
    /// Nobody whom this keeps out.
    Like(&'a FsPath),
    Private,
}

pub struct Target {
    pub path: FsPath,
    /// Its note is read only for a conditional write.
    pub existing: Option<Object>,
    /// The copies that its blocks should have.
    pub copies: u8,
    /// From the bucket down to its parent.
    folders: Vec<FsPath>,
    /// How many of those exist.
    found: usize,
    is_conditional: bool,
}

impl Target {
    /// Fails unless the `conditions` hold.
    pub async fn look(caller: &Caller, files: &Files, path: FsPath, conditions: &Conditions<'_>) -> S3Result<Self> {
        let mut folders =
            Vec::from_iter(std::iter::successors(path.parent(), FsPath::parent).filter(|it| !it.is_root()));
        folders.reverse();
        let is_conditional = !conditions.are_none();
        // To replace a file takes no right to read it.
        let look = Object::ops(&path, if is_conditional { Look::Note } else { Look::Stat });
        let steps = folders.iter().map(|folder| vec![by_no_link(&path), stat_folder(folder)]).chain([look]).collect();
        let mut results = caller.run_each(files, steps).await.or_s3()?.into_iter();
        let (mut copies, mut found) = (found_bucket(results.next())?.copies, 1);
        let existing = match results.next_back().expect("each step has a result") {
            Ok(answers) => Some(Object::from_answers(answers).or_s3()?),
            Err(error) if error.kind == ErrorKind::NotFound => None,
            Err(error) => return Err(from_fs(error)),
        };
        for result in results {
            match result.map(|mut answers| answers.pop()) {
                Ok(Some(Answer::Stat(folder))) => (copies, found) = (folder.copies, found + 1),
                Err(error) if error.kind == ErrorKind::Denied => return Err(from_fs(error)),
                _ => break,
            }
        }
        if existing.as_ref().is_some_and(|it| it.stat.kind == Kind::Dir && !path.must_be_folder()) {
            return Err(from_fs(Error::is_a_directory(format!("{path} is a folder, so it cannot be an object too"))));
        }
        conditions.check(existing.as_ref())?;
        let copies = existing.as_ref().map_or(copies, |it| it.stat.copies);
        Ok(Self { path, existing, copies, folders, found, is_conditional })
    }

    /// Refuses now what the commit would refuse after a long upload.
    pub async fn check_rights(&self, caller: &Caller) -> S3Result<()> {
        let own = vec![Op::Stat { path: self.path.clone(), follow: false }];
        let own = caller.run(&caller.files, own).await.and_then(Object::from_answers).map(|it| it.stat);
        let write = Rights { write: true, ..Rights::default() };
        let check = |path, rights| caller.run(&caller.files, vec![Op::CheckRights { path, rights }]);
        let checked = match own {
            Ok(own) if own.kind == Kind::File && own.links == 1 => check(self.path.clone(), write).await,
            // A link gives way by several rules, which only the operation knows. It is tried, and never committed.
            Ok(own) if matches!(own.kind, Kind::File | Kind::Symlink) => {
                let trial = caller.client.begin().await.or_s3()?;
                let tried =
                    caller.run(&trial, vec![Op::Detach { path: self.path.clone(), how: Detachment::Empty }]).await;
                _ = trial.abort().await;
                tried
            }
            Err(error) if !is_absence(&error) => Err(error),
            _ => {
                let folder = format!("{}/", self.folders[self.found - 1]).parse().or_s3()?;
                check(folder, Rights { execute: true, ..write }).await
            }
        };
        match checked {
            // It has been removed meanwhile, and the commit will make it again.
            Err(error) if is_absence(&error) => Ok(()),
            checked => checked.map(drop).or_s3(),
        }
    }

    /// These make the folders above it, but never its bucket, and part it from other keys. If the write is conditional they fail, as
    /// existing or as not found, unless the commit finds what [`Self::look`] did. So nobody's change comes in between.
    pub fn make_way(&self, how: Detachment) -> Step {
        let (path, parent) = (self.path.clone(), self.folders.last().expect("it is in a bucket").clone());
        let mut ops = vec![stat_folder(&self.folders[0]), by_no_link(&path), Op::ImplyFolders { path: parent }];
        ops.push(Op::Confine { depth: Scope::S3.depth() });
        if let Some(Object { stat, .. }) =
            self.existing.as_ref().filter(|it| self.is_conditional && it.stat.kind == Kind::File)
        {
            ops.push(Op::ExpectVersion { path: path.clone(), inode: stat.inode, version: stat.file_version() });
        }
        ops.extend((!path.must_be_folder()).then_some(Op::Detach { path, how }));
        ops
    }

    /// These make way, and give it the bytes of other files, each of which comes with its size.
    pub fn join(&self, permissions: NewPermissions<'_>, sources: Vec<(FsPath, u64)>) -> Step {
        if sources.iter().map(|(_, size)| size).sum::<u64>() > IN_PLACE_BYTES_MAX {
            let appends = sources.into_iter().map(|(from, _)| Op::AppendClone { from, to: self.path.clone() });
            return self.make_empty(permissions, Detachment::Anew).into_iter().chain(appends).collect();
        }
        let (mut ops, mut offset) = (self.make_empty(permissions, Detachment::Empty), 0);
        for (from, size) in sources {
            ops.extend(share_range(&from, 0..size, &self.path, offset));
            offset += size;
        }
        ops
    }

    /// These make way, and leave an empty file there, or a folder.
    pub fn make_empty(&self, permissions: NewPermissions<'_>, how: Detachment) -> Step {
        let (path, mut ops) = (self.path.clone(), self.make_way(how));
        let mut must_be_new = self.is_conditional && self.existing.is_none();
        if let NewPermissions::Like(original) = permissions {
            ops.push(Op::Imitate { from: original.clone(), to: path.clone(), with_bytes: false });
            // A copy is made in the transaction that has looked, which holds it to what it found.
            must_be_new = false;
        }
        let if_exists = if must_be_new { IfExists::Refuse } else { IfExists::Truncate };
        let mode = matches!(permissions, NewPermissions::Private).then_some(0o600);
        match path.must_be_folder() {
            true => ops.extend([by_no_link(&path), Op::Mkdir { path, parents: !must_be_new, mode: None }]),
            false => ops.push(Op::Create { path, if_exists, mode }),
        }
        ops
    }
}
