//! `ls`, `stat` and `du`: reading names and attributes.

use anyhow::{Result, ensure};
use clap::Args;
use pactfs_client::Files;
use pactfs_types::op::{self, Detail, Kind};
use pactfs_types::quota::TreeTotals;
use pactfs_types::{Error, ErrorKind, FsPath};
use rustc_hash::FxHashSet;
use serde_json::json;

use crate::context::Context;
use crate::description::Description;
use crate::output::{row, table};
use crate::units;
use crate::walk::walk;

// The flag of every command that reads. A doc comment here would replace their descriptions.
#[derive(Args)]
pub struct At {
    /// Read this named snapshot
    #[arg(long, value_name = "NAME")]
    at: Option<String>,
}

impl At {
    pub fn of(&self, files: &Files) -> Files {
        self.at.as_ref().map_or_else(|| files.clone(), |snapshot| files.at(snapshot))
    }
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs ls -l /reads")]
pub struct LsArgs {
    /// Show mode, owner, group, size and time too
    #[arg(short)]
    long: bool,
    /// List the whole tree, as paths from PATH
    #[arg(short = 'R')]
    recursive: bool,
    #[command(flatten)]
    at: At,
    #[arg(default_value = "/")]
    path: FsPath,
}

/// The path may be a file's, or that of a link which leads nowhere or in a loop.
fn means_no_folder(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NotADirectory | ErrorKind::NotFound | ErrorKind::Invalid)
}

impl LsArgs {
    pub async fn run(self, context: &Context, files: &Files) -> Result<()> {
        let files = self.at.of(files);
        // Asking for names alone also keeps the files' sizes out of a transaction's read set.
        let detail = if self.long || context.json { Detail::Stats } else { Detail::Names };
        let entries = match self.entries(&files, detail).await {
            Err(error) if means_no_folder(&error) => {
                let stat = files.lstat(&self.path).await?;
                // A walk may have failed further down.
                let is_folder = match stat.kind {
                    Kind::Symlink => match files.stat(&self.path).await {
                        Err(error) if means_no_folder(&error) => false,
                        end => end?.kind == Kind::Dir,
                    },
                    kind => kind == Kind::Dir,
                };
                ensure!(!is_folder, error);
                vec![(self.path.name().unwrap_or_default().to_owned(), Some(stat))]
            }
            listed => listed?,
        };
        if detail == Detail::Names {
            return crate::output::print(&entries.into_iter().map(|(name, _)| name + "\n").collect::<String>());
        }
        let described: Vec<_> =
            entries.into_iter().filter_map(|(name, stat)| Some(Description::new(Some(name), stat?))).collect();
        context.report(&described, || {
            let digits = described.iter().map(|it| it.size).max().unwrap_or(0).to_string().len();
            table(described.iter().map(|it| {
                row![
                    it.permissions(),
                    it.owner,
                    it.group,
                    format!("{:digits$}", it.size),
                    it.date(),
                    it.name_and_target()
                ]
            }))
        })
    }

    async fn entries(&self, files: &Files, detail: Detail) -> pactfs_types::Result<Vec<(String, Option<op::Stat>)>> {
        if !self.recursive {
            return Ok(files
                .list(&self.path, detail)
                .await?
                .into_iter()
                .map(|entry| (entry.name, entry.stat))
                .collect());
        }
        let (mut entries, mut prefixes) = (Vec::new(), vec![String::new()]);
        walk(&files.consistent().await?, &self.path, detail, |folder, entry| {
            let name = format!("{}{}", prefixes[folder.number], entry.name);
            prefixes.extend((entry.kind == Kind::Dir).then(|| format!("{name}/")));
            entries.push((name, entry.stat));
        })
        .await?;
        entries.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        Ok(entries)
    }
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs stat --json /reads/sample.fastq")]
pub struct StatArgs {
    /// Describe what a symbolic link points at
    #[arg(short = 'L')]
    follow: bool,
    #[command(flatten)]
    at: At,
    path: FsPath,
}

impl StatArgs {
    pub async fn describe(self, context: &Context, files: &Files) -> Result<String> {
        let files = self.at.of(files);
        let stat = if self.follow { files.stat(&self.path).await? } else { files.lstat(&self.path).await? };
        let it = Description::new(Some(self.path.to_string()), stat);
        context.render(&it, || {
            let after = it
                .coding_after_s
                .map(|seconds| humantime::format_duration(std::time::Duration::from_secs(seconds.into())));
            let coding =
                it.coding.as_ref().zip(after).map(|(code, after)| row!["coding", format!("{code}, after {after}")]);
            let rows = [
                row!["path", it.name_and_target()],
                row!["type", format!("{:?}", it.kind).to_lowercase()],
                row!["size", format!("{} ({})", it.size, units::size(it.size))],
                row!["mode", format!("{:04o} ({})", it.mode, it.permissions())],
                row!["owner", format!("{}:{}", it.owner, it.group)],
                row!["modified", it.date()],
                row!["links", it.links],
                row!["copies", it.copies],
            ];
            table(rows.into_iter().chain(coding))
        })
    }
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs du /results")]
pub struct DuArgs {
    #[command(flatten)]
    at: At,
    #[arg(default_value = "/")]
    path: FsPath,
}

impl DuArgs {
    pub async fn run(self, context: &Context, files: &Files) -> Result<()> {
        let files = self.at.of(files).consistent().await?;
        let TreeTotals { bytes, files, folders } = add_up(&files, &self.path).await?;
        let report = json!({"path": self.path, "bytes": bytes, "files": files, "folders": folders});
        context.report(&report, || format!("{bytes}\t{}\t({} in {files} files)", self.path, units::size(bytes)))
    }
}

async fn add_up(files: &Files, path: &FsPath) -> Result<TreeTotals> {
    let (mut totals, mut linked) = (TreeTotals::default(), FxHashSet::default());
    let mut add = |stat: &op::Stat| match stat.kind {
        Kind::Dir => totals.folders += 1,
        Kind::File if stat.links <= 1 || linked.insert(stat.inode) => {
            totals.files += 1;
            totals.bytes = totals.bytes.saturating_add(stat.size);
        }
        _ => {}
    };
    let top = files.stat(path).await?;
    add(&top);
    if top.kind == Kind::Dir {
        if let Some(known) = files.known_totals(path).await? {
            return Ok(known);
        }
        walk(files, path, Detail::Stats, |_, entry| entry.stat.iter().for_each(&mut add)).await?;
    }
    Ok(totals)
}
