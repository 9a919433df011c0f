//! The oracle of garbage collection: the blocks that each snapshot can see, none of which may be deleted.
//!
//! What a snapshot needs is noted when we first hear of it. Reading that off the rows at the deletion would be too
//! late, since a wrong deletion begins with dropping the very versions that would tell.
//!
//! A job's snapshot may be narrowed. What it then needs is taken from the job's spec, and not from what it says it keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_job_api::job::{Job, active_jobs};
use pactfs_namespace::{ReadView, Snapshot, Transaction};
use pactfs_store::Store;
use pactfs_types::coordinator::Grant;
use pactfs_types::op::{Answer, JOB_SNAPSHOT_PREFIX, NamedSnapshot, Op};
use pactfs_types::{BlockId, InodeId, Position, TxnId, User};

/// The only files that a snapshot shows, if it does not show all.
type Only = Option<Vec<InodeId>>;

#[derive(Default)]
pub struct Snapshots {
    /// Each block with the files that have it.
    needs: BTreeMap<Position, BTreeSet<(BlockId, InodeId)>>,
    /// The snapshots that clients have said they hold.
    held: BTreeMap<TxnId, (Position, Only)>,
}

impl Snapshots {
    pub fn note(&mut self, grant: &Grant, rows: &Store) {
        self.note_needs(grant.snapshot, rows);
        let inputs = || {
            let pins = ReadView::newest(rows).named_pins().filter(|named| named.position == grant.snapshot);
            pins.filter_map(|named| narrowed_to(&named, rows)).flatten().collect()
        };
        self.held.entry(grant.txn).or_insert_with(|| (grant.snapshot, grant.is_narrow().then(inputs))).0 =
            grant.snapshot;
    }

    fn note_needs(&mut self, snapshot: Position, rows: &Store) {
        self.needs.entry(snapshot).or_insert_with(|| ReadView::at(rows, snapshot).blocks_in_use().collect());
    }

    fn sees(&self, snapshot: Position, only: &Only, block: BlockId) -> bool {
        let mut users = self.needs[&snapshot].range((block, InodeId::ROOT)..).take_while(|it| it.0 == block);
        users.any(|(_, file)| only.as_ref().is_none_or(|only| only.contains(file)))
    }

    pub fn check_unseen(&mut self, block: BlockId, rows: &Store) -> Result<(), String> {
        self.held.retain(|&txn, _| !pactfs_namenode::has_ended(ReadView::newest(rows), txn));
        if let Some((txn, _)) = self.held.iter().find(|(_, (snapshot, only))| self.sees(*snapshot, only, block)) {
            return Err(format!("transaction {txn} is open, and can see it"));
        }
        for named in ReadView::newest(rows).named_pins() {
            self.note_needs(named.position, rows);
            if self.sees(named.position, &narrowed_to(&named, rows), block) {
                return Err(format!("snapshot {} can see it", named.name));
            }
        }
        self.note_needs(rows.applied(), rows);
        if self.sees(rows.applied(), &None, block) { Err("a file uses it".into()) } else { Ok(()) }
    }
}

/// The input of the job whose pin this is, if that has been narrowed and the job has no `data`.
fn narrowed_to(pin: &NamedSnapshot, rows: &Store) -> Only {
    let ask = |position, op| {
        let user = Arc::new(User { name: "oracle".to_owned(), groups: Vec::new(), superuser: true });
        Transaction::for_query(user, Snapshot::new(rows.clone(), position)).run(&[op]).ok()?.pop()
    };
    let name = Some(&pin.name).filter(|name| ReadView::newest(rows).is_narrowed(name))?;
    let path = active_jobs().join(name.strip_prefix(JOB_SNAPSHOT_PREFIX)?.rsplit_once('-')?.0).ok()?;
    let Answer::Note(note) = ask(rows.applied(), Op::ReadNote { path })? else { return None };
    let job = pactfs_job_api::record::decode::<Job>(&note).ok().filter(|job| !job.spec.reads_data())?;
    let path = format!("/{}/in", job.spec.name).parse().ok()?;
    let Answer::Stat(input) = ask(pin.position, Op::Stat { path, follow: true })? else { return None };
    Some(vec![input.inode])
}
