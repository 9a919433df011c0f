//! Where a task has looked and written, so that its job can later be told whether a fresh run would see the same.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::op::{Answer, Detail, Op, REMOVED_FOLDER, SYSTEM_FOLDER, is_held_path};
use pactfs_types::{FsPath, Result};
use serde::{Deserialize, Serialize};

use crate::Files;

/// Of its looks, and again of its writes, and of what it keeps of the system folder.
const BYTES_MAX: usize = 128 << 10;
/// What an entry takes in a record beside its text, at most.
const ENTRY_BYTES: usize = 16;
/// As in following a path.
const LINKS_FOLLOWED_MAX: usize = 40;
const STATS_AT_ONCE: usize = 256;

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

/// It leaves out the system folder, which holds only what jobs have made themselves, but for what is seen through
/// [links there](Self::follow_links).
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    pub looks: BTreeSet<Look>,
    /// Whether there were more looks than could be kept.
    pub is_partial: bool,
    /// The paths that have been changed, each with all below it. One that ends in a slash is only a folder that has been
    /// made, and one that ends in [`Self::REMOVED`] was last removed. Those that are too many are left out, and so seem to be somebody else's doing.
    pub writes: BTreeSet<String>,
    /// Those in the system folder, for as long as there is room.
    inner_looks: BTreeSet<(FsPath, Aspect)>,
    /// Every target that a link has been given, and whence a name has been moved or copied, since that may have brought
    /// links along. Nobody else can see these before the commit, and they may be gone by then.
    origins: BTreeMap<FsPath, BTreeSet<String>>,
    inner_bytes: usize,
    origin_bytes: usize,
    look_bytes: usize,
    write_bytes: usize,
}

impl Footprint {
    pub const REMOVED: &str = "//";

    pub fn note_look(&mut self, path: &FsPath, aspect: Aspect) {
        if !is_system(path) {
            self.note(Look::At(path.clone(), aspect), path.as_str());
        } else if self.inner_bytes < BYTES_MAX && !is_held_path(path) && self.inner_looks.insert((path.clone(), aspect))
        {
            self.inner_bytes += path.as_str().len() + ENTRY_BYTES;
        }
    }

    /// Adds the looks that have gone through the task's own links, or have left `folder`, a job's output, through those
    /// that `files` shows there.
    pub async fn follow_links(&mut self, files: &Files, folder: &FsPath) -> Result<()> {
        let (mut targets, mut done) = (BTreeMap::new(), BTreeSet::new());
        let (has_dropped_some, look_count) = (self.inner_bytes >= BYTES_MAX, self.looks.len());
        for _ in 0..LINKS_FOLLOWED_MAX {
            let outer = self.looks.iter().filter_map(|look| match look {
                Look::At(path, aspect) if !self.origins.is_empty() => Some((path.clone(), *aspect)),
                _ => None,
            });
            let looks = Vec::from_iter(outer.chain(std::mem::take(&mut self.inner_looks)));
            let looks = Vec::from_iter(looks.into_iter().filter(|look| done.insert(look.clone())));
            if looks.is_empty() {
                break;
            }
            self.inner_bytes = 0;
            for (path, aspect) in looks {
                // One path at a time, since a deep one has very many folders above it.
                let above = std::iter::successors(Some(path.clone()), FsPath::parent);
                let followed = Vec::from_iter(above.skip(matches!(aspect, Aspect::Name | Aspect::Tree).into()));
                let is_unknown =
                    |it: &&FsPath| *it != folder && it.below(folder).is_some() && !targets.contains_key(*it);
                let unknown = Vec::from_iter(followed.iter().filter(is_unknown));
                for paths in unknown.chunks(STATS_AT_ONCE) {
                    let steps = paths.iter().map(|&path| vec![Op::Stat { path: path.clone(), follow: false }]);
                    for (&path, answers) in paths.iter().zip(files.run_steps(steps.collect()).await?) {
                        let stat = answers.ok().and_then(|mut answers| answers.pop());
                        targets.insert(path.clone(), if let Some(Answer::Stat(it)) = stat { it.target } else { None });
                    }
                }
                let shown = followed.iter().rev().find_map(|it| Some((it, targets.get(it)?.as_ref()?)));
                let own =
                    followed.iter().flat_map(|it| self.origins.get(it).into_iter().flatten().map(move |to| (it, to)));
                let ends = own.chain(shown).map(|(link, to)| through(link, to, path.below(link).unwrap_or_default()));
                for end in Vec::from_iter(ends) {
                    match end {
                        Some(path) => self.note_look(&path, aspect),
                        None => self.is_partial = true,
                    }
                }
                if self.is_partial || targets.len() > BYTES_MAX / ENTRY_BYTES {
                    self.is_partial = true;
                    return Ok(());
                }
            }
        }
        // If some have led out, so may those for which there was no room.
        self.is_partial |= has_dropped_some && self.looks.len() > look_count;
        Ok(())
    }

    pub(crate) fn note_snapshot(&mut self, name: Option<&str>) {
        self.note(Look::Snapshot(name.map(str::to_owned)), name.unwrap_or_default());
    }

    /// A write that fails tells its writer what is, or is not, at its path.
    pub(crate) fn note_step(&mut self, trace: &Trace, has_succeeded: bool) {
        let Trace { looks, writes, origins, lists_snapshots } = trace;
        looks.iter().for_each(|(path, aspect)| self.note_look(path, *aspect));
        for (path, origin) in origins.iter().filter(|_| has_succeeded) {
            if self.origin_bytes < BYTES_MAX && self.origins.entry(path.clone()).or_default().insert(origin.clone()) {
                self.origin_bytes += path.as_str().len() + origin.len() + ENTRY_BYTES;
            }
        }
        if *lists_snapshots {
            self.note_snapshot(None);
        }
        for (path, end) in writes.iter().filter(|(path, _)| !is_system(path)) {
            if !has_succeeded {
                self.note_look(path, Aspect::Name);
                continue;
            }
            if end.is_empty() && self.writes.remove(&format!("{}{}", path.as_str(), Self::REMOVED)) {
                self.write_bytes -= path.as_str().len() + ENTRY_BYTES;
            }
            if self.write_bytes < BYTES_MAX && self.writes.insert(format!("{}{end}", path.as_str())) {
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
    origins: Vec<(FsPath, String)>,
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
            // What is read below it has no path of its own.
            Op::HoldFolder { path } => look(path, &[Target, Tree]),
            Op::ReadNote { path } => look(path, &[Note]),
            Op::List { path, detail: Detail::Names, .. } => look(path, &[Target, Names]),
            Op::List { path, detail: Detail::Stats, .. } => look(path, &[Target, Entries]),
            Op::List { path, detail: Detail::StatsAndNotes, .. } => look(path, &[Target, Notes]),
            Op::FindFolder { seen_at, .. } => look(seen_at, &[Name]),
            Op::ListSnapshots => self.lists_snapshots = true,
            Op::Mkdir { path, .. } | Op::SetAttributes { path, .. } => write(path, "/"),
            Op::Create { path, .. }
            | Op::Write { path, .. }
            | Op::Truncate { path, .. }
            | Op::WriteNote { path, .. } => write(path, ""),
            Op::Remove { path, .. } => write(path, Footprint::REMOVED),
            Op::Symlink { path, target } => {
                write(path, "");
                self.origins.push((path.clone(), target.clone()));
            }
            Op::Rename { from, to, .. } => {
                look(from, &[Name]);
                write(from, Footprint::REMOVED);
                write(to, "");
                self.origins.push((to.clone(), from.as_str().to_owned()));
            }
            Op::Clone { from, to, recursive } => {
                look(from, if *recursive { &[Name, Tree] } else { &[Name] });
                write(to, "");
                self.origins.push((to.clone(), from.as_str().to_owned()));
            }
            Op::Link { target, path } => {
                look(target, &[Target]);
                write(path, "");
            }
            Op::CreateSnapshot { .. }
            | Op::DeleteSnapshot { .. }
            | Op::PinInput { .. }
            | Op::Label(_)
            | Op::KeepRemoved { .. } => {}
        }
    }
}

/// Where `rest` is, below the target of `link`. Gives nothing if that cannot be told from the text.
fn through(link: &FsPath, target: &str, rest: &str) -> Option<FsPath> {
    let mut path = if target.starts_with('/') { FsPath::root() } else { link.parent()? };
    let mut has_descended = false;
    for name in target.split('/').chain(rest.split('/')) {
        match name {
            "" | "." => {}
            // The name before it may be a link too.
            ".." if has_descended => return None,
            ".." => path = path.parent().unwrap_or(path),
            name => (path, has_descended) = (path.join(name).ok()?, true),
        }
    }
    Some(path)
}

/// What tasks have removed is users' own files, though it is kept there.
fn is_system(path: &FsPath) -> bool {
    let mut names = path.names();
    names.next() == Some(SYSTEM_FOLDER) && names.next() != Some(REMOVED_FOLDER)
}
