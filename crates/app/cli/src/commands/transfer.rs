//! `import`, `export` and `cp --at`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use indicatif::HumanBytes;
use pactfs_client::{Client, Files};
use pactfs_transfer::{Tally, Unchanged};
use pactfs_types::FsPath;
use pactfs_types::op::Kind;

use super::inspect::At;
use crate::context::Threads::Many;
use crate::context::{Context, joined_socket};
use crate::output;
use crate::walk::note_draft;

#[derive(Args)]
struct Comparison {
    /// Skip files of equal size and time without comparing their bytes; this can miss a change
    #[arg(long)]
    trust_times: bool,
}

impl Comparison {
    fn rule(&self) -> Unchanged {
        if self.trust_times { Unchanged::SameSizeAndTime } else { Unchanged::SameBytes }
    }
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs import /old/projects /projects")]
pub struct ImportArgs {
    #[command(flatten)]
    comparison: Comparison,
    /// A folder on this machine
    local: PathBuf,
    /// The folder's name in pactfs, never a folder to copy into
    path: FsPath,
}

impl ImportArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        ensure!(joined_socket().is_none(), "`import` takes many transactions, and cannot be part of one; use `put -r`");
        context.with_client(Many, async |client| {
            let progress = output::byte_progress(Some(0));
            let tally =
                pactfs_transfer::import(client, &self.local, &self.path, self.comparison.rule(), &progress).await?;
            progress.finish_and_clear();
            report(context, &tally)
        })
    }
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs export --at monday /projects /mnt/tape/projects")]
pub struct ExportArgs {
    #[command(flatten)]
    at: At,
    #[command(flatten)]
    comparison: Comparison,
    /// A folder in pactfs
    path: FsPath,
    /// The folder's name on this machine, never a folder to copy into
    local: PathBuf,
}

impl ExportArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        if joined_socket().is_some() {
            return context.with_files(Many, async |files| self.export(context, files, false).await);
        }
        context.with_client(Many, async |client| {
            let keeps_owners = rustix::process::geteuid().is_root() && client.whoami().await?.superuser;
            self.export(context, client, keeps_owners).await
        })
    }

    async fn export(&self, context: &Context, files: &Files, keeps_owners: bool) -> Result<()> {
        let (files, progress) = (self.at.of(files), output::byte_progress(Some(0)));
        let on_wait = || output::note(format!("Waiting for another export that writes to {}", self.local.display()));
        let waiting = (context.timeout, on_wait);
        let rule = self.comparison.rule();
        let tally =
            pactfs_transfer::export(&files, &self.path, &self.local, keeps_owners, rule, &progress, waiting).await?;
        progress.finish_and_clear();
        report(context, &tally)
    }
}

fn report(context: &Context, tally: &Tally) -> Result<()> {
    if !tally.unknown_owners.is_empty() {
        let names = output::list(&tally.unknown_owners);
        output::note(format!(
            "These users or groups are unknown on this machine, so no ACL names them, and what they own is now yours: {names}"
        ));
    }
    if tally.is_top_left_alone {
        output::note("The folder that you copied into belongs to somebody else, so it keeps its own attributes");
    }
    if tally.is_top_kept_closed {
        output::note(
            "The folder that you copied into has files or an ACL of its own, so it was not opened as far as its original is",
        );
    }
    tally.drafts_left_out.iter().for_each(note_draft);
    let Tally { copied, copied_bytes, unchanged, .. } = tally;
    context.announce(tally, || format!("{copied} copied ({}), {unchanged} unchanged", HumanBytes(*copied_bytes)))
}

pub async fn revive(client: &Client, snapshot: String, from: FsPath, to: FsPath, recursive: bool) -> Result<()> {
    let past = client.at(&snapshot);
    let original = if recursive { past.lstat(&from).await? } else { past.stat(&from).await? };
    if original.kind == Kind::Dir {
        ensure!(recursive, "{from} is a folder; add -r");
        return pactfs_transfer::revive_tree(client, &snapshot, &from, &to, &output::byte_progress(Some(0)))
            .await
            .map(|tally| tally.drafts_left_out.iter().for_each(note_draft));
    }
    pactfs_transfer::revive_file(client, snapshot, from, &to, original).await
}
