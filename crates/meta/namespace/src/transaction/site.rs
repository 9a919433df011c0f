//! Reading and setting the site path. Its row has a history, so links in a snapshot lead where they did when it was taken.

use pactfs_types::site::{Site, SiteSetting};
use pactfs_types::{Error, Format, Result};

use super::Transaction;
use super::resolve::Resolved;
use crate::rows::site_key;

impl Transaction {
    pub(super) fn site(&mut self) -> Option<Site> {
        self.read(site_key()).map(|setting: SiteSetting| setting.site)
    }

    /// Refuses a new folder at the site path. Whoever asks for one has given a path of the mount, and means the top.
    ///
    /// This guards against a slip, so the row does not count as read.
    pub(super) fn check_is_not_site_path(&self, place: &Resolved<'_>) -> Result<()> {
        let Some(SiteSetting { site, .. }) = self.snapshot.get_cached(&site_key()) else { return Ok(()) };
        let is_as_deep = place.detour.is_none() && place.ancestors.len() == site.path.names().count();
        match site.within(place.path.as_str()).filter(|_| is_as_deep) {
            Some(meant) => Err(Error::invalid(format!(
                "{site} is where machines mount the filesystem, and no folder in it; leave that out, as in {meant}"
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn set_site(&mut self, text: &[u8]) -> Result<()> {
        if !self.user.superuser {
            return Err(Error::denied("only an administrator may set the site path"));
        }
        if !self.view().had_format(Format(4), self.snapshot()) {
            return Err(Error::before_finalize("a site path"));
        }
        let site: Site = str::from_utf8(text).map_err(|_| Error::invalid("the site path must be UTF-8"))?.parse()?;
        let before: Option<SiteSetting> = self.read(site_key());
        if before.as_ref().is_none_or(|before| before.site != site) {
            self.put(site_key(), &SiteSetting { site, changes: before.map_or(0, |before| before.changes + 1) });
        }
        Ok(())
    }
}
