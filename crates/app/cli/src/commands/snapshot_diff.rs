//! `snapshot diff`.

use anyhow::{Result, ensure};
use clap::Args;
use pactfs_client::{Client, Difference, Method};
use pactfs_types::FsPath;
use pactfs_types::op::{Kind, Stat};
use serde_json::json;

use crate::context::Context;
use crate::output;

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs snapshot diff monday tuesday /reads")]
pub struct DiffArgs {
    old: String,
    new: String,
    /// Compare only what is at or below this
    #[arg(default_value = "/")]
    path: FsPath,
    // Checks the quick way, and gains nothing else. Off, since its cost follows the namespace. See journal/snapshot-diff.md.
    /// Compare every name, rather than ask the coordinator where to look. It gives the same answer, slowly
    #[arg(long)]
    full: bool,
}

impl DiffArgs {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let method = if self.full { Method::Full } else { Method::Quick };
        let mut diff = client.diff_snapshots(&self.old, &self.new, &self.path, method).await?;
        while let Some(page) = diff.next_page().await? {
            output::print(&page.iter().map(|it| line(context, it)).collect::<Result<String>>()?)?;
        }
        let closed = diff.closed_folders();
        ensure!(closed == 0, "{closed} folders were left out, since you may not list them; give a PATH that you may");
        Ok(())
    }
}

fn line(context: &Context, Difference { path, old, new }: &Difference) -> Result<String> {
    let change = match (old, new) {
        (None, _) => "added",
        (_, None) => "removed",
        _ => "changed",
    };
    let brief = |stat: &Stat| json!({"type": stat.kind, "size": stat.size, "inode": stat.inode.to_string()});
    let object =
        json!({"change": change, "path": path, "old": old.as_ref().map(brief), "new": new.as_ref().map(brief)});
    let is_folder = new.as_ref().or(old.as_ref()).is_some_and(|stat| stat.kind == Kind::Dir);
    let slash = if is_folder && !path.ends_with('/') { "/" } else { "" };
    Ok(context.render(&object, || format!("{change:8} {path}{slash}"))? + "\n")
}
