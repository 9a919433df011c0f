//! What a task has asked and changed, in order, so that its job can later be told whether a fresh run would see the
//! same.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Op, REMOVED_FOLDER, Removal, SYSTEM_FOLDER, is_held_path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const BYTES_MAX: usize = 32 << 20;

/// What a deed takes in memory beside its text.
const DEED_BYTES: usize = 64;

/// A question that has been put to the filesystem, whatever the answer was.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Look {
    At(FsPath, Aspect),
    /// At the snapshot of this name, or at the list of all.
    Snapshot(Option<String>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

/// A look, or a change that has succeeded. Its paths are as the task spelt them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    Look(Look),
    /// What the path leads to has been changed, or made as a file.
    Write(FsPath),
    /// That is how a writer asks whether it may.
    WriteNothing(FsPath),
    Mkdir {
        path: FsPath,
        parents: bool,
    },
    Remove {
        path: FsPath,
        /// A folder need not have been empty.
        is_recursive: bool,
    },
    Symlink {
        path: FsPath,
        target: String,
    },
    Rename {
        from: FsPath,
        to: FsPath,
    },
    Clone {
        from: FsPath,
        to: FsPath,
        /// A link at `from`.
        follows: bool,
    },
    Link {
        from: FsPath,
        to: FsPath,
    },
}

#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// In the order in which they took effect.
    pub deeds: Vec<Deed>,
    /// Whether some could not be kept.
    pub is_partial: bool,
    /// Those that would add nothing if they were repeated, since their paths still lead where they did, and how often
    /// each has been kept.
    recent: BTreeMap<Deed, u8>,
    bytes: usize,
}

impl Deed {
    /// Whether it may alter where other paths lead.
    fn redirects(&self) -> bool {
        !matches!(self, Self::Look(_) | Self::Write(_) | Self::WriteNothing(_))
    }

    fn bytes(&self) -> usize {
        DEED_BYTES
            + match self {
                Self::Look(Look::Snapshot(name)) => name.as_ref().map_or(0, String::len),
                Self::Look(Look::At(path, _))
                | Self::Write(path)
                | Self::WriteNothing(path)
                | Self::Mkdir { path, .. }
                | Self::Remove { path, .. } => path.as_str().len(),
                Self::Symlink { path, target } => path.as_str().len() + target.len(),
                Self::Rename { from, to } | Self::Clone { from, to, .. } | Self::Link { from, to } => {
                    from.as_str().len() + to.as_str().len()
                }
            }
    }
}

impl Footprint {
    /// Whether a path is among what only jobs make. What tasks have removed is users' own files, though it is kept
    /// there.
    pub fn is_internal(path: &str) -> bool {
        let mut names = path.split('/').skip(1);
        names.next() == Some(SYSTEM_FOLDER) && names.next() != Some(REMOVED_FOLDER)
    }

    pub fn note_look(&mut self, path: &FsPath, aspect: Aspect) {
        self.note(look(path, aspect));
    }

    pub fn note_step(&mut self, step: &[Op], has_succeeded: bool) {
        self.note_trace(trace(step), has_succeeded);
    }

    /// A change that fails tells its maker what is, or is not, at its path.
    fn note_trace(&mut self, trace: Trace, has_succeeded: bool) {
        for deed in trace.deeds {
            match deed {
                deed if has_succeeded => self.note(deed),
                Deed::Look(_) => self.note(deed),
                Deed::Write(path) | Deed::WriteNothing(path) | Deed::Mkdir { path, .. } => {
                    self.note_look(&path, Aspect::Target)
                }
                Deed::Remove { path, .. } | Deed::Symlink { path, .. } => self.note_look(&path, Aspect::Name),
                Deed::Rename { to, .. } | Deed::Link { to, .. } => self.note_look(&to, Aspect::Name),
                // A link is not copied over the file that it leads to.
                Deed::Clone { from, to, .. } => {
                    self.note_look(&from, Aspect::Target);
                    self.note_look(&to, Aspect::Name);
                }
            }
        }
        trace.must_be_empty.iter().filter(|_| !has_succeeded).for_each(|path| self.note_look(path, Aspect::Names));
    }

    fn note(&mut self, deed: Deed) {
        // What is held has been looked at by its name before.
        let is_held = match &deed {
            Deed::Look(Look::At(path, _)) | Deed::Write(path) | Deed::WriteNothing(path) => is_held_path(path),
            _ => false,
        };
        // A kernel looks once at a name that it is about to make. A second look shows that something else wanted it.
        let times_max = if matches!(deed, Deed::Look(Look::At(_, Aspect::Name))) { 2 } else { 1 };
        if self.is_partial || is_held || self.recent.get(&deed) == Some(&times_max) {
            return;
        }
        if deed.redirects() {
            self.recent.clear();
        }
        if matches!(deed, Deed::Look(_) | Deed::Write(_) | Deed::WriteNothing(_) | Deed::Mkdir { .. }) {
            *self.recent.entry(deed.clone()).or_default() += 1;
        }
        self.bytes += deed.bytes();
        self.is_partial = self.bytes > BYTES_MAX;
        self.deeds.push(deed);
    }
}

fn look(path: &FsPath, aspect: Aspect) -> Deed {
    Deed::Look(Look::At(path.clone(), aspect))
}

/// What one step asks about, and what it changes if it succeeds.
#[derive(Clone, Default)]
pub(crate) struct Trace {
    deeds: Vec<Deed>,
    must_be_empty: Vec<FsPath>,
}

#[deny(clippy::wildcard_enum_match_arm, reason = "a job would not be stale when what a new operation has read changes")]
pub(crate) fn trace(step: &[Op]) -> Trace {
    use Aspect::{Entries, Name, Names, Note, Notes, Target, Tree};
    let Trace { mut deeds, mut must_be_empty } = Trace::default();
    for op in step {
        match op {
            Op::Stat { path, follow: false }
            | Op::Expect { path, .. }
            | Op::ExpectLastLink { path }
            | Op::Find { seen_at: path, .. }
            | Op::CheckRights { path, .. }
            | Op::Open { path, .. }
            | Op::ExpectOpen { path, .. }
            | Op::Hold { path } => deeds.push(look(path, Name)),
            Op::Stat { path, follow: true }
            | Op::DeadEnd { path }
            | Op::Locate { path, .. }
            | Op::HasRead { path, .. }
            | Op::Revalidate { path, .. }
            | Op::ReadXattrs { path } => {
                deeds.push(look(path, Target));
            }
            // What is read below it has no path of its own.
            Op::HoldFolder { path } => deeds.push(look(path, Tree)),
            Op::ReadNote { path } => deeds.push(look(path, Note)),
            Op::List { path, detail: Detail::Names, .. } => deeds.push(look(path, Names)),
            Op::List { path, detail: Detail::Stats, .. } => deeds.push(look(path, Entries)),
            Op::List { path, detail: Detail::StatsAndNotes, .. } => deeds.push(look(path, Notes)),
            Op::ListSnapshots => deeds.push(Deed::Look(Look::Snapshot(None))),
            Op::Mkdir { path, parents, .. } => deeds.push(Deed::Mkdir { path: path.clone(), parents: *parents }),
            Op::Write { path, pieces, .. } if pieces.is_empty() => deeds.push(Deed::WriteNothing(path.clone())),
            Op::Create { path, .. }
            | Op::Write { path, .. }
            | Op::Truncate { path, .. }
            | Op::Extend { path, .. }
            | Op::PunchHole { path, .. }
            | Op::ChangeXattr { path, .. }
            | Op::SetAttributes { path, .. }
            | Op::WriteNote { path, .. } => deeds.push(Deed::Write(path.clone())),
            Op::Mknod { path, .. } => deeds.extend([look(path, Name), Deed::Write(path.clone())]),
            Op::Remove { path, what } => {
                deeds.push(Deed::Remove { path: path.clone(), is_recursive: matches!(what, Removal::Tree) });
                must_be_empty
                    .extend(matches!(what, Removal::EmptyFolder | Removal::FileOrEmptyFolder).then(|| path.clone()));
            }
            Op::Symlink { path, target } => deeds.push(Deed::Symlink { path: path.clone(), target: target.clone() }),
            Op::Rename { from, to, replace } => {
                deeds.extend([look(from, Name), Deed::Rename { from: from.clone(), to: to.clone() }]);
                must_be_empty.extend(replace.then(|| to.clone()));
            }
            Op::Clone { from, to, recursive } => {
                let copy = Deed::Clone { from: from.clone(), to: to.clone(), follows: !recursive };
                deeds.extend([look(from, if *recursive { Name } else { Target }), copy]);
            }
            Op::CloneRange { from, to, .. } => deeds.extend([look(from, Target), Deed::Write(to.clone())]),
            Op::Link { target, path } => {
                deeds.extend([look(target, Target), Deed::Link { from: target.clone(), to: path.clone() }]);
            }
            Op::CreateSnapshot { .. }
            | Op::DeleteSnapshot { .. }
            | Op::PinInput { .. }
            // A participant may not send it.
| Op::CloneAt { .. }
| Op::Label(_)
            | Op::SetQuota { .. }
            | Op::Guard { .. }
            | Op::ExpectLasting { .. }
            | Op::KeepRemoved { .. } => {}
        }
    }
    Trace { deeds, must_be_empty }
}

/// Makes a footprint of requests that overlap, and may be answered in another order than that in which they ran.
#[derive(Default)]
pub(crate) struct Tracker(Mutex<Requests>);

#[derive(Clone, Default)]
struct Requests {
    footprint: Footprint,
    /// From the first request that is still under way.
    waiting: VecDeque<Request>,
    passed: usize,
}

#[derive(Clone)]
struct Request {
    traces: Vec<Trace>,
    /// Whether each succeeded, if that is known.
    outcomes: Vec<bool>,
    is_over: bool,
    /// It only looks, and may do so at any time until it is over.
    is_loose: bool,
}

/// A request's place in the order, until it is over.
pub(crate) struct Turn {
    tracker: Arc<Tracker>,
    number: usize,
}

impl Tracker {
    pub fn footprint(&self) -> Footprint {
        let mut requests = self.0.lock().clone();
        requests.waiting.iter_mut().for_each(|request| request.is_over = true);
        requests.advance();
        requests.footprint
    }

    pub fn note_snapshot(&self, name: &str) {
        self.0.lock().footprint.note(Deed::Look(Look::Snapshot(Some(name.to_owned()))));
    }

    /// Call it in the order in which steps will run.
    pub fn queue(self: &Arc<Self>, traces: Vec<Trace>) -> Turn {
        let mut requests = self.0.lock();
        let redirects = traces.iter().flat_map(|trace| &trace.deeds).any(Deed::redirects);
        let number = requests.push(Request { traces, outcomes: Vec::new(), is_over: false, is_loose: false });
        if redirects {
            let loose = requests.waiting.iter().filter(|request| request.is_loose && !request.is_over);
            let traces = loose.flat_map(|request| request.traces.clone()).collect();
            requests.push(Request { traces, outcomes: Vec::new(), is_over: true, is_loose: false });
        }
        Turn { tracker: self.clone(), number }
    }

    pub fn reading<'p>(self: &Arc<Self>, paths: impl Iterator<Item = &'p FsPath>) -> Turn {
        let traces = vec![Trace { deeds: paths.map(|path| look(path, Aspect::Target)).collect(), ..Trace::default() }];
        let number = self.0.lock().push(Request { traces, outcomes: Vec::new(), is_over: false, is_loose: true });
        Turn { tracker: self.clone(), number }
    }
}

impl Requests {
    fn push(&mut self, request: Request) -> usize {
        self.waiting.push_back(request);
        self.passed + self.waiting.len() - 1
    }

    fn advance(&mut self) {
        while self.waiting.front().is_some_and(|request| request.is_over) {
            let Some(Request { traces, outcomes, .. }) = self.waiting.pop_front() else { return };
            self.passed += 1;
            for (step, trace) in traces.into_iter().enumerate() {
                let changes = trace.deeds.iter().any(|deed| !matches!(deed, Deed::Look(_)));
                self.footprint.is_partial |= changes && step >= outcomes.len();
                self.footprint.note_trace(trace, outcomes.get(step) == Some(&true));
            }
        }
    }
}

impl Turn {
    /// Says whether each step succeeded.
    pub fn end(self, outcomes: Vec<bool>) {
        let requests = &mut *self.tracker.0.lock();
        requests.waiting[self.number - requests.passed].outcomes = outcomes;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let requests = &mut *self.tracker.0.lock();
        requests.waiting[self.number - requests.passed].is_over = true;
        requests.advance();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deeds_are_in_the_order_in_which_they_ran_and_a_read_counts_on_each_side_of_a_move() {
        let [from, to, file] = ["/d", "/e", "/e/f"].map(|path| path.parse::<FsPath>().unwrap());
        let tracker = Arc::new(Tracker::default());
        let reading = tracker.reading([&file].into_iter());
        let moving = tracker.queue(vec![trace(&[Op::Rename { from: from.clone(), to: to.clone(), replace: false }])]);
        tracker.queue(vec![trace(&[Op::Stat { path: to.clone(), follow: false }])]).end(vec![true]);
        drop(reading);
        assert!(tracker.footprint().is_partial, "nobody knows yet whether it was moved");
        moving.end(vec![true]);
        let (read, moved) = (look(&file, Aspect::Target), Deed::Rename { from: from.clone(), to: to.clone() });
        let Footprint { deeds, is_partial, .. } = tracker.footprint();
        assert_eq!(deeds, [read.clone(), look(&from, Aspect::Name), moved, read, look(&to, Aspect::Name)]);
        assert!(!is_partial);
    }
}
