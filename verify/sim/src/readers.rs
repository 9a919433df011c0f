//! Randomly drawn jobs that read and change a small tree while others change it too, and the record of what they did.

use std::collections::BTreeMap;

use crate::dice::Dice;

/// So few that tasks and others often meet.
pub const NAMES: [&str; 3] = ["a", "b", "c"];

/// A path below the top of the job's tree.
pub type TreePath = Vec<&'static str>;

#[derive(Clone, Debug)]
pub enum TreeLook {
    Read(TreePath),
    List(TreePath),
}

#[derive(Clone, Debug)]
pub enum TreeAction {
    Look(TreeLook),
    /// It makes missing parents.
    Put(TreePath),
    Append(TreePath),
    Mkdir(TreePath),
    RemoveTree(TreePath),
    Rename(TreePath, TreePath),
    Link(TreePath, TreePath),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TreeAnswer {
    Done,
    Failed,
    Bytes(String),
    /// Each with whether it is a folder's.
    Names(BTreeMap<String, bool>),
    /// `data` has said that it cannot show this as it was before the job changed it.
    Withheld,
}

#[derive(Clone, Debug)]
pub struct ReaderTask {
    /// It fails until its job has been resumed so often.
    pub round: usize,
    pub through_data: Vec<TreeLook>,
    pub in_transaction: Vec<TreeAction>,
}

#[derive(Debug)]
pub struct ReaderExecution {
    pub task: usize,
    pub through_data: Vec<TreeAnswer>,
    pub in_transaction: Vec<TreeAnswer>,
}

/// Each transaction appends one of these to the job's order file, which so tells what committed, and in which order.
#[derive(Debug)]
pub enum TreeEvent {
    /// The job is submitted or resumed next, and gets its snapshot.
    Pin,
    /// The execution with this number has committed.
    Task(usize),
    Other(TreeAction, TreeAnswer),
}

#[derive(Default)]
pub struct ReaderRecord {
    /// The last is of the last round, and holds each round open for as long as others are at work.
    pub tasks: Vec<ReaderTask>,
    pub executions: Vec<ReaderExecution>,
    /// Those that were tried. The order file has their numbers.
    pub events: Vec<TreeEvent>,
    pub round: usize,
    pub has_round_begun: bool,
    pub may_round_end: bool,
}

fn draw_path(dice: &Dice) -> TreePath {
    (0..dice.pick(&[1, 2, 2, 2, 3])).map(|_| dice.pick(&NAMES)).collect()
}

impl TreeLook {
    fn draw(dice: &Dice) -> Self {
        let path = draw_path(dice);
        if dice.percent(70) { Self::Read(path) } else { Self::List(path[1..].to_vec()) }
    }
}

impl TreeAction {
    pub fn draw_change(dice: &Dice) -> Self {
        let path = draw_path(dice);
        match dice.below(10) {
            0..3 => Self::Put(path),
            3..5 => Self::Append(path),
            5 => Self::Mkdir(path),
            6 => Self::RemoveTree(path),
            7..9 => Self::Rename(path, draw_path(dice)),
            _ => Self::Link(path, draw_path(dice)),
        }
    }
}

impl ReaderRecord {
    pub fn draw(dice: &Dice) -> Self {
        let (last_round, count) = (dice.pick(&[0, 1, 1, 2]), dice.within(2..=5));
        let action = |_| match dice.percent(35) {
            true => TreeAction::Look(TreeLook::draw(dice)),
            false => TreeAction::draw_change(dice),
        };
        let task = |number| ReaderTask {
            round: if number == count { last_round } else { dice.below(last_round + 1) },
            through_data: (0..dice.below(3)).map(|_| TreeLook::draw(dice)).collect(),
            in_transaction: (0..dice.below(4)).map(action).collect(),
        };
        Self { tasks: (1..=count).map(task).collect(), ..Self::default() }
    }
}
