//! The filesystem as plainly as it can be written: one superuser, one transaction at a time, every byte in a vector.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::ErrorKind::{self, Denied, Exists, Invalid, IsADirectory, NotADirectory, NotEmpty, NotFound};
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, IfExists, Kind, Op, Removal, WriteAt, XattrChange, Xattrs};

use crate::harness::{Action, Described, Outcome, Seen};

#[derive(Clone)]
struct Node {
    kind: Kind,
    mode: u16,
    copies: u8,
    /// A file's bytes, or a link's target.
    data: Vec<u8>,
    names: BTreeMap<String, usize>,
    note: Vec<u8>,
    xattrs: Xattrs,
}

impl Node {
    fn new(kind: Kind, mode: u16, copies: u8) -> Self {
        Self { kind, mode, copies, data: vec![], names: BTreeMap::new(), note: vec![], xattrs: Xattrs::new() }
    }
}

#[derive(Clone)]
pub struct Model {
    nodes: Vec<Node>,
    snapshots: BTreeSet<String>,
}

struct Resolved {
    ancestors: Vec<usize>,
    name: Option<String>,
    node: Option<usize>,
}

impl Resolved {
    fn slot(&self) -> Result<(usize, String), ErrorKind> {
        Ok((*self.ancestors.last().unwrap(), self.name.clone().ok_or(Invalid)?))
    }
}

fn refuse_if(condition: bool, kind: ErrorKind) -> Result<(), ErrorKind> {
    if condition { Err(kind) } else { Ok(()) }
}

impl Model {
    pub fn new() -> Self {
        Self { nodes: vec![Node::new(Kind::Dir, 0o1777, 3)], snapshots: BTreeSet::new() }
    }

    pub fn run(&mut self, step: &[Action]) -> Outcome {
        let mut trial = self.clone();
        let answers = step.iter().map(|action| trial.perform(action)).collect::<Outcome>()?;
        *self = trial;
        Ok(answers)
    }

    fn walk(&mut self, path: &FsPath, follow: bool, make_folders: bool) -> Result<Resolved, ErrorKind> {
        let mut names: Vec<String> = path.names().rev().map(String::from).collect();
        let mut ancestors = vec![0];
        let mut links = 0;
        while let Some(name) = names.pop() {
            if name == ".." {
                ancestors.truncate((ancestors.len() - 1).max(1));
                continue;
            }
            let node = self.nodes[*ancestors.last().unwrap()].names.get(&name).copied();
            let place = Resolved { ancestors: ancestors.clone(), name: Some(name), node };
            match node.map(|node| &self.nodes[node]) {
                Some(link) if link.kind == Kind::Symlink && (follow || !names.is_empty()) => {
                    links += 1;
                    refuse_if(links > 40, Invalid)?;
                    let target = std::str::from_utf8(&link.data).unwrap();
                    ancestors.truncate(if target.starts_with('/') { 1 } else { usize::MAX });
                    names.extend(target.rsplit('/').filter(|name| !name.is_empty()).map(String::from));
                }
                _ if names.is_empty() => return Ok(place),
                Some(folder) if folder.kind == Kind::Dir => ancestors.extend(node),
                Some(_) => return Err(NotADirectory),
                None if make_folders => ancestors.push(self.make(&place, Kind::Dir, 0o755)?),
                None => return Err(NotFound),
            }
        }
        Ok(Resolved { node: ancestors.last().copied(), ancestors, name: None })
    }

    fn find(&mut self, path: &FsPath, follow: bool) -> Result<usize, ErrorKind> {
        self.walk(path, follow, false)?.node.ok_or(NotFound)
    }

    fn file(&mut self, path: &FsPath) -> Result<usize, ErrorKind> {
        let node = self.find(path, true)?;
        refuse_if(self.nodes[node].kind.is_special(), Invalid)?;
        refuse_if(self.is_folder(node), IsADirectory).map(|()| node)
    }

    fn is_folder(&self, node: usize) -> bool {
        self.nodes[node].kind == Kind::Dir
    }

    fn make(&mut self, place: &Resolved, kind: Kind, mode: u16) -> Result<usize, ErrorKind> {
        refuse_if(place.node.is_some(), Exists)?;
        let copies = self.nodes[place.slot()?.0].copies;
        self.nodes.push(Node::new(kind, mode, copies));
        self.name(place, self.nodes.len() - 1)
    }

    fn name(&mut self, place: &Resolved, node: usize) -> Result<usize, ErrorKind> {
        let (folder, name) = place.slot()?;
        self.nodes[folder].names.insert(name, node);
        Ok(node)
    }

    fn duplicate(&mut self, node: usize, copies_min: u8) -> usize {
        let mut copy = self.nodes[node].clone();
        copy.copies = copy.copies.max(copies_min);
        copy.names.values_mut().for_each(|child| *child = self.duplicate(*child, copies_min));
        self.nodes.push(copy);
        self.nodes.len() - 1
    }

    /// How many names lead to what is at `path`.
    pub fn links(&mut self, path: &FsPath) -> Option<u32> {
        let node = self.find(path, false).ok().filter(|&node| node != 0)?;
        let (mut unseen, mut links) = (vec![0], 0);
        while let Some(next) = unseen.pop() {
            links += u32::from(next == node);
            unseen.extend(self.nodes[next].names.values());
        }
        Some(links)
    }

    fn describe(&self, node: usize) -> Described {
        let Node { kind, mode, copies, ref data, .. } = self.nodes[node];
        Described { kind, size: data.len() as u64, mode, owner: "admin".into(), copies }
    }

    fn perform(&mut self, action: &Action) -> Result<Seen, ErrorKind> {
        match action {
            Action::Write { path, at, data } => {
                let file = self.file(path)?;
                let bytes = &mut self.nodes[file].data;
                let offset = if let WriteAt::Offset(offset) = at { *offset as usize } else { bytes.len() };
                bytes.resize(bytes.len().max(offset + data.len()), 0);
                bytes[offset..][..data.len()].copy_from_slice(data);
                Ok(Seen::Done)
            }
            Action::Op(op) if op.only_reads() => self.read(op),
            Action::Op(op) => self.change(op).map(|()| Seen::Done),
        }
    }

    fn read(&mut self, op: &Op) -> Result<Seen, ErrorKind> {
        Ok(match op {
            Op::Stat { path, follow } => self.find(path, *follow).map(|node| Seen::Stat(self.describe(node)))?,
            Op::List { path, after, limit, detail } => {
                let folder = self.find(path, true)?;
                refuse_if(!self.is_folder(folder), NotADirectory)?;
                let mut names = self.nodes[folder].names.iter().filter(|(name, _)| Some(*name) > after.as_ref());
                let entries = names.by_ref().take(*limit as usize).map(|(name, &node)| {
                    (name.clone(), self.nodes[node].kind, (*detail != Detail::Names).then(|| self.describe(node)))
                });
                Seen::Listing { entries: entries.collect(), more: names.next().is_some() }
            }
            Op::Locate { path, offset, length } => {
                let file = self.file(path)?;
                let data: Vec<u8> =
                    self.nodes[file].data.iter().skip(*offset as _).take(*length as _).copied().collect();
                Seen::Bytes { end_of_file: (data.len() as u64) < *length, data }
            }
            Op::ReadNote { path } => self.find(path, true).map(|node| Seen::Note(self.nodes[node].note.clone()))?,
            Op::ReadXattrs { path } => {
                self.find(path, true).map(|node| Seen::Xattrs(self.nodes[node].xattrs.clone()))?
            }
            _ => Seen::Snapshots(self.snapshots.iter().cloned().collect()),
        })
    }

    fn change(&mut self, op: &Op) -> Result<(), ErrorKind> {
        match op {
            Op::Mkdir { path, parents, .. } => {
                let place = self.walk(path, *parents, *parents)?;
                if !(*parents && place.node.is_some_and(|node| self.is_folder(node))) {
                    self.make(&place, Kind::Dir, 0o755)?;
                }
            }
            Op::Create { path, if_exists, .. } => {
                let place = self.walk(path, *if_exists != IfExists::Refuse, false)?;
                if place.node.is_none() || *if_exists == IfExists::Refuse {
                    self.make(&place, Kind::File, 0o644)?;
                }
                let file = self.file(path)?;
                self.nodes[file].data.truncate(if *if_exists == IfExists::Truncate { 0 } else { usize::MAX });
            }
            Op::Truncate { path, size } => self.file(path).map(|file| self.nodes[file].data.resize(*size as _, 0))?,
            Op::Extend { path, size } => {
                let data = self.file(path).map(|file| &mut self.nodes[file].data)?;
                data.resize(data.len().max(*size as _), 0);
            }
            Op::PunchHole { path, range } => {
                let data = self.file(path).map(|file| &mut self.nodes[file].data)?;
                data.iter_mut().take(range.end as _).skip(range.start as _).for_each(|byte| *byte = 0);
            }
            Op::CloneRange { from, range, to, offset, .. } => {
                let (from, to, offset) = (self.file(from)?, self.file(to)?, *offset as usize);
                let part =
                    Vec::from_iter(self.nodes[from].data.iter().take(range.end as _).skip(range.start as _).copied());
                if !part.is_empty() {
                    let data = &mut self.nodes[to].data;
                    data.resize(data.len().max(offset + part.len()), 0);
                    data[offset..][..part.len()].copy_from_slice(&part);
                }
            }
            Op::Mknod { path, kind, mode } => {
                let place = self.walk(path, false, false)?;
                self.make(&place, *kind, *mode)?;
            }
            Op::ChangeXattr { path, name, change } => {
                let node = self.find(path, true).map(|node| &mut self.nodes[node])?;
                refuse_if(node.kind.is_special(), Denied)?;
                match change {
                    XattrChange::Set(value) => drop(node.xattrs.insert(name.clone(), value.clone())),
                    _ => drop(node.xattrs.remove(name).ok_or(NotFound)?),
                }
            }
            Op::Rename { from, to, replace } => {
                let source = self.walk(from, false, false)?;
                let (moved, (folder, name)) = (source.node.ok_or(NotFound)?, source.slot()?);
                let target = self.walk(to, false, false)?;
                refuse_if(!replace && target.node.is_some(), Exists)?;
                refuse_if(target.name.is_none() || target.ancestors.contains(&moved), Invalid)?;
                if let Some(replaced) = target.node {
                    if replaced == moved {
                        return Ok(());
                    }
                    refuse_if(self.is_folder(moved) && !self.is_folder(replaced), NotADirectory)?;
                    refuse_if(!self.is_folder(moved) && self.is_folder(replaced), IsADirectory)?;
                    refuse_if(!self.nodes[replaced].names.is_empty(), NotEmpty)?;
                }
                self.nodes[folder].names.remove(&name);
                self.name(&target, moved)?;
            }
            Op::Clone { from, to, recursive } => {
                let original = self.find(from, !recursive)?;
                refuse_if(self.is_folder(original) && !recursive, IsADirectory)?;
                let target = self.walk(to, false, false)?;
                let clash = if self.is_folder(original) { Exists } else { IsADirectory };
                refuse_if(target.node.is_some_and(|node| self.is_folder(node)), clash)?;
                refuse_if(target.ancestors.contains(&original), Invalid)?;
                let file = target.node.filter(|&node| self.nodes[node].kind == Kind::File);
                let is_link = self.find(from, false).map(|named| self.nodes[named].kind) == Ok(Kind::Symlink);
                refuse_if(is_link && file.is_some() && self.find(from, true).ok() == file, Invalid)?;
                let copy = self.duplicate(original, self.nodes[target.slot()?.0].copies);
                self.name(&target, copy)?;
            }
            Op::Remove { path, what } => {
                let place = self.walk(path, false, false)?;
                let (node, (folder, name)) = (place.node.ok_or(NotFound)?, place.slot()?);
                refuse_if(*what == Removal::File && self.is_folder(node), IsADirectory)?;
                refuse_if(*what == Removal::EmptyFolder && !self.is_folder(node), NotADirectory)?;
                refuse_if(*what != Removal::Tree && !self.nodes[node].names.is_empty(), NotEmpty)?;
                self.nodes[folder].names.remove(&name);
            }
            Op::Link { target, path } => {
                let file = self.find(target, true)?;
                refuse_if(self.is_folder(file), IsADirectory)?;
                let place = self.walk(path, false, false)?;
                refuse_if(place.node.is_some(), Exists)?;
                self.name(&place, file)?;
            }
            Op::Symlink { target, path } => {
                let place = self.walk(path, false, false)?;
                let link = self.make(&place, Kind::Symlink, 0o777)?;
                self.nodes[link].data = target.clone().into();
            }
            Op::SetAttributes { path, change } => {
                let node = self.find(path, true).map(|node| &mut self.nodes[node])?;
                (node.mode, node.copies) = (change.mode.unwrap_or(node.mode), change.copies.unwrap_or(node.copies));
            }
            Op::WriteNote { path, note } => self.find(path, true).map(|node| self.nodes[node].note = note.to_vec())?,
            Op::CreateSnapshot { name } => refuse_if(!self.snapshots.insert(name.clone()), Exists)?,
            Op::DeleteSnapshot { name } => refuse_if(!self.snapshots.remove(name), NotFound)?,
            _ => unreachable!("{op:?}"),
        }
        Ok(())
    }
}
