//! Which rows an open file needs, and which changes its readers want to hear of.

use pactfs_types::{InodeId, Position};

use super::key::{Key, Table};
use super::view::{Overlay, ReadView};
use super::{Inode, InodeActivity, is_size_key};

impl Key {
    /// The file whose readers can be shown this row, on a [snapshot of that file](super::snapshot::Snapshot::of_file).
    pub fn open_file(&self) -> Option<InodeId> {
        let is_needed = [Table::Inode, Table::Extent, Table::Activity, Table::Xattrs].iter().any(|&it| self.is_in(it));
        is_needed.then(|| self.parts().take())
    }
}

impl ReadView<'_> {
    /// Whether a batch after `position` has changed the file's bytes, attributes or links, or has removed it.
    pub fn has_changed_since(self, file: InodeId, position: Position) -> bool {
        self.row(&InodeActivity::key(file)).is_some_and(|row| row.written > position)
            || self.row(&Inode::key(file)).is_none()
    }
}

impl Overlay {
    /// The inodes for which this batch makes [`ReadView::has_changed_since`] true. Some may come twice.
    pub fn changed_inodes(&self) -> impl Iterator<Item = InodeId> {
        let inodes = self.rows.range(Key::new(Table::Inode).all());
        let removed = inodes.filter(|(key, value)| value.is_none() && !is_size_key(key));
        removed.chain(self.rows.range(Key::new(Table::Activity).all())).map(|(key, _)| key.parts().take())
    }
}
