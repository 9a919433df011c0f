//! The audit policy: which of the things that a namenode serves go into its [audit log](pactfs_audit), and under whose
//! name. None of this runs in the sequencer.
//!
//! A read is recorded where its tickets are given, which for a side read is any member. A change is recorded once its
//! batch is decided. Reads that go on through a file are recorded once a minute, and so is a request that is repeated.

use std::sync::Arc;

use pactfs_audit::AuditLog;
use pactfs_namespace::Transaction;
use pactfs_types::accounts::AccountChange;
use pactfs_types::audit::{Access, Actor, AuditAction, AuditOutcome, is_within};
use pactfs_types::coordinator::Request;
use pactfs_types::metadata_backup::{BackupRequest, LoadRequest};
use pactfs_types::namenodes::NamenodeChange;
use pactfs_types::op::{JOB_SNAPSHOT_PREFIX, SYSTEM_FOLDER};
use pactfs_types::tokens::{self, Scope};
use pactfs_types::{Error, Identity, PATH_BYTES_MAX, TxnId, User, accounts, block_manager};

const DRAINED_WORKERS: &str = "/.pactfs/jobs/drained/";

#[derive(Clone)]
pub(crate) struct Auditor {
    pub log: Arc<AuditLog>,
}

/// Who has asked, and within what.
#[derive(Clone, Copy)]
pub(crate) struct Requester<'a> {
    pub peer: &'a Identity,
    pub txn: Option<TxnId>,
    pub snapshot: Option<&'a str>,
}

impl<'a> Requester<'a> {
    pub fn within(peer: &'a Identity, txn: TxnId) -> Self {
        Self { peer, txn: Some(txn), snapshot: None }
    }

    fn actor(self, user: &User) -> Actor {
        let via = (self.peer.name != user.name && !user.is_node()).then(|| self.peer.name.clone());
        Actor { user: user.name.clone(), via, txn: self.txn, task: None, snapshot: self.snapshot.map(str::to_owned) }
    }
}

impl Auditor {
    /// Records what the steps since the last call have read, and been refused. Call it before they are answered.
    pub fn note_steps(&self, requester: Requester<'_>, transaction: &mut Transaction) {
        for (access, why) in transaction.trace.take_refusals() {
            self.record(requester, transaction, AuditOutcome::Refused(why), vec![access]);
        }
        let reads = transaction.trace.take_reads();
        if reads.is_empty() {
            return;
        }
        let new_names = transaction.trace.take_new_names();
        self.record(requester, transaction, AuditOutcome::Uncommitted, new_names);
        let reader = (&transaction.user().name, &requester.peer.name, requester.txn, requester.snapshot);
        let reads = reads.into_iter().filter(|(read, is_start)| !self.log.is_repeat((reader, &read.path)) || *is_start);
        self.record(requester, transaction, AuditOutcome::Done, reads.map(|(read, _)| read).collect());
    }

    pub fn note_commit(&self, requester: Requester<'_>, transaction: &mut Transaction, outcome: AuditOutcome) {
        let changes = transaction.trace.take_changes();
        self.record(requester, transaction, outcome, changes);
    }

    /// Records an administrator's request that was carried out. One that is polled until it ends `may_repeat`.
    pub fn note_administration(&self, peer: &Identity, described: String, may_repeat: bool) {
        if !(may_repeat && self.log.is_repeat(&described)) {
            let access = Access { detail: Some(described), ..Access::new(AuditAction::Request) };
            self.log.record(Actor { user: peer.name.clone(), ..Actor::default() }, AuditOutcome::Done, vec![access]);
        }
    }

    /// Records an administrator's request that may yet take effect, though it will get no answer that says so.
    pub fn note_administration_in_doubt(&self, peer: &Identity, described: String) {
        if !self.log.is_repeat((&described, "in doubt")) {
            let access = Access { detail: Some(described), ..Access::new(AuditAction::Request) };
            self.log.record(Actor { user: peer.name.clone(), ..Actor::default() }, AuditOutcome::InDoubt, vec![access]);
        }
    }

    /// Records the refusal of a whole request. `user` is given if `peer` may be acting for another.
    pub fn note_refusal(&self, peer: &Identity, user: Option<&User>, described: Option<String>, refusal: &Error) {
        let requester = Requester { peer, txn: None, snapshot: None };
        let actor =
            user.map_or_else(|| Actor { user: peer.name.clone(), ..Actor::default() }, |it| requester.actor(it));
        // Nothing has checked the request's size.
        let detail = described.map(|described| format!("{described:.PATH_BYTES_MAX$}"));
        if !self.log.is_repeat((&actor.user, &detail, &refusal.message)) {
            let access = Access { detail, ..Access::new(AuditAction::Request) };
            self.log.record(actor, AuditOutcome::Refused(refusal.message.clone()), vec![access]);
        }
    }

    fn record(&self, requester: Requester<'_>, of: &Transaction, outcome: AuditOutcome, mut accesses: Vec<Access>) {
        if of.user().is_node() {
            accesses.retain(|access| !is_bookkeeping(access));
        }
        if !accesses.is_empty() {
            self.log.record(Actor { task: of.label().cloned(), ..requester.actor(of.user()) }, outcome, accesses);
        }
    }
}

/// A scheduler's lease and its records of jobs would drown all else. But its record of a drained worker is an administrator's order.
fn is_bookkeeping(access: &Access) -> bool {
    let is_order = |path: &str| path.starts_with(DRAINED_WORKERS);
    match access.path {
        Some(_) => access.paths().all(|path| is_within(&path[1..], SYSTEM_FOLDER) && !is_order(path)),
        None => access.detail.as_ref().is_some_and(|name| name.starts_with(JOB_SNAPSHOT_PREFIX)),
    }
}

/// What an administrator's request would change, in the words of its command.
pub(crate) fn describe_administration(request: &Request) -> Option<String> {
    use accounts::Request::{ChangeUser, RevokeNode};
    use block_manager::Request::{
        Drain, EndMaintenance, Forget, Rebalance, SetDraining, SetRack, StartMaintenance, Undrain,
    };
    let flag = |of: &block_manager::HostOrRack| match of {
        block_manager::HostOrRack::Host(host) => format!("--host {host}"),
        block_manager::HostOrRack::Rack(rack) => format!("--rack {rack}"),
    };
    Some(match request {
        Request::DeclareLost { namenode: Some(namenode) } => format!("admin declare-lost {namenode}"),
        Request::ChangeNamenodes(change, _) => match &**change {
            NamenodeChange::Join(new) => format!("node join {} --addr {}", new.name, new.addr),
            NamenodeChange::Retire(names) => {
                names.iter().fold("node retire".to_owned(), |words, name| words + " " + name)
            }
        },
        Request::DeclareLost { namenode: None } => "admin declare-lost --withdraw".to_owned(),
        Request::BlockManager(Drain(datanode)) => format!("admin drain {datanode}"),
        Request::BlockManager(Undrain(datanode)) => format!("admin undrain {datanode}"),
        Request::BlockManager(Forget { datanode, force: false }) => format!("admin forget {datanode}"),
        Request::BlockManager(Forget { datanode, force: true }) => format!("admin forget --force {datanode}"),
        Request::BlockManager(SetRack { host, rack }) => format!("admin set-rack {host} {rack}"),
        Request::BlockManager(SetDraining { of, draining: true }) => format!("admin drain {}", flag(of)),
        Request::BlockManager(SetDraining { of, draining: false }) => format!("admin undrain {}", flag(of)),
        Request::BlockManager(StartMaintenance(it)) => {
            format!("admin maintenance start {} --for {}s", flag(&it.of), it.lasts.as_secs())
        }
        Request::BlockManager(EndMaintenance(of)) => format!("admin maintenance end {}", flag(of)),
        Request::BlockManager(Rebalance { .. }) => "admin rebalance".to_owned(),
        Request::Accounts(ChangeUser { name, change: AccountChange::Revoke, .. }) => format!("user revoke {name}"),
        Request::Accounts(ChangeUser { name, change: AccountChange::Admit(groups), .. }) => {
            format!("user set {name}{}", String::from_iter(groups.iter().map(|group| format!(" --group {group}"))))
        }
        Request::Accounts(RevokeNode(node)) => format!("node revoke {node}"),
        Request::Tokens(tokens::Request::Add { id, scope, lasts_ms }) => match scope {
            Scope::S3 => format!("s3-key add --for {}s (id {id})", lasts_ms / 1000),
            Scope::Link { path, pinned_at, .. } => {
                let pinned = if pinned_at.is_some() { " --pinned" } else { "" };
                format!("share add {path} --for {}s{pinned} (id {id})", lasts_ms / 1000)
            }
        },
        Request::Tokens(tokens::Request::Revoke(id)) => format!("revoke the key or link {id}"),
        Request::Backup(request) => match &**request {
            BackupRequest::Begin { name, .. } => format!("admin backup --name {name:.255}"),
            BackupRequest::AcceptRollback { .. } => "admin accept-rollback".to_owned(),
            BackupRequest::Finish { .. } => "admin restore --finish".to_owned(),
            _ => return None,
        },
        Request::LoadBackup(request) if matches!(**request, LoadRequest::Commit { .. }) => "admin restore".to_owned(),
        Request::Finalize(_) => "admin upgrade finalize".to_owned(),
        _ => return None,
    })
}
