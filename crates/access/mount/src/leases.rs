//! One mount at a time writes a file in place.
//!
//! The lease spares [writers](crate::live) the refusal of their commits, and nothing else rests on it. It is kept for as long as
//! the file is open for writing in place, unless another client wants it. Mounts then take turns: one ends when its programs
//! pause, or after a second. A program that is writing under a lock keeps it for longer, since it could not go on afterwards.
//! A mount that only appends gives way at once, since the other appenders of a log would each wait for its turn.
//!
//! A transaction takes no lease, so that tasks can overwrite parts of one file side by side. It has its commands refused
//! instead, by a [`Guard`].

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::Errno;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_types::ErrorKind;
use pactfs_types::coordinator::{FileLease, Standing};
use pactfs_types::op::{Op, held_path};
use pactfs_types::open_files::Guard;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::time::{sleep, timeout};

use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::recall_polls::{RecallPolls, TENDING_GAP};
use crate::state::State;
use crate::tenants::Grip;
use crate::tenure::{Hold, Tenure};
use crate::tree::{Tree, describe};

/// How long a mount that goes on writing keeps a lease that another wants.
const TURN_TIME_MAX: Duration = Duration::from_secs(1);
/// How long after its last write a mount keeps it, if the file is locked here.
const LOCKED_IDLE_TIME: Duration = Duration::from_secs(10);
/// An open that waits for a lease asks this often whether the file has been locked.
const OPENER_LOOK_GAP: Duration = Duration::from_secs(1);
/// Between requests, so that one returns many.
const RETURNING_GAP: Duration = Duration::from_millis(4);

/// While it lasts the file's lease stays with us.
pub struct Leased(#[expect(dead_code, reason = "it is only counted")] watch::Receiver<()>);

/// Taking.
impl Tree {
    /// Gives `None` if the lease is denied, or another client has it and the file is locked, unless this `outwaits_locks`.
    /// It fails only if one holder has kept the lease for a whole timeout.
    pub async fn take_lease(&self, client: &Client, file: &OpenFile, outwaits_locks: bool) -> Result<Option<Leased>> {
        let (node, grip, began) = (&file.node, &file.grip, Instant::now());
        let (shared, busy) = (&node.shared, FuseError(Errno::EBUSY));
        let time_left = || self.timeout.saturating_sub(shared.queueing.lock().stalled_since(began).elapsed());
        let mut wait_max = if outwaits_locks { self.timeout / 2 } else { Duration::ZERO };
        loop {
            let leasing = match timeout(time_left(), shared.leasing.lock()).await {
                Ok(leasing) => leasing,
                Err(_) if time_left().is_zero() => return Err(busy),
                Err(_) => continue,
            };
            // One that has been secured meanwhile cannot give way until our caller has let go of the kernel's lock.
            let is_secured = node.state.lock().is_secured;
            let held = shared.tenure.lock().as_ref().map(|it| (it.is_leaving, Leased(shared.securing.subscribe())));
            match held {
                Some((is_leaving, leased)) if !is_leaving || is_secured => return Ok(Some(leased)),
                Some(leaving) => {
                    drop((leaving, leasing));
                    sleep(RETURNING_GAP).await;
                    continue;
                }
                None => {}
            }
            let place = shared.queueing.lock().place.take();
            let answer = client.take_lease(&grip.path, node.inode, place, time_left().min(wait_max)).await;
            if let Ok(Err(occupant)) = &answer {
                shared.queueing.lock().note(occupant, !occupant.is_locked || outwaits_locks);
            }
            match answer {
                Ok(Ok(lease)) => return Ok(Some(self.begin_tenure(node, grip, Hold::Lease(lease)))),
                Ok(Err(occupant)) if occupant.is_locked && !outwaits_locks => return Ok(None),
                Ok(Err(_)) if !time_left().is_zero() => wait_max = wait_max.max(OPENER_LOOK_GAP).min(self.timeout / 2),
                Ok(Err(occupant)) => {
                    tracing::warn!("{} is being written in place by {}", describe(node), occupant.name);
                    return Err(busy);
                }
                // Its mode has changed since it was opened, which must not stop its descriptors.
                Err(error) if error.kind == ErrorKind::Denied && !error.is_revocation() => return Ok(None),
                Err(error) => return Err(FuseError::of_known_file(error)),
            }
        }
    }

    pub async fn set_guard(&self, file: &OpenFile, guard: Guard) -> Result<Leased> {
        let shared = &file.node.shared;
        let _leasing = timeout(self.timeout, shared.leasing.lock()).await.map_err(|_| FuseError(Errno::EBUSY))?;
        let held = shared.tenure.lock().as_ref().map(|tenure| tenure.hold);
        if held != Some(Hold::Guard(Guard::InPlace)) && held != Some(Hold::Guard(guard)) {
            file.grip.tenant.files.run(vec![Op::Guard { path: file.grip.path.clone(), guard: Some(guard) }]).await?;
            self.begin_tenure(&file.node, &file.grip, Hold::Guard(guard));
        }
        Ok(Leased(shared.securing.subscribe()))
    }

    /// It came with the step that made the file.
    pub fn note_new_files_lease(&self, file: &OpenFile) {
        let (node, guard) = (&file.node, file.guard());
        let hold = match &file.grip.tenant.client {
            Some(client) => file.writes_in_place().then(|| Hold::Lease(client.lease_of_new_file(node.inode))),
            None => guard.map(Hold::Guard),
        };
        let Some(hold) = hold else { return };
        let _leased = self.begin_tenure(&file.node, &file.grip, hold);
        let state = &mut *node.state.lock();
        state.is_secured = hold != Hold::Guard(Guard::Appending);
        state.note_used();
    }

    fn begin_tenure(&self, node: &Arc<Node>, grip: &Grip, hold: Hold) -> Leased {
        let leased = Leased(node.shared.securing.subscribe());
        let tenure = Tenure {
            tenant: grip.tenant.clone(),
            hold,
            taken: Instant::now(),
            is_in_question: false,
            recalled_at: None,
            is_leaving: false,
            is_vacating: false,
        };
        if node.shared.tenure.lock().replace(tenure).is_none() {
            self.nodes.lock().keep(node.number);
            self.leased.lock().insert(node.inode, node.clone());
        }
        leased
    }
}

/// What one request does for one tenant's leases.
#[derive(Default)]
struct Round {
    kept: Vec<(Arc<Node>, FileLease)>,
    returned: Vec<(Arc<Node>, FileLease, OwnedMutexGuard<()>)>,
}

/// Giving up.
impl Tree {
    /// Returns false if some node needs the lease or guard, or is about to.
    fn unsecure_all(&self, node: &Node) -> bool {
        let versions = self.versions_of(node);
        node.shared.securing.is_closed()
            && !versions.iter().any(|version| version.state.lock().needs_lease())
            && versions.iter().all(|version| version.state.lock().unsecure())
    }

    fn end_tenure(&self, node: &Node) {
        self.versions_of(node).iter().for_each(|version| version.state.lock().is_secured = false);
        let kept = self.leased.lock().remove(&node.inode);
        node.shared.tenure.lock().take();
        kept.inspect(|kept| self.give_back(kept));
    }

    /// Runs for as long as an everyday mount does.
    pub async fn tend_leases(this: Weak<Self>) -> Option<()> {
        let (news, mut polls) = (this.upgrade()?.lease_news.clone(), RecallPolls::default());
        loop {
            _ = timeout(TENDING_GAP, news.notified()).await;
            polls.start_for_leases_of(&this.upgrade()?);
            if this.upgrade()?.tend_once(false).await {
                sleep(RETURNING_GAP).await;
            }
        }
    }

    /// Returns whether it has asked anything.
    pub async fn tend_once(self: &Arc<Self>, is_last: bool) -> bool {
        let mut rounds = FxHashMap::<usize, (Client, Round)>::default();
        let leased = Vec::from_iter(self.leased.lock().values().cloned());
        for node in leased {
            let leasing = node.shared.leasing.clone().try_lock_owned().ok();
            let held = node
                .shared
                .tenure
                .lock()
                .as_ref()
                .map(|it| (it.tenant.clone(), it.hold, it.recalled_at.is_some() || it.is_in_question));
            let Some((tenant, Hold::Lease(lease), is_wanted)) = held else { continue };
            let Some(client) = &tenant.client else { continue };
            // Only the kernel's lock shows that no append is under way, so such a node must give way in the usual manner.
            let shows_appends =
                |it: &Arc<Node>| Some(it.state.lock()).is_some_and(|it| it.is_secured && it.shows_appends());
            let is_needless = || !self.versions_of(&node).iter().any(shows_appends) && self.unsecure_all(&node);
            let returning = leasing.filter(|_| is_last || is_needless());
            if returning.is_none() {
                self.give_way_if_due(&node);
            }
            if returning.is_some() || is_wanted {
                let (_, round) = rounds.entry(tenant.number).or_insert_with(|| (client.clone(), Round::default()));
                match returning {
                    Some(leasing) => round.returned.push((node, lease, leasing)),
                    None => round.kept.push((node, lease)),
                }
            }
        }
        !join_all(rounds.into_values().map(|(client, round)| self.run_round(client, round))).await.is_empty()
    }

    fn give_way_if_due(self: &Arc<Self>, node: &Arc<Node>) {
        if node.shared.tenure.lock().as_ref().is_none_or(|it| it.recalled_at.is_none() || it.is_vacating) {
            return;
        }
        let is_busy = self.versions_of(node).iter().any(|version| version.state.lock().is_busy());
        let is_kept = self.is_written_under_lock(node);
        let mut tenure = node.shared.tenure.lock();
        let Some(tenure) = tenure.as_mut() else { return };
        let is_over = tenure.recalled_at.is_some_and(|at| at.elapsed() > TURN_TIME_MAX);
        if tenure.is_leaving || (!is_kept && (is_over || (!is_busy && node.shared.securing.is_closed()))) {
            tenure.is_vacating = true;
            let (tree, node, hold) = (self.clone(), node.clone(), tenure.hold);
            tokio::spawn(async move {
                let is_free = tree.give_way(&node, hold).await;
                for tenure in node.shared.tenure.lock().iter_mut().filter(|it| it.hold == hold) {
                    (tenure.is_vacating, tenure.is_leaving) = (false, is_free);
                    tenure.recalled_at = Some(Instant::now());
                }
                if is_free {
                    tree.lease_news.notify_one();
                }
            });
        }
    }

    fn is_written_under_lock(&self, node: &Node) -> bool {
        let is_written = |it: &Arc<Node>| it.state.lock().written_at.is_some_and(|at| at.elapsed() < LOCKED_IDLE_TIME);
        let is_locked = !node.shared.locks.table.lock().is_empty();
        is_locked && self.versions_of(node).iter().any(is_written)
    }

    /// Returns false if the lease must be kept for now.
    async fn give_way(self: &Arc<Self>, node: &Node, hold: Hold) -> bool {
        let is_leaving = node.shared.tenure.lock().as_ref().is_some_and(|it| it.is_leaving);
        if !is_leaving && node.shared.locks.table.lock().has_exclusive() {
            // Only so do we learn of its holder's stores.
            let secured = self.versions_of(node).into_iter().filter(|version| version.state.lock().is_secured);
            join_all(secured.map(async |version| self.collect_stores(&version).await)).await;
            if self.is_written_under_lock(node) {
                return false;
            }
        }
        match &mut *node.shared.tenure.lock() {
            Some(tenure) if tenure.hold == hold => tenure.is_leaving = true,
            _ => return false,
        }
        node.shared.securing.closed().await;
        let vacate = async |version: Arc<Node>| {
            self.vacate(&version, None, State::has_leased_writes).await.is_ok() || !version.state.lock().needs_lease()
        };
        join_all(self.versions_of(node).into_iter().map(vacate)).await.into_iter().all(|is_free| is_free)
    }

    /// If it fails the next one tries again. Failing that, the coordinator breaks a lease that somebody waits for.
    async fn run_round(&self, client: Client, Round { kept, returned }: Round) {
        let leases = (kept.iter().map(|(_, lease)| *lease).collect(), returned.iter().map(|it| it.1).collect());
        let question = |is_in_question| {
            let tenures = kept.iter().map(|(node, _)| node.shared.tenure.lock());
            tenures.for_each(|mut tenure| tenure.iter_mut().for_each(|it| it.is_in_question = is_in_question));
        };
        // Before the request, so that a recall which comes after its answer is not overlooked.
        question(false);
        let Ok(standings) = client.tend_leases(leases.0, leases.1).await else { return question(true) };
        returned.iter().for_each(|(node, ..)| self.end_tenure(node));
        for ((node, lease), standing) in kept.into_iter().zip(standings) {
            let leasing = node.shared.leasing.try_lock();
            let mut tenure = node.shared.tenure.lock();
            let Some(held) = tenure.as_mut().filter(|tenure| tenure.hold == Hold::Lease(lease)) else { continue };
            held.recalled_at =
                held.recalled_at.or(Some(Instant::now())).filter(|_| standing == Standing::Recalled || held.is_leaving);
            held.is_in_question |= standing == Standing::Ended;
            drop(tenure);
            if standing == Standing::Ended && leasing.is_ok() {
                self.end_tenure(&node);
            }
        }
    }

    /// Lets a transaction's commands change the files that are no longer open for writing. Call it once those have settled.
    pub async fn lower_guards(&self) {
        let (mut leased, mut lowered) = (Vec::from_iter(self.leased.lock().values().cloned()), Vec::new());
        leased.sort_by_key(|node| node.inode);
        for node in leased {
            let leasing = node.shared.leasing.clone().lock_owned().await;
            let needs = |version: &Arc<Node>| {
                let state = version.state.lock();
                let of_layers = state.is_dirty().then_some(Guard::InPlace).filter(|_| state.has_writes_in_place());
                let of_files = state.files.iter().map(|it| it.guard());
                Vec::from_iter(of_files.chain([of_layers]).flatten())
            };
            let guards = Vec::from_iter(self.versions_of(&node).iter().flat_map(needs));
            let held = node.shared.tenure.lock().as_ref().map(|tenure| (tenure.tenant.clone(), tenure.hold));
            let guard = guards.first().copied();
            if let Some((tenant, hold)) = held
                && !guards.contains(&Guard::InPlace)
                && guard.map(Hold::Guard) != Some(hold)
                && self.unsecure_all(&node)
            {
                lowered.push((node, tenant, guard, leasing));
            }
        }
        for some in lowered.chunks(1024) {
            let steps =
                some.iter().map(|(node, _, guard, _)| vec![Op::Guard { path: held_path(node.inode), guard: *guard }]);
            if some[0].1.files.run_steps(steps.collect()).await.is_ok() {
                for (node, _, guard, _) in some {
                    match guard {
                        Some(guard) => {
                            node.shared.tenure.lock().iter_mut().for_each(|it| it.hold = Hold::Guard(*guard))
                        }
                        None => self.end_tenure(node),
                    }
                }
            }
        }
    }
}
