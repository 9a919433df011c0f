//! Paths in the filesystem.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

pub const NAME_BYTES_MAX: usize = 255;
pub const PATH_BYTES_MAX: usize = 4096;

/// An absolute UTF-8 path with no empty, `.` or `..` part. Decoding checks this too, so a peer cannot send another.
///
/// It remembers a final `/` or `/.`, which says that it [must be a folder](Self::must_be_folder). Paths that are made from it
/// do not.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FsPath(String);

/// Checks one part of a path.
pub fn check_name(name: &str) -> Result<()> {
    if name.len() > NAME_BYTES_MAX {
        Err(Error::invalid(format!("a name has {} bytes; the most is {NAME_BYTES_MAX}", name.len())))
    } else if matches!(name, "" | "." | "..") || name.contains(['/', '\0']) {
        Err(Error::invalid(format!("{name:?} cannot be a name in a path; spell the path out from /")))
    } else {
        Ok(())
    }
}

impl FsPath {
    pub fn root() -> Self {
        Self("/".to_owned())
    }

    /// With no final slash, but for the root.
    pub fn as_str(&self) -> &str {
        self.0.strip_suffix("/.").or_else(|| self.0.strip_suffix('/').filter(|_| !self.is_root())).unwrap_or(&self.0)
    }

    /// Whether it was written with a final `/` or `/.`. As in POSIX, it then cannot name a file, nor be given to one.
    pub fn must_be_folder(&self) -> bool {
        self.as_str().len() < self.0.len()
    }

    /// Refuses `/results/.`, as rm(1) and rename(2) do. That is what a script makes of the first line from `find .`.
    pub fn check_removable(&self) -> Result<()> {
        if self.0.ends_with("/.") {
            let why = "to remove, move or replace a folder, call it by its own name";
            return Err(Error::invalid(format!("{self} ends in a dot; {why}")));
        }
        Ok(())
    }

    #[must_use]
    pub fn without_final_slash(mut self) -> Self {
        self.0.truncate(self.as_str().len());
        self
    }

    pub fn is_root(&self) -> bool {
        self.0.len() == 1
    }

    pub fn names(&self) -> impl DoubleEndedIterator<Item = &str> + Clone {
        self.as_str().split('/').filter(|name| !name.is_empty())
    }

    /// The last part; the root has none.
    pub fn name(&self) -> Option<&str> {
        self.names().next_back()
    }

    pub fn parent(&self) -> Option<Self> {
        let slash = self.as_str().rfind('/').filter(|_| !self.is_root())?;
        Some(Self(self.0[..slash.max(1)].to_owned()))
    }

    /// Adds one or more parts.
    pub fn join(&self, relative: &str) -> Result<Self> {
        format!("{}/{relative}", self.0).parse().map(Self::without_final_slash)
    }

    /// What follows `ancestor` in this path, without a leading slash, if this is that path or lies below it.
    pub fn below(&self, ancestor: &Self) -> Option<&str> {
        let rest = self.as_str().strip_prefix(ancestor.as_str())?;
        if ancestor.is_root() || rest.is_empty() { Some(rest) } else { rest.strip_prefix('/') }
    }
}

impl FromStr for FsPath {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut path = String::with_capacity(text.len().min(PATH_BYTES_MAX));
        for name in text.split('/').filter(|name| !matches!(*name, "" | ".")) {
            check_name(name)?;
            path.extend(["/", name]);
            if path.len() > PATH_BYTES_MAX {
                return Err(Error::invalid(format!("a path has {} bytes; the most is {PATH_BYTES_MAX}", text.len())));
            }
        }
        if !text.starts_with('/') {
            return Err(Error::invalid(format!("{text:?} is not an absolute path; start it with /")));
        }
        if !path.is_empty() && text.trim_end_matches('/').ends_with("/.") {
            path.push_str("/.");
        } else if path.is_empty() || text.ends_with('/') {
            path.push('/');
        }
        Ok(Self(path))
    }
}

impl TryFrom<String> for FsPath {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        // Every request is decoded through here, and its paths are nearly always in this form already.
        let is_plain = |name: &[u8]| name.len() <= NAME_BYTES_MAX && !matches!(name, b"" | b"." | b"..");
        let names = text.as_bytes().strip_prefix(b"/").filter(|_| text.len() <= PATH_BYTES_MAX && !text.contains('\0'));
        if names.is_some_and(|names| names.split(|&byte| byte == b'/').all(is_plain)) {
            return Ok(Self(text));
        }
        text.parse()
    }
}

impl fmt::Display for FsPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for FsPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::error::Error as _;

    use super::*;

    fn path(text: &str) -> FsPath {
        text.parse().unwrap()
    }

    #[test]
    fn paths_are_normalised() {
        assert_eq!(path("//a/./b/").as_str(), "/a/b");
        assert_eq!(path("/a").parent(), Some(FsPath::root()));
        assert_eq!(FsPath::root().parent(), None);
        assert_eq!(path("/a/b/c").below(&path("/a")), Some("b/c"));
        assert_eq!(path("/ab").below(&path("/a")), None);
    }

    #[test]
    fn bad_paths_are_refused_even_on_the_wire() {
        for (bad, why) in [
            ("", "not an absolute path"),
            ("a", "not an absolute path"),
            ("/a/../b", "cannot be a name"),
            ("/a\0", "cannot be a name"),
            (&format!("/{}", "x".repeat(256)), "the most is 255"),
            (&"/x".repeat(2049), "the most is 4096"),
        ] {
            assert!(bad.parse::<FsPath>().unwrap_err().message.contains(why), "{bad:?}");
            let decoded = crate::wire::decode::<FsPath>(&crate::wire::encode(&bad));
            assert_eq!(decoded.unwrap_err().source().unwrap().downcast_ref(), Some(&postcard::Error::SerdeDeCustom));
        }
    }
}
