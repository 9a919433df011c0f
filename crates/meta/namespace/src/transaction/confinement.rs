//! Keeping a step's paths inside their folders, as `RESOLVE_BENEATH` does on Linux. See [`Op::Confine`](pactfs_types::op::Op::Confine).
//!
//! A link that would lead out is refused before anything outside is looked up, so the refusal tells nothing of what is there.

use pactfs_types::{Error, FsPath, Result};

use super::Transaction;
use super::resolve::Resolved;

impl Transaction {
    /// Call this before the link at `place` is followed to `target`. A relative one is checked as it climbs.
    pub(super) fn check_link_stays(&self, place: &Resolved<'_>, target: &str) -> Result<()> {
        let depth = self.confined_depth;
        let names = target.split('/').filter(|name| !matches!(*name, "" | "."));
        let starts_inside = !target.starts_with('/') || names.take(depth).eq(place.path.names().take(depth));
        if place.ancestors.len() <= depth {
            let (path, name) = (place.path, place.name.as_deref().unwrap_or_default());
            return Err(Error::denied(format!(
                "{name:?} on {path} is a symbolic link, which is not followed here; use the path that it leads to"
            )));
        }
        if starts_inside { Ok(()) } else { Err(leads_out(place.path, depth)) }
    }

    /// Call this before `..` is followed from the folder of `place`.
    pub(super) fn check_climb_stays(&self, place: &Resolved<'_>) -> Result<()> {
        match self.confined_depth {
            depth @ 1.. if place.ancestors.len() <= depth + 1 => Err(leads_out(place.path, depth)),
            _ => Ok(()),
        }
    }
}

fn leads_out(path: &FsPath, depth: usize) -> Error {
    let top = String::from_iter(path.names().take(depth).flat_map(|name| ["/", name]));
    Error::denied(format!("a symbolic link on {path} leads out of {top}"))
}
