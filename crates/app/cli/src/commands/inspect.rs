//! `ls`, `stat` and `du`: reading names and attributes.

use std::fmt::Write;

use anyhow::{Result, ensure};
use clap::Args;
use pactfs_client::{Files, Sorter};
use pactfs_types::op::{self, Detail, Fields, Kind};
use pactfs_types::quota::TreeTotals;
use pactfs_types::{Error, ErrorKind, FsPath};
use rustc_hash::FxHashSet;
use serde_json::json;

use crate::context::Context;
use crate::description::Description;
use crate::output::{print, row, table};
use crate::units;
use crate::walk::{walk, walk_published};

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
        let fields = if context.json { Fields::All } else { Fields::Basic };
        // Asking for names alone also keeps the files' sizes out of a transaction's read set.
        let detail = if self.long || context.json { Detail::Fields(fields) } else { Detail::Names };
        let no_lines = || Lines { is_json: context.json, is_long: self.long, ..Lines::default() };
        let mut lines = no_lines();
        match self.list(&files, detail, &mut lines).await {
            Err(error) if means_no_folder(&error) => {
                let stat = files.stat_fields(&self.path, false, fields).await?;
                // A walk may have failed further down.
                let is_folder = match stat.kind {
                    Kind::Symlink => match files.stat_fields(&self.path, true, Fields::Basic).await {
                        Err(error) if means_no_folder(&error) => false,
                        end => end?.kind == Kind::Dir,
                    },
                    kind => kind == Kind::Dir,
                };
                ensure!(!is_folder, error);
                lines = no_lines();
                lines.add(self.path.name().unwrap_or_default().to_owned(), Some(stat));
            }
            listed => listed?,
        }
        lines.print()
    }

    async fn list(&self, files: &Files, detail: Detail, lines: &mut Lines) -> pactfs_types::Result<()> {
        if !self.recursive {
            let add = |page: Vec<op::Entry>| page.into_iter().for_each(|entry| lines.add(entry.name, entry.stat));
            return files.list_in_pages(&self.path, "", detail, add).await;
        }
        let mut prefixes = vec![String::new()];
        walk(&files.consistent().await?, &self.path, detail, |folder, entry| {
            let name = format!("{}{}", prefixes[folder.number], entry.name);
            prefixes.extend((entry.kind == Kind::Dir).then(|| format!("{name}/")));
            lines.add(name, entry.stat);
        })
        .await
    }
}

/// What `ls` prints, once it has all of it.
#[derive(Default)]
struct Lines {
    is_json: bool,
    is_long: bool,
    /// Each name with its cells: one for JSON, six for the long form, and otherwise none.
    lines: Sorter<(String, Vec<String>)>,
    widths: [usize; 5],
}

impl Lines {
    const PRINTED_BYTES_AT_ONCE: usize = 1 << 20;

    fn add(&mut self, name: String, stat: Option<op::Stat>) {
        let cells = match stat.map(|stat| Description::new(Some(name.clone()), stat)) {
            Some(it) if self.is_json => vec![serde_json::to_string(&it).expect("a description always encodes")],
            Some(it) if self.is_long => {
                row![it.permissions(), it.owner, it.group, it.size, it.date(), it.name_and_target()].into()
            }
            _ => Vec::new(),
        };
        self.widths.iter_mut().zip(&cells).for_each(|(width, cell)| *width = cell.chars().count().max(*width));
        self.lines.push((name, cells));
    }

    fn print(self) -> Result<()> {
        let (mut text, mut comma) = (String::from(if self.is_json { "[" } else { "" }), "");
        let [modes, owners, groups, sizes, dates] = self.widths;
        let mut lines = self.lines.finish()?;
        while let Some((name, cells)) = lines.pop()? {
            if text.len() > Self::PRINTED_BYTES_AT_ONCE {
                crate::output::print_part(&std::mem::take(&mut text))?;
            }
            match &cells[..] {
                [json] => write!(text, "{}{json}", std::mem::replace(&mut comma, ",")),
                [mode, owner, group, size, date, name] => {
                    writeln!(
                        text,
                        "{mode:modes$}  {owner:owners$}  {group:groups$}  {size:>sizes$}  {date:dates$}  {name}"
                    )
                }
                _ => writeln!(text, "{name}"),
            }?;
        }
        print(&(text + if self.is_json { "]" } else { "" }))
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
        let stat =
            files.stat_fields(&self.path, self.follow, if context.json { Fields::All } else { Fields::Posix }).await?;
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
    let top = files.stat_fields(path, true, Fields::Basic).await?;
    add(&top);
    if top.kind == Kind::Dir {
        if let Some(known) = files.known_totals(path).await? {
            return Ok(known);
        }
        walk_published(files, path, Fields::Posix, |_, entry| entry.stat.iter().for_each(&mut add)).await?;
    }
    Ok(totals)
}
