//! The times of a transaction's files, which others see only when it commits.
//!
//! Whoever has meanwhile made something of a file's old bytes must find the file newer than that, as `make` does by its mtime.
//! So from the first change to an older file on, all mtimes move to the end, in their order. Earlier new files keep theirs, as if
//! they had been renamed into place: programs record those, as Python does in each `.pyc`. Every ctime moves, for `tar -g`.

use std::sync::atomic::Ordering;

use pactfs_types::op::{AttributeChange, Op, held_path};

use crate::attributes::now_ns;
use crate::stats::{last_stat, stat_op};
use crate::tenants::Tenants;
use crate::tree::Tree;
use crate::written_files::Written;

const STEPS_AT_ONCE: usize = 1024;

impl Tree {
    /// Call this when all writes are in the transaction. A file that has been removed since is passed over.
    pub async fn restamp(&self) -> pactfs_types::Result<()> {
        let (Tenants::One(tenant), Written { made, older, since_ns }) = (&self.tenants, self.written.take()) else {
            return Ok(());
        };
        // A task that has only made files is spared the steps.
        if since_ns.is_none() && !self.writes_behind.load(Ordering::Relaxed) {
            return Ok(());
        }
        let mut files = Vec::from_iter(made.into_iter().chain(older).map(|file| (None, held_path(file))));
        for some in files.chunks_mut(STEPS_AT_ONCE).filter(|_| since_ns.is_some()) {
            let stats = tenant.files.run_steps(some.iter().map(|(_, path)| vec![stat_op(path)]).collect()).await?;
            for ((mtime_ns, _), stat) in some.iter_mut().zip(stats) {
                let stat = stat.ok().and_then(|answers| last_stat(answers).ok());
                *mtime_ns = stat.map(|it| it.mtime_ns).filter(|&ns| Some(ns) >= since_ns && ns <= now_ns());
            }
        }
        let mut times = Vec::from_iter(files.iter().filter_map(|(mtime_ns, _)| *mtime_ns));
        times.sort_unstable();
        let end_ns = now_ns();
        let step = |(mtime_ns, path): &(Option<i64>, pactfs_types::FsPath)| {
            let mtime_ns = mtime_ns.map(|ns| end_ns + times.partition_point(|&other| other < ns) as i64);
            let change =
                AttributeChange { mtime_ns, ctime_ns: mtime_ns.or(Some(end_ns)), ..AttributeChange::default() };
            vec![Op::SetAttributes { path: path.clone(), change }]
        };
        for some in files.chunks(STEPS_AT_ONCE) {
            tenant.files.run_steps(some.iter().map(step).collect()).await?;
        }
        Ok(())
    }
}
