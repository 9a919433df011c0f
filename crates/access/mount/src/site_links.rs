//! Links that begin with the site path, on a mount that lies elsewhere.
//!
//! The kernel would follow such a link out of the mount, and so out of a mounted transaction. It is therefore shown with our own
//! folder in place of the site path. That is spelt as no user would, so a link that is made as a copy gets the site path back.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use pactfs_client::Files;
use pactfs_types::Result;
use pactfs_types::op::Stat;
use pactfs_types::site::{SITE_SETTING, Site, climbs_out};
use parking_lot::Mutex;

const MARK: &str = "/./.";
/// Nothing has this name. It goes before a target that climbs above the site path, and would find our own folder's neighbours.
pub const NOWHERE: &str = SITE_SETTING;
const SITE_AGE_MAX: Duration = Duration::from_secs(1);

pub struct SiteLinks {
    mounted_on: PathBuf,
    pub is_also_at_site: AtomicBool,
    known: Mutex<Option<(Instant, Option<Site>)>>,
}

impl SiteLinks {
    pub fn new(mounted_on: PathBuf) -> Self {
        Self { mounted_on, is_also_at_site: AtomicBool::new(false), known: Mutex::default() }
    }

    pub async fn shown(&self, files: &Files, stored: String) -> Result<String> {
        let site = if self.may_differ(&stored) { self.site(files).await? } else { None };
        Ok(self.shown_under(site, &stored).unwrap_or(stored))
    }

    /// Call this when a link is looked up, so that [`Self::size`] can tell. If that fails, so will reading the link.
    pub async fn prepare_for(&self, files: &Files, target: Option<String>) {
        if target.is_some_and(|target| self.may_differ(&target)) {
            _ = self.site(files).await;
        }
    }

    /// A link's size is that of the text that is shown, since programs size their buffers by it.
    pub fn size(&self, stat: &Stat) -> u64 {
        let stored = stat.target.as_deref().filter(|stored| self.may_differ(stored));
        let shown = stored.and_then(|stored| self.shown_under(self.known.lock().clone()?.1, stored));
        shown.map_or(stat.size, |shown| shown.len() as u64)
    }

    fn may_differ(&self, stored: &str) -> bool {
        stored.starts_with('/') && !self.is_also_at_site.load(Ordering::Relaxed)
    }

    /// `None` if it is shown as it is stored.
    fn shown_under(&self, site: Option<Site>, stored: &str) -> Option<String> {
        let site = site.filter(|site| Path::new(site.path.as_str()) != self.mounted_on)?;
        let (top, rest) = (self.mounted_on.to_str()?, site.within(stored)?);
        Some(if climbs_out(rest) { format!("{top}{MARK}{NOWHERE}{rest}") } else { format!("{top}{MARK}{rest}") })
    }

    pub async fn stored(&self, files: &Files, given: String) -> Result<String> {
        let rest = self.mounted_on.to_str().and_then(|top| given.strip_prefix(top)?.strip_prefix(MARK));
        let Some(rest) = rest.filter(|rest| rest.starts_with('/')) else { return Ok(given) };
        let rest = rest.strip_prefix(NOWHERE).filter(|rest| climbs_out(rest)).unwrap_or(rest);
        Ok(self.site(files).await?.map(|site| format!("{site}{rest}")).unwrap_or(given))
    }

    async fn site(&self, files: &Files) -> Result<Option<Site>> {
        let known = self.known.lock().clone();
        if let Some((_, site)) = known.filter(|(asked, _)| asked.elapsed() < SITE_AGE_MAX) {
            return Ok(site);
        }
        let (asked, site) = (Instant::now(), files.site().await?);
        *self.known.lock() = Some((asked, site.clone()));
        Ok(site)
    }
}
