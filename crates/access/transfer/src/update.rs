//! Updating a tree in pactfs so that all changes appear together, as with rsync's `--delay-updates`.
//!
//! Whoever waits for a marker such as `CopyComplete.txt` must not see it before the files that it vouches for. So each new or
//! changed name is first made in a private [draft](crate::staging), and a new folder is filled there. One transaction then renames
//! them all. A later run reuses what a killed one has left.
//!
//! The draft lies beside the tree, so that whoever walks the tree does not meet it. It holds a *stand-in* for each folder that
//! changes. That is made inside the folder and then moved, so what is made in it inherits what it would have in place.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Result, bail};
use pactfs_client::Files;
use pactfs_types::op::{Answer, Fields, Kind, Op, Removal, Rights};
use pactfs_types::{Error, ErrorKind, FsPath};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::facts::Facts;
use crate::inbound::{Origin, StoredDestination, attribute_change};
use crate::listing::Listing;
use crate::staging::{PRIVATE, StagedTree, open_to_owner, private_folder_name};
use crate::stored::facts;
use crate::tree::{CopyAttributes, Deed, DestinationTree, Lookalike, NameChange, Seen, TreeFolder, join, split};

/// A larger update takes several transactions: new folders first, and then the rest in the order of their times.
const NAMES_PER_TRANSACTION: usize = 200_000;
const NAMES_PER_STEP: usize = 256;

pub struct Update<'a> {
    stored: &'a StoredDestination,
    /// The private folder that holds the draft.
    folder: FsPath,
    draft: OnceCell<StagedTree>,
    /// By the path of the folder that each stands in for.
    stand_ins: Mutex<HashMap<String, Arc<OnceCell<FsPath>>>>,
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
    /// `source` tells this import's draft from those of the user's other imports into the same tree.
    pub async fn new(stored: &'a StoredDestination, source: &str) -> Result<Self> {
        let (files, top) = (&stored.tree.files, stored.tree.top.clone().without_final_slash());
        let name = private_folder_name(&stored.user, &format!("/update/{}{source}", top.name().unwrap_or_default()));
        let mut folder = top.join(&name)?;
        if let Some(parent) = top.parent()
            && !files.exists(&folder).await?
        {
            let rights = Rights { write: true, execute: true, ..Rights::default() };
            match files
                .run(vec![Op::CheckRights {
                    path: format!("{}/", parent.as_str().trim_end_matches('/')).parse()?,
                    rights,
                }])
                .await
            {
                Ok(_) => folder = parent.join(&name)?,
                Err(error) if error.kind == ErrorKind::Denied => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Self { stored, folder, draft: OnceCell::new(), stand_ins: Mutex::default(), delayed: Mutex::default() })
    }

    pub fn has_draft_outside(&self) -> bool {
        self.folder.below(&self.stored.tree.top).is_none()
    }

    /// Whether an earlier run has left a draft.
    pub async fn has_earlier_draft(&self) -> Result<bool> {
        Ok(self.stored.tree.files.exists(&self.folder).await?)
    }

    /// Where its draft is, if it has one.
    pub fn draft_folder(&self) -> Option<&FsPath> {
        self.draft.get().map(|draft| &draft.folder)
    }

    /// Claims the draft once, which stops any earlier run that is still using it.
    async fn draft(&self) -> Result<&StagedTree> {
        let (tree, user) = (&self.stored.tree, &self.stored.user);
        let claim = async || {
            if !self.has_draft_outside() {
                open_to_owner(&tree.files, &tree.top, user).await?;
            }
            StagedTree::claim_in(&tree.files, self.folder.clone(), user).await
        };
        self.draft.get_or_try_init(claim).await
    }

    async fn stand_in_for(&self, folder: &Seen) -> Result<FsPath> {
        let (tree, cell) = (&self.stored.tree, self.stand_ins.lock().entry(folder.path.clone()).or_default().clone());
        let make = || async {
            let name = private_folder_name(&self.stored.user, &format!("/stand-in/{}", folder.path));
            let (from, to) = (tree.path(&folder.path)?.join(&name)?, self.draft().await?.draft.join(&name)?);
            if !tree.files.exists(&to).await? {
                let make = async |files: Files| {
                    let make = Op::Mkdir { path: from.clone(), parents: false, mode: Some(PRIVATE) };
                    files.run(vec![tree.expect(&folder.path, folder.id)?, make]).await?;
                    open_to_owner(&files, &from, &self.stored.user).await?;
                    files.run(vec![Op::Rename { from: from.clone(), to: to.clone(), replace: false }]).await
                };
                tree.files.atomically(make).await?;
            }
            anyhow::Ok(to)
        };
        cell.get_or_try_init(make).await.cloned()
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

    /// Sets attributes in the tree itself. They come from listings of any age, and a later import may have closed the copy since.
    /// So one transaction reads the copy's rights, and widens them only as far as the original is open after that.
    async fn stamp_in_place(&self, stamps: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        let Origin::Local(local) = &self.stored.origin else { bail!("only an import updates a tree") };
        let tree = &self.stored.tree;
        let stamp_all = async |files: Files| {
            let (mut looks, mut step) = (Vec::new(), Vec::new());
            for (Seen { path, id }, _) in &stamps {
                let stat = Op::StatFields { path: tree.path(path)?, follow: false, fields: Fields::Basic };
                looks.extend([tree.expect(path, *id)?, stat]);
            }
            let answers = files.run(looks).await?.into_iter();
            let copies = answers.filter_map(|it| if let Answer::Stat(stat) = it { Some(facts(stat)) } else { None });
            for ((Seen { path, id }, mut stamp), copy) in stamps.iter().cloned().zip(copies) {
                if stamp.permissions_on(&copy).exceeds(copy.permissions()) {
                    let below = path.clone();
                    let now = local.with(move |local| local.look_at(&below)).await.map(|it| self.stored.stamp(&it));
                    let limit = now.as_ref().map_or(copy.permissions(), |now| now.permissions_on(&copy));
                    (stamp.mode, stamp.acls) = stamp.permissions_on(&copy).within(limit);
                }
                let set = Op::SetAttributes { path: tree.path(&path)?, change: attribute_change(stamp) };
                step.extend([tree.expect(&path, id)?, set]);
            }
            files.run(step).await
        };
        self.stored.counted(tree.files.atomically(stamp_all)).await.map(drop)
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

    fn check_may_keep_top_closed(&self, own_name: Option<&str>) -> Result<()> {
        let (top, own) = (self.stored.tree.top.clone().without_final_slash(), own_name.unwrap_or("an ACL"));
        bail!(
            "{top} has {own}, which the local folder lacks, and would get that folder's wider rights. Nothing was changed. \
             To copy into it, give the new folder's whole name, as in {}/NAME. To update it, first give both folders the same mode and ACL",
            top.as_str().trim_end_matches('/')
        )
    }

    fn has_used_top(&self) -> bool {
        self.draft.initialized() && !self.has_draft_outside()
    }

    /// What looks like a draft in the tree may be somebody's own. Ours goes at the end.
    async fn sweep(&self, _: String) -> Result<()> {
        Ok(())
    }

    async fn perform(&self, folder: &Seen, mut tasks: Vec<NameChange>) -> Result<()> {
        if self.is_delayed(&folder.path) {
            return self.stored.perform_in_draft(folder, tasks).await;
        }
        let new = Vec::from_iter(tasks.extract_if(.., |task| matches!(task.deed, Deed::Copy(_) | Deed::Link(..))));
        // An update removes nothing.
        let restamps = Vec::from_iter(tasks.into_iter().filter_map(|task| match task.deed {
            Deed::Restamp(original, id) => {
                Some((Seen { path: join(&folder.path, &task.name), id }, self.stored.stamp(&original)))
            }
            _ => None,
        }));
        if !restamps.is_empty() {
            self.stamp_in_place(restamps).await?;
        }
        if new.is_empty() {
            return Ok(());
        }
        let stand_in = self.stand_in_for(folder).await?;
        for NameChange { name, replaces, deed, .. } in &new {
            self.stored.tree.detour(join(&folder.path, name), stand_in.join(name)?);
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
        let (mut left, mut names_max) = (&delayed[..], NAMES_PER_TRANSACTION);
        while !left.is_empty() {
            let (names, rest) = left.split_at(names_max.min(left.len()));
            let moves = &names.iter().map(|name| self.moving(name, &stamps)).collect::<Result<Vec<_>>>()?;
            let move_all = async |files: Files| {
                for some in moves.chunks(NAMES_PER_STEP) {
                    files.run(some.concat()).await?;
                }
                self.stored.history.check_unbroken().await
            };
            let moved = self.stored.counted(self.stored.tree.files.atomically(move_all)).await;
            match moved {
                // Fewer fit if their names are long.
                Err(error) if names.len() > 1 && error.downcast_ref().is_some_and(Error::is_too_large) => {
                    names_max = names.len() / 2;
                }
                moved => moved.map(|()| left = rest)?,
            }
        }
        // A killed run's draft goes too, even if this run had no use for it.
        if self.draft.initialized() || self.has_earlier_draft().await? {
            self.draft().await?.clone().remove().await?;
        }
        Ok(())
    }

    async fn stamp_folders(&self, folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        match folders.iter().all(|(folder, _)| self.is_delayed(&folder.path)) {
            true => self.stored.stamp_folders(folders).await,
            false => self.stamp_in_place(folders).await,
        }
    }
}
