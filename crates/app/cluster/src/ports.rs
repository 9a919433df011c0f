//! Port reservation: loopback ports that a local cluster can keep for life.
//!
//! A port from the kernel would do until its node stopped; then any outgoing connection might take it. So ports come
//! from outside the ephemeral range. Other local clusters are the remaining rivals, and probing cannot see a stopped
//! one. So each claims its ports in blocks, by a symbolic link to its folder; the claim lapses when that folder goes.

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

const BLOCK_PORTS: u16 = 16;
const FIRST_PORT: u16 = 10_000;
const LOCK_WAIT_MAX: Duration = Duration::from_secs(5);

pub struct Ports {
    cluster_dir: PathBuf,
    claims_dir: PathBuf,
    untried_blocks: Vec<u16>,
    claimed: std::ops::Range<u16>,
}

impl Ports {
    pub fn for_cluster(cluster_dir: &Path) -> Ports {
        let claims_dir = std::env::temp_dir().join(format!(".pactfs-ports-{}", rustix::process::getuid().as_raw()));
        _ = fs::create_dir(&claims_dir);
        let (low, high) = ephemeral_range().unwrap_or((32_768, 60_999));
        let mut blocks: Vec<u16> = (FIRST_PORT..u16::MAX - BLOCK_PORTS).step_by(BLOCK_PORTS.into()).collect();
        blocks.shuffle(&mut rand::rng());
        // Blocks are taken from the end, so ephemeral ones are the last resort.
        blocks.sort_by_key(|&first| first + BLOCK_PORTS <= low || first > high);
        Ports { cluster_dir: cluster_dir.to_owned(), claims_dir, untried_blocks: blocks, claimed: 0..0 }
    }

    /// The address of the first of `count` ports in a row.
    pub fn take(&mut self, count: u16) -> Result<String> {
        while self.claimed.len() < count.into() {
            let first =
                self.untried_blocks.pop().context("no loopback ports are free; remove clusters you are done with")?;
            let block = first..first + BLOCK_PORTS;
            // The claim comes first, or our probe could hold a port just as its owner restarts.
            if self.claim(first) && block.clone().all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()) {
                self.claimed = block;
            }
        }
        self.claimed.start += count;
        Ok(format!("{}:{}", Ipv4Addr::LOCALHOST, self.claimed.start - count))
    }

    /// Anybody can hold this lock or plant something in the folder's place, so we may have to do without.
    fn lock_claims(&self) -> Option<fs::File> {
        // With the dot, only a folder is opened.
        let (folder, began) = (fs::File::open(self.claims_dir.join(".")).ok()?, Instant::now());
        while matches!(folder.try_lock(), Err(fs::TryLockError::WouldBlock)) && began.elapsed() < LOCK_WAIT_MAX {
            std::thread::sleep(Duration::from_millis(1));
        }
        Some(folder)
    }

    fn claim(&self, first_port: u16) -> bool {
        // Or two who found the same claim lapsed would both take it, the second by removing the first one's.
        let _lock = self.lock_claims();
        let claim = self.claims_dir.join(first_port.to_string());
        if claim.is_symlink() && !claim.exists() {
            _ = fs::remove_file(&claim);
        }
        // Claims only make clashes rarer, so a machine where they cannot be made does without.
        !std::os::unix::fs::symlink(&self.cluster_dir, claim)
            .is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists)
    }
}

fn ephemeral_range() -> Option<(u16, u16)> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(str::parse);
    Some((bounds.next()?.ok()?, bounds.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_lapsed_claim_goes_to_only_one_of_those_who_want_it_at_once() {
        let dir = tempfile::tempdir().unwrap();
        let ports = Ports { claims_dir: dir.path().to_owned(), ..Ports::for_cluster(dir.path()) };
        let blocks = FIRST_PORT..FIRST_PORT + 300;
        for block in blocks.clone() {
            std::os::unix::fs::symlink("gone", dir.path().join(block.to_string())).unwrap();
        }
        let together = std::sync::Barrier::new(4);
        let claim_each = || {
            let is_won = |&block: &u16| {
                together.wait();
                ports.claim(block)
            };
            blocks.clone().filter(is_won).count()
        };
        let won = std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(claim_each)).map(|it| it.join().unwrap()));
        assert_eq!(won.iter().sum::<usize>(), blocks.len());
    }

    #[test]
    fn a_stranger_who_holds_the_lock_or_has_planted_a_fifo_stops_nobody() {
        let dir = tempfile::tempdir().unwrap();
        let (held, fifo) = (fs::File::open(dir.path()).unwrap(), dir.path().join("fifo"));
        held.lock_shared().unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&fifo).status().unwrap().success());
        for claims_dir in [dir.path().to_owned(), fifo] {
            assert!(Ports { claims_dir, ..Ports::for_cluster(dir.path()) }.claim(FIRST_PORT));
        }
    }

    #[test]
    fn clusters_that_are_not_running_still_keep_their_ports() {
        let dirs = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let mut taken = HashSet::new();
        for dir in &dirs {
            let mut ports = Ports::for_cluster(dir.path());
            assert!((0..1000).all(|_| taken.insert(ports.take(1).unwrap())));
        }
    }
}
