//! `status`, `fsck`, `df` and `blocks`: reports on the cluster's health, space and copies.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use pactfs_client::{Client, TO_THE_END};
use pactfs_job_api::WorkerSickness;
use pactfs_types::op::{Answer, Op};
use pactfs_types::{FsPath, block_manager};
use serde_json::json;

use super::asking::SCHEDULER_PATIENCE;
use super::asking::{UNEXPECTED, ask_block_manager, require_finalized};
use super::inspect::At;
use crate::context::Context;
use crate::context::Threads::One;
use crate::output::{self, list, or_dash, row, table};
use crate::units::size;

#[derive(Subcommand)]
#[command(defer = true)]
pub enum HealthCommand {
    /// Show who does what, and if anything is missing, what to do about it
    #[command(after_help = "Example:\n  pactfs status --json")]
    Status,
    /// Read every copy of every block and compare the name-replicas. Exits 1 if anything is lost or differs
    ///
    /// It takes a quarter of the time of a disk that others are using, and stops soon after you do.
    #[command(after_help = "Example:\n  pactfs fsck /reads --json")]
    Fsck {
        /// Read only the files at or below this, and do not compare the name-replicas. No link is followed
        path: Option<FsPath>,
    },
    /// Show the space that is live, pinned, awaiting reclaim and free
    #[command(after_help = "Example:\n  pactfs df")]
    Df,
    /// Show which blocks a file is made of, and where their copies are
    #[command(after_help = "Example:\n  pactfs blocks /reads/sample.fastq")]
    Blocks {
        #[command(flatten)]
        at: At,
        path: FsPath,
    },
}

impl HealthCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Status => context.with_client(One, async |client| status(context, client).await),
            Self::Fsck { path } => context.with_client(One, async |client| fsck(context, client, path).await),
            Self::Df => context.with_client(One, async |client| df(context, client).await),
            Self::Blocks { at, path } => {
                context.with_files(One, async |files| blocks(context, &at.of(files).consistent().await?, &path).await)
            }
        }
    }
}

async fn status(context: &Context, client: &Client) -> Result<()> {
    let roster = context.config()?.roster;
    let has_schedulers = !roster.schedulers.is_empty();
    let jobs = context.jobs(SCHEDULER_PATIENCE.min(context.timeout))?;
    let ask_scheduler = async { if has_schedulers { jobs.scheduler_status().await.ok() } else { None } };
    let (status, scheduling) = tokio::join!(client.status(), ask_scheduler);
    let mut status = status?;
    if has_schedulers && scheduling.is_none() {
        status.advice.push("No scheduler is active, so jobs wait; start one if none is running.".to_owned());
    }
    // Only administrators may see these, and only a coordinator can tell.
    let mut backups = Vec::new();
    if status.coordinator.is_some()
        && let Ok(Ok(found)) = tokio::time::timeout(SCHEDULER_PATIENCE, pactfs_backup::health_of_targets(client)).await
    {
        backups = found;
    }
    status.advice.extend(backups.iter().filter_map(pactfs_backup::TargetHealth::advice));
    let scheduler = scheduling.as_ref().map(|it| it.scheduler);
    let (workers, jobs) = scheduling.map_or_else(Default::default, |it| (it.workers, it.jobs.len()));
    let (slots, busy_slots) = workers.iter().fold((0, 0), |(all, busy), it| (all + it.slots, busy + it.busy_slots));
    let draining = Vec::from_iter(workers.iter().filter(|it| it.draining).map(|it| it.name.to_string()));
    let lagging = BTreeMap::from_iter(workers.iter().filter_map(|it| Some((it.name.to_string(), it.lagging_percent?))));
    let sick = BTreeMap::from_iter(workers.iter().filter_map(|it| Some((it.name.to_string(), it.sickness?))));
    status.advice.extend(sick.iter().map(|(name, sickness)| match sickness {
        WorkerSickness::Slow => {
            format!("Tasks take far longer on {name} than elsewhere, so it gets one at a time; check its machine.")
        }
        WorkerSickness::DiskHangs => {
            format!("The scratch disk of {name} does not answer, so its tasks run elsewhere; check that disk.")
        }
        WorkerSickness::Failing => format!("Attempts keep meeting trouble on {name}, so it gets few; see its log."),
    }));
    status.advice.extend(draining.iter().map(|name| {
        format!("{name} gets no new tasks. If it was drained, `pactfs admin undrain-worker {name}` takes it back.")
    }));
    let sick_datanodes = BTreeMap::from_iter(status.datanodes_sick.iter().map(|(name, it)| (name.to_string(), it)));
    let dashboard = super::dashboard::url(&roster, scheduler);
    let report = json!({
        "coordinator": status.coordinator,
        "members": status.members,
        "arbiter": status.arbiter,
        "scheduler": scheduler,
        "writable": status.writable,
        "rolled_back": status.is_rolled_back,
        "open_transactions": status.open_transactions,
        "clients_unheard": status.clients_unheard,
        "in_doubt_batches": status.in_doubt_batches,
        "batching": status.batching,
        "replicating": status.replicating,
        "datanodes": {"live": status.datanodes_live, "dead": status.datanodes_dead},
        "sick_datanodes": sick_datanodes,
        "under_replicated_blocks": status.under_replicated_blocks,
        "lost_blocks": status.lost_blocks,
        "blocks_one_loss_from_lost": status.blocks_one_loss_from_lost,
        "coded_blocks": status.coded_blocks,
        "blocks_awaiting_coding": status.blocks_awaiting_coding,
        "workers": {"live": workers.len(), "slots": slots, "busy_slots": busy_slots, "sick": sick, "lagging": lagging, "draining": draining},
        "jobs": jobs,
        "reign": status.reign,
        "position": status.position,
        "block_size": status.layout.block_bytes,
        "copies": status.layout.copies,
        "backups": Vec::from_iter(backups.iter().map(|it| {
            json!({"target": it.target, "age_seconds": it.age().map(|age| age.as_secs()), "trouble": it.trouble})
        })),
        "advice": status.advice,
        "dashboard": dashboard,
    });
    context.report(&report, || {
        // Zeros would tell an operator that the datanodes are gone too.
        let if_known = |figures| status.coordinator.map_or("unknown without a coordinator".to_owned(), |_| figures);
        let at_least = if status.clients_unheard > 0 { "at least " } else { "" };
        let if_any = |blocks: Option<u64>, what| blocks.filter(|&it| it > 0).map(|it| format!("{it} {what}"));
        let short = status.under_replicated_blocks.map(|it| format!("{it} under-replicated"));
        let blocks = [
            if_any(status.lost_blocks, "LOST"),
            if_any(status.blocks_one_loss_from_lost, "one loss from lost"),
            short.or(Some("not all counted yet".to_owned())),
            if_any(status.coded_blocks, "coded"),
            if_any(status.blocks_awaiting_coding, "awaiting coding"),
        ];
        let rows = [
            row!["writable", if status.writable { "yes" } else { "NO" }],
            row!["coordinator", or_dash(status.coordinator)],
            row!["members", list(&status.members)],
            row!["arbiter", or_dash(status.arbiter)],
            row![
                "transactions",
                if_known(format!(
                    "{at_least}{} open, {} batches in doubt",
                    status.open_transactions, status.in_doubt_batches
                ))
            ],
            row!["datanodes", if_known(format!("{} live, {} dead", status.datanodes_live, status.datanodes_dead))],
            row!["blocks", if_known(Vec::from_iter(blocks.into_iter().flatten()).join(", "))],
            row!["scheduler", or_dash(scheduler)],
            row!["workers", format!("{} live, {busy_slots} of {slots} slots busy, {jobs} jobs", workers.len())],
            row!["dashboard", or_dash(dashboard.map(|url| format!("{url}; `pactfs dashboard` lets you in")))],
        ];
        let backups = backups.iter().map(|it| match it.age() {
            Some(age) => row!["backup", format!("{}, {} behind", it.target, humantime::format_duration(age))],
            None => row!["backup", format!("{}, no point yet", it.target)],
        });
        table(rows.into_iter().chain(backups).chain(status.advice.iter().map(|advice| row!["to do", advice])))
    })
}

async fn fsck(context: &Context, client: &Client, path: Option<FsPath>) -> Result<()> {
    let (id, is_of_all) = (rand::random(), path.is_none());
    let (request, replicas) = if let Some(path) = path {
        require_finalized(client, "fsck of a path").await?;
        (block_manager::Request::FsckTree { id, path }, Default::default())
    } else {
        let comparing = output::progress(None, "{spinner} comparing the name-replicas, {elapsed}");
        comparing.enable_steady_tick(block_manager::POLL_WAIT);
        (block_manager::Request::Fsck { id }, client.compare_replicas().await?)
    };
    let replicas_agree = replicas.damaged.is_empty() && replicas.odd.is_empty();
    let progress = output::progress(None, "{spinner} {human_pos} copies read");
    let found = loop {
        match ask_block_manager(client, request.clone()).await? {
            block_manager::Response::Fsck(found) if found.finished => break found,
            block_manager::Response::Fsck(so_far) => progress.set_position(so_far.copies_read),
            _ => bail!(UNEXPECTED),
        }
    };
    drop(progress);
    let healthy = replicas_agree && found.missing_blocks == 0 && found.corrupt_copies == 0;
    let report = json!({
        "healthy": healthy,
        "files": found.files,
        "blocks": found.blocks,
        "copies_read": found.copies_read,
        "missing_blocks": found.missing_blocks,
        "corrupt_copies": found.corrupt_copies,
        "under_replicated_blocks": found.under_replicated_blocks,
        "unspread_blocks": found.unspread_blocks,
        "orphan_bytes": found.orphan_bytes,
        "replicas_agree": is_of_all.then_some(replicas_agree),
        "replicas_damaged": replicas.damaged,
        "replicas_odd": replicas.odd,
        "missing": found.missing.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "damaged_files": found.damaged_files,
        "more_damaged_files": found.has_more_damaged_files,
        "datanodes_unread": found.datanodes_unread,
    });
    context.report(&report, || {
        let verdict = if !is_of_all {
            "not compared"
        } else if replicas_agree {
            "agree"
        } else if replicas.odd.is_empty() {
            "DAMAGED"
        } else {
            "DIFFER"
        };
        let rows = [
            row!["healthy", if healthy { "yes" } else { "NO" }],
            row!["checked", format!("{} files, {} blocks, {} copies", found.files, found.blocks, found.copies_read)],
            row!["missing blocks", found.missing_blocks],
            row!["corrupt copies", found.corrupt_copies],
            row!["under-replicated", found.under_replicated_blocks],
            row!["orphans", size(found.orphan_bytes)],
            row!["name-replicas", verdict],
        ];
        let unspread =
            format!("{} blocks are in one rack or on one machine; see `pactfs status`", found.unspread_blocks);
        let unspread = (found.unspread_blocks > 0).then(|| row!["not spread", unspread]);
        let unread = found.datanodes_unread.iter().map(|datanode| row!["not read", datanode]);
        let more = found.has_more_damaged_files.then_some("and more, which are listed once these are dealt with");
        let damaged = found.damaged_files.iter().map(String::as_str).chain(more).map(|path| row!["damaged file", path]);
        table(rows.into_iter().chain(unspread).chain(unread).chain(damaged))
    })?;
    ensure!(
        replicas.damaged.is_empty(),
        "the files of {} are damaged; `pactfs admin wait-safe` returns once that is mended, and then run fsck again",
        list(&replicas.damaged)
    );
    ensure!(
        replicas_agree,
        "the name-replicas differ, with {} at odds with the rest; keep a copy of each namenode's data folder before \
         changing anything",
        list(&replicas.odd)
    );
    let owners = match found.damaged_files.first() {
        Some(path) => format!("They damage {path}, and any other file that is listed"),
        None => "No present file uses them, but a snapshot may".to_owned(),
    };
    ensure!(
        found.missing_blocks == 0,
        "{} blocks have no intact copy on a live datanode, among them {}; start any datanode that is down. {owners}",
        found.missing_blocks,
        list(found.missing.iter().take(3))
    );
    ensure!(
        healthy,
        "{} copies are corrupt, and are being made again; run fsck again to confirm",
        found.corrupt_copies
    );
    Ok(())
}

async fn df(context: &Context, client: &Client) -> Result<()> {
    let block_manager::Response::Space(space) = ask_block_manager(client, block_manager::Request::Space).await? else {
        bail!(UNEXPECTED)
    };
    let datanodes = client.datanodes().await?;
    let mut report = serde_json::to_value(&space)?;
    // A key that is no user's, such as a mount's, may ask for the space alone.
    let listed = client.snapshots().await.ok();
    let snapshots = listed.as_deref().unwrap_or_default();
    let scheduled = Vec::from_iter(snapshots.iter().filter(|it| it.schedule.is_some()).map(|it| it.created_ms));
    report["snapshots"] = json!(listed.as_ref().map(|all| json!({"all": all.len(), "scheduled": scheduled.len()})));
    let mut pinned_for = "kept only for snapshots and open transactions".to_owned();
    if let Some(&oldest_ms) = scheduled.iter().min() {
        let (some, all, oldest) = (scheduled.len(), snapshots.len(), crate::units::date(oldest_ms));
        pinned_for += &format!("; {some} of {all} snapshots are scheduled, back to {oldest}");
    }
    report["datanodes"] = serde_json::to_value(&datanodes)?;
    context.report(&report, || {
        let totals = table([
            row!["live", size(space.live_bytes), format!("in {} files; each block counts once", space.files)],
            row!["pinned", size(space.pinned_bytes), pinned_for],
            row!["awaiting reclaim", size(space.awaiting_reclaim_bytes), "copies about to be deleted"],
            row!["copies", size(space.uncompressed_bytes), "on live datanodes, before compression"],
            row!["used", size(space.used_bytes), "by those copies on the disks"],
            row!["free", size(space.free_bytes), "on live datanodes"],
        ]);
        let rows = datanodes.iter().map(|it| {
            let state = match (it.live, it.draining) {
                (false, _) if it.in_maintenance => "away",
                (false, _) => "dead",
                (true, false) if it.in_maintenance => "maintenance",
                (true, true) => "draining",
                (true, false) if it.disputed_rack.is_some() => "other rack",
                (true, false) if it.sickness.is_some() => "sick",
                (true, false) => "live",
            };
            let scrub_age = or_dash(it.scrub_age_ms.map(|ms| format!("{}d", ms / (24 * 3600 * 1000))));
            row![it.name, state, size(it.used_bytes), size(it.free_bytes), scrub_age, it.addr, it.rack, it.host]
        });
        totals
            + "\n"
            + &table(
                [row!["DATANODE", "STATE", "USED", "FREE", "SCRUBBED", "ADDRESS", "RACK", "HOST"]]
                    .into_iter()
                    .chain(rows),
            )
    })
}

async fn blocks(context: &Context, files: &pactfs_client::Files, path: &FsPath) -> Result<()> {
    let (mut objects, mut rows) = (Vec::new(), vec![row!["OFFSET", "BYTES", "BLOCK", "DATANODES"]]);
    let (mut offset, own) = (0, files.transaction_id().await?);
    loop {
        let locate = Op::Locate { path: path.clone(), offset, length: TO_THE_END - offset };
        let Some(Answer::Located(located)) = files.run(vec![locate]).await?.pop() else { bail!(UNEXPECTED) };
        for extent in &located.extents {
            let Some(block) = located.blocks.get(extent.block as usize) else { bail!(UNEXPECTED) };
            let (mut fragments, mut copies) = (block.fragments.clone(), block.datanodes.clone());
            fragments.sort_unstable();
            copies.retain(|name| fragments.iter().all(|(_, holder)| holder != name));
            let numbered = fragments.iter().map(|(number, datanode)| format!("{number}:{datanode}"));
            let holders = Vec::from_iter(copies.iter().map(ToString::to_string).chain(numbered));
            // The namenodes learn where a block is only at its commit.
            let is_committed = own != Some(block.id.txn);
            let holders = if is_committed { list(&holders) } else { "(not committed)".to_owned() };
            rows.push(row![extent.file_offset, extent.bytes, block.id, holders]);
            let mut object = json!({
                "offset": extent.file_offset,
                "bytes": extent.bytes,
                "block": block.id.to_string(),
                "block_offset": extent.block_offset,
                "datanodes": copies,
            });
            if !is_committed {
                object["committed"] = false.into();
            }
            if !fragments.is_empty() {
                let describe = |(number, datanode): &_| json!({"number": number, "datanode": datanode});
                object["fragments"] = fragments.iter().map(describe).collect();
            }
            objects.push(object);
        }
        if located.end_of_file {
            return context.report(&objects, || table(rows));
        }
        offset = located.end;
    }
}
