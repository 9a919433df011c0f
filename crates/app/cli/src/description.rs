//! The JSON form of a file, folder or link, which `ls`, `stat` and `batch` share.

use pactfs_types::op::{self, Kind};
use serde::Serialize;

use crate::units;

#[derive(Serialize)]
pub struct Description {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(rename = "type")]
    pub kind: Kind,
    pub size: u64,
    /// Seconds since 1970.
    pub mtime: f64,
    pub mode: u16,
    /// Whether it has an access or a default ACL.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub acl: bool,
    pub owner: String,
    pub group: String,
    pub links: u32,
    pub copies: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coding: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coding_after_s: Option<u32>,
    pub version: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<String>,
}

impl Description {
    pub fn new(name: Option<String>, stat: op::Stat) -> Self {
        let version = stat.version();
        let coding_after_s = stat.coding.after_s();
        let coding = coding_after_s.map(|_| stat.coding.to_string());
        let op::Stat { kind, size, mode, acls, owner, group, copies, target, mtime_ns, links, .. } = stat;
        Self {
            name,
            kind,
            size,
            mtime: mtime_ns as f64 / 1e9,
            mode,
            acl: !acls.is_none(),
            owner,
            group,
            links,
            copies,
            coding,
            coding_after_s,
            version,
            target,
        }
    }

    pub fn date(&self) -> String {
        // As `date -d` takes it.
        if self.mtime < 0.0 { format!("@{}", self.mtime.floor()) } else { units::date((self.mtime * 1000.0) as u64) }
    }

    /// As `ls -l` has it.
    pub fn permissions(&self) -> String {
        let kind = match self.kind {
            Kind::File => '-',
            Kind::Dir => 'd',
            Kind::Symlink => 'l',
            Kind::Fifo => 'p',
            Kind::Socket => 's',
        };
        let mut rights = Vec::from_iter(
            "rwxrwxrwx".char_indices().map(|(at, right)| if self.mode & 0o400 >> at == 0 { '-' } else { right }),
        );
        for (bit, at, letter) in [(0o4000, 2, 's'), (0o2000, 5, 's'), (0o1000, 8, 't')] {
            if self.mode & bit != 0 {
                rights[at] = if rights[at] == 'x' { letter } else { letter.to_ascii_uppercase() };
            }
        }
        std::iter::once(kind).chain(rights).chain(self.acl.then_some('+')).collect()
    }

    pub fn name_and_target(&self) -> String {
        let name = self.name.clone().unwrap_or_default();
        self.target.as_ref().map_or(name.clone(), |target| format!("{name} -> {target}"))
    }
}
