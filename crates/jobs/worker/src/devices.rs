//! Numbering a worker's counted resources, such as its GPUs.
//!
//! Each number is an empty file, and a task has that number for as long as it has the file's lock. All executors of a
//! worker share the files. So no two tasks have one number, whatever a scheduler believes, and across a restart too.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Host;
use pactfs_job_api::Counted;

/// The processes of a task that has just been stopped may not have gone yet.
const WAIT_MAX: Duration = Duration::from_millis(400);
const LOOK_GAP: Duration = Duration::from_millis(10);

pub(crate) struct Devices {
    pub offered: Counted,
    pub folder: PathBuf,
}

/// Keep it until the task's processes have gone.
#[derive(Default)]
pub(crate) struct HeldDevices {
    variables: Vec<(String, String)>,
    locks: Vec<File>,
}

impl Devices {
    /// Gives nothing if too few come free in a moment.
    pub async fn take(self: &Arc<Self>, host: &Host, wanted: &Counted) -> io::Result<Option<HeldDevices>> {
        if wanted.is_empty() {
            return Ok(Some(self.lacking_all_but(wanted)));
        }
        let deadline = host.now() + WAIT_MAX;
        loop {
            let (devices, wanted) = (self.clone(), wanted.clone());
            match host.blocking(move || devices.try_take(&wanted)).await? {
                None if host.now() < deadline => host.sleep(LOOK_GAP).await,
                held => return Ok(held),
            }
        }
    }

    /// It blocks.
    fn try_take(&self, wanted: &Counted) -> io::Result<Option<HeldDevices>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let mut held = self.lacking_all_but(wanted);
        for (kind, count) in wanted.iter() {
            let (mut candidates, mut numbers) = (0..self.offered.of(kind), Vec::new());
            while numbers.len() < count as usize {
                let Some(number) = candidates.next() else { return Ok(None) };
                let lock = File::create(self.folder.join(format!("{kind}-{number}")))?;
                match lock.try_lock() {
                    Ok(()) => numbers.push(number.to_string()),
                    Err(TryLockError::WouldBlock) => continue,
                    Err(TryLockError::Error(error)) => return Err(error),
                }
                held.locks.push(lock);
            }
            held.name(kind, &numbers.join(","));
        }
        Ok(Some(held))
    }

    /// The other kinds get empty variables. An inherited one would name another task's numbers, and without any, CUDA uses them all.
    fn lacking_all_but(&self, wanted: &Counted) -> HeldDevices {
        let mut held = HeldDevices::default();
        self.offered.iter().filter(|(kind, _)| wanted.of(kind) == 0).for_each(|(kind, _)| held.name(kind, ""));
        held
    }
}

impl HeldDevices {
    fn name(&mut self, kind: &str, numbers: &str) {
        self.variables.push((format!("PACTFS_{}", kind.to_uppercase()), numbers.to_owned()));
        self.variables.extend((kind == "gpu").then(|| ("CUDA_VISIBLE_DEVICES".to_owned(), numbers.to_owned())));
    }

    /// Such as `PACTFS_GPU` and `0,2`.
    pub fn variables(&self) -> &[(String, String)] {
        &self.variables
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_executors_never_give_out_one_number() {
        let gpus = |count| {
            let mut counted = Counted::default();
            counted.set("gpu", count).unwrap();
            counted
        };
        let data = tempfile::tempdir().unwrap();
        let [old, new] = [(); 2].map(|()| Devices { offered: gpus(3), folder: data.path().join("devices") });
        let [first, second] = [(); 2].map(|()| old.try_take(&gpus(1)).unwrap().unwrap());
        assert_eq!(second.variables()[0], ("PACTFS_GPU".to_owned(), "1".to_owned()));
        assert!(new.try_take(&gpus(2)).unwrap().is_none());
        drop(first);
        // A process that another test is starting may have the descriptors for a moment.
        let both = std::iter::repeat_with(|| new.try_take(&gpus(2)).unwrap()).flatten().next().unwrap();
        assert_eq!(both.variables()[0].1, "0,2");
    }
}
