//! Refusing a write that passes a quota, as a disk does. Many programs never hear of a `close` that fails, such as any that leaves
//! its output for the kernel to close.
//!
//! Only a commit can tell for sure. So the mount keeps a recent report of the quotas, and a write that seems to pass one commits
//! before it is answered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::quota::{FolderQuotaReport, Quota, QuotaSubject, QuotaUsage};

use crate::fault::Result;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::tenants::Headroom;
use crate::tree::Tree;

const REPORT_AGE_MAX: Duration = Duration::from_secs(10);
/// Writes go on through an outage.
const ASKING_TIME_MAX: Duration = Duration::from_secs(3);

impl Headroom {
    async fn ask(client: &Client, grown_bytes: u64) -> Self {
        let asking = async { tokio::join!(client.request(&Request::Quotas), client.folder_quotas()) };
        let (of_owners, of_folders) = tokio::time::timeout(ASKING_TIME_MAX, asking).await.ok().unzip();
        let mut of_owners = if let Some(Ok(Response::Quotas(reports))) = of_owners { reports } else { Vec::new() };
        of_owners.retain(|it| it.quota.bytes.most().is_some());
        let of_folders = of_folders.and_then(|it| it.ok()).unwrap_or_default();
        Self { asked_at: Some(Instant::now()), of_owners, of_folders, grown_bytes }
    }

    fn is_passed_by(&self, node: &Node) -> bool {
        let is_passed = |quota: &Quota, usage: QuotaUsage| {
            quota.bytes.most().is_some_and(|most| usage.bytes_saturated().saturating_add(self.grown_bytes) > most)
        };
        let owns = |subject: &QuotaSubject| match subject {
            QuotaSubject::User(name) => *name == node.state.lock().stat.owner,
            QuotaSubject::Group(name) => *name == node.state.lock().stat.group,
        };
        let holds = |folder: &FolderQuotaReport| {
            let folder = format!("{}/", folder.path.as_str().trim_end_matches('/'));
            node.path().is_ok_and(|path| path.as_str().starts_with(&folder))
        };
        self.of_owners.iter().any(|it| is_passed(&it.quota, it.usage) && owns(&it.subject))
            || self.of_folders.iter().any(|it| is_passed(&it.quota, it.usage) && holds(it))
    }
}

impl Tree {
    /// For a write that has been taken, and has made its file longer by so many bytes.
    pub async fn commit_if_over_quota(self: &Arc<Self>, file: &OpenFile, grown_bytes: u64) -> Result<()> {
        let (node, tenant) = (&file.node, &file.grip.tenant);
        let Some((client, headroom)) = tenant.client.as_ref().zip(tenant.headroom.as_ref()) else { return Ok(()) };
        let mut headroom = headroom.lock().await;
        headroom.grown_bytes = headroom.grown_bytes.saturating_add(grown_bytes);
        if headroom.asked_at.is_some_and(|at| at.elapsed() < REPORT_AGE_MAX) && !headroom.is_passed_by(node) {
            return Ok(());
        }
        let unsaved = |node: &Arc<Node>| {
            let state = node.state.lock();
            let is_tenants = state.is_dirty() && state.layers().any(|it| it.author.tenant.number == tenant.number);
            if is_tenants { state.stat.size.saturating_sub(state.settled_size) } else { 0 }
        };
        *headroom = Headroom::ask(client, self.active_nodes().iter().map(unsaved).sum()).await;
        if !headroom.is_passed_by(node) || unsaved(node) == 0 {
            return Ok(());
        }
        drop(headroom);
        node.state.lock().seal();
        // Its writer does not count as told, since the kernel may only report a short write.
        self.commit(node).await
    }
}
