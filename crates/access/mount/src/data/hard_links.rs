//! What each view that owns all has done with hard-linked files, which an overlay on it cannot tell.
//!
//! An overlay copies each name of a file up apart, and a copy that is removed leaves no trace in its upper layer. So a task
//! asks here whether a name was ever copied up, and whether it has opened another name that would have shown the old bytes.
//!
//! Since Linux 5.15 a copy-up asks the lower file or folder for its flags. Few programs ask that, and one that does only makes a
//! task more cautious. So does an open or a copy-up by another task of the same account, since those share a file's node.

use pactfs_types::FsPath;
use rustc_hash::FxHashMap;

use super::view::SnapshotView;

#[derive(Default)]
pub struct HardLinkUses {
    /// By the names of their tops.
    views: FxHashMap<String, Uses>,
}

#[derive(Default)]
struct Uses {
    account: u32,
    /// Until a folder's copy-up has been noticed, this kernel may not tell of any.
    notices_copies: bool,
    /// For each version, the names by which it was looked up, and the most that was done by each.
    names: FxHashMap<String, FxHashMap<FsPath, Use>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    #[default]
    LookedUp,
    Opened,
    CopiedUp,
}

fn name_of(view: &SnapshotView) -> String {
    view.top.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

impl HardLinkUses {
    fn of(&mut self, view: &SnapshotView) -> &mut Uses {
        self.views.entry(name_of(view)).or_insert_with(|| Uses { account: view.account, ..Uses::default() })
    }

    pub fn note_lookup(&mut self, view: &SnapshotView, version: &str, name: &FsPath) {
        self.of(view).names.entry(version.to_owned()).or_default().entry(name.clone()).or_default();
    }

    pub fn note_copied_folder(&mut self, view: &SnapshotView) {
        self.of(view).notices_copies = true;
    }

    pub fn note_file(&mut self, account: u32, version: &str, name: &FsPath, now: Use) {
        let views = self.views.values_mut().filter(|uses| uses.account == account);
        views.filter_map(|uses| uses.names.get_mut(version)?.get_mut(name)).for_each(|most| *most = now.max(*most));
    }

    pub fn remove_view(&mut self, view: &SnapshotView) {
        self.views.remove(&name_of(view));
    }

    /// As JSON. None if it cannot be known.
    pub fn report(&self, top: &str, account: u32, version: &str, name: &FsPath) -> Option<String> {
        let uses = self.views.get(top).filter(|uses| uses.account == account && uses.notices_copies)?;
        let names = uses.names.get(version)?;
        let is_copied_up = *names.get(name)? == Use::CopiedUp;
        let names_opened = names.values().filter(|most| **most >= Use::Opened).count();
        Some(format!(r#"{{"names_opened":{names_opened},"is_copied_up":{is_copied_up}}}"#))
    }
}
