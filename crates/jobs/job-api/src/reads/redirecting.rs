//! Judging a record of reads that was made before its cluster had a site path, perhaps by a release that knew of none.

use pactfs_types::op::{Answer, Op, Step, StepResult};
use pactfs_types::site::{SITE_SETTING, Site, SiteSetting, link_destination};
use pactfs_types::{Error, Result};

use super::digests::{Ask, each, missing};

/// Gives a link's target as where it now leads. So a link that the first site path has redirected differs from its record.
pub(super) struct Redirecting<'a, F> {
    files: &'a F,
    unrecorded: Option<Site>,
}

impl<'a, F: Ask> Redirecting<'a, F> {
    pub(super) async fn new(files: &'a F, is_site_recorded: bool) -> Result<Self> {
        if is_site_recorded {
            return Ok(Self { files, unrecorded: None });
        }
        let note = match each(files, vec![Op::ReadNote { path: SITE_SETTING.parse()? }]).await?.pop() {
            Some(Ok(Answer::Note(note))) => Ok(note),
            Some(Err(kind)) => Err(Error { kind, message: "the site path cannot be read".into(), conflict: None }),
            _ => Err(missing()),
        };
        Ok(Self { files, unrecorded: SiteSetting::from_note(note)?.map(|setting| setting.site) })
    }
}

impl<F: Ask> Ask for Redirecting<'_, F> {
    async fn ask(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        let mut results = self.files.ask(steps).await?;
        for answer in results.iter_mut().flatten().flatten() {
            if let Answer::Stat(stat) = answer
                && let Some(target) = &mut stat.target
            {
                *target = link_destination(self.unrecorded.as_ref(), target).to_owned();
            }
        }
        Ok(results)
    }
}
