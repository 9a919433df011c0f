//! Writes that will never commit. A loss is remembered until it has been told.
//!
//! Its writer is told by a `write`, an `fsync` or an unlock. But many programs never check `close`. So whoever next renames or
//! links the file, or renames a folder above it, is told instead. Only emptying or removing the file undoes the damage.
//!
//! Some libraries take a refused rename as their cue to copy. So the process that was refused cannot read the file either, for as
//! long as that is the version which the lost writes were to follow. Another client's version may have mended the file or not. So that
//! is refused once, unless the file has been rewritten since the rename. Any write to an empty file rewrites it.

use std::sync::Arc;

use pactfs_types::InodeId;
use pactfs_types::op::{Kind, Stat};
use pactfs_types::open_files::FileVersion;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::processes::process_of;

#[derive(Default)]
pub struct Losses {
    files: Mutex<FxHashMap<InodeId, Vec<Loss>>>,
    refusals: Mutex<FxHashMap<InodeId, Refusal>>,
}

/// The last refusal of a new name for a file.
struct Refusal {
    process: Option<u32>,
    fault: FuseError,
    /// The one that lacks the writes.
    version: FileVersion,
    /// The file as it was then, if we know.
    newest: Option<Stat>,
    has_barred_another_version: bool,
}

struct Loss {
    node: Arc<Node>,
    fault: FuseError,
    /// Whether the node has moved on to another version, so that no writer can hear of this any more.
    is_outlived: bool,
}

impl Loss {
    fn is_untold(&self) -> bool {
        self.is_outlived || !self.node.state.lock().is_told
    }
}

impl Losses {
    pub fn add(&self, node: Arc<Node>, fault: FuseError) {
        let mut files = self.files.lock();
        let losses = files.entry(node.inode).or_default();
        losses.retain(Loss::is_untold);
        losses.push(Loss { node, fault, is_outlived: false });
    }

    /// For a file that has been emptied or removed.
    pub fn forget(&self, file: InodeId) {
        self.files.lock().remove(&file);
        self.refusals.lock().remove(&file);
    }

    /// For a node that is about to move on.
    pub fn outlive(&self, node: &Node) {
        for loss in self.files.lock().get_mut(&node.inode).into_iter().flatten() {
            loss.is_outlived |= std::ptr::eq(&*loss.node, node) && loss.is_untold();
        }
        self.files.lock().entry(node.inode).and_modify(|losses| losses.retain(Loss::is_untold));
    }

    /// For a file or folder that is to get a new name. Gives the losses that bar that, which now count as told.
    pub fn tell_of(&self, node: &Node) -> Vec<(Arc<Node>, FuseError)> {
        let mut files = self.files.lock();
        let mut losses = files.remove(&node.inode).unwrap_or_default();
        if let Some(Ok(folder)) = (node.kind == Kind::Dir && !files.is_empty()).then(|| node.path()) {
            let folder = format!("{folder}/");
            let is_below = |loss: &Loss| loss.node.path().is_ok_and(|path| path.as_str().starts_with(&folder));
            losses.extend(files.extract_if(|_, losses| losses.iter().any(is_below)).flat_map(|(_, losses)| losses));
        }
        losses.retain(Loss::is_untold);
        self.refusals.lock().remove(&node.inode);
        losses.into_iter().map(|loss| (loss.node, for_a_path(loss.fault))).collect()
    }

    pub fn note_refusal(&self, lost: &Node, newest: Option<Stat>, thread: u32, fault: FuseError) {
        let (process, fault, version) = (process_of(thread), for_a_path(fault), lost.state.lock().version);
        let refusal = Refusal { process, fault, version, newest, has_barred_another_version: false };
        self.refusals.lock().insert(lost.inode, refusal);
    }

    pub fn check_may_read(&self, node: &Node, process: Option<u32>) -> Result<()> {
        let (version, stat) = {
            let state = node.state.lock();
            (state.version, state.stat.clone())
        };
        let mut refusals = self.refusals.lock();
        let Some(refusal) = refusals.get_mut(&node.inode).filter(|it| it.process == process) else { return Ok(()) };
        let is_barred = refusal.version == version
            || (refusal
                .newest
                .as_ref()
                .is_none_or(|it| stat.changed <= it.changed || (it.size > 0 && stat.continues(it)))
                && !std::mem::replace(&mut refusal.has_barred_another_version, true));
        if is_barred { Err(refusal.fault) } else { Ok(()) }
    }

    /// For one who asks whether what others have written is saved, as `sync FILE` does. They are still to be told.
    pub fn check_none_untold(&self, node: &Node) -> Result<()> {
        let version = node.state.lock().version;
        let is_lacking = |it: &&Loss| it.is_untold() && it.node.state.lock().version == version;
        self.files.lock().get(&node.inode).into_iter().flatten().find(is_lacking).map_or(Ok(()), |it| Err(it.fault))
    }

    /// One that no call has reported, not even a `close`.
    pub fn unreported(&self) -> Option<(Arc<Node>, FuseError)> {
        let files = self.files.lock();
        let loss = files.values().flatten().find(|it| it.is_untold() && !it.node.state.lock().has_failed_a_close)?;
        Some((loss.node.clone(), loss.fault))
    }
}

/// The kernel would take `ESTALE` as its cue to try again.
fn for_a_path(fault: FuseError) -> FuseError {
    if fault == FuseError::STALE { FuseError::IO } else { fault }
}
