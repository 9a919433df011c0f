//! CPU affinity: each run of a script gets as many of the machine's CPUs as it has cores.
//!
//! The scheduler keeps a worker's scripts within its slots, so they share a CPU only if it has more slots than CPUs. Another
//! worker on the machine, or an executor from before a restart, shows which it uses by binding an abstract socket for each.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity};

/// The CPUs that this worker may use, each with the number of its runs there.
pub(super) struct Cpus(Mutex<Vec<(usize, u32)>>);

/// Dropping it gives them back.
pub(super) struct HeldCpus {
    pub numbers: Vec<usize>,
    all: Arc<Cpus>,
    _signs: Vec<UnixDatagram>,
}

impl Cpus {
    /// It finds none on a machine of more CPUs than a set can hold. Scripts then have no affinity.
    pub fn of_this_process() -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Self(Mutex::new((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).map(|cpu| (cpu, 0)).collect()))
    }

    /// It searches from a `random` place, so that workers which cannot see each other's sockets seldom choose alike.
    pub fn take(self: &Arc<Self>, count: u32, random: u64) -> HeldCpus {
        let mut all = self.0.lock();
        let mut order = Vec::from_iter(0..all.len());
        order.rotate_left(random.checked_rem(all.len() as u64).unwrap_or(0) as usize);
        order.sort_by_key(|&at| all[at].1);
        let unused = order.iter().copied().take_while(|&at| all[at].1 == 0);
        let (mut taken, signs): (Vec<_>, _) =
            unused.filter_map(|at| Some((at, claim(all[at].0)?))).take(count as usize).unzip();
        order.retain(|at| !taken.contains(at));
        taken.extend(order.into_iter().take(count as usize - taken.len()));
        taken.iter().for_each(|&at| all[at].1 += 1);
        HeldCpus { numbers: taken.into_iter().map(|at| all[at].0).collect(), all: self.clone(), _signs: signs }
    }
}

impl Drop for HeldCpus {
    fn drop(&mut self) {
        self.all.0.lock().iter_mut().filter(|(cpu, _)| self.numbers.contains(cpu)).for_each(|(_, runs)| *runs -= 1);
    }
}

fn claim(cpu: usize) -> Option<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("pactfs-cpu/{cpu}")).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn runs_share_a_cpu_only_when_none_is_free() {
        let cpus = Arc::new(Cpus(Mutex::new((5000..5004).map(|cpu| (cpu, 0)).collect())));
        let (first, second) = (cpus.take(3, 7), cpus.take(1, 7));
        assert_eq!(BTreeSet::from_iter(first.numbers.iter().chain(&second.numbers)).len(), 4);
        let freed = second.numbers.clone();
        drop(second);
        assert_eq!(cpus.take(1, 1).numbers, freed);
        assert_eq!(cpus.take(9, 2).numbers.len(), 4);
    }
}
