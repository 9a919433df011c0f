//! Where a view's symbolic links lead. The kernel follows them from the machine's root, so most absolute ones are rewritten.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pactfs_types::FsPath;
use pactfs_types::site::{Site, climbs_out};

use crate::site_links::NOWHERE;

#[derive(Clone)]
pub struct LinkRules {
    /// A link into one of these leads to the machine's own files, and not to the snapshot's.
    pub machine_folders: Arc<[PathBuf]>,
    pub site: Option<Site>,
    /// Whether its viewer finds this very view at the site path too.
    pub is_at_site: bool,
}

impl LinkRules {
    /// The target of `link` as the kernel must be told it, in the view whose folder is `top`.
    pub(super) fn shown_target(&self, top: &Path, owns_all: bool, link: &FsPath, target: &str) -> Vec<u8> {
        // Programs store the text that they read, and only the site path means the same everywhere.
        let root = self.site.as_ref().filter(|_| self.is_at_site).map_or(top, |site| site.path.as_str().as_ref());
        match self.site.as_ref().and_then(|site| Some((site, site.within(target)?))) {
            Some((_, within)) if climbs_out(within) => target_within(root, link, &format!("{NOWHERE}{within}")),
            Some((_, within)) => target_within(root, link, within),
            None if leads_to_machine(&self.machine_folders, target.as_ref()) => target.into(),
            // Under an overlay such a target must mean what it says, so the task must be able to tell the prefix.
            None if owns_all => target_within(top, link, target),
            None => target_within(root, link, target),
        }
    }
}

/// An absolute target starts at the view's `top`, and `..` leads no higher.
fn target_within(top: &Path, link: &FsPath, target: &str) -> Vec<u8> {
    let (mut rest, mut climbs) = (target, 0);
    while let Some((first @ ("" | "." | ".."), after)) =
        rest.split_once('/').or((!rest.is_empty()).then_some((rest, "")))
    {
        (rest, climbs) = (after, climbs + usize::from(first == ".."));
    }
    match target.starts_with('/') || climbs >= link.names().count() {
        true => [top.as_os_str().as_bytes(), b"/", rest.as_bytes()].concat(),
        false => target.into(),
    }
}

/// It goes by the link's text alone, so no folder that a user makes can redirect such a link.
fn leads_to_machine(folders: &[PathBuf], target: &Path) -> bool {
    folders.iter().any(|folder| target.starts_with(folder)) && !target.iter().any(|name| name == "..")
}
