//! Comparing the trees that a failed job has removed with what its tasks had seen of them.
//!
//! Once the job is resumed, its tasks see all that others have done. So its pin cannot vouch for a removed tree, as it does
//! within one run. But the very tree is kept, as it was when it was removed, and is found there by its identity.

use std::collections::{BTreeMap, VecDeque};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Entry, Kind};
use pactfs_types::{FsPath, InodeId, Position, Result};

use super::digests::{Ask, NOTHING, Thing, find, list};
use super::picture::{Folder, Holds, Picture, Slot, share};

/// What a folder takes in memory beside its path.
const FOLDER_OVERHEAD_BYTES: usize = 64;

/// Something that others changed between a task's look and the removal. It stops early if the `picture` grows too large.
pub(super) async fn first_changed(
    picture: &mut Picture,
    kept: &FsPath,
    since: Position,
    now: &impl Ask,
) -> Result<Option<Look>> {
    let tops = picture.folders.iter().enumerate().filter(|(_, folder)| needs_comparing(picture, folder, since));
    let tops = Vec::from_iter(tops.filter_map(|(index, it)| Some((index, it.removed_as?.0, it.seen_as.clone()?))));
    let places = locate(tops.iter().map(|(_, inode, _)| *inode), picture, kept, now).await?;
    let mut folders = Vec::from_iter(tops.into_iter().map(|(top, inode, was)| (top, places[&inode].clone(), was)));
    while let Some((folder, place, was)) = folders.pop() {
        if picture.pause().await.is_none() {
            break;
        }
        let Folder { names, rest, .. } = &picture.folders[folder];
        let (slots, rests) = (Vec::from_iter(names.clone()), rest.clone());
        // An empty folder is not kept.
        let mut things = vec![Thing::Nothing; slots.len()];
        let mut paths = Vec::new();
        if let Some(place) = &place {
            picture.bytes += slots.iter().map(|(name, _)| place.as_str().len() + name.len()).sum::<usize>();
            let Some(()) = picture.pause().await else { break };
            let Ok(joined) = Result::from_iter(slots.iter().map(|(name, _)| place.join(name))) else {
                return Ok(Some(Look::At(was, Aspect::Name)));
            };
            paths = joined;
            find(now, &paths, |index, found| things[index] = Thing::of(found.as_ref())).await?;
        }
        for (index, ((name, slot), &thing)) in slots.iter().zip(&things).enumerate() {
            let path = was.join(name).unwrap_or_else(|_| was.clone());
            let is_same = picture.thing(slot.holds).identity() == thing.identity();
            let has_changed = match thing {
                Thing::File(inode, version) if is_same => picture.matters(*slot) && !picture.follow(inode, version),
                _ => !is_same && !slot.is_seen_by_remover && (picture.matters(*slot) || !rests.is_empty()),
            };
            if has_changed {
                return Ok(Some(Look::At(path, Aspect::Name)));
            }
            if let Holds::Folder(below) = slot.holds
                && !slot.is_seen_by_remover
            {
                picture.bytes += path.as_str().len() + FOLDER_OVERHEAD_BYTES;
                folders.push((below, paths.get(index).cloned(), path));
            }
        }
        for (aspect, mut expected) in rests {
            slots.iter().zip(&things).for_each(|((name, _), thing)| expected += thing.shares(name)[share(aspect)]);
            let sum = if let Some(place) = &place { list(now, place, aspect, None, |_| ()).await? } else { NOTHING };
            if sum != expected {
                return Ok(Some(Look::At(was, aspect)));
            }
        }
    }
    Ok(None)
}

fn needs_comparing(picture: &Picture, folder: &Folder, since: Position) -> bool {
    let is_open = |slot: &Slot| match slot.holds {
        Holds::File(_) => picture.matters(*slot),
        Holds::Folder(_) => !slot.is_seen_by_remover,
        Holds::Other(_) => !slot.is_seen_by_remover && picture.matters(*slot),
    };
    folder.removed_as.is_some_and(|(_, at)| at > since)
        && (!folder.rest.is_empty() || folder.names.values().any(is_open))
}

/// Where each of some folders is `kept`, if it is. The shallowest are looked at first, since most are the tops of trees.
async fn locate(
    wanted: impl Iterator<Item = InodeId>,
    picture: &mut Picture,
    kept: &FsPath,
    now: &impl Ask,
) -> Result<BTreeMap<InodeId, Option<FsPath>>> {
    let mut places = BTreeMap::from_iter(wanted.map(|inode| (inode, None)));
    let (mut folders, mut missing) = (VecDeque::from([kept.clone()]), places.len());
    while let Some(folder) = folders.pop_front().filter(|_| missing > 0) {
        let Some(()) = picture.pause().await else { break };
        let note = |entry: &Entry| {
            let Some(path) = folder.join(&entry.name).ok().filter(|_| entry.kind == Kind::Dir) else { return };
            if let Some(place @ None) = places.get_mut(&entry.inode) {
                (*place, missing) = (Some(path.clone()), missing - 1);
            }
            picture.bytes += path.as_str().len() + FOLDER_OVERHEAD_BYTES;
            folders.extend(picture.has_room().then_some(path));
        };
        list(now, &folder, Aspect::Names, None, note).await?;
    }
    Ok(places)
}
