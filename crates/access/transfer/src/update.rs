//! Updating a tree in pactfs so that all changes appear together, as with rsync's `--delay-updates`.
//!
//! Whoever waits for a marker such as `CopyComplete.txt` must not see it before the files that it vouches for. So each new or
//! changed name is first made in a private [draft](crate::staging) inside its own folder, where it inherits what it would have
//! in place. A new folder is filled there. One transaction then renames them all. A later run reuses what a killed one has left.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::Files;
use pactfs_types::op::{Answer, Kind, Op, Removal};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::facts::Facts;
use crate::inbound::{StoredDestination, attribute_change};
use crate::listing::Listing;
use crate::staging::{StagedTree, private_folder_name};
use crate::stored::facts;
use crate::tree::{CopyAttributes, Deed, DestinationTree, Lookalike, NameChange, Seen, TreeFolder, join, split};

/// A larger update takes several transactions: new folders first, and then the rest in the order of their times.
const NAMES_PER_TRANSACTION: usize = 50_000;
const NAMES_PER_STEP: usize = 256;
const FOLDERS_AT_ONCE: usize = 16;

pub struct Update<'a> {
    stored: &'a StoredDestination,
    /// What tells this import's drafts from those of the user's other imports into the same tree.
    key: String,
    /// By the path of the folder that holds each.
    drafts: Mutex<HashMap<String, Arc<OnceCell<StagedTree>>>>,
    delayed: Mutex<Vec<DelayedName>>,
}

struct DelayedName {
    folder: Seen,
    name: String,
    replaces: Option<Kind>,
    /// Its original's time, unless it is a folder.
    order: Option<i64>,
}

impl<'a> Update<'a> {
    pub fn new(stored: &'a StoredDestination, key: String) -> Self {
        Self { stored, key, drafts: Mutex::default(), delayed: Mutex::default() }
    }

    pub fn has_drafts(&self) -> bool {
        !self.drafts.lock().is_empty()
    }

    /// Claims the folder's draft once, which stops any earlier run that is still using it.
    async fn draft_in(&self, folder: &str, guard: Option<Op>) -> Result<StagedTree> {
        let (tree, cell) = (&self.stored.tree, self.drafts.lock().entry(folder.to_owned()).or_default().clone());
        let claim = || async {
            StagedTree::claim_in(&tree.files, tree.path(folder)?, guard, &self.key, &self.stored.user).await
        };
        cell.get_or_try_init(claim).await.cloned()
    }

    /// Leaves out the tasks that an earlier run has done in the draft. The others replace whatever has their names there.
    async fn left_to_do(&self, folder: &str, tasks: Vec<NameChange>) -> Result<Vec<NameChange>> {
        let (tree, mut steps) = (&self.stored.tree, Vec::new());
        for task in &tasks {
            steps.push(vec![Op::Stat { path: tree.path(&join(folder, &task.name))?, follow: false }]);
        }
        let (mut left, mut lookalikes, mut doubtful) = (Vec::new(), Vec::new(), Vec::new());
        for (task, answers) in tasks.into_iter().zip(tree.files.run_steps(steps).await?) {
            let found = match answers.map(|mut answers| answers.pop()) {
                Ok(Some(Answer::Stat(stat))) => Some(facts(stat)),
                _ => None,
            };
            let task = NameChange { replaces: found.as_ref().map(|it| it.kind), ..task };
            match task.deed.original().zip(found).filter(|(original, copy)| copy.looks_like(original)) {
                Some((_, copy)) if copy.kind == Kind::Dir => {}
                Some((original, copy))
                    if copy.kind == Kind::File
                        && !copy.may_have_other_names
                        && self.stored.stamp(original).is_on(&copy) =>
                {
                    lookalikes.push(Lookalike { name: task.name.clone(), original: original.clone(), copy });
                    doubtful.push(task);
                }
                _ => left.push(task),
            }
        }
        if !lookalikes.is_empty() {
            let are_same = self.stored.have_same_bytes(folder, lookalikes).await?;
            left.extend(doubtful.into_iter().zip(are_same).filter(|(_, is_same)| !is_same).map(|(task, _)| task));
        }
        Ok(left)
    }

    /// A folder gets its attributes only now, since moving it takes the right to write to it.
    fn moving(&self, delayed: &DelayedName, stamps: &BTreeMap<String, CopyAttributes>) -> Result<Vec<Op>> {
        let (tree, DelayedName { folder, name, replaces, .. }) = (&self.stored.tree, delayed);
        let (below, to) = (join(&folder.path, name), tree.path(&folder.path)?.join(name)?);
        let mut ops = vec![tree.expect(&folder.path, folder.id)?];
        ops.extend(replaces.map(|_| Op::Remove { path: to.clone(), what: Removal::File }));
        ops.push(Op::Rename { from: tree.path(&below)?, to: to.clone(), replace: false });
        ops.extend(stamps.get(&below).map(|it| Op::SetAttributes { path: to, change: attribute_change(it.clone()) }));
        Ok(ops)
    }
}

impl DestinationTree for Update<'_> {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        self.stored.list(folder).await
    }

    fn stamp_for(&self, original: &Facts) -> Result<CopyAttributes> {
        self.stored.stamp_for(original)
    }

    fn is_anothers(&self, copy: &Facts) -> bool {
        self.stored.is_anothers(copy)
    }

    fn is_delayed(&self, folder: &str) -> bool {
        self.stored.tree.is_detoured(folder)
    }

    async fn have_same_bytes(&self, folder: &str, files: Vec<Lookalike>) -> Result<Vec<bool>> {
        self.stored.have_same_bytes(folder, files).await
    }

    /// A killed run's draft goes at the end, even if this run has no use for it.
    async fn sweep(&self, path: String) -> Result<()> {
        let (folder, name) = split(&path);
        if name == private_folder_name(&self.stored.user, &self.key) && !self.is_delayed(folder) {
            self.drafts.lock().entry(folder.to_owned()).or_default();
        }
        Ok(())
    }

    async fn perform(&self, folder: &Seen, mut tasks: Vec<NameChange>) -> Result<()> {
        if self.is_delayed(&folder.path) {
            return self.stored.perform_in_draft(folder, tasks).await;
        }
        let new = Vec::from_iter(tasks.extract_if(.., |task| matches!(task.deed, Deed::Copy(_) | Deed::Link(..))));
        if !tasks.is_empty() {
            self.stored.perform(folder, tasks).await?;
        }
        if new.is_empty() {
            return Ok(());
        }
        let staging = self.draft_in(&folder.path, Some(self.stored.tree.expect(&folder.path, folder.id)?)).await?;
        for NameChange { name, replaces, deed, .. } in &new {
            self.stored.tree.detour(join(&folder.path, name), staging.draft.join(name)?);
            let order = deed.original().map_or(Some(i64::MAX), |it| (it.kind != Kind::Dir).then_some(it.mtime_ns));
            self.delayed.lock().push(DelayedName {
                folder: folder.clone(),
                name: name.clone(),
                replaces: *replaces,
                order,
            });
        }
        self.stored.perform_in_draft(folder, self.left_to_do(&folder.path, new).await?).await
    }

    async fn publish(&self, mut folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        let tops = folders.extract_if(.., |(folder, _)| !self.is_delayed(split(&folder.path).0));
        let stamps = BTreeMap::from_iter(tops.map(|(folder, stamp)| (folder.path, stamp)));
        for some in folders.chunks(NAMES_PER_STEP) {
            self.stored.stamp_folders(some.to_vec()).await?;
        }
        let mut delayed = std::mem::take(&mut *self.delayed.lock());
        delayed.sort_by_key(|it| it.order);
        for names in delayed.chunks(NAMES_PER_TRANSACTION) {
            let moves = &names.iter().map(|name| self.moving(name, &stamps)).collect::<Result<Vec<_>>>()?;
            let move_all = async |files: Files| {
                for some in moves.chunks(NAMES_PER_STEP) {
                    files.run(some.concat()).await?;
                }
                Ok(())
            };
            self.stored.counted(self.stored.tree.files.atomically(move_all)).await?;
        }
        let folders = Vec::from_iter(self.drafts.lock().keys().cloned());
        let remove = async |folder: String| self.draft_in(&folder, None).await?.remove().await;
        stream::iter(folders).map(remove).buffer_unordered(FOLDERS_AT_ONCE).try_collect().await
    }

    async fn stamp_folders(&self, folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        self.stored.stamp_folders(folders).await
    }
}
