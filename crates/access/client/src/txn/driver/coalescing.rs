//! Coalescing deferred steps: all the side reads of a file travel as one operation, and so do its scattered writes.
//!
//! The coordinator then resolves the path twice, and not once for each read and write. For example, a task reads and then
//! overwrites 32 ranges of one file. Its commit carries one `HasRead` and one `WriteScattered`.
//!
//! A `HasRead` may move ahead of these writes, since it is of bytes of the snapshot that they do not touch. Writes never
//! pass one another, since two paths may lead to one file. Nothing passes any other step.

use pactfs_types::op::{Op, Piece, Step, WriteAt};

use super::QueuedSteps;
use crate::txn::deferred_writes::file_patched_by;

pub(super) fn coalesce(queued: impl Iterator<Item = QueuedSteps>) -> Vec<QueuedSteps> {
    // Those from `movable_from` on are all deferred reads and scattered writes.
    let (mut kept, mut movable_from) = (Vec::<QueuedSteps>::new(), 0);
    for next in queued {
        match next.movable_op() {
            Some(op) if join(&mut kept[movable_from..], op) => continue,
            Some(_) => {}
            None => movable_from = kept.len() + 1,
        }
        kept.push(next);
    }
    kept
}

/// Adds `op` to one of the `earlier` steps, if it can.
fn join(earlier: &mut [QueuedSteps], op: &Op) -> bool {
    let mut earlier = earlier.iter_mut().rev().filter_map(|queued| queued.steps[0].last_mut());
    match op {
        Op::HasRead { path, ranges } => earlier.any(|op| match op {
            Op::HasRead { path: same, ranges: all } if same == path => {
                all.extend_from_slice(ranges);
                true
            }
            _ => false,
        }),
        Op::Write { path, at: WriteAt::Offset(offset), pieces } => {
            let Some(last_write) = earlier.find(|op| !op.only_reads()) else { return false };
            if let Op::Write { path: same, at: WriteAt::Offset(offset), pieces } = last_write
                && same == path
            {
                *last_write = Op::WriteScattered { path: path.clone(), writes: placed(*offset, pieces).collect() };
            }
            match last_write {
                Op::WriteScattered { path: same, writes } if same == path => writes.extend(placed(*offset, pieces)),
                _ => return false,
            }
            true
        }
        _ => false,
    }
}

fn placed(mut offset: u64, pieces: &[Piece]) -> impl Iterator<Item = (u64, Piece)> {
    pieces.iter().map(move |&piece| {
        offset += u64::from(piece.bytes);
        (offset - u64::from(piece.bytes), piece)
    })
}

impl QueuedSteps {
    /// The `HasRead` or the `Write`, if it is a deferred step that does no more than that.
    pub(super) fn movable_op(&self) -> Option<&Op> {
        let [step]: &[Step; 1] = self.steps[..].try_into().ok().filter(|_| self.answer.is_none())?;
        let is_movable = matches!(step[..], [Op::HasRead { .. }]) || file_patched_by(step).is_some();
        step.last().filter(|_| is_movable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deferred(op: Op) -> QueuedSteps {
        QueuedSteps { steps: vec![vec![op]], answer: None }
    }

    fn read(file: &str, offsets: &[u64]) -> Op {
        Op::HasRead { path: file.parse().unwrap(), ranges: offsets.iter().map(|&at| at..at + 1).collect() }
    }

    fn write(file: &str, offsets: &[u64]) -> Op {
        let (path, piece) = (file.parse().unwrap(), Piece { block_index: 0, offset: 0, bytes: 1 });
        match offsets {
            &[offset] => Op::Write { path, at: WriteAt::Offset(offset), pieces: vec![piece] },
            _ => Op::WriteScattered { path, writes: offsets.iter().map(|&offset| (offset, piece)).collect() },
        }
    }

    fn coalesced(ops: Vec<Op>) -> Vec<Op> {
        coalesce(ops.into_iter().map(deferred)).into_iter().flat_map(|queued| queued.steps.concat()).collect()
    }

    #[test]
    fn a_files_reads_become_one_operation_and_its_writes_another() {
        let ops = (0..3).flat_map(|at| [read("/a", &[at]), write("/a", &[at])]).collect();
        assert_eq!(coalesced(ops), [read("/a", &[0, 1, 2]), write("/a", &[0, 1, 2])]);
    }

    #[test]
    fn a_write_passes_no_other_write_and_nothing_passes_a_change_of_names() {
        let mkdir = Op::Mkdir { path: "/d".parse().unwrap(), parents: false, mode: None };
        let apart = vec![
            write("/a", &[0]),
            write("/link-to-a", &[0]),
            write("/a", &[0]),
            read("/a", &[5]),
            mkdir,
            read("/a", &[6]),
            write("/a", &[1]),
        ];
        assert_eq!(coalesced(apart.clone()), apart);
    }
}
