//! State transfer, on the receiving side: a namenode catches up in the background, while the view commits without it.
//!
//! We fetch decided batches from the peer that the state machine names, or a checkpoint if it no longer has them, one
//! bounded piece at a time. The state machine may refuse any piece, if things have moved on. Once we lack only what the
//! coordinator still has in memory it admits us, and that last part comes with INSTALL.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_commit::{Mark, Standing};
use pactfs_store::{FilePart, Import};
use tokio::sync::mpsc;

use crate::call::{PeerCaller, Request, Response};
use crate::shared::ReplicaState;
use crate::writer::is_full;

/// Enough to keep the source busy while our disk takes one.
const PARTS_AHEAD: usize = 4;

pub async fn keep_up(shared: Arc<ReplicaState>) {
    let (host, settings) = (&shared.host, &shared.config.settings);
    let mut caller: Option<PeerCaller> = None;
    let mut last_used = host.now();
    loop {
        let Some((source, ours)) = shared.with(|core| core.node.catch_up_source()) else {
            // Between two pieces we wait here for the disk. Hanging up lets the source trim its log.
            caller.take_if(|_| host.now() - last_used > shared.config.dial_timeout);
            host.sleep(if caller.is_some() { settings.tick / 4 } else { settings.tick }).await;
            continue;
        };
        if caller.as_ref().is_none_or(|caller| caller.peer != source) {
            caller = PeerCaller::dial(&shared, source).await;
        }
        let stepped = match &mut caller {
            Some(caller) => step(&shared, caller, &ours).await,
            None => None,
        };
        if stepped.is_none() {
            caller = None;
            host.sleep(settings.resend).await;
        }
        last_used = host.now();
    }
}

async fn step(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, ours: &Standing) -> Option<()> {
    // Were the log to run ahead of the store we would be admitted too soon, and all commits would wait for the store.
    shared.until(|core| (core.unapplied_bytes <= shared.config.fetch_bytes).then_some(())).await;
    match caller.call(&Request::Fetch(*ours), shared.config.fetch_timeout).await? {
        Response::Batches(tail) if tail.entries.is_empty() => shared.host.sleep(shared.config.settings.tick).await,
        Response::Batches(tail) => shared.with(|core| core.node.learn(ours, &tail)),
        Response::NeedCheckpoint => {
            let (import, mark) = download(shared, caller, ours).await?;
            replace_store(shared, import, mark, ours).await?;
        }
        _ => return None,
    }
    Some(())
}

/// Receives a copy of the source's store beside ours. A crash leaves ours as it was.
async fn download(shared: &Arc<ReplicaState>, caller: &mut PeerCaller, ours: &Standing) -> Option<(Import, Mark)> {
    let limit = shared.config.fetch_timeout;
    let Response::Frozen(mark) = caller.call(&Request::Export(ours.decided.position), limit).await? else {
        return None;
    };
    // The source may have restarted without its log since we chose it.
    ours.may_catch_up_to(mark).then_some(())?;
    tracing::info!(source = %caller.peer, position = %mark.position, "fetching a checkpoint");
    let complain = |error: &io::Error| tracing::warn!("cannot store a checkpoint: {error}");
    let mut download =
        shared.blocking(move |shared| shared.store.download(mark.position)).await.inspect_err(complain).ok()?;
    let (fetched, mut parts) = mpsc::channel::<FilePart>(PARTS_AHEAD);
    let storing = async move {
        while let Some(part) = parts.recv().await {
            let adding = shared.host.blocking(move || download.add(&part).map(|()| download));
            download = adding.await.inspect_err(complain).ok()?;
        }
        Some(download)
    };
    let (fetched, download) = futures::future::join(fetch_parts(caller, limit, fetched), storing).await;
    let download = fetched.and(download)?;
    let import = shared.host.blocking(move || download.open()).await.inspect_err(complain).ok()?;
    tracing::info!(position = %mark.position, "fetched a checkpoint");
    Some((import, mark))
}

/// Succeeds if it has fetched all of the file, and the source vouches for that.
async fn fetch_parts(caller: &mut PeerCaller, limit: Duration, fetched: mpsc::Sender<FilePart>) -> Option<()> {
    let mut offset = 0;
    loop {
        let (Response::Part { zeros }, data) = caller.call_for_body(&Request::Part(offset), limit).await? else {
            return None;
        };
        let part = FilePart { data, zeros };
        if part.bytes() == 0 {
            // The source may have to read every row.
            return matches!(caller.call(&Request::Vouch, Duration::MAX).await?, Response::Vouched).then_some(());
        }
        offset += part.bytes();
        fetched.send(part).await.ok()?;
    }
}

async fn replace_store(shared: &Arc<ReplicaState>, import: Import, mark: Mark, asked_with: &Standing) -> Option<()> {
    shared.with(|core| core.node.begin_import(asked_with)).then_some(())?;
    shared.until(|core| (core.applied() == core.node.decided()).then_some(())).await;
    let _held = shared.store_lock.lock().await;
    let replacing = shared.blocking(move |shared| shared.log.import(mark, || import.finish()));
    let imported = match replacing.await {
        Ok(()) => Some(mark),
        Err(error) if is_full(&error) => None,
        Err(error) => shared.host.halt(&format!("cannot replace the store: {error}")),
    };
    shared.with(|core| {
        core.node.end_import(imported);
        core.set_applied(shared.store.applied());
    });
    imported.map(drop)
}
