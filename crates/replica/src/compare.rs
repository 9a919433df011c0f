//! Comparing the members' stores, for `pactfs fsck`.
//!
//! Digests are comparable only at one position, and members apply at their own pace. So the coordinator holds new
//! batches back while each member freezes its store, which takes one round trip. The digests, which read every row,
//! are made while commits go on.

use std::time::Duration;

use futures::future::join_all;
use pactfs_types::{Error, Position, Result};

use crate::Leadership;
use crate::call::{Caller, Request, Response};
use crate::source::freeze;

pub async fn compare_replicas(leadership: &Leadership) -> Result<bool> {
    let shared = &leadership.shared;
    let failed = || Error::unavailable("not every name-replica could be compared; see `pactfs status`, and try again");
    let _turn = shared.compare_turn.lock().await;
    let members = shared.with(|core| Some(core.node.serving()?.member_names())).ok_or_else(failed)?;
    let others = members.into_iter().filter(|name| *name != shared.peers.me.name);
    let callers = join_all(others.map(|name| Caller::dial(shared, name))).await;
    let mut callers = callers.into_iter().collect::<Option<Vec<_>>>().ok_or_else(failed)?;

    let pause = Pause::begin(leadership).ok_or_else(failed)?;
    let decided = shared.host.timeout(shared.config.fetch_timeout, leadership.decided(pause.at)).await;
    decided.ok().and_then(Result::ok).ok_or_else(failed)?;
    let (ours, _) = freeze(shared, Some(pause.at)).await.ok_or_else(failed)?;
    let frozen = ask_all(&mut callers, Request::Freeze(Some(pause.at)), shared.config.compare_hold).await;
    drop(pause);
    if !frozen.iter().all(|answer| matches!(answer, Some(Response::Frozen(_)))) {
        return Err(failed());
    }

    let ours = shared.host.blocking(move || ours.digest());
    let theirs = ask_all(&mut callers, Request::Digest, Duration::MAX).await;
    let ours = ours.await;
    theirs.into_iter().try_fold(true, |agree, answer| match answer {
        Some(Response::Digest(theirs)) => Ok(agree && theirs == ours),
        _ => Err(failed()),
    })
}

async fn ask_all(callers: &mut [Caller], request: Request, limit: Duration) -> Vec<Option<Response>> {
    join_all(callers.iter_mut().map(|caller| caller.call(&request, limit))).await
}

/// Keeps every batch after `at` from the log, until dropped.
struct Pause<'a> {
    leadership: &'a Leadership,
    at: Position,
}

impl<'a> Pause<'a> {
    fn begin(leadership: &'a Leadership) -> Option<Self> {
        leadership.shared.with(|core| {
            core.is_in(&leadership.tenure).then(|| {
                core.held_back = Some(Vec::new());
                Self { leadership, at: leadership.tenure.appended() }
            })
        })
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        // If the reign has ended there is nothing here, and no other pause can have begun during our turn.
        let Leadership { shared, .. } = self.leadership;
        shared.with(|core| core.held_back.take().into_iter().flatten().for_each(|batch| core.node.append(batch)));
    }
}
