//! Catching up in the background, while the view commits without us.
//!
//! We fetch decided batches from the peer that the state machine names, or a checkpoint if it no longer has them, one
//! bounded piece at a time. The state machine may refuse any piece, if things have moved on. Once we lack only what the
//! coordinator still has in memory it admits us, and that last part comes with INSTALL.
//!
//! Batches take room twice, in the log and in the store, and a log is trimmed only once the store has been flushed. So on a
//! tight disk we flush between pieces. With no room even so, or no store to lose, we tell the source how long a backlog we have
//! room for, and take a checkpoint in place of a longer one. Under load that leaves a backlog too, and another would gain
//! little. So after one we go on with less room, and without even that we say how much we need, and wait.
//!
//! Large batches can still fill the disk, so that nothing can be flushed or trimmed. While the others serve without us, we then
//! give up both the store and the log, and begin again.
//!
//! A checkpoint destroys our store, so its source must first find our last batch in its own [`lineage`].

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use pactfs_commit::{Mark, Standing};
use pactfs_store::{Import, PackPage, Page, PageCursor, Store};
use pactfs_types::Position;
use pactfs_types::batch::RowKey;
use tokio::sync::mpsc;

use crate::call::{PeerCaller, Request, Response};
use crate::lineage::Kinship;
use crate::log::is_full;
use crate::shared::ReplicaState;
use crate::{aside, lineage};

/// Enough to keep the source busy through one of the import's writes. It needs more room the longer the fetch lasts.
const PAGES_AHEAD: usize = 16;
/// About the most disk that a byte of a batch takes: in the log, in half-empty pages, and as the version that it replaces.
const DISK_BYTES_PER_BYTE: u64 = 4;
const ROOM_LOOKS_MAX: u32 = 60;
/// A full disk is tried so often before we give up what it holds.
const FULL_LOOKS_MAX: u32 = 10;

pub async fn keep_up(shared: Arc<ReplicaState>) {
    let (host, settings) = (&shared.host, &shared.config.settings);
    let mut caller: Option<PeerCaller> = None;
    let (mut last_used, mut is_first) = (host.now(), true);
    let mut had_room_at = host.now();
    loop {
        if !shared.log.is_full() {
            had_room_at = host.now();
        } else if host.now() - had_room_at > shared.config.full_retry * FULL_LOOKS_MAX {
            unclog(&shared).await;
            had_room_at = host.now();
        }
        shared.with(|core| core.has_fresh_store &= !core.node.is_member());
        let Some((source, ours)) = shared.with(|core| core.node.catch_up_source()) else {
            // Between two pieces we wait here for the disk. Hanging up lets the source trim its log.
            caller.take_if(|_| host.now() - last_used > shared.config.dial_timeout);
            host.sleep(if caller.is_some() { settings.tick / 4 } else { settings.tick }).await;
            continue;
        };
        if std::mem::take(&mut is_first) && is_tight(&shared) {
            await_the_others(&shared).await;
            continue;
        }
        if caller.as_ref().is_none_or(|caller| caller.peer != source) {
            caller = PeerCaller::dial(&shared, source).await;
        }
        let stepped = match &mut caller {
            Some(caller) => step(&shared, caller, &ours).await,
            None => None,
        };
        if stepped.is_none() {
            caller = None;
            shared.with(|core| core.node.note_failed_source(source));
            host.sleep(settings.resend).await;
        }
        last_used = host.now();
    }
}

fn is_tight(ReplicaState { log, config, .. }: &ReplicaState) -> bool {
    log.slack_bytes() / DISK_BYTES_PER_BYTE < (config.fetch_bytes + config.settings.recent_bytes) as u64
}

/// Just after a start we have yet to hear that the others serve without us, so we would take batches however little room
/// there is. They can fill the disk so far that the store can be neither flushed nor given up.
async fn await_the_others(shared: &ReplicaState) {
    let (host, settings) = (&shared.host, &shared.config.settings);
    let deadline = host.now() + 4 * settings.silence;
    while host.now() < deadline && shared.with(|core| !core.node.is_outlived() && core.node.catch_up_source().is_some())
    {
        host.sleep(settings.tick).await;
    }
}

async fn step(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, ours: &Standing) -> Option<()> {
    if shared.with(|core| core.node.needs_checkpoint_from(caller.peer)) {
        return take_checkpoint(shared, caller, ours).await;
    }
    // Were the log to run ahead of the store we would be admitted too soon, and all commits would wait for the store.
    shared.until(|core| (core.unapplied_bytes <= shared.config.fetch_bytes).then_some(())).await;
    // A checkpoint takes less only if it may have the room of what we hold.
    let is_blank = ours.decided.position == Position(0) && shared.set_aside.is_empty();
    let has_choice = is_blank || shared.with(|core| core.node.is_outlived());
    let backlog_bytes_max = if has_choice { backlog_bytes_max(shared, ours).await } else { None };
    match caller.call(&Request::Fetch { standing: *ours, backlog_bytes_max }, shared.config.fetch_timeout).await? {
        Response::Batches(tail) if tail.entries.is_empty() => shared.host.sleep(shared.config.settings.tick).await,
        Response::Batches(tail) => shared.with(|core| core.node.learn(ours, &tail)),
        Response::NeedCheckpoint if backlog_bytes_max.is_some() && shared.with(|core| core.has_fresh_store) => {
            await_room_for_batches(shared, ours).await;
        }
        Response::NeedCheckpoint => take_checkpoint(shared, caller, ours).await?,
        refusal => return refused(shared, caller, ours, &refusal),
    }
    Some(())
}

/// `None` if any backlog will do, since the log is trimmed before it runs short.
async fn backlog_bytes_max(shared: &Arc<ReplicaState>, ours: &Standing) -> Option<u64> {
    let ReplicaState { host, config, store, .. } = &**shared;
    // The next piece, and the rest if we are then admitted. A fresh store makes do with room for two pieces. With less, a
    // flush could find none, and then nothing can be trimmed or given up.
    let rest_bytes =
        if shared.with(|core| core.has_fresh_store) { config.fetch_bytes } else { config.settings.recent_bytes };
    let step_bytes = (config.fetch_bytes + rest_bytes) as u64;
    let mut bytes = shared.blocking(room_for_batches).await?;
    // The last piece may still be applied during the first flush.
    let mut has_timed_out = false;
    while bytes < step_bytes && store.unflushed_bytes() >= config.fetch_bytes as u64 / 2 && !has_timed_out {
        let applied = store.applied();
        shared.with(|core| core.awaited_flush = applied);
        shared.wake_flusher.notify_one();
        let flushed = shared.until(|_| (store.flushed() >= applied).then_some(()));
        has_timed_out = host.timeout(2 * config.flush_interval, flushed).await.is_err();
        bytes = shared.blocking(room_for_batches).await?;
    }
    // Under load each checkpoint leaves a backlog, so a store that can go on must not be given up for another.
    let enough_bytes = if ours.decided.position == Position(0) { 2 * config.flush_bytes } else { step_bytes };
    // So short a one is no more than a member must be able to take.
    (bytes < enough_bytes).then_some(bytes.max(2 * config.reserve_bytes))
}

/// Another checkpoint would leave the same backlog, until the load has fallen. So the next is tried only after a long wait.
async fn await_room_for_batches(shared: &Arc<ReplicaState>, ours: &Standing) {
    let free_bytes = shared.blocking(|shared| shared.log.free_bytes().unwrap_or(0)).await;
    let needed_bytes = (2 * shared.config.fetch_bytes as u64 + shared.store.unflushed_bytes()) * DISK_BYTES_PER_BYTE;
    let (free_mib, needed_mib) = (free_bytes >> 20, needed_bytes.div_ceil(1 << 20));
    tracing::warn!("catching up under this load needs {needed_mib} MiB free beside the store, and has {free_mib}");
    if !await_room(shared, ours, free_bytes).await {
        shared.with(|core| core.has_fresh_store = false);
    }
}

fn room_for_batches(ReplicaState { log, store, .. }: &ReplicaState) -> Option<u64> {
    Some((log.free_bytes().ok()? / DISK_BYTES_PER_BYTE).saturating_sub(store.unflushed_bytes()))
}

fn refused(shared: &ReplicaState, caller: &PeerCaller, ours: &Standing, refusal: &Response) -> Option<()> {
    if matches!(refusal, Response::Apart) {
        shared.with(|core| core.node.note_apart(caller.peer, ours));
    }
    None
}

async fn take_checkpoint(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, ours: &Standing) -> Option<()> {
    let decided = ours.decided;
    let request =
        Request::FreezeToReplace(shared.blocking(move |shared| lineage::recall(&shared.store, decided)).await);
    let mark = match caller.call(&request, shared.config.fetch_timeout).await? {
        Response::Frozen(mark) => mark,
        refusal => return refused(shared, caller, ours, &refusal),
    };
    // The source may have restarted on another disk since we chose it.
    ours.may_catch_up_to(mark).then_some(())?;
    keep_undecided(shared, caller, ours).await?;
    tracing::info!(source = %caller.peer, position = %mark.position, "fetching a checkpoint");
    let free_bytes = shared.blocking(|shared| shared.log.free_bytes().unwrap_or(0)).await;
    let replaced = match download(shared, caller, mark).await {
        Ok(import) => {
            tracing::info!(position = %mark.position, "the checkpoint has arrived");
            shared.with(|core| core.node.begin_import(ours)).then_some(())?;
            replace_store(shared, mark, |_| import.finish()).await
        }
        Err(error) => Err(error),
    };
    let Err(error) = replaced else { return Some(()) };
    tracing::warn!("cannot store a checkpoint: {error}");
    if is_full(&error) {
        make_room(shared, ours).await;
        if ours.decided.position == Position(0) {
            await_room(shared, ours, free_bytes).await;
        }
    }
    None
}

/// A checkpoint cuts our undecided batches, so unless its source has them we keep a copy first.
async fn keep_undecided(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, ours: &Standing) -> Option<()> {
    let (request, limit) = (Request::Kinship(ours.last), shared.config.fetch_timeout);
    if ours.last == ours.decided || matches!(caller.call(&request, limit).await?, Response::Kinship(Kinship::Held)) {
        return Some(());
    }
    let standing = *ours;
    let Err(error) = shared.blocking(move |shared| shared.log.keep_undecided(standing)).await else { return Some(()) };
    if !is_full(&error) {
        shared.host.halt(&format!("cannot copy the end of the log: {error}"));
    }
    tracing::warn!("cannot copy the end of the log: {error}");
    await_room(shared, ours, shared.blocking(|shared| shared.log.free_bytes().unwrap_or(0)).await).await;
    None
}

/// Empties a full disk, if a checkpoint would leave it room enough to go on.
async fn unclog(shared: &Arc<ReplicaState>) -> Option<()> {
    let ReplicaState { log, store, config, .. } = &**shared;
    // What is unflushed stands for the room that a failed flush has taken.
    let spent_bytes = log.disk_bytes() + store.reusable_bytes() + store.unflushed_bytes();
    (spent_bytes >= 2 * config.fetch_bytes as u64 * DISK_BYTES_PER_BYTE).then_some(())?;
    let (source, ours) = shared.with(|core| core.node.source_given_room().filter(|_| core.node.is_outlived()))?;
    let mut caller = PeerCaller::dial(shared, source).await?;
    let last = shared.blocking(move |shared| lineage::recall(&shared.store, ours.decided)).await;
    let kinship = caller.call(&Request::Kinship(last), config.fetch_timeout).await?;
    matches!(kinship, Response::Kinship(Kinship::Held)).then_some(())?;
    keep_undecided(shared, &mut caller, &ours).await?;
    make_room(shared, &ours).await;
    Some(())
}

/// Two stores do not fit on this disk. Ours may go if it is not the last copy of anything.
async fn make_room(shared: &Arc<ReplicaState>, ours: &Standing) {
    if shared.with(|core| core.node.is_outlived()) {
        aside::settle_by_asking(shared).await;
        let _no_flush = shared.flush_lock.lock().await;
        if ours.decided.position > Position(0) && shared.with(|core| core.node.begin_emptying(ours)) {
            tracing::warn!("giving up the old store, to make room for the checkpoint");
            let is_empty = empty_store(shared).await;
            end_import(shared, is_empty.then(Mark::default));
            shared.with(|core| core.node.end_lacking_room());
        }
    }
}

/// Even an empty store needs a little room beside the old one. If there is none, the log goes first.
async fn empty_store(shared: &Arc<ReplicaState>) -> bool {
    let wipe = async || try_replacing(shared, Mark::default(), |store| store.wipe()).await.is_ok();
    if wipe().await {
        return true;
    } else if shared.log.disk_bytes() < shared.config.fetch_bytes as u64 {
        return false;
    }
    if let Err(error) = shared.blocking(|shared| shared.log.discard()).await {
        shared.host.halt(&format!("cannot remove the log: {error}"));
    }
    // There is no way back, since this disk no longer holds what we have voted for.
    while !(shared.with(|core| core.node.is_outlived()) && wipe().await) {
        shared.host.sleep(shared.config.full_retry).await;
    }
    true
}

/// Catching up needs more than `tried_bytes`. Each checkpoint fills our disk and burdens its source, so we say that we are
/// full, until there is more room or the others' stores or load may have shrunk. Returns whether it ended before its time.
async fn await_room(shared: &Arc<ReplicaState>, ours: &Standing, tried_bytes: u64) -> bool {
    if !shared.with(|core| core.node.begin_lacking_room(ours)) {
        return true;
    }
    let has_more = move |shared: &ReplicaState| {
        shared.log.free_bytes().is_ok_and(|bytes| bytes > tried_bytes + shared.config.reserve_bytes)
    };
    let deadline = shared.host.now() + shared.config.full_retry * ROOM_LOOKS_MAX;
    while shared.host.now() < deadline && !shared.blocking(has_more).await {
        shared.host.sleep(shared.config.full_retry).await;
    }
    shared.with(|core| core.node.end_lacking_room());
    shared.host.now() < deadline
}

/// Receives a checkpoint beside the store. A crash leaves the store as it was.
async fn download(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, mark: Mark) -> io::Result<Import> {
    let first = caller.call(&Request::Packs(RowKey::default()), shared.config.fetch_timeout).await;
    match first.ok_or_else(source_stopped)? {
        // That the source has packs shows that format 4 is in force.
        Response::Packs(first) => download_packs(shared, caller, mark, first).await,
        _ => download_rows(shared, caller, mark).await,
    }
}

fn source_stopped() -> io::Error {
    io::Error::other("its source has stopped sending")
}

/// Fetches, checks and stores at the same time.
async fn download_packs(
    shared: &Arc<ReplicaState>,
    caller: &mut PeerCaller,
    mark: Mark,
    mut page: PackPage,
) -> io::Result<Import> {
    let limit = shared.config.fetch_timeout;
    let mut import = shared.blocking(move |shared| shared.store.import_packs(mark.position)).await?;
    let (fetched, mut pages) = mpsc::channel(PAGES_AHEAD);
    let fetching = async move {
        loop {
            let next = page.next();
            fetched.send(shared.host.blocking(move || page.check())).await.ok()?;
            let Response::Packs(answer) = caller.call(&Request::Packs(next?), limit).await? else { return None::<()> };
            page = answer;
        }
    };
    let storing = async move {
        loop {
            let page = pages.recv().await.ok_or_else(source_stopped)?.await?;
            match shared.host.blocking(move || import.take(page)).await? {
                ControlFlow::Continue(unfinished) => import = unfinished,
                ControlFlow::Break(whole) => return Ok(whole),
            }
        }
    };
    futures::future::join(fetching, storing).await.1
}

async fn download_rows(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, mark: Mark) -> io::Result<Import> {
    let limit = shared.config.fetch_timeout;
    let mut import = shared.blocking(move |shared| shared.store.import(mark.position)).await?;
    let (fetched, mut pages) = mpsc::channel(PAGES_AHEAD);
    let storing = async move {
        while import.wanted().is_some() {
            let page = pages.recv().await.ok_or_else(source_stopped)?;
            import = shared.host.blocking(move || import.add(&page).map(|()| import)).await?;
        }
        Ok(import)
    };
    futures::future::join(fetch_parts(caller, limit, fetched), storing).await.1
}

async fn fetch_parts(caller: &mut PeerCaller, limit: Duration, fetched: mpsc::Sender<Page>) {
    let mut next = Some(PageCursor::default());
    while let Some(cursor) = next {
        let Some(Response::Page(page)) = caller.call(&Request::Page(cursor), limit).await else { return };
        next = page.next();
        let Ok(()) = fetched.send(page).await else { return };
    }
}

/// Ends the import that the state machine has begun. It fails only if the disk is full.
pub async fn replace_store(
    shared: &Arc<ReplicaState>,
    mark: Mark,
    replace: impl FnOnce(&Store) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let replaced = try_replacing(shared, mark, replace).await;
    end_import(shared, replaced.is_ok().then_some(mark));
    replaced
}

async fn try_replacing(
    shared: &Arc<ReplicaState>,
    mark: Mark,
    replace: impl FnOnce(&Store) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    shared.until(|core| (core.applied() == core.node.decided()).then_some(())).await;
    // No read begins during an import, but one may still be under way.
    *shared.versions.write().await = Position(0);
    let _held = shared.store_lock.lock().await;
    let replacing = shared.blocking(move |ReplicaState { log, store, .. }| {
        let before = store.origin();
        lineage::set_origin(store, mark);
        log.import(mark, || replace(store)).inspect_err(|_| store.set_origin(before))?;
        // The old log would keep the room that the backlog needs until the next flush, which also meets any error again.
        _ = log.trim(|| store.flushed(), &[], true);
        Ok(())
    });
    let replaced = replacing.await;
    if let Some(error) = replaced.as_ref().err().filter(|error| !is_full(error)) {
        shared.host.halt(&format!("cannot replace the store: {error}"));
    }
    replaced
}

/// The store now stands at `mark`, or with `None` is as it was.
fn end_import(shared: &ReplicaState, mark: Option<Mark>) {
    shared.with(|core| {
        core.node.end_import(mark);
        core.set_applied(shared.store.applied());
        if let Some(mark) = mark {
            core.findings.note_import();
            core.has_fresh_store = mark.position > Position(0);
        }
    });
}
