//! Records from before format 5. They lack attributes, and what lay behind a name that a task had missed and the job then made.
//!
//! So they prove a job up to date only while nothing that they name has been made, moved or given attributes since its snapshot.

use std::collections::HashSet;

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Kind, Op};
use pactfs_types::{ErrorKind, FsPath, Position, Result};

use super::digests::{Ask, NOTHING, each, list};
use super::permissions::paths_among;
use super::settled::Settled;

impl Settled {
    /// Why this record, which is from before format 5, may hide a change. It needs format 7 in force.
    pub async fn compare_unrecorded(&self, files: &impl Ask, pinned_at: Position) -> Result<Option<String>> {
        let listed = HashSet::<&FsPath>::from_iter(self.expected.iter().filter_map(|(look, _)| match look {
            Look::At(path, Aspect::Names) => Some(path),
            _ => None,
        }));
        // A glob would now go into what the job has added to its folder.
        let added = self.passed.iter().filter(|(path, kind, _)| {
            matches!(kind, Some(Kind::Dir | Kind::Symlink)) && path.parent().is_some_and(|it| listed.contains(&it))
        });
        let mut paths = paths_among(&self.expected);
        paths.extend(added.map(|(path, ..)| path.clone()));
        let named = paths.len();
        paths.extend(std::iter::successors(self.output.as_ref().and_then(FsPath::parent), FsPath::parent));
        let asking = paths.iter().map(|path| Op::ExpectAttributesSince { path: path.clone(), since: pinned_at });
        for (index, answer) in each(files, asking.collect()).await?.into_iter().enumerate() {
            let path = &paths[index];
            // A parent that publication may have made hides nothing while it holds only the way to the output.
            if matches!(answer, Err(ErrorKind::Invalid))
                && (index < named || list(files, path, Aspect::Names, self.output.as_ref(), |_| ()).await? != NOTHING)
            {
                return Ok(Some(format!(
                    "{path} has changed, and an old release did not record all that tasks saw of it"
                )));
            }
        }
        Ok(None)
    }
}
