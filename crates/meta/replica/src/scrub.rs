//! Looking after our own disk: whether the files are still there, whether they still hold what was written, and when what
//! was set aside may go.
//!
//! What is found is only reported, as [`Damage`]. An error may pass, so a damaged disk is soon read again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_commit::Damage;
use pactfs_store::engine::Scrub;

use crate::aside;
use crate::findings::Condition;
use crate::shared::ReplicaState;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each reads 4 MiB. A start must not cost in proportion to the namespace.
const STEPS_AT_START: usize = 32;
const STEP_TIME_MAX: Duration = Duration::from_secs(20);
const DAMAGED_PAUSE: Duration = Duration::from_secs(5);
/// In the background, the disk is left alone for this many times as long as each read took.
const REST_FACTOR: u32 = 3;

/// Reads the beginning of the store, which is all of a small one, before any peer has heard of us. Blocks.
pub fn scrub_at_start(shared: &ReplicaState) {
    let step = |last: &io::Result<Option<Scrub>>| Some(shared.store.scrub((*last.as_ref().ok()?)?));
    let steps = std::iter::successors(Some(Ok(Some(Scrub::default()))), step);
    if steps.take(STEPS_AT_START).any(|step| step.is_err()) {
        shared.with(|core| {
            core.findings.is_damaged = true;
            core.node.set_damage(Some(Damage::Store));
        });
    }
}

pub async fn scrub_forever(shared: Arc<ReplicaState>) {
    loop {
        scrub(&shared, REST_FACTOR, Duration::MAX).await;
        let due = shared.host.now() + shared.config.scrub_pause;
        while {
            shared.host.sleep(DAMAGED_PAUSE.min(shared.config.scrub_pause)).await;
            shared.host.now() < due && !shared.with(|core| core.findings.is_damaged)
        } {}
    }
}

/// Scrubs at full speed, for a caller that waits for as long as that gets on. `None` if the disk does not answer.
pub async fn scrub_now(shared: &Arc<ReplicaState>) -> Option<Condition> {
    scrub(shared, 0, STEP_TIME_MAX).await
}

/// Reads the whole store and log from the disk, unless one step takes longer than `patience`.
async fn scrub(shared: &Arc<ReplicaState>, rest_factor: u32, patience: Duration) -> Option<Condition> {
    let before = shared.with(|core| core.findings);
    let rest = async |began| shared.host.sleep((shared.host.now() - began) * rest_factor).await;
    let mut next = Ok(Some(Scrub::default()));
    while let Ok(Some(scrub)) = next {
        let began = shared.host.now();
        next = shared.host.timeout(patience, shared.blocking(move |shared| shared.store.scrub(scrub))).await.ok()?;
        rest(began).await;
    }
    if let Err(error) = &next {
        tracing::error!(%error, "the database is damaged, or cannot be read");
    }
    let mut segment = Some(0);
    while let Some(after) = segment {
        let began = shared.host.now();
        segment = shared.host.timeout(patience, shared.blocking(move |shared| shared.log.scrub(after))).await.ok()?;
        rest(began).await;
    }
    shared.host.timeout(patience, shared.blocking(|shared| shared.log.scrub_promise())).await.ok()?;
    shared.with(|core| core.findings.note_scrub(before, next.is_err()));
    shared.host.timeout(patience, look(shared)).await.ok()
}

/// Checks that the files are in place, and tells the state machine all that is known.
pub async fn look(shared: &Arc<ReplicaState>) -> Condition {
    let is_in_place = shared.blocking(|shared| shared.log.is_in_place() && shared.store.is_in_place()).await;
    let of_log = shared.log.is_damaged().then_some(Damage::Log);
    shared.with(|core| {
        let of_store = core.findings.is_damaged.then_some(Damage::Store);
        core.node.set_damage((!is_in_place).then_some(Damage::Removed).or(of_store).or(of_log));
        match core.node.damage() {
            Some(_) => Condition::Damaged,
            None if core.findings.has_been_read => Condition::Sound,
            None => Condition::Unread,
        }
    })
}

pub async fn look_forever(shared: Arc<ReplicaState>) {
    let mut may_hold_damaged = true;
    loop {
        _ = shared.blocking(|shared| shared.log.look_for_cuts()).await;
        let is_sound = look(&shared).await == Condition::Sound;
        let (has_rejoined, is_outlived, damage) =
            shared.with(|core| (core.node.has_rejoined(), core.node.is_outlived(), core.node.damage()));
        if is_outlived && damage == Some(Damage::Removed) {
            shared.host.halt("this namenode's files were removed, moved or cut short while it ran; start it again");
        }
        if may_hold_damaged && has_rejoined && is_sound {
            may_hold_damaged = !aside::settle_as_member(&shared).await;
        }
        if may_hold_damaged && is_outlived && shared.log.is_full() {
            may_hold_damaged = !aside::settle_by_asking(&shared).await;
        }
        shared.host.sleep(LOOK_EVERY).await;
    }
}
