//! A log's readers do not share a node with its appenders.
//!
//! The kernel puts an append at the end that it knows, and shows it there at once. If another client's commits first, it lands
//! further on, and whoever has read it is misled. So readers get a node that shows only what has committed. To see their own
//! mount's edits as they would on a disk, they have those commit whenever they ask for the size, as each read at the end does.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;

use crate::base::Base;
use crate::door::Errand;
use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opening;
use crate::state::State;
use crate::stats::{last_stat, stat_op};
use crate::tree::Tree;

/// A node whose lock does not come free in this time is taken to be in a seek, which has that while it asks for the size.
const SEEK_TIME: Duration = Duration::from_millis(250);
/// How long writers stay paused after a reader has caught up with them, so that it can read to the end.
const PAUSE_TIME: Duration = Duration::from_millis(20);

impl State {
    pub fn is_only_read(&self) -> bool {
        self.reader().is_some() && !self.has_writers()
    }

    pub fn take_owed(&mut self) -> Option<Base> {
        self.owed.take().filter(|_| self.is_only_read())
    }

    /// Whether a writer must have another node.
    pub fn is_left_to_readers(&self, appends: bool) -> bool {
        (appends || self.shares_pages()) && self.is_only_read()
    }

    /// Whether this would bring readers and appenders together. Beside a writer in place they must share its pages.
    pub fn would_mix(&self, opening: Opening) -> bool {
        if opening.access.write {
            return self.is_left_to_readers(opening.appends);
        }
        let is_appended_to = self.has_writers() || (self.is_dirty() && !self.has_writes_in_place());
        (is_appended_to || self.is_promised()) && !self.files.iter().any(|it| it.writes_in_place())
    }
}

impl Tree {
    /// Call this at each open. From the time when their mount has the file open for writing, readers keep up with its edits,
    /// unless they have an older version than those. That is judged anew whenever the mount gets its first writer.
    pub fn note_followers(&self, file: &OpenFile) {
        let versions = self.versions_of(&file.node);
        let has_other_writer =
            |it: &Arc<Node>| it.state.lock().files.iter().any(|it| it.access.write && it.handle != file.handle);
        let is_first_writer = file.access.write && !versions.iter().any(has_other_writer);
        let of_writers = versions
            .iter()
            .filter_map(|it| Some(it.state.lock()).filter(|it| it.has_writers()).map(|it| it.stat.rewritten));
        let Some(rewritten) = of_writers.max().filter(|_| !self.is_transaction) else { return };
        for version in versions {
            let state = &mut *version.state.lock();
            let is_older =
                |base: &Arc<Base>| base.stat.changed < rewritten || base.is_rewritten.load(Ordering::Relaxed);
            state.is_follower &= !is_first_writer || state.owes_a_move;
            state.is_follower |=
                state.is_only_read() && !state.shares_pages() && !state.base.as_ref().is_some_and(is_older);
        }
    }

    /// The file's other nodes that are only read, and that keep up with this one.
    fn followers_of(&self, node: &Node) -> Vec<Arc<Node>> {
        let mut others = self.versions_of(node);
        others.retain(|other| {
            other.number != node.number
                && Some(other.state.lock()).is_some_and(|it| it.is_follower && it.is_only_read())
        });
        others
    }

    /// Call this when a layer with an edit in place has committed.
    pub fn tell_followers_of_rewrite(&self, node: &Node) {
        self.followers_of(node).iter().for_each(|follower| follower.state.lock().owes_a_move = true);
    }

    /// Call this after each commit, with its turn. No watch brings a follower past an edit in place, and its next read may come
    /// after the file has gone.
    pub async fn pin_for_followers(&self, node: &Node) {
        for follower in self.followers_of(node) {
            let reader = Some(follower.state.lock()).filter(|it| it.owes_a_move).and_then(|it| it.reader());
            if let Some(reader) = reader
                && let Ok(base) = self.pin(&reader).await
            {
                let state = &mut *follower.state.lock();
                state.owed = Some(base).filter(|_| state.is_only_read());
            }
        }
    }

    /// Gives a node that is only read all that this mount has written to its file. `thread` is in no write.
    pub async fn catch_up_with_own_mount(
        self: &Arc<Self>,
        node: &Arc<Node>,
        thread: Option<u32>,
        may_be_in_seek: bool,
    ) {
        let edited_at = node.shared.edited_at.load(Ordering::SeqCst);
        let reader = {
            let state = node.state.lock();
            let is_behind = state.caught_up_at < edited_at || state.owes_a_move;
            let is_due = is_behind && state.is_follower && state.is_only_read() && !state.is_private;
            state.files.first().filter(|_| is_due).map(|it| it.handle)
        };
        let Some(reader) = reader.and_then(|handle| self.file(handle).ok()) else { return };
        // Beside a steady writer a reader would never find the end. So if one has written during its last try, it is paused.
        let (is_outrun, mut paused) = (node.state.lock().is_outrun, Vec::new());
        for other in self.versions_of(node) {
            let is_written = other.state.lock().has_writers();
            if is_outrun && is_written && thread.is_some() {
                paused.extend(self.door.hold(&other, 4 * SEEK_TIME).await);
            }
        }
        let began = self.tick();
        for other in self.versions_of(node).into_iter().filter(|other| other.state.lock().is_dirty()) {
            self.await_seal(&other, thread, self.timeout).await;
            _ = self.commit(&other).await;
        }
        if self.take_newest(&reader, may_be_in_seek).await.is_ok() {
            let state = &mut *node.state.lock();
            state.caught_up_at = state.caught_up_at.max(began);
            state.is_outrun = node.shared.edited_at.load(Ordering::SeqCst) > began;
        }
        if !paused.is_empty() {
            tokio::spawn(async move {
                tokio::time::sleep(PAUSE_TIME).await;
                drop(paused);
            });
        }
    }

    async fn take_newest(self: &Arc<Self>, reader: &OpenFile, may_be_in_seek: bool) -> Result<()> {
        let (node, grip, asked_at) = (&reader.node, &reader.grip, self.tick());
        let mut must_move = std::mem::take(&mut node.state.lock().owes_a_move);
        if !must_move {
            let answers = grip.tenant.files.run(vec![stat_op(&grip.path)]).await;
            let newest = last_stat(answers.map_err(FuseError::of_known_file)?)?;
            let is_behind =
                Some(node.state.lock()).is_some_and(|it| it.is_continued_by(&newest) && newest.size > it.stat.size);
            must_move = is_behind && may_be_in_seek && self.door.hold(node, SEEK_TIME).await.is_err();
            if let Some(following) = (!must_move).then(|| self.learn_and_follow(node, &newest, asked_at)).flatten() {
                _ = tokio::time::timeout(if may_be_in_seek { 4 * SEEK_TIME } else { self.timeout }, following).await;
            }
        }
        if must_move {
            drop(self.move_on(reader, None, None, false).await?);
            _ = tokio::time::timeout(self.timeout, node.reloading.closed()).await;
        }
        Ok(())
    }

    /// For a file that is about to lose its last name, after which nothing commits.
    pub async fn catch_up_followers(self: &Arc<Self>, node: &Node) {
        node.state.lock().seal();
        for version in self.versions_of(node) {
            self.catch_up_with_own_mount(&version, None, version.number == node.number).await;
        }
    }

    /// For an append to a file that has been removed, where no other client's can come first.
    pub async fn repeat_for_followers(&self, node: &Node, data: &Bytes) {
        for follower in self.followers_of(node) {
            let (is_private, end) =
                Some(follower.state.lock()).map(|it| (it.is_private, it.stat.size)).unwrap_or_default();
            if is_private {
                _ = self.door.visit(&follower, Errand::Grow { end, rest: data.clone(), size: 0, last: 0 }).await;
            }
        }
    }
}
