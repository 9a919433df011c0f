//! Where tasks can see each other's processes, only one account's run at a time.
//!
//! Every program's arguments show in `/proc`, and not just the command that we start, so nothing less keeps them secret.
//! The rule holds among all such workers of a machine. They share a file in the table of accounts, and each running
//! attempt has a shared lock on it. The file says whose they are, and who is next. No promise rests on its times.

use std::fs::File;
use std::io;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pactfs_types::wire;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::accounts::{TABLE, with_table_locked};

/// An account that has just got the machine may fill it for this long, though another is waiting.
const FILLING_MS: u64 = 1000;

/// One that has not asked for this long is no longer next.
const WAITING_MS: u64 = 3000;

#[derive(Default, Serialize, Deserialize)]
struct Rota {
    account: u32,
    since_ms: u64,
    /// With when it last asked.
    next: Option<(u32, u64)>,
}

/// While this lasts, no other account's task starts.
pub(super) struct MachineLock {
    _lock: File,
}

/// If the machine cannot be had now, the account is put next in line, unless another is. It blocks.
pub(super) fn try_take(account: u32) -> io::Result<Option<MachineLock>> {
    with_table_locked(|| {
        let path = Path::new(TABLE).join("rota");
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut content = Vec::new();
        file.read_to_end(&mut content)?;
        let mut rota: Rota = wire::decode(&content).unwrap_or_default();
        let may_run = rota.admit(account, file.try_lock().is_ok(), now_ms());
        // Nobody else may be kept out by our exclusive lock, which a supervisor that is just being started would prolong.
        file.unlock()?;
        let content = wire::encode(&rota);
        file.write_all_at(&content, 0)?;
        file.set_len(content.len() as u64)?;
        may_run.then(|| file.lock_shared().map(|()| MachineLock { _lock: file })).transpose()
    })
}

impl Rota {
    fn admit(&mut self, account: u32, is_idle: bool, now_ms: u64) -> bool {
        self.next.take_if(|(_, asked_ms)| now_ms.abs_diff(*asked_ms) > WAITING_MS);
        let is_first = self.next.is_none_or(|(next, _)| next == account);
        if is_idle && is_first {
            *self = Self { account, since_ms: now_ms, next: None };
        }
        if self.account == account && (is_first || now_ms.abs_diff(self.since_ms) < FILLING_MS) {
            return true;
        }
        if is_first {
            self.next = Some((account, now_ms));
        }
        false
    }
}

/// By a clock that all processes share.
fn now_ms() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_with_a_stream_of_tasks_cannot_keep_the_machine() {
        let mut rota = Rota::default();
        assert!(rota.admit(1, true, 10_000) && !rota.admit(2, false, 10_100) && rota.admit(1, false, 10_200));
        assert!(!rota.admit(1, false, 12_000) && !rota.admit(1, true, 12_100) && rota.admit(2, true, 12_200));
        assert!(!rota.admit(1, false, 12_300) && rota.admit(2, false, 20_000), "the first has stopped asking");
    }
}
