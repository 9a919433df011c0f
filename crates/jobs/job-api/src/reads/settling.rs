//! Turning a job's last [`Picture`] into questions, with the answers that they must go on having.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_client::{Aspect, Footprint, Look};
use pactfs_types::op::Kind;
use pactfs_types::{FsPath, Position, Result};
use serde::{Deserialize, Serialize};

use super::digests::{Ask, Digest, NOTHING, Thing, answers, find, is_listing, way_to};
use super::picture::{Answer, Holds, Picture, ROOT, Slot};
use super::remains::first_changed;
use super::retracing::{real_name, real_target};
use super::{Heed, Reads, Sighting};

/// What a path takes in memory beside its text.
const PATH_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub enum Ending<'a> {
    Publishing {
        output: Option<&'a FsPath>,
    },
    /// What its tasks have removed is `kept` in a folder. What went by `since` was compared before the job was resumed.
    Failed {
        kept: &'a FsPath,
        since: Position,
    },
}

/// A job's reads when it ended.
#[derive(Default, Serialize, Deserialize)]
pub struct Settled {
    expected: BTreeSet<(Look, Digest)>,
    /// The names that were only written to, with the kind and identity of what they had. Each may lose that, or have another
    /// of its kind, but must not come to lead a fresh run's writes to something else.
    passed: Vec<(FsPath, Option<Kind>, Digest)>,
    /// What somebody else changed between two tasks. No later change can mend that.
    meddled: Option<Look>,
    /// What it was about to publish, with no link on the way.
    output: Option<FsPath>,
    is_partial: bool,
    #[serde(skip)]
    earlier_doubt: Option<Look>,
}

impl Settled {
    /// Allows for what the job's `tasks` have written, and for the output if it is about to publish one. `now` must show
    /// one snapshot, and `pin` is the job's own, with its position.
    pub async fn new(tasks: &[Reads], pin: (&impl Ask, Position), now: &impl Ask, ending: Ending<'_>) -> Result<Self> {
        let partial = || Ok(Self { is_partial: true, ..Self::default() });
        let Some(mut picture) = whole_picture(tasks, pin, now).await? else { return partial() };
        let Some(()) = picture.blame_others_for_doubts().await else { return partial() };
        let mut settled = Self { earlier_doubt: picture.earlier_doubt.take(), ..Self::default() };
        if let Ending::Publishing { output: Some(output) } = ending {
            let output = real_name(now, output).await?;
            learn_way_to(&output, &mut picture, now).await?;
            settled.output = Some(output);
        }
        if let Some(look) = picture.meddled() {
            return Ok(Self { meddled: Some(look.clone()), ..settled });
        }
        if let Ending::Failed { kept, since } = ending {
            settled.meddled = first_changed(&mut picture, kept, since, now).await?;
        }
        let Some(slots) = slots(&mut picture, settled.output.as_ref()).await else { return partial() };
        let Some(()) = picture.pause().await else { return partial() };
        follow_files(&slots, &mut picture, now).await?;
        settled.add_contents(&picture, Holds::Folder(ROOT), &FsPath::root());
        for (path, slot) in slots {
            settled.add_name(&picture, path, slot);
            tokio::task::consume_budget().await;
        }
        settled.add_questions(&picture, now).await?;
        settled.expected.append(&mut picture.snapshots);
        Ok(settled)
    }

    /// For tasks that were never settled at their own pin. What that could have cleared up counts as changed.
    pub fn without_earlier_pin(self) -> Self {
        Self { meddled: self.meddled.or(self.earlier_doubt), earlier_doubt: None, ..self }
    }

    fn add_name(&mut self, picture: &Picture, path: FsPath, slot: Slot) {
        self.add_contents(picture, slot.holds, &path);
        match picture.thing(slot.holds) {
            // Publishing will make it.
            Thing::Nothing if way_to(self.output.as_ref(), &path).is_some() => {}
            thing if picture.matters(slot) => _ = self.expected.insert((Look::At(path, Aspect::Name), thing.digest())),
            thing => self.passed.push((path, thing.kind(), thing.identity())),
        }
    }

    fn add_contents(&mut self, picture: &Picture, holds: Holds, path: &FsPath) {
        self.expected.extend(picture.notes.get(&holds).map(|note| (Look::At(path.clone(), Aspect::Note), *note)));
        let Holds::Folder(folder) = holds else { return };
        for (aspect, digest) in picture.listings(folder, way_to(self.output.as_ref(), path)) {
            // The folders in a tree have their own.
            self.expected.insert((Look::At(path.clone(), aspect.min(Aspect::Notes)), digest));
        }
    }

    /// A displaced question to which the picture has no answer must keep the one that it has now.
    async fn add_questions(&mut self, picture: &Picture, now: &impl Ask) -> Result<()> {
        let (output, mut unknown) = (self.output.as_ref(), Vec::new());
        for question @ (text, aspect) in &picture.questions {
            tokio::task::consume_budget().await;
            let path: FsPath = text.parse()?;
            let is_published = |path: &FsPath| way_to(output, path).is_some();
            if output.is_some_and(|output| path.below(output).is_some())
                || (is_published(&path) && !is_listing(*aspect))
            {
                continue;
            }
            // A fresh run would find the folder that publishing makes here, and may go on into it.
            if let Some(next) = way_to(output, &path).map(|name| path.join(name)).transpose()?
                && is_published(&next)
                && matches!(picture.answer(next.as_str(), Aspect::Name), Answer::Missing(_))
            {
                self.expected.insert((Look::At(next, Aspect::Tree), NOTHING));
            }
            match picture.answer(text, *aspect) {
                Answer::Missing(name) if is_published(&name.parse()?) => {
                    self.expected.insert((Look::At(path, *aspect), NOTHING));
                }
                Answer::Unknown if picture.displaced.contains(question) => {
                    // The job's link may lead to its output, which is left out only by its own path.
                    let real = if output.is_some() && is_listing(*aspect) {
                        real_target(now, &path).await?
                    } else {
                        path.clone()
                    };
                    if output.is_none_or(|output| real.below(output).is_none()) {
                        unknown.push(Look::At(
                            if is_published(&real) && is_listing(*aspect) { real } else { path },
                            *aspect,
                        ));
                    }
                }
                _ => {}
            }
        }
        let digests = answers(now, &Vec::from_iter(&unknown), output).await?;
        self.expected.extend(unknown.into_iter().zip(digests));
        Ok(())
    }

    /// The first thing that `files` shows otherwise, in words that name it.
    pub async fn compare(&self, files: &impl Ask) -> Result<Option<String>> {
        if self.is_partial {
            return Ok(Some(
                "its tasks looked at too many files, or too deep a tree, for a record of them to be kept".to_owned(),
            ));
        }
        let looks = Vec::from_iter(self.expected.iter().map(|(look, _)| look));
        let now = answers(files, &looks, self.output.as_ref()).await?;
        let changed = self.expected.iter().zip(now).find(|((_, then), now)| then != now);
        let (what, verb) = match changed.map(|((look, _), _)| look).or(self.meddled.as_ref()) {
            Some(Look::At(path, aspect)) => {
                (path.to_string(), if is_listing(*aspect) { "listed" } else { "looked at" })
            }
            Some(Look::Snapshot(Some(name))) => (format!("the snapshot {name:.200}"), "read"),
            Some(Look::Snapshot(None)) => ("the list of snapshots".to_owned(), "read"),
            None => match self.first_diverted(files).await? {
                Some(path) => (path.to_string(), "wrote to"),
                None => return Ok(None),
            },
        };
        Ok(Some(format!("{what} has changed, which a finished task {verb} through `data` or its transaction")))
    }

    async fn first_diverted(&self, files: &impl Ask) -> Result<Option<&FsPath>> {
        let (paths, mut first) = (Vec::from_iter(self.passed.iter().map(|(path, ..)| path.clone())), None);
        find(files, &paths, |index, found| {
            let ((path, kind, identity), thing) = (&self.passed[index], Thing::of(found.as_ref()));
            let is_plain =
                found.is_ok_and(|stat| stat.kind == Kind::Dir || (stat.kind == Kind::File && stat.links == 1));
            let is_like = thing.kind().is_none() || (is_plain && kind.is_none_or(|kind| Some(kind) == thing.kind()));
            first = first.or((!is_like && thing.identity() != *identity).then_some(path));
        })
        .await?;
        Ok(first)
    }
}

/// Some questions now lead into a folder that the job has moved there, or through its link, to what no task may have seen.
/// A fresh run would see that, so it counts as seen at the job's pin. So does what the picture [doubts](Picture::note_doubts).
async fn whole_picture(tasks: &[Reads], pin: (&impl Ask, Position), now: &impl Ask) -> Result<Option<Picture>> {
    let mut tasks = Vec::from_iter(tasks);
    let Some(mut picture) = Picture::of(&tasks, pin.1).await else { return Ok(None) };
    let (mut again, mut earlier) = (Footprint::default(), Footprint::default());
    let Some(()) = picture.note_doubts(&mut earlier).await else { return Ok(None) };
    for (path, aspect) in &picture.displaced {
        again.note_look(&path.parse()?, *aspect);
        tokio::task::consume_budget().await;
    }
    if again.deeds.is_empty() && earlier.deeds.is_empty() {
        return Ok(Some(picture));
    }
    let Reads { seen, is_partial, .. } = Reads::of_transaction(now, now, again).await?;
    let looks = Vec::from_iter(seen.iter().filter_map(|sighting| match &**sighting {
        Sighting::Name(path, _, heed) if *heed > Heed::Passed => Some((path, Aspect::Name)),
        Sighting::Listing(path, aspect, _) => Some((path, Aspect::Notes.min(*aspect))),
        _ => None,
    }));
    for &(path, aspect) in &looks {
        // The folders on the way were left unsaid.
        let above = std::iter::successors(path.parent(), FsPath::parent).map(|above| (above, Aspect::Name));
        for (path, aspect) in above.chain([(path.clone(), aspect)]) {
            picture.origin(&path, is_listing(aspect)).inspect(|origin| earlier.note_look(origin, aspect));
            let Some(()) = picture.pause().await else { return Ok(None) };
        }
    }
    drop(picture);
    let mut unseen = Reads { is_partial, ..Reads::default() };
    unseen.add_pinned(pin.0, pin.1, earlier).await?;
    // These questions were put whole, so nothing beyond a missing name is in doubt.
    for sighting in &mut unseen.pinned {
        if let Sighting::Name(.., heed @ Heed::Missed) = Arc::make_mut(sighting) {
            *heed = Heed::Looked;
        }
    }
    tasks.push(&unseen);
    let Some(mut picture) = Picture::of(&tasks, pin.1).await else { return Ok(None) };
    looks.into_iter().for_each(|(path, aspect)| picture.watch(path.as_str(), aspect));
    Ok(Some(picture))
}

/// Listings are to leave out the names that lead to the output, so their shares must be known.
async fn learn_way_to(output: &FsPath, picture: &mut Picture, now: &impl Ask) -> Result<()> {
    let mut way = Vec::from_iter(std::iter::successors(Some(output.clone()), FsPath::parent));
    way.retain(|path| {
        let folder = path.parent().and_then(|parent| picture.folder_at(&parent));
        let is_listed = folder.is_some_and(|folder| picture.listings(folder, None).next().is_some());
        is_listed && matches!(picture.answer(path.as_str(), Aspect::Name), Answer::Unknown)
    });
    find(now, &way, |index, found| _ = picture.see_at(&way[index], Thing::of(found.as_ref()), false)).await
}

/// Every name in the picture but for the `output`, with its path. Gives nothing if they are too many or too deep.
async fn slots(picture: &mut Picture, output: Option<&FsPath>) -> Option<Vec<(FsPath, Slot)>> {
    let (mut slots, mut folders) = (Vec::new(), vec![(ROOT, FsPath::root())]);
    while let Some((folder, above)) = folders.pop() {
        for (name, &slot) in &picture.folders[folder].names {
            let path = above.join(name).ok()?;
            picture.bytes += path.as_str().len() + PATH_OVERHEAD_BYTES;
            if Some(&path) != output {
                if let Holds::Folder(below) = slot.holds {
                    folders.push((below, path.clone()));
                }
                slots.push((path, slot));
            }
            picture.pause().await?;
        }
    }
    Some(slots)
}

/// No record says what became of a file's bytes. The file itself says who has changed them, and since when.
async fn follow_files(slots: &[(FsPath, Slot)], picture: &mut Picture, now: &impl Ask) -> Result<()> {
    let files = slots.iter().filter(|(_, slot)| matches!(slot.holds, Holds::File(_)) && picture.matters(*slot));
    find(now, &Vec::from_iter(files.map(|(path, _)| path.clone())), |_, found| {
        if let Thing::File(inode, version) = Thing::of(found.as_ref()) {
            picture.follow(inode, version);
        }
    })
    .await
}
