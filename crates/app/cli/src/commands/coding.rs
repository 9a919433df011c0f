//! `set-coding`: whether files are kept in whole copies or in erasure-coded fragments.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use pactfs_client::Client;
use pactfs_types::coding::Coding;
use pactfs_types::op::{AttributeChange, Detail, Entry, Kind, Op};
use pactfs_types::units::{parse_duration_or_seconds, parse_period};
use pactfs_types::{Error, ErrorKind, Format, FsPath};

use crate::context::refuse_under_transaction;

const USUAL_WAIT: Duration = Duration::from_secs(24 * 3600);
const CHANGES_AT_ONCE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Code {
    /// Eight fragments of data and four of parity: 1.5 raw bytes for each byte, and any four may be lost
    #[value(name = "8+4")]
    EightPlusFour,
    /// Whole copies
    None,
}

#[derive(Args)]
#[command(after_help = "Examples:\n  pactfs set-coding 8+4 -r /archive\n  pactfs set-coding none /archive/genome.fa")]
pub struct SetCodingArgs {
    code: Code,
    /// How long a block stays in copies once it is written, or is given this policy [default: 1d]
    #[arg(long, value_name = "TIME", value_parser = parse_wait)]
    after: Option<Duration>,
    /// Change a whole tree, a few files at a time. Run it again if it is cut short. No symbolic link in it is followed
    #[arg(short, short_alias = 'R')]
    recursive: bool,
    path: FsPath,
}

fn parse_wait(text: &str) -> Result<Duration, String> {
    parse_period(text).or_else(|_| parse_duration_or_seconds(text))
}

impl SetCodingArgs {
    pub async fn run(self, client: &Client) -> Result<()> {
        refuse_under_transaction("`set-coding`")?;
        ensure!(self.code != Code::None || self.after.is_none(), "--after goes only with 8+4; decoding begins at once");
        let after_s = self.after.unwrap_or(USUAL_WAIT).as_secs().try_into().unwrap_or(u32::MAX);
        let coding = if self.code == Code::None { Coding::None } else { Coding::EightPlusFour { after_s } };
        let change = AttributeChange { coding: Some(coding), ..AttributeChange::default() };
        client.run(vec![Op::SetAttributes { path: self.path.clone(), change }]).await?;
        // A coordinator of an earlier release does not even hear of the wish.
        if coding != Coding::None
            && client.stat(&self.path).await?.coding != coding
            && client.status().await?.format < Format(4)
        {
            return Err(Error::before_finalize("erasure coding").into());
        }
        if self.recursive && client.stat(&self.path).await?.kind == Kind::Dir {
            let stopped = |error| Error::unknown(format!("{} was changed, but not all below it: {error:#}", self.path));
            set_below(client, self.path.clone(), coding).await.map_err(stopped)?;
        }
        Ok(())
    }
}

/// A tree of any size would not fit in one transaction. Each folder is changed before it is listed, so what is made in it
/// meanwhile inherits the policy.
async fn set_below(client: &Client, top: FsPath, coding: Coding) -> Result<()> {
    let change = AttributeChange { coding: Some(coding), of_link: true, ..AttributeChange::default() };
    let (mut unlisted, mut outcome) = (vec![(top, None)], Ok(()));
    while let Some((folder, after)) = unlisted.pop() {
        let Some(page) = pass_over(client.list_page(&folder, after, Detail::Names).await, &mut outcome)? else {
            continue;
        };
        let (mut step, mut below) = (Vec::new(), Vec::new());
        for Entry { name, kind, .. } in page.entries.iter().filter(|entry| matches!(entry.kind, Kind::File | Kind::Dir))
        {
            let why =
                || format!("all else was changed, but move {folder}, and any folder as deep, up and run this again");
            let path = match folder.join(name) {
                Ok(path) => path,
                Err(too_long) => {
                    outcome = Err(too_long).with_context(why);
                    continue;
                }
            };
            below.extend((*kind == Kind::Dir).then(|| (path.clone(), None)));
            step.push(Op::SetAttributes { path, change: change.clone() });
        }
        for ops in step.chunks(CHANGES_AT_ONCE) {
            if pass_over(client.run(ops.to_vec()).await, &mut Ok(()))?.is_none() {
                for op in ops {
                    pass_over(client.run(vec![op.clone()]).await, &mut outcome)?;
                }
            }
        }
        unlisted.extend(page.entries.last().filter(|_| page.more).map(|last| (folder, Some(last.name.clone()))));
        unlisted.extend(below);
    }
    outcome
}

/// `None` for a name that has gone, or that is another's. The latter is noted in `outcome`.
fn pass_over<T>(result: Result<T, Error>, outcome: &mut Result<()>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        Err(error) if error.kind == ErrorKind::Denied => {
            *outcome = Err(error).context("all that is yours was changed");
            Ok(None)
        }
        result => result.map(Some),
    }
}
