//! One reign's service: taking over, and routing each request to the part that owns it.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_host::{BoxFuture, Host, Instant, Task};
use pactfs_keeper::Keeper;
use pactfs_namespace::{Draft, View};
use pactfs_net::Call;
use pactfs_replica::{Deposed, Leadership};
use pactfs_store::Store;
use pactfs_types::config::check_copies;
use pactfs_types::coordinator::{self as protocol, ALLOCATION_MAX, Outcome, Refusal, Request, Response, Status};
use pactfs_types::figures::Commits;
use pactfs_types::op::Op;
use pactfs_types::ticket::{Bearer, Key, Validity, WriteTicket};
use pactfs_types::{
    BlockId, Error, FilesystemId, Identity, NAME_BYTES_MAX, NodeName, Position, Role, TxnId, User, check_name,
};

use crate::admission::{Admission, Applicant, Class};
use crate::allowance::Allowances;
use crate::file_leases::FileLeases;
use crate::ledger::{self, ServedTime};
use crate::pins::{Inheritance, Pins};
use crate::pipeline::Pipeline;
use crate::reserve::Reserve;
use crate::sessions::Sessions;
use crate::turns::Turns;
use crate::{Config, require_admin};

/// Placement searches this list many times over, under a lock that commits need.
const AVOIDED_MAX: usize = 2048;
const GROUPS_MAX: usize = 1024;
/// Less than the time after which a report is sent again, so that reports do not pile up during an outage.
const CONFIRMATION_TIME_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Coordinator {
    pub host: Host,
    pub config: Arc<Config>,
    pub store: Store,
    pub leadership: Leadership,
    pub commit_admission: Arc<Admission>,
    pub read_admission: Arc<Admission>,
    pub pipeline: Pipeline,
    pub pins: Pins,
    pub reserve: Arc<Reserve>,
    pub sessions: Sessions,
    pub allowances: Allowances,
    pub keeper: Keeper,
    pub ticket_key: Key,
    pub turns: Turns,
    pub file_leases: Arc<FileLeases>,
    /// Where losers wait to run alone, so that only one at a time holds up the pipeline.
    pub alone: tokio::sync::Mutex<()>,
    pub commits: parking_lot::Mutex<Commits>,
    /// Each session that this reign has yet to hear from in full holds a share of it.
    inheritance: Weak<Inheritance>,
    took_over: Instant,
    served_before: ServedTime,
    filesystem: FilesystemId,
    /// The datanodes whose last reports came from another filesystem's disks.
    foreign_datanodes: parking_lot::Mutex<BTreeSet<String>>,
}

impl Coordinator {
    /// Returns the coordinator, and the tasks that must run for as long as it reigns.
    pub async fn take_over(
        host: &Host,
        leadership: Leadership,
        reserve: Arc<Reserve>,
        config: Arc<Config>,
    ) -> Result<(Arc<Self>, Vec<Task>), Deposed> {
        let store = &leadership.store()?;
        let (pins, inheritance) = Pins::inherit(store);
        let (pipeline, batcher) = Pipeline::start(host, store, leadership.clone(), pins.clone(), config.clone());
        let filesystem = match View::newest(store).filesystem() {
            Some(filesystem) => filesystem,
            None => {
                let (id, copies) = (FilesystemId(host.random()), config.layout.copies);
                pipeline.submit(move |draft| draft.format(id, copies)).await?
            }
        };

        if View::newest(store).staged().next().is_some() {
            drop(pipeline.submit(Draft::unstage_all));
        }

        let (sessions, inheritance) = (Sessions::default(), Arc::new(inheritance));
        for (id, row) in ledger::open_sessions(View::newest(store)) {
            sessions.add(id, row, Some(inheritance.clone()));
        }

        let took_over = host.now();
        let setup = pactfs_keeper::Setup {
            store: store.clone(),
            key: config.key.clone(),
            reign: leadership.reign(),
            filesystem,
            layout: config.layout,
        };
        let coordinator = Arc::new_cyclic(|coordinator| {
            let for_keeper = ForKeeper {
                coordinator: coordinator.clone(),
                pipeline: pipeline.clone(),
                leadership: leadership.clone(),
                host: host.clone(),
                took_over,
            };
            Self {
                host: host.clone(),
                store: store.clone(),
                keeper: Keeper::start(host.clone(), setup, Arc::new(for_keeper), config.keeper.clone()),
                ticket_key: config.key.for_tickets(),
                served_before: ledger::served_time(View::newest(store)),
                commit_admission: Admission::new(host, config.commit_permits_max),
                read_admission: Admission::new(host, config.read_permits_max),
                allowances: Allowances::default(),
                turns: Turns::default(),
                file_leases: FileLeases::inherit(View::newest(store)),
                alone: tokio::sync::Mutex::new(()),
                commits: Default::default(),
                filesystem,
                foreign_datanodes: Default::default(),
                inheritance: Arc::downgrade(&inheritance),
                config,
                leadership,
                pipeline,
                pins,
                reserve,
                sessions,
                took_over,
            }
        });
        let mut tasks = coordinator.start_upkeep();
        tasks.push(batcher);
        tasks.extend([&coordinator.commit_admission, &coordinator.read_admission].map(Admission::start_shedding));
        Ok((coordinator, tasks))
    }

    pub async fn answer(self: Arc<Self>, call: Call<protocol::Coordinator>, class: Class) -> Result<Response, Refusal> {
        let (peer, applicant) = (&*call.peer, Applicant { class, caller: &call.connection });
        match call.request {
            Request::OpenSession { as_user, first } => {
                let _permit = self.commit_admission.admit(applicant, &peer.name).await?;
                self.open_session(peer, as_user, first).await
            }
            Request::Renew(renewal) => self.renew(peer, renewal).await,
            Request::CloseSession { session } => {
                match self.sessions.get_own(session, peer)? {
                    Some(_) => {
                        let _share = self.admit_bookkeeping(&peer.name, 0).await;
                        self.end_session(session).await?
                    }
                    // It may be just ending; or just being opened, by someone else.
                    None => self.change_for(peer, |_, _| ()).await?,
                }
                Ok(Response::Done)
            }
            Request::WorkerEnded { .. } if peer.role != Role::Scheduler => {
                Err(Error::denied("only a scheduler may say").into())
            }
            Request::WorkerEnded { worker } => {
                self.sessions.presume_dead(&Identity::new(Role::Worker, &worker.to_string()));
                Ok(Response::Done)
            }
            Request::Execute(request) => {
                if peer.role == Role::User {
                    request.steps.iter().flatten().try_for_each(Op::check_user_note)?;
                }
                self.execute(peer, applicant, request).await.map(Response::Executed)
            }
            Request::Allocate { txn, first, count, copies, near, avoid } => {
                let indexes = first..first.saturating_add(count.min(ALLOCATION_MAX));
                self.allocate(peer, txn, indexes, copies, near.as_deref(), &avoid).await
            }
            Request::Abort { txn } => {
                let user = rights_of(peer, None)?;
                let outcome = match self.sessions.get(txn.session) {
                    Some(session) if user.superuser || session.user.name == user.name => {
                        if session.txn(txn.seq).is_none() {
                            self.check_ledger_room(&user, 1)?;
                        }
                        self.abort_for(peer, txn).await?
                    }
                    Some(_) => return Err(Error::denied(format!("transaction {txn} is another user's")).into()),
                    None => self.outcome_without_session(peer, txn).await?,
                };
                Ok(Response::Outcome(outcome))
            }
            Request::Outcome { txn } => {
                rights_of(peer, None)?;
                let _permit = self.commit_admission.admit(applicant, &peer.name).await?;
                let outcome = self.pipeline.submit(move |draft| ledger::outcome(draft.view(), txn)).await?;
                Ok(Response::Outcome(outcome.ok_or_else(|| forgotten(txn))?))
            }
            Request::CheckReads { session, watched } => self.check_reads(peer, session, watched).await,
            Request::TakeLease { session, path, inode } => {
                self.take_lease(peer, applicant, session, path, inode).await.map(Response::Leased)
            }
            Request::CheckLease(lease) => self.check_lease(peer, lease).await.map(Response::Standing),
            Request::ReturnLease(lease) => self.return_lease(peer, lease).await.map(|()| Response::Done),
            Request::Transactions => Ok(Response::Transactions(self.transactions_seen_by(&rights_of(peer, None)?))),
            Request::Datanodes => Ok(Response::Datanodes(self.keeper.datanodes())),
            Request::Report(report) => {
                self.note_allegiance(peer, report.filesystem);
                let has_hung_up = move || call.connection.is_closed();
                Ok(Response::Orders(Box::new(self.keeper.report(peer, *report, has_hung_up).await?)))
            }
            Request::Keeper(request) => self.keeper.serve(peer, request).await.map(Response::Keeper),
            Request::CompareReplicas => {
                require_admin(peer)?;
                let comparison = self.leadership.compare_replicas().await;
                comparison.map(Response::Compared).map_err(|error| Refusal::Busy(error.message))
            }
            Request::Query { .. }
            | Request::Room
            | Request::Allegiance { .. }
            | Request::SideRead(_)
            | Request::AwaitReign { .. }
            | Request::Status
            | Request::DeclareLost { .. } => {
                unreachable!("the namenode routes these itself")
            }
        }
    }

    /// Runs `change` in the sequencer; see [`Pipeline::submit`]. Refuses if it could only pile up.
    pub fn change<T, F>(self: &Arc<Self>, change: F) -> impl Future<Output = Result<T, Refusal>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self, &mut Draft) -> T + Send + 'static,
    {
        let this = self.clone();
        let submitted = self.check_writable().map(|()| self.pipeline.submit(move |draft| change(&this, draft)));
        async move { Ok(submitted?.await?) }
    }

    pub fn check_writable(&self) -> Result<(), Refusal> {
        if self.leadership.is_deposed() {
            Err(Refusal::NotCoordinator)
        } else if !self.leadership.is_writable() {
            Err(Refusal::Busy("too few name-replicas can write".into()))
        } else if self.pipeline.is_overloaded() {
            Err(Refusal::Busy("the coordinator has too many commits waiting".into()))
        } else {
            Ok(())
        }
    }

    async fn allocate(
        self: &Arc<Self>,
        peer: &Identity,
        txn: TxnId,
        indexes: std::ops::Range<u32>,
        copies: u8,
        near: Option<&str>,
        avoid: &[NodeName],
    ) -> Result<Response, Refusal> {
        check_copies(copies)?;
        if avoid.len() > AVOIDED_MAX || near.is_some_and(|host| host.len() > NAME_BYTES_MAX) {
            return Err(Error::invalid("a request for tickets avoids too many datanodes, or names no host").into());
        }
        let session = self.sessions.get_own(txn.session, peer)?;
        if !session.is_some_and(|session| session.allows(txn.seq)) || self.has_outcome(txn) {
            // Its end may still be on its way to the members.
            self.change_for(peer, |_, _| ()).await?;
            return Err(expired(txn).into());
        }
        let (bearer, validity) = (Bearer::of(peer), self.validity());
        let tickets = indexes.map(|index| {
            let datanodes = self.keeper.place(copies, near, avoid)?;
            Ok(self.ticket_key.sign(WriteTicket { block: BlockId { txn, index }, datanodes, bearer, validity }))
        });
        tickets.collect::<Result<_, _>>().map(Response::Tickets)
    }

    fn note_allegiance(&self, peer: &Identity, filesystem: Option<FilesystemId>) {
        let mut foreign = self.foreign_datanodes.lock();
        if peer.role == Role::Datanode && filesystem.is_some_and(|theirs| theirs != self.filesystem) {
            foreign.insert(peer.name.clone());
        } else if peer.role == Role::Datanode {
            foreign.remove(&peer.name);
        }
    }

    pub fn add_figures(&self, status: &mut Status) {
        let foreign = self.foreign_datanodes.lock().clone();
        if let Some(first) = foreign.first() {
            status.advice.push(format!(
                "The disks of {} of the datanodes, {first} among them, belong to another filesystem. If the namenodes \
                 were started on empty folders, this one is new: stop them all, and put their folders back.",
                foreign.len()
            ));
        }
        let census = self.keeper.census();
        status.reign = self.leadership.reign();
        status.clients_unheard = self.inheritance.strong_count() as u64;
        status.open_transactions = self.sessions.open_transactions() as u64;
        status.datanodes_live = census.live;
        status.datanodes_dead = census.dead;
        status.datanodes_sick = self.keeper.sick_datanodes();
        status.advice.extend(status.datanodes_sick.iter().map(|(name, sickness)| sickness.advice(*name)));
        status.under_replicated_blocks = census.under_replicated_blocks;
        status.advice.extend(self.why_files_are_refused());
        if census.is_damaged {
            status.advice.push("Every copy of some block is corrupt. If that lasts, run `pactfs fsck`.".to_owned());
        }
        if census.is_endangered {
            status.advice.push("Some blocks have fewer than two copies. If that lasts, run `pactfs fsck`.".to_owned());
        }
        if census.unchecked > 0 {
            status.advice.push(format!(
                "The copies on {} of the datanodes are still being checked, so more blocks may be short. Take no disk \
                 away before `pactfs admin wait-safe` returns.",
                census.unchecked
            ));
        }
        *status.admitting = self.commit_admission.figures() + self.read_admission.figures();
        if self.commit_admission.is_overloaded() || self.read_admission.is_overloaded() {
            status.advice.push(format!(
                "The coordinator is overloaded: {} requests wait their turn. This ends by itself when the load falls.",
                status.admitting.waiting
            ));
        }
        *status.batching = self.pipeline.figures();
        status.commits = Some(Box::new(self.commits.lock().clone()));
    }

    /// What keeps even a small new file out, though other commits such as removals go on.
    pub fn why_files_are_refused(&self) -> Option<String> {
        const SMALL_FILE_ROW_BYTES: usize = 1024;
        if self.reserve.is_short_of(SMALL_FILE_ROW_BYTES) {
            let advice =
                "The namenodes' disks are too full for new files. Remove files or snapshots, or give them room.";
            return Some(advice.to_owned());
        }
        let why = match self.keeper.check_takers().err()? {
            Refusal::Busy(why) => why,
            Refusal::Failed(error) => error.message,
            Refusal::NotCoordinator => return None,
        };
        Some(format!("No data can be written: {why}."))
    }

    /// Whether a decided batch has recorded the end of `txn`.
    pub fn has_outcome(&self, txn: TxnId) -> bool {
        ledger::recorded(View::newest(&self.store), txn).is_some()
    }

    /// Tells the keeper of an end that has been decided, so that it settles the transaction's blocks at once.
    pub fn announce_end(&self, txn: TxnId, outcome: Outcome) {
        if outcome == Outcome::Aborted {
            self.keeper.revoke(txn);
        }
        self.keeper.transaction_ended(txn);
    }

    /// Of a ticket issued now.
    pub fn validity(&self) -> Validity {
        Validity { reign: self.leadership.reign(), issued_ms: reign_ms(&self.host, self.took_over) }
    }

    pub fn served_time(&self) -> ServedTime {
        ServedTime(self.served_before.0 + reign_ms(&self.host, self.took_over))
    }
}

fn reign_ms(host: &Host, took_over: Instant) -> u64 {
    (host.now() - took_over).as_millis() as u64
}

/// The rights with which `peer` acts: its own, or another user's if its role allows that.
pub(crate) fn rights_of(peer: &Identity, as_user: Option<User>) -> Result<User, Error> {
    let user = match as_user {
        // A user goes into rows, and a batch holds only so much.
        Some(user) if user.groups.len() > GROUPS_MAX => return Err(Error::invalid("a user is in too many groups")),
        Some(user) => {
            user.groups.iter().chain([&user.name]).try_for_each(|name| check_name(name))?;
            peer.role.may_act_for_users().then_some(user)
        }
        None => peer.user(),
    };
    user.ok_or_else(|| Error::denied(format!("{} {} may not do this", peer.role.name(), peer.name)))
}

pub(crate) fn expired(txn: TxnId) -> Error {
    Error::expired(format!("transaction {txn} was aborted, or its client was silent for too long; run it again"))
}

pub(crate) fn forgotten(txn: TxnId) -> Error {
    Error::unknown(format!("transaction {txn} never was, or ended too long ago for its outcome to be known"))
}

struct ForKeeper {
    coordinator: Weak<Coordinator>,
    pipeline: Pipeline,
    leadership: Leadership,
    host: Host,
    took_over: Instant,
}

impl pactfs_keeper::Coordinator for ForKeeper {
    fn sequence(&self, change: Box<dyn FnOnce(&mut Draft) + Send>) -> BoxFuture<'static, Result<(), Refusal>> {
        let submitted = self.pipeline.submit(change);
        Box::pin(async move { Ok(submitted.await?) })
    }

    fn confirm(&self) -> BoxFuture<'static, Result<(), Refusal>> {
        let (host, leadership) = (self.host.clone(), self.leadership.clone());
        Box::pin(async move {
            let confirmation = host.timeout(CONFIRMATION_TIME_MAX, leadership.confirm()).await;
            Ok(confirmation.map_err(|_| Refusal::Busy("the coordinator cannot reach its peers".into()))??)
        })
    }

    fn has_ended(&self, txn: TxnId) -> bool {
        let Some(this) = self.coordinator.upgrade() else { return false };
        // "No" is always safe, and for a session that is open it needs no row decoded.
        if this.sessions.get(txn.session).is_some_and(|session| session.allows(txn.seq)) && !this.has_outcome(txn) {
            return false;
        }
        let ended = ledger::has_ended(View::newest(&this.store), txn);
        // The keeper looks for the transaction's blocks next, and frees those that it does not find.
        this.store.finish_applying();
        // Only a history that we lack can have made such blocks, and the operator may yet return to it.
        let is_foreign = this.sessions.leap.get().is_some_and(|leap| leap.contains(&txn.session));
        ended && !is_foreign && !this.leadership.is_deposed()
    }

    fn oldest_snapshot(&self) -> Position {
        self.coordinator.upgrade().map_or(Position(0), |this| this.sessions.oldest_snapshot(this.store.applied()))
    }

    fn has_inherited_writers(&self) -> bool {
        self.coordinator.upgrade().is_none_or(|this| this.sessions.has_inherited_writers())
    }

    fn sequencing_time(&self) -> Duration {
        Duration::from_micros(self.pipeline.figures().sequencing_us)
    }

    fn now_ms(&self) -> u64 {
        reign_ms(&self.host, self.took_over)
    }
}
