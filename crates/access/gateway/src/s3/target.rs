//! Where an object is about to be written: what is there now, and the operations that make room for it.
//!
//! An object that exists is overwritten in place, as by `pactfs put`. So it keeps its owner and its mode, and it takes the
//! right to write that file.

use bytes::Bytes;
use pactfs_client::Files;
use pactfs_types::op::{Answer, IfExists, Kind, Op, Rights, Step};
use pactfs_types::{Error, ErrorKind, FsPath};
use s3s::S3Result;

use super::place::{found_bucket, stat_folder};
use crate::callers::Caller;
use crate::conditions::Conditions;
use crate::errors::{OrS3, from_fs, is_absence};
use crate::object::{IMPLIED_FOLDER, Object};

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
        let look = Object::ops(&path).into_iter().take(if is_conditional { 2 } else { 1 }).collect();
        let steps = folders.iter().map(|folder| vec![stat_folder(folder)]).chain([look]).collect();
        let mut results = caller.run_each(files, steps).await.or_s3()?.into_iter();
        let (mut copies, mut found) = (found_bucket(results.next())?.copies, 1);
        let existing = match results.next_back().expect("each step has a result") {
            Ok(answers) => Some(Object::from_answers(answers).or_s3()?),
            Err(error) if error.kind == ErrorKind::NotFound => None,
            Err(error) => return Err(from_fs(error)),
        };
        for answer in results.map_while(|result| result.ok()?.pop()) {
            if let Answer::Stat(folder) = answer {
                (copies, found) = (folder.copies, found + 1);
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
        let check = match self.existing {
            Some(_) => Op::CheckRights { path: self.path.clone(), rights: Rights { write: true, ..Rights::default() } },
            None => Op::CheckRights {
                path: format!("{}/", self.folders[self.found - 1]).parse().or_s3()?,
                rights: Rights { write: true, execute: true, ..Rights::default() },
            },
        };
        match caller.run(&caller.files, vec![check]).await {
            // It has been removed meanwhile, and the commit will make it again.
            Err(error) if is_absence(&error) => Ok(()),
            checked => checked.map(drop).or_s3(),
        }
    }

    /// These make the folders above it, but never its bucket.
    pub fn make_folders(&self) -> Step {
        let parent = self.folders.last().expect("it is in a bucket").clone();
        let imply = |folder: &FsPath| Op::WriteNote { path: folder.clone(), note: Bytes::from_static(IMPLIED_FOLDER) };
        let make = [stat_folder(&self.folders[0]), Op::Mkdir { path: parent, parents: true, mode: None }];
        make.into_iter().chain(self.folders[self.found..].iter().map(imply)).collect()
    }

    /// These leave an empty file there, or a folder. If the write is conditional they fail, as existing or as not found,
    /// unless the commit finds what [`Self::look`] did. So nobody's change comes in between, by whatever way it is made.
    /// `mode` is for a file that is new.
    pub fn make_empty(&self, mode: Option<u16>) -> Step {
        let (path, mut ops) = (self.path.clone(), self.make_folders());
        let must_be_new = self.is_conditional && self.existing.is_none();
        if let Some(Object { stat, .. }) =
            self.existing.as_ref().filter(|it| self.is_conditional && it.stat.kind == Kind::File)
        {
            ops.push(Op::ExpectVersion { path: path.clone(), inode: stat.inode, version: stat.file_version() });
        }
        ops.push(match path.must_be_folder() {
            true => Op::Mkdir { path, parents: !must_be_new, mode: None },
            false => {
                Op::Create { path, if_exists: if must_be_new { IfExists::Refuse } else { IfExists::Truncate }, mode }
            }
        });
        ops
    }
}
