//! The few primitives on which all of [`Files`](crate::Files) is built, for each of its three kinds.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_host::Host;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{Answer, Op, Piece, Step, StepResult};
use pactfs_types::{Error, Result};

use crate::cluster::unexpected;
use crate::join::Participant;
use crate::read::{self, Portion};
use crate::session::Account;
use crate::transaction::Owner;
use crate::{FileRange, Transaction};

#[derive(Clone)]
pub enum Backend {
    Cluster(Outside),
    Owned(Arc<Owner>, Power),
    Joined(Participant),
}

/// What a handle on a transaction of this process may do.
#[derive(Clone, Copy)]
pub enum Power {
    Work,
    Commit,
}

/// The filesystem outside any transaction: as it is at each call, or at a named snapshot.
#[derive(Clone)]
pub struct Outside {
    pub account: Arc<Account>,
    pub at: Option<String>,
}

/// A step, some of whose writes have their bytes in no block yet.
#[derive(Default)]
pub struct Edit {
    pub ops: Step,
    /// The bytes of those writes, each with its index in `ops`, in order.
    pub small_writes: Vec<(usize, Bytes)>,
}

impl From<Step> for Edit {
    fn from(ops: Step) -> Self {
        Self { ops, small_writes: Vec::new() }
    }
}

impl Backend {
    pub fn host(&self) -> Host {
        match self {
            Self::Cluster(outside) => outside.account.cluster.host.clone(),
            Self::Owned(owner, _) => owner.0.account.cluster.host.clone(),
            Self::Joined(_) => Host::current(),
        }
    }

    pub async fn run(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        match self {
            Self::Cluster(outside) => outside.run(steps).await,
            Self::Owned(owner, _) => owner.0.run(steps).await,
            Self::Joined(participant) => participant.run(steps).await,
        }
    }

    pub async fn apply(&self, edit: Edit) -> Result<()> {
        match self {
            Self::Cluster(_) => Err(no_transaction()),
            Self::Owned(owner, _) => owner.0.apply(edit).await,
            Self::Joined(participant) => participant.apply(edit).await,
        }
    }

    /// Starts a block on its way to datanodes.
    pub async fn store(&self, block: Bytes, copies: Option<u8>) -> Result<Piece> {
        match self {
            Self::Cluster(_) => Err(no_transaction()),
            Self::Owned(owner, _) => owner.0.store(block, copies).await,
            Self::Joined(participant) => participant.store(block, copies).await,
        }
    }

    pub async fn block_bytes(&self) -> Result<u32> {
        match self {
            Self::Cluster(_) => Err(no_transaction()),
            Self::Owned(owner, _) => Ok(owner.0.session.layout.block_bytes),
            Self::Joined(participant) => Ok(participant.describe().await?.block_bytes),
        }
    }

    pub async fn read_round(&self, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
        match self {
            Self::Cluster(_) => unreachable!("rounds of one read must share a snapshot"),
            Self::Owned(owner, _) => read::round(&owner.0, ranges).await,
            Self::Joined(participant) => participant.read_round(ranges).await,
        }
    }

    pub async fn flush(&self) -> Result<()> {
        match self {
            Self::Cluster(_) => Ok(()),
            Self::Owned(owner, _) => owner.0.flush().await,
            Self::Joined(participant) => participant.flush().await,
        }
    }
}

fn no_transaction() -> Error {
    Error::invalid("bytes are staged for a transaction; begin one, or use `Change::stager`")
}

impl Outside {
    pub async fn begin(&self) -> Result<Transaction> {
        self.account.begin(self.at.clone(), None).await
    }

    /// Runs steps that only read, with no session and no pin.
    pub async fn query(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        let count = steps.len();
        let request = Request::Query { as_user: self.account.user.clone(), at: self.at.clone(), steps };
        match self.account.cluster.ask(&request).await? {
            Response::Results(results) if results.len() == count => Ok(results),
            _ => Err(unexpected()),
        }
    }

    async fn run(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        let (account, at) = (&self.account, self.at.clone());
        match &steps[..] {
            _ if steps.iter().flatten().all(Op::only_reads) => self.query(steps).await,
            // Its answers are known beforehand, so it can share a request with its commit.
            [step] if !step.iter().any(Op::only_reads) => {
                match account.transact(at, |txn| async move { txn.commit_with(step.clone()).await }).await {
                    Err(error) if error.kind.ends_transaction() => Err(error),
                    result => Ok(vec![result.map(|()| vec![Answer::Done; step.len()])]),
                }
            }
            steps => account.transact(at, |txn| async move { txn.driver().run(steps.to_vec()).await }).await,
        }
    }
}
