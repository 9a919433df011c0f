//! Keeping the index of files' [homes](crate::rows::homes), and the count of removed folders, in step with the names.

use pactfs_types::InodeId;

use crate::rows::homes::{Shift, home_key};
use crate::rows::key::{Key, Table};
use crate::rows::{InodeActivity, add};
use crate::sequencer::Draft;

impl Draft {
    pub(crate) fn shift_home(&mut self, file: InodeId, folder: InodeId, shift: Shift) {
        let key = home_key(file, folder);
        let before = self.view().get(&key);
        match shift.applied_to(before).expect("validation found the names") {
            names if names == before.unwrap_or(0) => {}
            0 => self.remove(key),
            names => self.set(key, &names),
        }
    }

    pub(crate) fn mark_removed(&mut self, folder: InodeId) {
        self.set_activity(folder, &InodeActivity { links: 0, ..self.view().activity(folder) });
        self.count_removed_folders(1);
    }

    pub(crate) fn count_removed_folders(&mut self, change: i64) {
        match add(self.view().removed_folders(), change) {
            0 => self.remove(Key::new(Table::Removed)),
            count => self.set(Key::new(Table::Removed), &count),
        }
    }
}
