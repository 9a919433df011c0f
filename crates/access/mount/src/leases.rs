//! One mount at a time writes a file in place.
//!
//! A node is *secured* once it has been found to be the newest version under the file's lease. Until then it takes only
//! appends. The lease spares writers the refusal of their commits, and nothing else rests on it. It is kept for as long as
//! the file is open for writing in place, unless another client wants it and our writers are idle and have [no mapping](crate::mappings).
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
use tokio::sync::OwnedMutexGuard;
use tokio::time::{sleep, timeout};

use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::recall_polls::{RecallPolls, TENDING_GAP};
use crate::state::State;
use crate::stats::{last_stat, stat_op};
use crate::tenants::{Grip, Tenant};
use crate::tenure::{Emptying, Hold, Tenure};
use crate::tree::{Tree, describe};

/// How long after an open a node keeps a lease that another wants. Many programs open for writing what they only read or lock.
const OPENER_IDLE_TIME: Duration = Duration::from_millis(200);
/// How long one open after another may keep it so.
const OPENERS_TIME_MAX: Duration = Duration::from_secs(1);
/// An open that waits for a lease asks this often whether the file has been locked.
const OPENER_LOOK_GAP: Duration = Duration::from_secs(1);
/// How long a lease is kept for the second try of an open that was stale.
const RETRY_TIME: Duration = Duration::from_secs(1);
/// Between requests, so that one returns many.
const RETURNING_GAP: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Open,
    /// It has its lease from the first try.
    SecondOpen,
    Edit,
}

/// Taking.
impl Tree {
    /// Call this before an open for writing in place. Each puts off the return of a lease that another wants, so in the end they
    /// wait until it has gone, or has been found to be in use.
    pub async fn await_recall(&self, node: &Node) {
        let is_overdue = |it: &Tenure| it.is_recalled && it.justified_at.elapsed() > OPENERS_TIME_MAX;
        let began = Instant::now();
        while node.shared.tenure.lock().as_ref().is_some_and(is_overdue) && began.elapsed() < self.timeout / 2 {
            sleep(RETURNING_GAP).await;
        }
    }

    pub async fn secure_at_open(self: &Arc<Self>, file: &OpenFile, is_retry: bool) -> Result<()> {
        let Some(guard) = file.guard().filter(|_| self.is_transaction || !file.appends) else { return Ok(()) };
        match self.secure_for(file, guard, if is_retry { Occasion::SecondOpen } else { Occasion::Open }).await {
            // There is no third try. If the file has been replaced meanwhile, the writes hear of it.
            Err(FuseError::STALE) if is_retry => Ok(()),
            secured => secured,
        }
    }

    /// For an open for writing in place that was stale. The kernel tries only once more, so no other client may write until then.
    pub async fn keep_lease_for_retry(&self, tenant: &Arc<Tenant>, node: &Arc<Node>) -> Result<()> {
        let (Some(client), Ok(path)) = (&tenant.client, node.path()) else { return Ok(()) };
        let (grip, deadline) = (Grip { tenant: tenant.clone(), path }, Instant::now() + self.timeout);
        let leasing = timeout(self.timeout, node.shared.leasing.lock());
        let _leasing = leasing.await.map_err(|_| FuseError(Errno::EBUSY))?;
        self.take_lease(client, node, &grip, deadline, Occasion::Open).await?;
        node.shared.tenure.lock().iter_mut().for_each(|it| it.retries_due.push_back(Instant::now() + RETRY_TIME));
        Ok(())
    }

    /// Call this before an edit in place.
    pub async fn secure(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        self.secure_for(file, Guard::InPlace, Occasion::Edit).await
    }

    async fn secure_for(self: &Arc<Self>, file: &OpenFile, guard: Guard, occasion: Occasion) -> Result<()> {
        let (node, grip, deadline) = (&file.node, &file.grip, Instant::now() + self.timeout);
        let leasing = timeout(self.timeout, node.shared.leasing.lock());
        let _leasing = leasing.await.map_err(|_| FuseError(Errno::EBUSY))?;
        if node.state.lock().is_private {
            return Ok(());
        }
        match &grip.tenant.client {
            Some(client) => {
                if occasion == Occasion::Open {
                    self.make_way(file).await;
                } else if occasion == Occasion::SecondOpen {
                    node.shared.tenure.lock().iter_mut().for_each(|it| _ = it.retries_due.pop_front());
                }
                if !self.take_lease(client, node, grip, deadline, occasion).await? {
                    return Ok(());
                }
            }
            None => self.set_guard(file, guard).await?,
        }
        if guard == Guard::Appending || self.note_opened(node) {
            return Ok(());
        }
        let version = node.state.lock().version;
        self.relieve_siblings(node, |other| other.version == version).await;
        let _turn = node.shared.turn.lock().await;
        let stat =
            last_stat(grip.tenant.files.run(vec![stat_op(&grip.path)]).await.map_err(FuseError::of_known_file)?)?;
        // A commit in doubt may be what has changed it, and the next one will tell.
        let is_version = |state: &State| state.is_version_of(&stat) || state.doubt == Some(stat.changed_by);
        let is_candidate = is_version(&node.state.lock());
        let gives_way = |other: &Arc<Node>| {
            let state = &mut *other.state.lock();
            other.number == node.number || !is_version(state) || state.unsecure()
        };
        let is_alone = is_candidate && self.versions_of(node).iter().all(gives_way);
        let is_newest = {
            let state = &mut *node.state.lock();
            let is_newest = is_alone && is_version(state);
            state.is_secured = is_newest && state.shifting_to.is_none() && state.loss.is_none();
            state.is_retired |= !is_newest;
            state.is_secured
        };
        let kept_until = Instant::now() + if is_newest { Duration::ZERO } else { RETRY_TIME };
        node.shared.tenure.lock().iter_mut().for_each(|tenure| tenure.kept_until = kept_until);
        if !is_newest {
            return Err(FuseError::STALE);
        }
        self.make_current(node);
        self.note_opened(node);
        Ok(())
    }

    /// A lock can leave two nodes with the newest version. Before one takes the other's place, the other's writes and stores
    /// commit. Our caller may hold a lock that the door needs, so the wait for that is short.
    pub async fn relieve_siblings(self: &Arc<Self>, node: &Node, is_meant: impl Fn(&State) -> bool) {
        for other in self.versions_of(node).into_iter().filter(|other| other.number != node.number) {
            let (is_due, may_have_stores) = {
                let state = other.state.lock();
                (is_meant(&state) && (state.is_secured || state.has_writes_in_place()), state.may_have_stores())
            };
            if is_due && may_have_stores {
                _ = timeout(DOOR_TIME_MAX, self.door.visit(&other, Errand::Collect)).await;
            }
            if is_due && self.await_seal(&other, None, DOOR_TIME_MAX).await {
                _ = self.commit(&other).await;
            }
        }
    }

    /// Returns whether it is secured.
    fn note_opened(&self, node: &Node) -> bool {
        let state = &mut *node.state.lock();
        if state.is_secured {
            state.busy_until = state.busy_until.max(Instant::now() + OPENER_IDLE_TIME);
        }
        state.is_secured
    }

    /// For a node that has been found, with the file's turn, to be the newest version.
    pub fn make_current(&self, node: &Node) {
        let nodes = self.nodes.lock();
        for version in nodes.of_inode(node.inode) {
            let state = &mut *version.state.lock();
            state.is_retired = version.number != node.number;
            state.is_secured &= !state.is_retired;
        }
    }

    /// Otherwise a program that opens a file again and again would keep its lease for good.
    async fn make_way(&self, opener: &OpenFile) {
        let node = &opener.node;
        let wanted = node
            .shared
            .tenure
            .lock()
            .as_mut()
            .and_then(|it| (it.is_recalled && !it.awaits_retry()).then(|| (it.tenant.clone(), it.hold)));
        if let Some((tenant, Hold::Lease(lease))) = wanted
            && !self.is_needed(node, Some(opener))
            && self.unsecure(node)
            && let Some(client) = &tenant.client
            && client.tend_leases(Vec::new(), vec![lease]).await.is_ok()
        {
            self.end_tenure(node);
        }
    }

    /// Returns false for the open of a file that another client has locked. Its program will most likely ask for a lock
    /// before it writes, and must be able to find out that it cannot have one.
    async fn take_lease(
        &self,
        client: &Client,
        node: &Arc<Node>,
        grip: &Grip,
        deadline: Instant,
        occasion: Occasion,
    ) -> Result<bool> {
        let is_edit = occasion == Occasion::Edit;
        let mut wait_max = if is_edit { self.timeout / 2 } else { Duration::ZERO };
        while node.shared.tenure.lock().is_none() {
            let wait = deadline.saturating_duration_since(Instant::now()).min(wait_max);
            match client.take_lease(&grip.path, node.inode, wait).await {
                Ok(Ok(lease)) => self.begin_tenure(node, grip, Hold::Lease(lease)),
                Ok(Err(occupant)) if occupant.is_locked && !is_edit => return Ok(false),
                Ok(Err(_)) if Instant::now() < deadline => {
                    wait_max = wait_max.max(OPENER_LOOK_GAP).min(self.timeout / 2)
                }
                Ok(Err(occupant)) => {
                    tracing::warn!("{} is being written in place by {}", describe(node), occupant.name);
                    return Err(FuseError(Errno::EBUSY));
                }
                // Its mode has changed since it was opened, which must not stop its descriptors.
                Err(error) if error.kind == ErrorKind::Denied && !error.is_revocation() => break,
                Err(error) => return Err(FuseError::of_known_file(error)),
            }
        }
        Ok(true)
    }

    async fn set_guard(&self, file: &OpenFile, guard: Guard) -> Result<()> {
        let held = file.node.shared.tenure.lock().as_ref().map(|tenure| tenure.hold);
        if held != Some(Hold::Guard(Guard::InPlace)) && held != Some(Hold::Guard(guard)) {
            file.grip.tenant.files.run(vec![Op::Guard { path: file.grip.path.clone(), guard: Some(guard) }]).await?;
            self.begin_tenure(&file.node, &file.grip, Hold::Guard(guard));
        }
        Ok(())
    }

    /// It came with the step that made the file.
    pub fn note_new_files_lease(&self, file: &OpenFile) {
        let (node, guard) = (&file.node, file.guard());
        let hold = match &file.grip.tenant.client {
            Some(client) => file.writes_in_place().then(|| Hold::Lease(client.lease_of_new_file(node.inode))),
            None => guard.map(Hold::Guard),
        };
        let Some(hold) = hold else { return };
        self.begin_tenure(&file.node, &file.grip, hold);
        node.state.lock().is_secured = hold != Hold::Guard(Guard::Appending);
        self.note_opened(node);
    }

    fn begin_tenure(&self, node: &Arc<Node>, grip: &Grip, hold: Hold) {
        let (tenant, taken) = (grip.tenant.clone(), Instant::now());
        let tenure = Tenure {
            tenant,
            hold,
            taken,
            is_in_question: false,
            kept_until: taken,
            retries_due: Default::default(),
            is_recalled: false,
            justified_at: taken,
            emptying: Emptying::NotBegun,
        };
        if node.shared.tenure.lock().replace(tenure).is_none() {
            self.nodes.lock().keep(node.number);
            self.leased.lock().insert(node.inode, node.clone());
        }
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
    fn is_needed(&self, node: &Node, but: Option<&OpenFile>) -> bool {
        self.versions_of(node).iter().any(|version| {
            let state = version.state.lock();
            let mut others = state.files.iter().filter(|file| but.is_none_or(|but| but.handle != file.handle));
            state.has_writes_in_place()
                || (state.is_secured && !state.is_private && others.any(|it| it.writes_in_place()))
        })
    }

    /// Returns false if some node has taken a write in place meanwhile.
    fn unsecure(&self, node: &Node) -> bool {
        self.versions_of(node).iter().all(|version| version.state.lock().unsecure())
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
                .map(|it| (it.tenant.clone(), it.hold, it.is_recalled || it.is_in_question));
            let Some((tenant, Hold::Lease(lease), is_wanted)) = held else { continue };
            let Some(client) = &tenant.client else { continue };
            let returning = leasing.filter(|_| is_last || (self.may_give_up(&node) && self.unsecure(&node)));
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

    fn may_give_up(self: &Arc<Self>, node: &Arc<Node>) -> bool {
        let (now, is_needed, versions) = (Instant::now(), self.is_needed(node, None), self.versions_of(node));
        let is_idle = versions.iter().all(|version| version.state.lock().busy_until <= now);
        let is_written =
            versions.iter().any(|version| version.state.lock().busy_until > Instant::now() + OPENER_IDLE_TIME);
        let last_sign = versions.iter().filter_map(|version| version.state.lock().last_sign_of_mapping()).max();
        let mut tenure = node.shared.tenure.lock();
        let Some(tenure) = tenure.as_mut() else { return false };
        if is_written || !is_needed || !tenure.is_recalled {
            tenure.justified_at = now;
        }
        if tenure.awaits_retry() {
            return false;
        } else if !is_needed {
            return tenure.kept_until <= now;
        }
        match (tenure.is_recalled && is_idle, tenure.emptying) {
            (false, Emptying::Done { .. }) => tenure.emptying = Emptying::NotBegun,
            (false, _) | (true, Emptying::UnderWay) => {}
            (true, Emptying::NotBegun) => {
                let (tree, node, begun_at) = (self.clone(), node.clone(), self.tick());
                tenure.emptying = Emptying::UnderWay;
                tokio::spawn(async move {
                    // Not an older version's appends, which may be waiting for this very lease.
                    let in_place = versions.iter().filter(|version| {
                        let state = version.state.lock();
                        state.is_secured || state.has_writes_in_place()
                    });
                    let vacate = async |version: &Arc<Node>| {
                        let is_free = tree.vacate_mappings(version).await;
                        if !is_free || (tree.collect(version).await.is_err() && version.state.lock().is_secured) {
                            tree.note_opened(version);
                            return false;
                        }
                        true
                    };
                    let is_free = join_all(in_place.map(vacate)).await.into_iter().all(|is_free| is_free);
                    match &mut *node.shared.tenure.lock() {
                        Some(tenure) if is_free => tenure.emptying = Emptying::Done { begun_at },
                        Some(tenure) => (tenure.emptying, tenure.justified_at) = (Emptying::NotBegun, Instant::now()),
                        None => {}
                    }
                    tree.lease_news.notify_one();
                });
            }
            (true, Emptying::Done { begun_at }) => {
                tenure.emptying = Emptying::NotBegun;
                return last_sign < Some(begun_at);
            }
        }
        false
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
            held.is_recalled = standing == Standing::Recalled;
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
                && self.unsecure(&node)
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
