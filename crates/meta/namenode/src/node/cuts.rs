//! Telling the operator of a `log/*.cut` that may hold confirmed commits.
//!
//! A failover aborts batches only with the consent of processes that would know if they had been confirmed. A cold start has no
//! such word, but it takes the best log of all the namenodes, and so aborts nothing. A batch that follows on from that very log was
//! therefore on a disk which the cold start did not see.

use std::time::Duration;

use futures::future::join_all;
use pactfs_namespace::ReadView;
use pactfs_types::coordinator::{Request, Response};

use super::NamenodeState;

/// By which the coordinator knows this advice among a member's.
const WORDS: &str = "may have had commits that the others lack";
const APPLYING_TIME_MAX: Duration = Duration::from_millis(200);
const ANSWER_TIME_MAX: Duration = Duration::from_millis(400);

impl NamenodeState {
    pub(super) async fn advice_on_own_cuts(&self) -> Vec<String> {
        // One that has only just been admitted has yet to apply what took their place.
        _ = self.host.timeout(APPLYING_TIME_MAX, self.replica.await_cuts_settled()).await;
        let advise = |(file, after)| {
            pactfs_block_manager::broke_after(ReadView::newest(&self.store), after).then(|| {
                format!(
                    "{} {WORDS}, if they were restored from copies. They are in its `{file}`: see \"Recover cut commits\" \
                     in docs/operating/runbooks.md, or remove that file.",
                    self.name
                )
            })
        };
        self.replica.cuts().into_iter().filter_map(advise).collect()
    }

    pub(super) async fn advice_on_members_cuts(&self) -> Vec<String> {
        let Some(coordinator) = self.coordinator() else { return Vec::new() };
        let (members, mut others) = (coordinator.leadership.members(), self.replica.namenodes().addresses());
        others.retain(|it| it.name != self.name && members.contains(&it.name));
        let ask = async |member| match self.reserve.namenodes.ask(member, &Request::Status, ANSWER_TIME_MAX).await {
            Some(Response::Status(status)) => status.advice,
            _ => Vec::new(),
        };
        join_all(others.iter().map(ask)).await.into_iter().flatten().filter(|it| it.contains(WORDS)).collect()
    }
}
