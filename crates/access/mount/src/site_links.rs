//! Links that begin with the site path, on a mount that lies elsewhere.
//!
//! The kernel would follow such a link out of the mount, and so out of a mounted transaction. It is therefore shown with our own
//! folder in place of the site path. That is spelt as no user would, so a link that is made as a copy gets the site path back.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use pactfs_client::Files;
use pactfs_types::Result;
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
        if !stored.starts_with('/') || self.is_also_at_site.load(Ordering::Relaxed) {
            return Ok(stored);
        }
        let site = self.site(files).await?.filter(|site| Path::new(site.path.as_str()) != self.mounted_on);
        Ok(match (self.mounted_on.to_str(), site.and_then(|site| site.within(&stored))) {
            (Some(top), Some(rest)) if climbs_out(rest) => format!("{top}{MARK}{NOWHERE}{rest}"),
            (Some(top), Some(rest)) => format!("{top}{MARK}{rest}"),
            _ => stored,
        })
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
