//! The site path: the folder at which login nodes, tasks and batch scripts all see the filesystem.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::op::SYSTEM_FOLDER;
use crate::{Error, ErrorKind, FsPath, Result, wire};

pub const DEFAULT_SITE: &str = "/pactfs";

/// Nothing is stored under this name. Its note reads as a [`SiteSetting`], and is set to a path. Those thus need no operation of
/// their own, which an older namenode, or the older owner of a joined transaction, would take for a malformed request.
pub const SITE_SETTING: &str = "/.pactfs/site";

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Site {
    /// A path on the machines, and not in the filesystem.
    pub path: FsPath,
}

impl Site {
    /// The absolute path in the filesystem that a path on a machine names, if it begins with the site path.
    pub fn within<'a>(&self, path: &'a str) -> Option<&'a str> {
        let mut rest = path;
        for wanted in self.path.names() {
            let mut name = "";
            while matches!(name, "" | ".") {
                rest = rest.strip_prefix('/')?;
                (name, rest) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
            }
            if name != wanted {
                return None;
            }
        }
        Some(if rest.is_empty() { "/" } else { rest })
    }
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteSetting {
    pub site: Site,
    /// How often it has changed, so that a change which is undone still shows.
    pub changes: u64,
}

impl SiteSetting {
    /// From the answer to reading [`SITE_SETTING`]. A cluster that began before format 4 has none until it is given one.
    pub fn from_note(note: Result<impl AsRef<[u8]>>) -> Result<Option<Self>> {
        match note {
            // That is how an older namenode answers.
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Denied) => Ok(None),
            Ok(note) if note.as_ref().is_empty() => Ok(None),
            note => wire::decode(note?.as_ref()).map(Some).map_err(|_| Error::invalid("the site path is malformed")),
        }
    }
}

/// What a link's `target` means within the filesystem. It goes by the text alone, so no folder can redirect a link.
pub fn link_destination<'a>(site: Option<&Site>, target: &'a str) -> &'a str {
    site.and_then(|site| site.within(target)).unwrap_or(target)
}

/// Whether `..` takes a path that starts at the top above it, if it meets no link.
pub fn climbs_out(path: &str) -> bool {
    let step = |depth: usize, name| match name {
        "" | "." => Some(depth),
        ".." => depth.checked_sub(1),
        _ => Some(depth + 1),
    };
    path.split('/').try_fold(0, step).is_none()
}

impl Default for Site {
    fn default() -> Self {
        DEFAULT_SITE.parse().expect("the default is valid")
    }
}

impl FromStr for Site {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let path = text.parse::<FsPath>()?.without_final_slash();
        // The schedulers' own links begin with the system folder.
        if path.names().next().is_none_or(|first| first == SYSTEM_FOLDER) {
            return Err(Error::invalid(format!(
                "{path} cannot be the site path; give a folder such as {DEFAULT_SITE}"
            )));
        }
        Ok(Self { path })
    }
}

impl TryFrom<String> for Site {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Site> for String {
    fn from(site: Site) -> Self {
        site.to_string()
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_names_at_the_start_count() {
        let site: Site = "/mnt/fs/".parse().unwrap();
        for (path, within) in [
            ("/mnt/fs", Some("/")),
            ("/mnt/fs/a/../b/", Some("/a/../b/")),
            ("//mnt/.//fs/a", Some("/a")),
            ("/mnt/fs/mnt/fs", Some("/mnt/fs")),
            ("/mnt/fs2/a", None),
            ("/mnt", None),
            ("/mnt/", None),
            ("mnt/fs/a", None),
            ("./mnt/fs/a", None),
            ("/a/mnt/fs", None),
        ] {
            assert_eq!(site.within(path), within, "{path}");
        }
    }

    #[test]
    fn the_top_and_the_system_folder_are_refused() {
        for text in ["/", "/.pactfs/jobs"] {
            assert!(text.parse::<Site>().unwrap_err().to_string().contains("cannot be the site path"));
        }
    }
}
