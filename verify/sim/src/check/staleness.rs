//! A plain model of when a job may be resumed, of when it is up to date, and of `data`.
//!
//! It replays the order file on a tree in memory, and keeps a copy of the tree for each snapshot. It shares no code with the
//! product. Every answer that a task got must be the model's. The verdict on resuming is bounded from both sides:
//!
//! - It must be stale if a row that a task looked at has, or was met with, a value that the job neither saw nor wrote.
//! - It must be stale if a task missed a name, the job then made a folder there, and others have added to that.
//! - It must be current if others wrote no row that a task so much as passed, nor any below a folder that the job put
//!   under a name which a task had looked at.
//!
//! Between those either is right, as when others undo their change.
//!
//! A published job is judged more strictly. It must also be stale if anybody, the job included, has written a name or a file that
//! a task found, or if others have changed a listing and set it back. It need not be current if the job has written what a task
//! asked about, if such a file has gained or lost a name, or if a folder has a new time that a task looked at for its own sake.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::readers::{NAMES, ReaderRecord, TreeAction, TreeAnswer, TreeEvent, TreeLook};

/// The number of a file or a folder.
type Inode = usize;
const TOP: Inode = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Row {
    Name(Inode, &'static str),
    /// What a listing tells of a name.
    Kind(Inode, &'static str),
    Bytes(Inode),
}

impl Row {
    fn or_its_name(self) -> Self {
        if let Self::Kind(folder, name) = self { Self::Name(folder, name) } else { self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Value {
    Nothing,
    Folder(Inode),
    File(Inode),
    IsFolder(bool),
    Bytes(String),
}

impl Value {
    /// A folder is known only by what is in it.
    fn is_like(&self, other: &Self) -> bool {
        self == other || matches!((self, other), (Self::Folder(_), Self::Folder(_)))
    }
}

#[derive(Clone, Default)]
struct Tree(BTreeMap<Row, Value>);

impl Tree {
    fn get(&self, row: Row) -> Value {
        self.0.get(&row).cloned().unwrap_or(Value::Nothing)
    }

    fn find(&self, path: &[&'static str]) -> Value {
        let step = |above, name: &&'static str| match above {
            Value::Folder(folder) => self.get(Row::Name(folder, name)),
            _ => Value::Nothing,
        };
        path.iter().fold(Value::Folder(TOP), step)
    }

    /// How many names each file has.
    fn links(&self) -> BTreeMap<Inode, usize> {
        let mut links = BTreeMap::new();
        for row in self.rows_of(&Value::Folder(TOP)) {
            if let Row::Bytes(file) = row {
                *links.entry(file).or_default() += 1;
            }
        }
        links
    }

    /// Every row of `top`, and below it.
    fn rows_of(&self, top: &Value) -> Vec<Row> {
        match *top {
            Value::File(file) => vec![Row::Bytes(file)],
            Value::Folder(folder) => Vec::from_iter(NAMES.into_iter().flat_map(|name| {
                let row = Row::Name(folder, name);
                [row, Row::Kind(folder, name)].into_iter().chain(self.rows_of(&self.get(row)))
            })),
            _ => Vec::new(),
        }
    }
}

/// What happens to a row.
#[derive(Debug)]
enum Use {
    /// A task has come near it. The product may or may not know its value from that.
    Neared(Value),
    /// A task has looked for this name, though no value need be known from that.
    Sought,
    /// A task has written it, or through it.
    Passed(Value),
    Seen(Value),
    Written(Value),
    WrittenByOthers,
}

/// Where `data` finds a name.
#[derive(Clone, Copy)]
enum Source {
    Pin(usize),
    Nothing,
    /// The job has written it, and its folder had another path then.
    Withheld,
}

#[derive(Debug)]
pub enum Staleness {
    Current,
    Either,
    Stale(String),
}

#[derive(Default)]
struct Model {
    tree: Tree,
    inodes: usize,
    is_job_acting: bool,
    made_by_job: BTreeSet<Inode>,
    /// For each round, its snapshot.
    pins: Vec<Tree>,
    /// For each round, what happened in it. What `data` has shown of its snapshot comes first.
    uses: Vec<Vec<(Row, Use)>>,
    /// The first round in which the job wrote each name, or each file's bytes.
    own: BTreeMap<Row, usize>,
    /// Those of the names that nothing had until then. `data` shows nothing there.
    given: BTreeSet<Row>,
    /// The folders that others made at about the time when a task would have. `data` may take them for the job's own.
    shared: BTreeSet<Row>,
    /// For each name that the job has written, what it left there in each round.
    left: BTreeMap<Row, BTreeMap<usize, Value>>,
    /// The rounds in which others changed a file's bytes, or a name that the job had written.
    meddled: BTreeSet<(Row, usize)>,
    /// The rounds in which others wrote any row, or took a name from what has it or from a folder above that.
    disturbed: BTreeSet<(Row, usize)>,
    /// The names and bytes that the present transaction has written. Reading those back reads no row.
    uncommitted: BTreeSet<Row>,
    /// The files whose names anybody has changed since the job began, which gives them a new version.
    relinked: BTreeSet<Inode>,
    /// The folders at which a task's look has ended. It may have used their times, which change with any name in them.
    timed: BTreeSet<Inode>,
    /// Whether the present action counts as reading, as a look, a refusal, a move and a link do.
    is_asking: bool,
    /// The names and bytes that such actions have come near, whatever they were shown.
    asked: BTreeSet<Row>,
}

/// `order` is the order file. All tasks of the rounds that it has begun must have finished.
pub fn judge(record: &ReaderRecord, order: &str, is_published: bool) -> Result<Staleness, String> {
    let (mut model, mut committed) = (Model::default(), BTreeSet::new());
    for line in order.lines() {
        let event: usize = line.parse().map_err(|_| format!("the order file has {line:?}"))?;
        match &record.events[event] {
            TreeEvent::Pin => {
                model.pins.push(model.tree.clone());
                model.uses.push(Vec::new());
            }
            TreeEvent::Other(action, answer) => model.replay(false, action, answer, "others")?,
            TreeEvent::Task(execution) => {
                let execution = &record.executions[*execution];
                let (task, before) = (&record.tasks[execution.task], model.tree.clone());
                if !committed.insert(execution.task) || task.round + 1 != model.pins.len() {
                    return Err(format!("task {} has committed twice, or in another round", execution.task));
                }
                let begun = model.uses[task.round].len();
                for (action, answer) in task.in_transaction.iter().zip(&execution.in_transaction) {
                    model.replay(true, action, answer, "job")?;
                }
                // A listing reads the transaction's snapshot, so it comes before all of that transaction's writes.
                let uses = &mut model.uses[task.round];
                let listed = uses[begun..].iter().filter(|it| matches!(it, (Row::Kind(..), Use::Seen(_))));
                uses.splice(begun..begun, Vec::from_iter(listed.map(|(row, _)| (*row, Use::Sought))));
                model.commit(&before);
            }
        }
    }
    for (number, task) in
        record.tasks.iter().enumerate().filter(|(_, task)| task.round < model.pins.len()).collect::<Vec<_>>()
    {
        let mut executions = record.executions.iter().filter(|execution| execution.task == number).peekable();
        let shown = Vec::from_iter(task.through_data.iter().enumerate().map(|(nth, look)| {
            let was_withheld = executions.clone().any(|it| it.through_data.get(nth) == Some(&TreeAnswer::Withheld));
            model.right_answers(task.round, look, was_withheld)
        }));
        if executions.peek().is_none() || committed.contains(&number) == task.in_transaction.is_empty() {
            return Err(format!("task {number} has not finished"));
        }
        let is_right = |(got, right): (_, &Option<Vec<_>>)| right.as_ref().is_none_or(|right| right.contains(got));
        if let Some(wrong) = executions.find(|execution| !execution.through_data.iter().zip(&shown).all(is_right)) {
            return Err(format!("`data` showed task {number} {:?} in place of {shown:?}", wrong.through_data));
        }
    }
    Ok(if is_published { model.staleness_once_published() } else { model.staleness() })
}

impl Model {
    fn replay(&mut self, is_job: bool, action: &TreeAction, answer: &TreeAnswer, mark: &str) -> Result<(), String> {
        let only_writes =
            *answer == TreeAnswer::Done && !matches!(action, TreeAction::Rename(..) | TreeAction::Link(..));
        (self.is_job_acting, self.is_asking) = (is_job, is_job && !only_writes);
        if let TreeAction::Look(look) = action {
            let expected = self.look(look);
            return (expected == *answer).then_some(()).ok_or(format!("{look:?} gave {answer:?}, not {expected:?}"));
        }
        let paths = match action {
            TreeAction::Rename(from, to) | TreeAction::Link(from, to) => vec![from, to],
            TreeAction::Put(path) | TreeAction::Append(path) | TreeAction::Mkdir(path) => vec![path],
            TreeAction::RemoveTree(path) => vec![path],
            TreeAction::Look(_) => Vec::new(),
        };
        for path in paths {
            if let TreeAction::Put(_) = action {
                self.pass_parents(&path[..path.len() - 1]);
            }
            if *answer != TreeAnswer::Done {
                self.walk(path, |_| Use::Sought);
            }
            let found = self.walk(path, if *answer == TreeAnswer::Done { Use::Passed } else { Use::Neared });
            self.tree.rows_of(&found).into_iter().for_each(|row| self.touch(row, Use::Neared));
        }
        if *answer == TreeAnswer::Done {
            let before = self.tree.links();
            self.change(action, mark);
            // A lookup tells a file's count of links along with its bytes.
            let now = self.tree.links();
            let relinked = before.iter().filter(|&(file, links)| now.get(file).is_some_and(|now| now != links));
            if let Some(uses) = self.uses.last_mut().filter(|_| !is_job) {
                uses.extend(relinked.map(|(&file, _)| (Row::Bytes(file), Use::WrittenByOthers)));
            }
        }
        Ok(())
    }

    fn commit(&mut self, before: &Tree) {
        for row in std::mem::take(&mut self.uncommitted) {
            let is_new = before.get(row) == Value::Nothing;
            if before.get(row) != self.tree.get(row) && matches!(row, Row::Name(..)) {
                self.left.entry(row).or_default().insert(self.pins.len() - 1, self.tree.get(row));
            }
            if before.get(row) != self.tree.get(row) && !self.own.contains_key(&row) {
                self.own.insert(row, self.pins.len() - 1);
                self.given.extend(is_new.then_some(row));
            }
        }
    }

    /// A parent that a task makes is merged with one that others have made, and the product cannot tell which was first.
    fn pass_parents(&mut self, parents: &[&'static str]) {
        self.walk(parents, Use::Neared);
        for (depth, name) in parents.iter().enumerate() {
            let Value::Folder(folder) = self.tree.find(&parents[..depth]) else { break };
            let (row, mut uses) = (Row::Name(folder, name), self.uses.last().into_iter().flatten());
            if self.is_job_acting && uses.any(|(used, what)| *used == row && matches!(what, Use::WrittenByOthers)) {
                self.shared.insert(row);
            }
        }
    }

    fn change(&mut self, action: &TreeAction, mark: &str) {
        match action {
            TreeAction::Put(path) | TreeAction::Append(path) => {
                for depth in 1..=path.len() {
                    if self.walk(&path[..depth], Use::Passed) == Value::Nothing {
                        self.make(&path[..depth], if depth < path.len() { Value::Folder } else { Value::File });
                    }
                }
                let Value::File(file) = self.tree.find(path) else { panic!("{action:?} has succeeded on a folder") };
                // What is written again counts as changed, so each version differs by a dot.
                let old = if let Value::Bytes(old) = self.tree.get(Row::Bytes(file)) { old } else { String::new() };
                let kept = if let TreeAction::Put(_) = action { ".".repeat(old.len()) } else { old };
                self.write(Row::Bytes(file), Value::Bytes(format!("{kept}{mark} ")));
            }
            TreeAction::Mkdir(path) => self.make(path, Value::Folder),
            TreeAction::RemoveTree(path) => self.name(path, Value::Nothing),
            TreeAction::Link(from, to) => self.name(to, self.tree.find(from)),
            TreeAction::Rename(from, to) if self.tree.find(from) != self.tree.find(to) => {
                self.name(to, self.tree.find(from));
                self.name(from, Value::Nothing);
            }
            TreeAction::Rename(..) | TreeAction::Look(_) => {}
        }
    }

    fn make(&mut self, path: &[&'static str], kind: fn(Inode) -> Value) {
        self.inodes += 1;
        self.made_by_job.extend(self.is_job_acting.then_some(self.inodes));
        self.name(path, kind(self.inodes));
    }

    fn name(&mut self, path: &[&'static str], value: Value) {
        let (name, above) = path.split_last().expect("the top is never changed");
        let Value::Folder(folder) = self.tree.find(above) else { panic!("{path:?} was changed, in no folder") };
        for row in [&value, &self.tree.get(Row::Name(folder, name))].map(|it| self.tree.rows_of(it)).concat() {
            if let (Row::Bytes(file), false) = (row, self.pins.is_empty()) {
                self.relinked.insert(file);
            }
        }
        let kind = match value {
            Value::Nothing => Value::Nothing,
            _ => Value::IsFolder(matches!(value, Value::Folder(_))),
        };
        self.write(Row::Name(folder, name), value);
        self.write(Row::Kind(folder, name), kind);
    }

    fn write(&mut self, row: Row, value: Value) {
        self.touch(row, Use::Passed);
        if self.is_job_acting {
            self.uncommitted.extend((!matches!(row, Row::Kind(..))).then_some(row));
        } else if self.left.contains_key(&row) || matches!(self.tree.get(row), Value::Bytes(_)) {
            self.meddled.extend(self.pins.len().checked_sub(1).map(|round| (row, round)));
        }
        if let (false, Some(round)) = (self.is_job_acting, self.pins.len().checked_sub(1)) {
            let rows = self.tree.rows_of(&self.tree.get(row)).into_iter().chain([row]);
            self.disturbed.extend(rows.map(|row| (row, round)));
        }
        let what = if self.is_job_acting { Use::Written(value.clone()) } else { Use::WrittenByOthers };
        if let Some(uses) = self.uses.last_mut() {
            uses.push((row, what));
        }
        self.tree.0.insert(row, value);
    }

    fn touch(&mut self, row: Row, how: fn(Value) -> Use) {
        self.asked.extend(self.is_asking.then_some(row.or_its_name()));
        if let Some(uses) = self.uses.last_mut().filter(|_| self.is_job_acting) {
            uses.push((row, if self.uncommitted.contains(&row) { Use::Neared } else { how }(self.tree.get(row))));
        }
    }

    fn walk(&mut self, path: &[&'static str], how: fn(Value) -> Use) -> Value {
        for (depth, name) in path.iter().enumerate() {
            let Value::Folder(folder) = self.tree.find(&path[..depth]) else { break };
            self.touch(Row::Name(folder, name), how);
            self.touch(Row::Kind(folder, name), Use::Neared);
            // Looking at a file's name counts as reading it.
            if let Value::File(file) = self.tree.get(Row::Name(folder, name)) {
                self.touch(Row::Bytes(file), how);
            }
        }
        self.tree.find(path)
    }

    fn look(&mut self, look: &TreeLook) -> TreeAnswer {
        let (TreeLook::Read(path) | TreeLook::List(path)) = look;
        match (look, self.walk(path, Use::Seen)) {
            (TreeLook::Read(_), Value::File(file)) => bytes(self.tree.get(Row::Bytes(file))),
            (TreeLook::List(_), Value::Folder(folder)) => names(|name| {
                self.touch(Row::Kind(folder, name), Use::Seen);
                self.tree.get(Row::Kind(folder, name))
            }),
            (TreeLook::Read(_), Value::Folder(folder)) if self.is_job_acting => {
                self.timed.insert(folder);
                TreeAnswer::Failed
            }
            _ => TreeAnswer::Failed,
        }
    }

    /// What `data` shows of an earlier snapshot must be withheld if only others have changed that very row since. It may be, if
    /// they have disturbed it or what has its path now. This gives nothing if the model cannot tell.
    fn right_answers(&mut self, present: usize, look: &TreeLook, was_withheld: bool) -> Option<Vec<TreeAnswer>> {
        let (TreeLook::Read(path) | TreeLook::List(path)) = look;
        let counts = Vec::from_iter(self.uses.iter().map(Vec::len));
        let mut hidden = None;
        let answer = self.show(present, look, &mut hidden);
        let added = Vec::from_iter(self.uses.iter().zip(counts).map(|(uses, before)| uses.len() - before));
        let (mut must_withhold, mut may_withhold) = (false, false);
        for (round, &added) in added[..present].iter().enumerate() {
            let is_disturbed = |row: &Row| (round..present).any(|round| self.disturbed.contains(&(*row, round)));
            for &(row, _) in &self.uses[round][..added] {
                let is_own = |row| self.own.get(&row).is_some_and(|&first| first < present);
                let (is_own, at_same_path) = match row {
                    Row::Bytes(_) => (is_own(row), Vec::new()),
                    Row::Name(folder, name) | Row::Kind(folder, name) => {
                        let mut above = (0..=path.len()).map(|depth| &path[..depth]);
                        let above = above.find(|above| self.pins[round].find(above) == Value::Folder(folder));
                        let now = above.map(|above| self.pins[present].find(above));
                        let now = now.filter(|now| *now != Value::Folder(folder));
                        (
                            is_own(Row::Name(folder, name)),
                            now.map_or(Vec::new(), |now| self.pins[present].rows_of(&now)),
                        )
                    }
                };
                must_withhold |= !is_own && self.pins[round].get(row) != self.pins[present].get(row);
                may_withhold |= is_disturbed(&row) || at_same_path.iter().any(is_disturbed);
            }
        }
        if may_withhold && was_withheld {
            // The lookup may have stopped before any of them.
            for (_, what) in self.uses[..present].iter_mut().zip(added).flat_map(|(uses, added)| &mut uses[..added]) {
                if let Use::Seen(value) = what {
                    *what = Use::Neared(value.clone());
                }
            }
        }
        if let Some((row, folder @ Value::Folder(_))) = hidden {
            let first = self.own[&row];
            self.uses[first].insert(0, (row, Use::Sought));
            // Showing it as missing might hide what others have put in it since.
            let is_disturbed = |row: &Row| (first..present).any(|round| self.disturbed.contains(&(*row, round)));
            may_withhold |= self.pins[present].rows_of(&folder).iter().any(is_disturbed);
        }
        let answers = [(answer?, !must_withhold), (TreeAnswer::Withheld, may_withhold)];
        Some(answers.into_iter().filter_map(|(answer, is_right)| is_right.then_some(answer)).collect())
    }

    /// `data` reads a row that the job wrote at the snapshot from before that, and goes on below it there. This gives
    /// nothing if two answers are right. `hidden` gets the job's own name that it shows as missing, and what has that.
    fn show(&mut self, mut round: usize, look: &TreeLook, hidden: &mut Option<(Row, Value)>) -> Option<TreeAnswer> {
        let (TreeLook::Read(path) | TreeLook::List(path)) = look;
        let mut found = Value::Folder(TOP);
        for (depth, name) in path.iter().enumerate() {
            let Value::Folder(folder) = found else { return Some(TreeAnswer::Failed) };
            let row = Row::Name(folder, name);
            self.asked.insert(row);
            for pin in &self.pins {
                self.asked.extend(if let Value::File(file) = pin.get(row) { Some(Row::Bytes(file)) } else { None });
            }
            let source = self.source(row, round, &path[..depth])?;
            if let Value::File(file) = self.pins[round].get(row) {
                let is_shown_as_now = matches!(source, Source::Pin(at) if at == round);
                let first = self.own.get(&if is_shown_as_now { Row::Bytes(file) } else { row });
                if first.is_some_and(|&first| self.have_others_written(Row::Bytes(file), first..round)) {
                    return Some(TreeAnswer::Withheld);
                }
            }
            let mut at = match source {
                Source::Pin(at) => at,
                Source::Nothing => {
                    *hidden = Some((row, self.pins[round].get(row)));
                    return Some(TreeAnswer::Failed);
                }
                Source::Withheld => return Some(TreeAnswer::Withheld),
            };
            if let (true, Value::File(file)) = (at == round, self.pins[at].get(row)) {
                at = self.own.get(&Row::Bytes(file)).map_or(at, |first| at.min(*first));
                if self.pins[at].find(&path[..depth]) != found || self.pins[at].get(row) != Value::File(file) {
                    return Some(TreeAnswer::Withheld);
                }
            }
            (round, found) = (at, self.see_pinned(row, at));
            if let Value::File(file) = found {
                self.see_pinned(Row::Bytes(file), round);
            }
        }
        match (look, found) {
            (TreeLook::Read(_), Value::File(file)) => Some(bytes(self.pins[round].get(Row::Bytes(file)))),
            (TreeLook::List(_), Value::Folder(folder)) => self.show_listing(folder, round, path),
            (TreeLook::Read(_), Value::Folder(folder)) => {
                self.timed.insert(folder);
                Some(TreeAnswer::Failed)
            }
            _ => Some(TreeAnswer::Failed),
        }
    }

    fn show_listing(&mut self, folder: Inode, round: usize, path: &[&'static str]) -> Option<TreeAnswer> {
        let mut sources = BTreeMap::new();
        self.asked.extend(NAMES.map(|name| Row::Name(folder, name)));
        for name in NAMES {
            let row = Row::Kind(folder, name);
            self.uses[round].insert(0, (row, Use::Neared(self.pins[round].get(row))));
            sources.insert(name, self.source(Row::Name(folder, name), round, path)?);
        }
        if sources.values().any(|source| matches!(source, Source::Withheld)) {
            return Some(TreeAnswer::Withheld);
        }
        Some(names(|name| match sources[name] {
            Source::Pin(at) if at == round => self.see_pinned(Row::Kind(folder, name), at),
            Source::Pin(at) => self.pins[at].get(Row::Kind(folder, name)),
            _ => Value::Nothing,
        }))
    }

    /// `above` is the path that the name's folder has in this round.
    fn source(&self, row: Row, round: usize, above: &[&'static str]) -> Option<Source> {
        Some(match self.own.get(&row).filter(|first| **first < round) {
            _ if self.shared.contains(&row) => return None,
            None => Source::Pin(round),
            Some(&first) if self.have_others_written(row, first..round) => {
                return self.is_plainly_replaced(row, round, above).then_some(Source::Pin(round));
            }
            Some(_) if self.given.contains(&row) => Source::Nothing,
            Some(&first) if self.pins[first].find(above) == self.pins[round].find(above) => Source::Pin(first),
            Some(_) => Source::Withheld,
        })
    }

    fn have_others_written(&self, row: Row, mut rounds: Range<usize>) -> bool {
        rounds.any(|round| self.meddled.contains(&(row, round)))
    }

    /// Whether the name no longer has what the job left there, in a folder that has stayed in its place. A folder in place of
    /// the job's may have been merged with that.
    fn is_plainly_replaced(&self, row: Row, round: usize, above: &[&'static str]) -> bool {
        let (now, left) = (self.pins[round].get(row), self.left[&row].range(..round).next_back());
        let has_stayed = self.pins.iter().all(|pin| pin.find(above) == self.pins[round].find(above));
        has_stayed && left.is_some_and(|(_, left)| !left.is_like(&now))
    }

    fn see_pinned(&mut self, row: Row, round: usize) -> Value {
        self.uses[round].insert(0, (row, Use::Seen(self.pins[round].get(row))));
        self.pins[round].get(row)
    }

    fn staleness_once_published(&self) -> Staleness {
        let uses = || self.uses.iter().flatten();
        let found = |(row, what): &(Row, Use)| matches!((row, what), (Row::Name(..) | Row::Bytes(_), Use::Seen(value)) if *value != Value::Nothing);
        if let Some((row, _)) = uses().find(|it| found(it) && self.own.contains_key(&it.0)) {
            return Staleness::Stale(format!("the job has both read and written {row:?}"));
        }
        let mut seen = BTreeSet::new();
        for it @ (row, what) in uses() {
            if found(it) || matches!(it, (Row::Kind(..), Use::Seen(_))) {
                seen.insert(row);
            } else if matches!(what, Use::WrittenByOthers) && seen.contains(row) {
                return Staleness::Stale(format!("others have written {row:?} since a task saw it"));
            }
        }
        let has_written = uses().any(|(row, what)| matches!(what, Use::Written(_)) && self.asked.contains(row));
        let is_relinked = self.relinked.iter().any(|&file| self.asked.contains(&Row::Bytes(file)));
        let has_new_time = uses().any(|it| {
            matches!(it, (Row::Name(folder, _), Use::Written(_) | Use::WrittenByOthers) if self.timed.contains(folder))
        });
        match self.staleness() {
            Staleness::Current if has_written || is_relinked || has_new_time => Staleness::Either,
            verdict => verdict,
        }
    }

    fn staleness(&self) -> Staleness {
        let (mut known, mut seen, mut is_disturbed) = (Tree::default(), BTreeSet::new(), false);
        let (mut looked_at, mut placed, mut missed) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for uses in &self.uses {
            for (row, what) in uses {
                if let (Use::Seen(_) | Use::Sought, Row::Name(folder, name) | Row::Kind(folder, name)) = (what, *row) {
                    looked_at.insert(Row::Name(folder, name));
                }
                let (value, is_certain) = match what {
                    Use::WrittenByOthers | Use::Sought => continue,
                    Use::Neared(value) => (value, false),
                    Use::Passed(value) | Use::Seen(value) | Use::Written(value) => (value, true),
                };
                if let Use::Written(value @ Value::Folder(folder)) = what {
                    if looked_at.contains(row) {
                        placed.extend(self.tree.rows_of(value));
                    }
                    let was_missed = seen.contains(row) && known.get(*row) == Value::Nothing;
                    missed.extend((was_missed && self.made_by_job.contains(folder)).then_some(*folder));
                }
                let has_changed = !matches!(what, Use::Written(_)) && !known.get(*row).is_like(value);
                if has_changed && seen.remove(row) && is_certain {
                    return Staleness::Stale(format!("{row:?} was {:?}, and a task met {value:?}", known.get(*row)));
                }
                seen.extend(matches!(what, Use::Seen(_)).then_some(*row));
                known.0.insert(*row, value.clone());
            }
            is_disturbed |= uses.iter().any(|(row, what)| {
                matches!(what, Use::WrittenByOthers) && (known.0.contains_key(row) || placed.contains(row))
            });
        }
        seen.extend(
            missed
                .into_iter()
                .flat_map(|folder| NAMES.map(|name| Row::Kind(folder, name)))
                .filter(|row| !known.0.contains_key(row)),
        );
        match self.difference(&known, &seen, TOP, &Value::Folder(TOP)) {
            Some(why) => Staleness::Stale(why),
            None if is_disturbed => Staleness::Either,
            None => Staleness::Current,
        }
    }

    /// Compares what the job knows of `folder` with `now`, which has its path.
    fn difference(&self, known: &Tree, seen: &BTreeSet<Row>, folder: Inode, now: &Value) -> Option<String> {
        let at_present = |row: fn(Inode, &'static str) -> Row, name| match *now {
            Value::Folder(now) => self.tree.get(row(now, name)),
            _ => Value::Nothing,
        };
        let differs = |row: Row, now: Value| {
            (seen.contains(&row) && !known.get(row).is_like(&now))
                .then(|| format!("{row:?} was {:?}, and is {now:?}", known.get(row)))
        };
        NAMES.into_iter().find_map(|name| {
            let below = || match known.get(Row::Name(folder, name)) {
                Value::File(file) => differs(Row::Bytes(file), self.tree.get(Row::Bytes(file))),
                Value::Folder(below) if self.is_only_place(known, below) => {
                    self.difference(known, seen, below, &at_present(Row::Name, name))
                }
                _ => None,
            };
            let here = |row: fn(Inode, &'static str) -> Row| differs(row(folder, name), at_present(row, name));
            here(Row::Name).or_else(|| here(Row::Kind)).or_else(below)
        })
    }

    /// If others have moved a folder, the job may know it by two paths, and even within itself.
    fn is_only_place(&self, known: &Tree, folder: Inode) -> bool {
        known.0.values().filter(|value| **value == Value::Folder(folder)).count() == 1
    }
}

fn bytes(value: Value) -> TreeAnswer {
    let Value::Bytes(bytes) = value else { panic!("a file has {value:?} for bytes") };
    TreeAnswer::Bytes(bytes.replace('.', ""))
}

fn names(mut kind_of: impl FnMut(&'static str) -> Value) -> TreeAnswer {
    let entry = |name: &'static str| match kind_of(name) {
        Value::IsFolder(is_folder) => Some((name.to_owned(), is_folder)),
        _ => None,
    };
    TreeAnswer::Names(NAMES.into_iter().filter_map(entry).collect())
}
