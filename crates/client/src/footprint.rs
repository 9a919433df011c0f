//! Where a task has looked and written, so that its job can later be told whether a fresh run would see the same.

use std::collections::BTreeSet;

use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Op, SYSTEM_FOLDER};
use serde::{Deserialize, Serialize};

/// Of its looks, and again of its writes.
const BYTES_MAX: usize = 128 << 10;
/// What an entry takes in a record beside its text, at most.
const ENTRY_BYTES: usize = 16;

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

/// It leaves out the system folder, which holds only what jobs have made themselves.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    pub looks: BTreeSet<Look>,
    /// Whether there were more looks than could be kept.
    pub is_partial: bool,
    /// The paths that have been changed, each with all below it. One that ends in a slash is only a folder that has been
    /// made. Those that are too many are left out, and so seem to be somebody else's doing.
    pub writes: BTreeSet<String>,
    look_bytes: usize,
    write_bytes: usize,
}

impl Footprint {
    pub fn note_look(&mut self, path: &FsPath, aspect: Aspect) {
        if !is_system(path) {
            self.note(Look::At(path.clone(), aspect), path.as_str());
        }
    }

    pub(crate) fn note_snapshot(&mut self, name: Option<&str>) {
        self.note(Look::Snapshot(name.map(str::to_owned)), name.unwrap_or_default());
    }

    /// A write that fails tells its writer what is, or is not, at its path.
    pub(crate) fn note_step(&mut self, Trace { looks, writes, lists_snapshots }: &Trace, has_succeeded: bool) {
        looks.iter().for_each(|(path, aspect)| self.note_look(path, *aspect));
        if *lists_snapshots {
            self.note_snapshot(None);
        }
        for (path, end) in writes.iter().filter(|(path, _)| !is_system(path)) {
            if !has_succeeded {
                self.note_look(path, Aspect::Name);
            } else if self.write_bytes < BYTES_MAX && self.writes.insert(format!("{}{end}", path.as_str())) {
                self.write_bytes += path.as_str().len() + ENTRY_BYTES;
            }
        }
    }

    fn note(&mut self, look: Look, text: &str) {
        if !self.is_partial && self.looks.insert(look) {
            self.look_bytes += text.len() + ENTRY_BYTES;
            self.is_partial = self.look_bytes > BYTES_MAX;
        }
    }
}

/// What one step asks about, and what it changes if it succeeds.
#[derive(Default)]
pub(crate) struct Trace {
    looks: Vec<(FsPath, Aspect)>,
    /// Each with its ending in [`Footprint::writes`].
    writes: Vec<(FsPath, &'static str)>,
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
        let mut write = |path: &FsPath, end| self.writes.push((path.clone(), end));
        match op {
            Op::Stat { path, follow: false }
            | Op::Expect { path, .. }
            | Op::ExpectLastLink { path }
            | Op::Hold { path } => look(path, &[Name]),
            Op::Stat { path, follow: true } | Op::Locate { path, .. } | Op::HasRead { path, .. } => {
                look(path, &[Target])
            }
            Op::ReadNote { path } => look(path, &[Note]),
            Op::List { path, detail: Detail::Names, .. } => look(path, &[Target, Names]),
            Op::List { path, detail: Detail::Stats, .. } => look(path, &[Target, Entries]),
            Op::List { path, detail: Detail::StatsAndNotes, .. } => look(path, &[Target, Notes]),
            Op::ListSnapshots => self.lists_snapshots = true,
            Op::Mkdir { path, .. } | Op::SetAttributes { path, .. } => write(path, "/"),
            Op::Create { path, .. }
            | Op::Write { path, .. }
            | Op::Truncate { path, .. }
            | Op::Remove { path, .. }
            | Op::Symlink { path, .. }
            | Op::WriteNote { path, .. } => write(path, ""),
            Op::Rename { from, to, .. } => {
                look(from, &[Name]);
                write(from, "");
                write(to, "");
            }
            Op::Clone { from, to, recursive } => {
                look(from, if *recursive { &[Name, Tree] } else { &[Name] });
                write(to, "");
            }
            Op::Link { target, path } => {
                look(target, &[Target]);
                write(path, "");
            }
            Op::CreateSnapshot { .. } | Op::DeleteSnapshot { .. } | Op::PinInput { .. } | Op::Label(_) => {}
        }
    }
}

fn is_system(path: &FsPath) -> bool {
    path.names().next() == Some(SYSTEM_FOLDER)
}
