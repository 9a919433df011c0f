//! `admin recover-cut`: putting the batches of a `log/*.cut` back into a stopped namenode's log.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use pactfs_cluster::NodeConfig;
use pactfs_store::Store;
use pactfs_upgrade::DataFolder;
use serde_json::json;

use super::node::owner;
use crate::context::Context;

#[derive(Args)]
pub struct RecoverCutArgs {
    /// A `log/*.cut` of any namenode. It is only read
    file: PathBuf,
    /// The stopped namenode's file from `pactfs init`: nodes/NAME.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Its data folder, restored from the newest backup
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl RecoverCutArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { file, config, data } = self;
        let cut = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let config = NodeConfig::load(&config)?;
        ensure!(data.join("log").is_dir(), "{} is not a namenode's data folder: it has no `log`", data.display());
        let (folder, store) = DataFolder::claim(&data, &owner(&config), |disk| {
            pactfs_replica::check_format(disk)?;
            Store::open(data.join("store")).context("cannot open the store")
        })?;
        let through = pactfs_replica::recover_cut(folder.disk(), &store, &cut)
            .with_context(|| format!("cannot put {} into {}", file.display(), data.display()))?;
        context.announce(&json!({"through": through}), || {
            format!("{}'s log now has the commits through batch {through}; start the namenodes", config.name)
        })
    }
}
