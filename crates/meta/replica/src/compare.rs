//! Comparing the members' stores, for `pactfs fsck`.
//!
//! Digests are comparable only at one position, and members apply at their own pace. So the coordinator holds new
//! batches back while each member freezes its store, which takes one round trip. The digests, which read every row,
//! are made while commits go on. Before that each member reads its disk, since a digest is made through caches.

use std::time::Duration;

use futures::future::{join, join_all};
use pactfs_types::coordinator::Comparison;
use pactfs_types::{Error, NodeName, Position, Result};

use crate::Leadership;
use crate::call::{PeerCaller, Request, Response};
use crate::findings::Condition;
use crate::scrub;
use crate::source::freeze;

fn failed() -> Error {
    Error::unavailable("not every name-replica could be compared; see `pactfs status`, and try again")
}

async fn dial_members(leadership: &Leadership) -> Result<Vec<PeerCaller>> {
    let shared = &leadership.shared;
    let members = shared.with(|core| Some(core.node.serving()?.member_names())).ok_or_else(failed)?;
    let others = members.into_iter().filter(|name| *name != shared.peers.me.name);
    join_all(others.map(|name| PeerCaller::dial(shared, name)))
        .await
        .into_iter()
        .collect::<Option<_>>()
        .ok_or_else(failed)
}

impl Leadership {
    /// Why some member's files cannot be counted on, if they cannot. This reads none of them.
    pub async fn doubt_about_disks(&self) -> Option<String> {
        let shared = &self.shared;
        let Ok(mut callers) = dial_members(self).await else { return Some("a name-replica does not answer".into()) };
        let (ours, theirs) =
            join(scrub::look(shared), ask_all(&mut callers, Request::Look, shared.config.dial_timeout)).await;
        let mut all = callers
            .iter()
            .map(|it| it.peer)
            .zip(theirs)
            .chain([(shared.peers.me.name, Some(Response::Condition(ours)))]);
        all.find_map(|(name, answer)| match answer {
            Some(Response::Condition(Condition::Sound)) => None,
            Some(Response::Condition(Condition::Unread)) => {
                Some(format!("{name} has yet to read its whole disk since it started"))
            }
            Some(Response::Condition(Condition::Damaged)) => Some(format!("{name}'s files are damaged or gone")),
            _ => Some(format!("{name} does not answer for its disk")),
        })
    }

    /// Has every member read its disk, and compares their stores at one position. Fails if a member does not answer.
    pub async fn compare_replicas(&self) -> Result<Comparison> {
        let (shared, me) = (&self.shared, self.shared.peers.me.name);
        let _held = shared.compare_lock.lock().await;
        let mut callers = dial_members(self).await?;
        let (ours, theirs) = join(scrub::scrub_now(shared), ask_all(&mut callers, Request::Scrub, Duration::MAX)).await;
        let mut damaged = shared.with(|core| core.node.status().damaged);
        damaged.extend((ours.ok_or_else(failed)? == Condition::Damaged).then_some(me));
        for (caller, answer) in callers.iter().zip(theirs) {
            let Some(Response::Condition(condition)) = answer else { return Err(failed()) };
            damaged.extend((condition == Condition::Damaged).then_some(caller.peer));
        }
        if !damaged.is_empty() {
            damaged.sort_unstable();
            damaged.dedup();
            // A digest would meet the bad page, and so stop its namenode.
            return Ok(Comparison { damaged, odd: Vec::new() });
        }

        // The first connections may have been idle for too long.
        let mut callers = dial_members(self).await?;
        let pause = Pause::begin(self).ok_or_else(failed)?;
        let decided = shared.host.timeout(shared.config.fetch_timeout, self.decided(pause.at)).await;
        decided.ok().and_then(Result::ok).ok_or_else(failed)?;
        let (ours, _) = freeze(shared, Some(pause.at)).await.ok_or_else(failed)?;
        let frozen = ask_all(&mut callers, Request::Freeze(Some(pause.at)), shared.config.compare_hold).await;
        drop(pause);
        if !frozen.iter().all(|answer| matches!(answer, Some(Response::Frozen(_)))) {
            return Err(failed());
        }

        let ours = shared.host.blocking(move || ours.digest());
        // A digest may take any time. But a member whose disk hangs meanwhile leaves the view.
        let compared = Vec::from_iter(callers.iter().map(|it| it.peer).chain([me]));
        let one_has_left = async {
            while compared.iter().all(|name| self.members().contains(name)) {
                shared.host.sleep(shared.config.settings.resend).await;
            }
        };
        let (ours, theirs) = tokio::select! {
            biased;
            digests = join(ours, ask_all(&mut callers, Request::Digest, Duration::MAX)) => digests,
            () = one_has_left => return Err(failed()),
        };
        let mut digests = vec![(me, ours)];
        for (caller, answer) in callers.iter().zip(theirs) {
            let Some(Response::Digest(digest)) = answer else { return Err(failed()) };
            digests.push((caller.peer, digest));
        }
        let is_odd = |digest| 2 * digests.iter().filter(|(_, other)| *other == digest).count() <= digests.len();
        let odd: Vec<NodeName> = digests.iter().filter(|(_, digest)| is_odd(*digest)).map(|(name, _)| *name).collect();
        Ok(Comparison { damaged, odd })
    }
}

async fn ask_all(callers: &mut [PeerCaller], request: Request, limit: Duration) -> Vec<Option<Response>> {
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
