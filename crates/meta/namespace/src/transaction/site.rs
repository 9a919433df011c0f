//! Reading and setting the site path. Its row has a history, so links in a snapshot lead where they did when it was taken.

use pactfs_types::site::{Site, SiteSetting};
use pactfs_types::{Error, Format, Result};

use super::Transaction;
use crate::rows::site_key;

impl Transaction {
    pub(super) fn site(&mut self) -> Option<Site> {
        self.read(site_key()).map(|setting: SiteSetting| setting.site)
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
