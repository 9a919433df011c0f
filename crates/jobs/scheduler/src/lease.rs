//! Leader election among schedulers, by a lease in the filesystem that also fences the former holder.
//!
//! The lease is the folder `lease/TERM`, and a takeover renames it. Each of a scheduler's transactions reads its own
//! term's folder first. So when a standby renames `lease/7` to `lease/8`, a transaction of term 7 that is under way
//! loses a conflict, and a later one finds its folder gone. A deposed scheduler commits nothing, whatever it believes,
//! and no clock is involved.
//!
//! The rest of this module decides *when* to take over. A standby watches the holder directly, and acts at once when
//! that process dies. If it merely cannot reach the holder, it leaves a *challenge* in the filesystem, which a holder
//! that has workers removes. So two schedulers that cannot see each other do not pass the lease to and fro, and
//! nothing is written while all is well. [`crate::reach`] covers a holder that is cut off from workers or datanodes alone.

use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_host::{Host, Network};
use pactfs_job_api::job::{self, Term};
use pactfs_job_api::protocol::{HOLD_TIME, Request, Scheduling};
use pactfs_net::{CallError, Channel};
use pactfs_types::op::{Detail, Op, Removal};
use pactfs_types::{Error, ErrorKind, NodeName, Result, Role, wire};
use parking_lot::Mutex;

use crate::config::SchedulerConfig;
use crate::reach::Reach;

/// How often the holder looks at its lease.
pub(crate) const CHECK_GAP: Duration = Duration::from_millis(100);
/// To answer a challenge the holder may have to finish one look, make another, and commit. It has as long as the
/// challenger takes for this many commits of its own, so a filesystem that is slow for both accuses neither.
const COMMITS_FOR_SILENT_HOLDER: u32 = 24;
/// A holder that says that it is out of touch is alive, and its client may only be backing off after a stall.
const COMMITS_FOR_LIVING_HOLDER: u32 = 80;
const COMMIT_GAP: Duration = Duration::from_millis(25);
/// A holder may be silent for this many times longer than it has lately been late, up to a limit.
const LATENESS_MARGIN: u32 = 4;
const LATENESS_MAX: Duration = Duration::from_secs(2);

/// A holder that neither the standby nor any worker has reached for this long is of no use.
const UNCALLED_TIME_MAX: Duration = Duration::from_secs(10);
/// For each answer. It is halved in about ten seconds.
const LATENESS_DECAY: f32 = 0.98;

/// How a holder has stopped answering as the active scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Absence {
    Dead,
    Silent,
    OutOfTouch,
    /// It answers us, but workers cannot find it.
    Shunned,
}

pub(crate) struct Standby<'a> {
    pub host: &'a Host,
    pub network: &'a Arc<dyn Network>,
    pub client: &'a Client,
    pub config: &'a SchedulerConfig,
    pub reach: &'a Reach,
    /// The most by which the holder has lately been late, and yet answered.
    pub lateness: Mutex<Duration>,
}

impl Standby<'_> {
    /// Stands by until the lease is ours.
    pub async fn acquire(&self) -> Term {
        loop {
            match self.try_to_acquire().await {
                Ok(term) => return term,
                Err(error) => tracing::debug!(%error, "still standing by"),
            }
            self.host.sleep(CHECK_GAP).await;
        }
    }

    async fn try_to_acquire(&self) -> Result<Term> {
        let Some((term, holder)) = self.holder().await? else { return self.found().await };
        let (next, mut takeover) = (Term(term.0 + 1), Vec::new());
        let absence = if holder == self.config.name { Absence::Dead } else { self.watch(holder).await };
        if absence == Absence::OutOfTouch && self.reach.may_be_cut_off() {
            return Err(Error::unavailable("this standby would do no better"));
        }
        if absence != Absence::Dead {
            self.challenge(term, holder, absence).await?;
            takeover.push(Op::Remove { path: job::challenge(term), what: Removal::EmptyFolder });
        }
        takeover.push(Op::Rename { from: job::lease(term), to: job::lease(next), replace: false });
        takeover.push(Op::WriteNote { path: job::lease(next), note: wire::encode(&self.config.name) });
        self.client.run(takeover).await.map(|_| next)
    }

    /// Returns once the holder has had time to answer, or fails as soon as it is seen to be at work.
    async fn challenge(&self, term: Term, holder: NodeName, absence: Absence) -> Result<()> {
        let challenge = job::challenge(term);
        self.client.mkdir(&challenge).await.or_else(|error| ignore(ErrorKind::Exists, error))?;
        tracing::info!(%holder, ?absence, "challenging a scheduler that does not answer");
        let answers = async {
            let Some(channel) = self.channel_to(holder).filter(|_| absence != Absence::Shunned) else {
                return std::future::pending().await;
            };
            while !matches!(channel.call(&Request::Watch, self.patience()).await, Ok(Ok(_))) {
                self.host.sleep(CHECK_GAP).await;
            }
        };
        let outwait = async {
            let commits =
                if absence == Absence::Silent { COMMITS_FOR_SILENT_HOLDER } else { COMMITS_FOR_LIVING_HOLDER };
            for _ in 0..commits {
                self.host.sleep(COMMIT_GAP).await;
                // The look fails once the holder has removed the challenge. Nobody reads the note.
                let look = Op::Stat { path: challenge.clone(), follow: false };
                let note = Op::WriteNote { path: job::leases(), note: wire::encode(&self.host.random()) };
                self.client.run(vec![look, note]).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = answers => Err(Error::unavailable(format!("{holder} is at work after all"))),
            outwaited = outwait => outwaited,
        }
    }

    fn patience(&self) -> Duration {
        self.config.timeouts.scheduler_silence + *self.lateness.lock() * LATENESS_MARGIN
    }

    /// The holder has answered after this long.
    fn note_lateness(&self, waited: Duration) {
        let mut lateness = self.lateness.lock();
        *lateness = lateness.mul_f32(LATENESS_DECAY).max(waited.saturating_sub(HOLD_TIME)).min(LATENESS_MAX);
    }

    fn channel_to(&self, scheduler: NodeName) -> Option<Channel<Scheduling>> {
        let address = self.config.roster.schedulers.iter().find(|at| at.name == scheduler)?;
        Some(Channel::new(self.host, self.network, &address.addr, Role::Scheduler))
    }

    async fn holder(&self) -> Result<Option<(Term, NodeName)>> {
        let leases = match self.client.list(&job::leases(), Detail::StatsAndNotes).await {
            Err(error) => return ignore(ErrorKind::NotFound, error).map(|()| None),
            Ok(leases) => leases,
        };
        let lease =
            leases.first().and_then(|l| Some((Term(l.name.parse().ok()?), wire::decode(l.note.as_ref()?).ok()?)));
        lease.map(Some).ok_or_else(|| Error::corrupt(format!("{} holds no lease", job::leases())))
    }

    /// Makes the job system's folders in a new filesystem.
    async fn found(&self) -> Result<Term> {
        self.client.run(job::founding(Term(1), self.config.name)).await.map(|_| Term(1))
    }

    /// Returns when the holder stops answering as the active scheduler.
    async fn watch(&self, holder: NodeName) -> Absence {
        let Some(channel) = self.channel_to(holder) else { return Absence::Silent };
        loop {
            let asked = self.host.now();
            match channel.call(&Request::Watch, self.patience()).await {
                Ok(Ok(_)) if self.reach.have_workers_long_called() => return Absence::Shunned,
                Ok(Ok(_)) => self.note_lateness(self.host.now() - asked),
                Ok(Err(_)) => return Absence::OutOfTouch,
                Err(CallError::Closed) => return Absence::Dead,
                Err(_) => return Absence::Silent,
            }
        }
    }
}

/// Whether the lease is still this term's. It also answers a challenge, if a worker has called lately.
pub(crate) async fn check(client: &Client, term: Term, since_workers_call: Duration) -> Result<bool> {
    match client.list_page(&job::lease(term), None, Detail::Names).await {
        Ok(challenges) if challenges.entries.is_empty() || since_workers_call > UNCALLED_TIME_MAX => Ok(true),
        Ok(_) => client.remove(&job::challenge(term)).await.map(|()| true),
        Err(error) => ignore(ErrorKind::NotFound, error).map(|()| false),
    }
}

fn ignore(kind: ErrorKind, error: Error) -> Result<()> {
    if error.kind == kind { Ok(()) } else { Err(error) }
}
