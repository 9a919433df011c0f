//! Where a task has looked and written, so that its job can later be told whether a fresh run would see the same.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Op, REMOVED_FOLDER, SYSTEM_FOLDER, is_held_path};
use serde::{Deserialize, Serialize};

/// Of its looks and origins, and again of its writes.
const BYTES_MAX: usize = 16 << 20;
/// What an entry takes in memory beside its text.
const ENTRY_BYTES: usize = 64;

/// A question that has been put to the filesystem, whatever the answer was.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Look {
    At(FsPath, Aspect),
    /// At the snapshot of this name, or at the list of all.
    Snapshot(Option<String>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Aspect {
    /// What has the name, if anything: a folder, a link with its target, or a file with its bytes.
    Name,
    /// The same, through a link.
    Target,
    Note,
    /// The names in a folder, and their kinds.
    Names,
    /// What has each of those names.
    Entries,
    /// That, and their notes.
    Notes,
    /// The same of all that lies below.
    Tree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Write {
    /// A folder has been made, or something has only been given attributes.
    Folder,
    /// Something has been put there, with all below it.
    Name,
    /// A file has been made or written there, or wherever a link there leads.
    Bytes,
    Removal,
}

/// How a link may have come to be at a path.
#[derive(Clone, Debug)]
pub enum Origin {
    /// It was made, with this target.
    Link(String),
    /// Something was moved or copied from there.
    Brought(FsPath),
}

/// Its paths are as the task spelt them.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    pub looks: BTreeSet<Look>,
    /// In order. Nobody else can see these before the commit, and they may be gone by then.
    pub origins: Vec<(FsPath, Origin)>,
    /// Whether there were more of those than could be kept.
    pub is_partial: bool,
    /// Those that are not internal, each with a number that is higher for a later one. Those that are too many are left
    /// out, and so seem to be somebody else's doing.
    pub writes: BTreeMap<(FsPath, Write), usize>,
    write_count: usize,
    look_bytes: usize,
    write_bytes: usize,
}

impl Footprint {
    /// Whether a path is among what only jobs make. What tasks have removed is users' own files, though it is kept there.
    pub fn is_internal(path: &str) -> bool {
        let mut names = path.split('/').skip(1);
        names.next() == Some(SYSTEM_FOLDER) && names.next() != Some(REMOVED_FOLDER)
    }

    /// A held file has been looked at by its name before.
    pub fn note_look(&mut self, path: &FsPath, aspect: Aspect) {
        if !is_held_path(path) {
            self.note(Look::At(path.clone(), aspect), path.as_str());
        }
    }

    pub(crate) fn note_snapshot(&mut self, name: Option<&str>) {
        self.note(Look::Snapshot(name.map(str::to_owned)), name.unwrap_or_default());
    }

    /// A write that fails tells its writer what is, or is not, at its path.
    pub(crate) fn note_step(&mut self, trace: &Trace, has_succeeded: bool) {
        let Trace { looks, writes, origins, lists_snapshots } = trace;
        looks.iter().for_each(|(path, aspect)| self.note_look(path, *aspect));
        for (path, origin) in origins {
            if has_succeeded && !self.is_partial {
                self.origins.push((path.clone(), origin.clone()));
                self.count(path.as_str());
                self.count(match origin {
                    Origin::Link(target) => target,
                    Origin::Brought(from) => from.as_str(),
                });
            }
        }
        if *lists_snapshots {
            self.note_snapshot(None);
        }
        for (path, write) in writes.iter().filter(|(path, _)| !Self::is_internal(path.as_str())) {
            self.write_count += 1;
            if !has_succeeded {
                self.note_look(path, Aspect::Name);
            } else if self.write_bytes < BYTES_MAX
                && self.writes.insert((path.clone(), *write), self.write_count).is_none()
            {
                self.write_bytes += path.as_str().len() + ENTRY_BYTES;
            }
        }
    }

    fn note(&mut self, look: Look, text: &str) {
        if !self.is_partial && self.looks.insert(look) {
            self.count(text);
        }
    }

    fn count(&mut self, text: &str) {
        self.look_bytes += text.len() + ENTRY_BYTES;
        self.is_partial = self.look_bytes > BYTES_MAX;
    }
}

/// What one step asks about, and what it changes if it succeeds.
#[derive(Default)]
pub(crate) struct Trace {
    looks: Vec<(FsPath, Aspect)>,
    writes: Vec<(FsPath, Write)>,
    origins: Vec<(FsPath, Origin)>,
    lists_snapshots: bool,
}

impl Trace {
    pub fn of(step: &[Op]) -> Self {
        let mut trace = Self::default();
        step.iter().for_each(|op| trace.add(op));
        trace
    }

    fn add(&mut self, op: &Op) {
        use Aspect::{Entries, Name, Names, Note, Notes, Target, Tree};
        let mut look =
            |path: &FsPath, aspects: &[Aspect]| self.looks.extend(aspects.iter().map(|it| (path.clone(), *it)));
        let mut write = |path: &FsPath, how| self.writes.push((path.clone(), how));
        match op {
            Op::Stat { path, follow: false }
            | Op::Expect { path, .. }
            | Op::ExpectLastLink { path }
            | Op::Hold { path } => look(path, &[Name]),
            Op::Stat { path, follow: true } | Op::Locate { path, .. } | Op::HasRead { path, .. } => {
                look(path, &[Target])
            }
            // What is read below it has no path of its own.
            Op::HoldFolder { path } => look(path, &[Target, Tree]),
            Op::ReadNote { path } => look(path, &[Note]),
            Op::List { path, detail: Detail::Names, .. } => look(path, &[Target, Names]),
            Op::List { path, detail: Detail::Stats, .. } => look(path, &[Target, Entries]),
            Op::List { path, detail: Detail::StatsAndNotes, .. } => look(path, &[Target, Notes]),
            Op::Find { seen_at, .. } => look(seen_at, &[Name]),
            Op::ListSnapshots => self.lists_snapshots = true,
            Op::Mkdir { path, .. } | Op::SetAttributes { path, .. } => write(path, Write::Folder),
            Op::Create { path, .. }
            | Op::Write { path, .. }
            | Op::Truncate { path, .. }
            | Op::WriteNote { path, .. } => write(path, Write::Bytes),
            Op::Remove { path, .. } => write(path, Write::Removal),
            Op::Symlink { path, target } => {
                write(path, Write::Name);
                self.origins.push((path.clone(), Origin::Link(target.clone())));
            }
            Op::Rename { from, to, .. } => {
                look(from, &[Name]);
                write(from, Write::Removal);
                write(to, Write::Name);
                self.origins.push((to.clone(), Origin::Brought(from.clone())));
            }
            Op::Clone { from, to, recursive: false } => {
                look(from, &[Target]);
                write(to, Write::Name);
            }
            Op::Clone { from, to, recursive: true } => {
                look(from, &[Name, Tree]);
                write(to, Write::Name);
                self.origins.push((to.clone(), Origin::Brought(from.clone())));
            }
            Op::Link { target, path } => {
                look(target, &[Target]);
                write(path, Write::Name);
            }
            Op::CreateSnapshot { .. }
            | Op::DeleteSnapshot { .. }
            | Op::PinInput { .. }
            | Op::Label(_)
            | Op::ExpectLasting { .. }
            | Op::KeepRemoved { .. } => {}
        }
    }
}
