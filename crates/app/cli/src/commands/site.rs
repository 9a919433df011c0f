//! `admin set-site-path`.

use anyhow::Result;
use clap::Args;
use pactfs_client::Client;
use pactfs_types::site::Site;
use pactfs_types::{Error, InodeId};
use serde_json::json;

use crate::context::Context;

#[derive(Args)]
pub struct SetSiteArgs {
    /// Where login nodes mount the filesystem
    #[arg(value_name = "DIR")]
    site: Site,
    // Lets links to a folder of that name change their meaning; there is no gain to measure. Off, since they would lead to
    // other files. Turn it on if there are no such links. See journal/site-path.md.
    /// Set it although the filesystem itself has something at DIR, to which absolute links can then no longer lead
    #[arg(long)]
    force: bool,
}

impl SetSiteArgs {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let Self { site, force } = self;
        let former = client.site().await?;
        if !force && former.as_ref() != Some(&site) {
            match client.stat(&site.path).await {
                Err(error) if error.kind.ends_transaction() => Err(error)?,
                Ok(stat) if stat.inode != InodeId::ROOT => Err(Error::exists(format!(
                    "the filesystem has its own {site}, and a link to {site}/NAME would lead to /NAME instead; \
                     choose another path, or give --force if no link leads there"
                )))?,
                _ => {}
            }
        }
        client.set_site(&site).await?;
        context.announce(&json!({"site_path": site, "former": former}), || {
            let caution = former.iter().filter(|former| **former != site);
            let caution = caution.map(|former| format!(". Links that begin with {former} no longer lead to the top"));
            format!("the site path is {site}; mount the filesystem there{}", String::from_iter(caution))
        })
    }
}
