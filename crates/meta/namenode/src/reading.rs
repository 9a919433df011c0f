//! The parts of a read outside any transaction that are the same at the coordinator and at the other members.

use std::collections::VecDeque;

use pactfs_namespace::{ReadView, Transaction};
use pactfs_types::folder_leases::{FETCHED_FILES_MAX, ListedFolder, LocatedFile};
use pactfs_types::op::{Answer, FILE_BYTES_MAX, Kind, NamedSnapshot, Op, PAGE_MAX, Step, StepResult};
use pactfs_types::open_files::OpenAccess;
use pactfs_types::{Error, FsPath, User, check_name};

use crate::auditor::{Auditor, Requester};

/// With these two, one request keeps its thread for a few milliseconds.
const NAMES_AHEAD_MAX: u32 = 2048;
const FETCH_ROWS_MAX: usize = 16_384;

/// Whether a query is as cheap to answer as to queue.
pub(crate) fn has_small_answer(steps: &[Step]) -> bool {
    let is_small = |op: &Op| matches!(op, Op::Stat { .. } | Op::Expect { .. });
    steps.len() <= 2 && steps.iter().all(|step| step.len() <= 2 && step.iter().all(is_small))
}

/// The snapshot of this name if `user` may read it, and whether their present rights must be checked too.
pub(crate) fn named_snapshot(view: ReadView, name: &str, user: &User) -> Result<(NamedSnapshot, bool), Error> {
    check_name(name)?;
    let named = view.named_pin(name).ok_or_else(|| no_such_snapshot(name))?;
    named.check_open_to(user)?;
    let rechecks_rights = named.only_for.is_none() && !user.superuser;
    Ok((named, rechecks_rights))
}

pub(crate) fn no_such_snapshot(name: &str) -> Error {
    Error::not_found(format!("there is no snapshot named {name:?}; `pactfs snapshot list` shows them"))
}

/// The paths of the files that a [`Fetch`](pactfs_types::folder_leases::Fetch) names.
pub(crate) fn paths_to_fetch(folder: &FsPath, names: &[String]) -> Result<Vec<FsPath>, Error> {
    if names.len() > FETCHED_FILES_MAX {
        return Err(Error::invalid(format!("at most {FETCHED_FILES_MAX} files are fetched together")));
    }
    names.iter().map(|name| name.split('/').try_for_each(check_name).and_then(|()| folder.join(name))).collect()
}

/// Opens and locates the first file, and those of the others that are public. Gives one result for each path.
pub(crate) fn open_and_locate(
    transaction: &mut Transaction,
    paths: &[FsPath],
    auditor: &Auditor,
    requester: Requester<'_>,
) -> Vec<StepResult> {
    let (mut results, mut budget) = (Vec::new(), FETCH_ROWS_MAX);
    for path in paths {
        let is_opened = results.is_empty();
        let step = [
            Op::Stat { path: path.clone(), follow: false },
            Op::Open { path: path.clone(), access: OpenAccess { read: true, write: false }, leases: false },
            Op::Locate { path: path.clone(), offset: 0, length: FILE_BYTES_MAX },
        ];
        let ran = (is_opened || transaction.is_public(path)).then(|| transaction.run_within(&step, &mut budget));
        if let Some(None) = ran {
            break;
        }
        results.push(ran.flatten().unwrap_or(Ok(Vec::new())));
        if is_opened {
            auditor.note_steps(requester, transaction);
        }
    }
    transaction.trace.mark_reads_prefetched();
    auditor.note_steps(requester, transaction);
    results.resize(paths.len(), Ok(Vec::new()));
    results
}

/// For one of the results of [`open_and_locate`].
pub(crate) fn located_file(result: StepResult) -> Option<LocatedFile> {
    match <[Answer; 3]>::try_from(result.ok()?) {
        Ok([Answer::Stat(stat), Answer::Path(handle), Answer::Located(located)]) => {
            Some(LocatedFile { stat, handle, located })
        }
        _ => None,
    }
}

/// The folder at `top`, and then those below it, breadth first, for as long as `names_ahead` lasts. `list` gives one, unless it
/// has more than so many names.
pub(crate) fn list_tree<T>(
    top: FsPath,
    (names_max, names_ahead): (u32, u32),
    mut list: impl FnMut(&FsPath, u32) -> Option<(ListedFolder, T)>,
) -> Vec<(ListedFolder, T)> {
    let (mut listed, mut queue) = (Vec::new(), VecDeque::from([top.without_final_slash()]));
    let (mut limit, mut ahead) = (names_max.clamp(1, PAGE_MAX), names_ahead.min(NAMES_AHEAD_MAX));
    let mut is_top = true;
    while let Some(path) = queue.pop_front().filter(|_| limit > 0) {
        // Following its path costs about as much as listing that many names, and finding it too large as much as a quarter of them.
        let mut cost = path.names().count() as u32 + 1;
        match list(&path, limit) {
            Some((folder, more)) => {
                let below = folder.entries.iter().filter(|it| it.entry.kind == Kind::Dir && it.may_read);
                queue.extend(below.filter_map(|it| path.join(&it.entry.name).ok()));
                cost += folder.entries.len() as u32;
                listed.push((folder, more));
            }
            None => cost += limit / 4,
        }
        ahead = ahead.saturating_sub(if std::mem::take(&mut is_top) { 0 } else { cost });
        limit = ahead;
    }
    listed
}
