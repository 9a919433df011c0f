//! `admin accept-rollback`: giving up the commits that restored namenodes lack.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use pactfs_client::Client;
use pactfs_host::Host;
use pactfs_job_api::job;
use pactfs_job_api::restore::fence_lost_history;
use pactfs_types::block_manager::{Request, Response};
use pactfs_types::history::{Rollback, RollbackLoss};
use pactfs_types::metadata_backup::BackupRequest;
use pactfs_types::{Format, coordinator};
use serde_json::json;

use super::asking::{UNEXPECTED, ask_block_manager};
use super::damage::Damage;
use crate::context::Context;
use crate::{output, units};

/// For the datanodes to compare their disks with the rows. After that the figures are those found so far.
const COUNTING_TIME_MAX: Duration = Duration::from_secs(10);
const COUNTING_PAUSE: Duration = Duration::from_millis(100);

pub async fn accept(context: &Context, client: &Client, yes: bool) -> Result<()> {
    let Some(RollbackLoss { rollback, blocks, bytes, uncounted, .. }) = count_loss(client).await? else {
        let nothing = || "no datanode has seen a commit that the namenodes lack, so there is nothing to accept".into();
        return context.announce(&json!({"rolled_back": false, "accepted": false}), nothing);
    };
    let Rollback { newest, witness, resumed_at } = rollback;
    let damage = find_damage(client).await;
    if yes {
        give_up_newer_commits(client, newest.generation).await?;
    }
    let (newest_batch, seen_ms) = (newest.batch.position, newest.wall_clock_s.saturating_mul(1000));
    let is_marked = !rollback.is_shown_by_a_block();
    let answer = json!({
        "rolled_back": true,
        "accepted": yes,
        "resumed_at_batch": resumed_at,
        "newest_batch": is_marked.then_some(newest_batch),
        "newest_seen_ms": is_marked.then_some(seen_ms),
        "witness": witness,
        "blocks": blocks,
        "bytes": bytes,
        "datanodes_uncounted": uncounted,
    });
    let answer = damage.iter().fold(answer, |answer, it| it.added_to(answer));
    context.announce(&answer, || {
        let (seen, size) = (units::date(seen_ms), units::size(bytes));
        let mut lines = vec![
            format!("The namenodes went on from batch {resumed_at}."),
            match is_marked {
                true => {
                    format!("They lack the commits that led to batch {newest_batch}, which {witness} saw at {seen}.")
                }
                false => format!("They lack the commits that led to some blocks on {witness}."),
            },
            format!("Blocks on the datanodes that no file now has: {blocks} ({size})."),
        ];
        if !uncounted.is_empty() {
            lines.push(format!("There may be more on {}.", output::list(&uncounted)));
        }
        lines.extend(damage.iter().flat_map(advise_on));
        lines.push(match yes {
            true => "Those commits are given up, and their blocks will be deleted. Writes go on.".into(),
            false => "Nothing has changed. To give those commits up and delete their blocks, add --yes.".into(),
        });
        lines.join("\n")
    })
}

/// Lost files go to stderr, so that the report stays one value. Nothing that goes wrong here may keep writes waiting.
async fn find_damage(client: &Client) -> Option<Damage> {
    let tell = |path: &str| {
        output::note(format!("lost: {path}"));
        Ok(())
    };
    let found = Damage::assess(client, client.timeout(), tell).await;
    found
        .map_err(|error| output::note(format!("pactfs: cannot tell what is lost, so run `pactfs fsck`: {error:#}")))
        .ok()
}

fn advise_on(Damage { lost_files, snapshots, .. }: &Damage) -> Vec<String> {
    let mut lines = Vec::new();
    if *lost_files > 0 {
        lines.push(format!("{lost_files} of the older files have blocks that are on no datanode that is up."));
    }
    if !snapshots.is_empty() {
        lines.push(format!(
            "These snapshots lack blocks, as when they were deleted by the newer commits: {}. If no datanode that has \
             them will return, `pactfs snapshot delete` each once writes go on.",
            output::list(snapshots)
        ));
    }
    lines
}

async fn give_up_newer_commits(client: &Client, generation: u32) -> Result<()> {
    if client.status().await?.format < Format(6) {
        return ask_block_manager(client, Request::AcceptRollback { generation }).await.map(drop);
    }
    let first = fence_lost_history(client, job::rolled_back(), Host::current().wall_clock()).await?;
    client
        .request(&coordinator::Request::Backup(Box::new(BackupRequest::AcceptRollback { generation, first })))
        .await?;
    Ok(())
}

async fn count_loss(client: &Client) -> Result<Option<RollbackLoss>> {
    // It is answered once every datanode has reported, or is down. Until then one may yet tell of a rollback.
    ask_block_manager(client, Request::Space).await?;
    let began = Instant::now();
    loop {
        match ask_block_manager(client, Request::RollbackLoss).await? {
            Response::RollbackLoss(Some(loss)) if loss.is_counting && began.elapsed() < COUNTING_TIME_MAX => {}
            Response::RollbackLoss(loss) => return Ok(loss.map(|loss| *loss)),
            _ => bail!(UNEXPECTED),
        }
        tokio::time::sleep(COUNTING_PAUSE).await;
    }
}
