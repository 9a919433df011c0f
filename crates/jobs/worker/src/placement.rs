//! Whether a job's tasks find the filesystem at the site path on this worker, and what follows if they do not.

use std::io;

use pactfs_types::site::Site;

use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::namespace::is_in_pactfs_mount;

#[derive(Clone)]
pub(crate) enum Placement {
    /// The job asks for no folder, or the cluster has no site path.
    Unwanted,
    At(Site),
    /// With the reason. Its tasks run all the same, since most need only `$PACTFS_DATA` or `$PACTFS_MOUNT`.
    Impossible(Site, String),
}

impl Placement {
    pub fn site(&self) -> Option<&Site> {
        if let Self::At(site) | Self::Impossible(site, _) = self { Some(site) } else { None }
    }

    pub fn shown_at(&self) -> Option<&Site> {
        if let Self::At(site) = self { Some(site) } else { None }
    }

    /// Runs an attempt's commands. Through a login mount they would read outside their snapshot, and write outside their
    /// transaction. So they do not start beside one, and do not count if one has come meanwhile.
    pub async fn guard<T>(&self, commands: impl Future<Output = AttemptResult<T>>) -> AttemptResult<T> {
        let Self::Impossible(site, why) = self else { return commands.await };
        let lack = format!("cannot show the filesystem at {site}: {why}");
        let check = || match is_in_pactfs_mount(site.path.as_str().as_ref())? {
            true => Err(io::Error::other(format!("it has a login mount at the site path, and {lack}"))),
            false => Ok(()),
        };
        check()?;
        let ran = commands.await;
        check()?;
        ran.map_err(|error| match error {
            AttemptError::Failed(reason) => AttemptError::Failed(format!("{reason}, on a worker that {lack}")),
            other => other,
        })
    }
}
