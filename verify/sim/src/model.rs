//! The reference model: the filesystem as plainly as it can be written, with one transaction at a time and every byte
//! in a vector.
//!
//! It covers only what the workload does. That gives files and folders different names and never nests folders, so
//! few errors can arise.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_types::ErrorKind::{self, Exists, NotEmpty, NotFound};
use pactfs_types::FsPath;
use pactfs_types::op::WriteAt;

#[derive(Clone, PartialEq, Eq)]
pub struct ModelData(pub Bytes);

impl fmt::Debug for ModelData {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes {:02x?}", self.0.len(), &self.0[..self.0.len().min(8)])
    }
}

#[derive(Clone, Debug)]
pub enum Question {
    Read { file: FsPath, offset: u64, length: u64 },
    Size(FsPath),
    List(FsPath),
    Snapshots,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ModelAnswer {
    Data(ModelData),
    Size(u64),
    Names(Vec<String>),
    Done,
}

#[derive(Clone, Debug)]
pub enum ModelEdit {
    /// Makes the file and its folder if they are missing.
    Write {
        file: FsPath,
        at: WriteAt,
        data: ModelData,
    },
    Truncate {
        file: FsPath,
        size: u64,
    },
    SetCopies {
        file: FsPath,
        copies: u8,
    },
    Rename {
        from: FsPath,
        to: FsPath,
    },
    Clone {
        from: FsPath,
        to: FsPath,
    },
    Remove(FsPath),
    CreateSnapshot(String),
    DeleteSnapshot(String),
}

#[derive(Clone, Debug)]
pub enum ModelStep {
    Ask(Question),
    /// All or none.
    Change(Vec<ModelEdit>),
}

pub type ModelReply = Result<ModelAnswer, ErrorKind>;

#[derive(Clone, Default)]
pub struct Model {
    /// `None` is a folder.
    nodes: BTreeMap<FsPath, Option<Arc<Vec<u8>>>>,
    pub snapshots: BTreeSet<String>,
}

impl Model {
    pub fn run(&mut self, step: &ModelStep) -> ModelReply {
        match step {
            ModelStep::Ask(question) => self.answer(question),
            ModelStep::Change(edits) => {
                let mut changed = self.clone();
                edits.iter().try_for_each(|edit| changed.edit(edit))?;
                *self = changed;
                Ok(ModelAnswer::Done)
            }
        }
    }

    fn answer(&self, question: &Question) -> ModelReply {
        let content = |file| self.nodes.get(file).and_then(Option::as_ref).ok_or(NotFound);
        Ok(match question {
            Question::Read { file, offset, length } => {
                let rest = content(file)?.get(*offset as usize..).unwrap_or_default();
                ModelAnswer::Data(ModelData(Bytes::copy_from_slice(&rest[..rest.len().min(*length as usize)])))
            }
            Question::Size(file) => ModelAnswer::Size(content(file)?.len() as u64),
            Question::List(folder) => {
                self.require(folder)?;
                let inside = self.nodes.keys().filter(|path| path.parent().as_ref() == Some(folder));
                ModelAnswer::Names(inside.filter_map(FsPath::name).map(str::to_owned).collect())
            }
            Question::Snapshots => ModelAnswer::Names(self.snapshots.iter().cloned().collect()),
        })
    }

    fn edit(&mut self, edit: &ModelEdit) -> Result<(), ErrorKind> {
        match edit {
            ModelEdit::Write { file, at, data: ModelData(data) } => {
                self.nodes.extend(file.parent().filter(|folder| !folder.is_root()).map(|folder| (folder, None)));
                self.nodes.entry(file.clone()).or_insert(Some(Arc::default()));
                let content = self.content(file)?;
                let offset = if let WriteAt::Offset(offset) = at { *offset as usize } else { content.len() };
                content.resize(content.len().max(offset + data.len()), 0);
                content[offset..][..data.len()].copy_from_slice(data);
            }
            ModelEdit::Truncate { file, size } => self.content(file)?.resize(*size as usize, 0),
            ModelEdit::SetCopies { file, .. } => self.require(file)?,
            ModelEdit::Rename { from, to } => {
                self.require(from)?;
                if self.tree(to).count() > 1 {
                    return Err(NotEmpty);
                }
                self.copy(from, to)?;
                self.nodes.retain(|path, _| path.below(from).is_none());
            }
            ModelEdit::Clone { from, to } => {
                self.require(from)?;
                if self.nodes.get(to) == Some(&None) {
                    return Err(Exists);
                }
                self.copy(from, to)?;
            }
            ModelEdit::Remove(top) => {
                self.require(top)?;
                self.nodes.retain(|path, _| path.below(top).is_none());
            }
            ModelEdit::CreateSnapshot(name) => self.snapshots.insert(name.clone()).then_some(()).ok_or(Exists)?,
            ModelEdit::DeleteSnapshot(name) => self.snapshots.remove(name).then_some(()).ok_or(NotFound)?,
        }
        Ok(())
    }

    fn require(&self, path: &FsPath) -> Result<(), ErrorKind> {
        (path.is_root() || self.nodes.contains_key(path)).then_some(()).ok_or(NotFound)
    }

    fn content(&mut self, file: &FsPath) -> Result<&mut Vec<u8>, ErrorKind> {
        self.nodes.get_mut(file).and_then(Option::as_mut).map(Arc::make_mut).ok_or(NotFound)
    }

    /// `top` and all below it, by their paths from there.
    fn tree<'a>(&'a self, top: &'a FsPath) -> impl Iterator<Item = (&'a str, &'a Option<Arc<Vec<u8>>>)> {
        self.nodes.iter().filter_map(move |(path, node)| Some((path.below(top)?, node)))
    }

    fn copy(&mut self, from: &FsPath, to: &FsPath) -> Result<(), ErrorKind> {
        self.require(&to.parent().expect("nothing replaces the root"))?;
        let copies: Vec<_> =
            self.tree(from).map(|(rest, node)| (to.join(rest).expect("paths are short"), node.clone())).collect();
        self.nodes.extend(copies);
        Ok(())
    }
}
