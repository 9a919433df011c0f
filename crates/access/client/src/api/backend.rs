//! The few primitives on which all of [`Files`](crate::Files) is built.
//!
//! Each has three implementations: outside any transaction (autocommit), in a transaction that this process owns, and
//! in one that it has joined.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_host::Host;
use pactfs_types::coordinator::{ReadGrant, Request, Response};
use pactfs_types::delegation::Delegation;
use pactfs_types::op::{Answer, Located, Op, Piece, Step, StepResult};
use pactfs_types::{Error, Result, TxnId};

use super::transact::transact;
use crate::data::folder_view::view::FolderView;
use crate::data::own_blocks::{BlockNeed, StreamPlace};
use crate::data::pending_step::PendingStep;
use crate::data::range::{FileRange, Portion};
use crate::join::participant::Participant;
use crate::join::protocol::BlockRules;
use crate::link::errors::unexpected;
use crate::txn::login::Login;
use crate::txn::owned::OwnedTxn;
use crate::txn::read::read_round;

#[derive(Clone)]
pub enum Backend {
    Autocommit(Autocommit),
    Owned(Arc<OwnedTxn>, Power),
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
pub struct Autocommit {
    pub login: Arc<Login>,
    pub at: Option<String>,
    /// It answers what queries it can.
    pub folders: Option<Arc<FolderView>>,
}

/// What is heard of a step that has succeeded.
pub enum Answered {
    /// One answer for each operation.
    With(Vec<Answer>),
    /// It committed as this transaction, but the first news of that was lost, as in a failover.
    Lost(TxnId),
}

impl Backend {
    pub fn host(&self) -> Host {
        match self {
            Self::Autocommit(autocommit) => autocommit.login.cluster.host.clone(),
            Self::Owned(owner, _) => owner.login.cluster.host.clone(),
            Self::Joined(_) => Host::current(),
        }
    }

    pub async fn run(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        match self {
            Self::Autocommit(autocommit) => autocommit.run(steps).await,
            Self::Owned(owner, _) => owner.driver.run(steps).await,
            Self::Joined(participant) => participant.run(steps).await,
        }
    }

    pub async fn run_at_once(&self, step: Step) -> Result<Answered> {
        match self {
            Self::Autocommit(Autocommit { login, at, .. }) if !step.iter().all(Op::only_reads) => {
                let step = &step;
                let commit = |txn: Arc<OwnedTxn>| async move {
                    txn.driver.commit(step.clone().into()).await?;
                    Ok(txn.driver.take_last_answers().map_or(Answered::Lost(txn.driver.id), Answered::With))
                };
                transact(login, at.clone(), commit).await
            }
            _ => self.run(vec![step]).await?.pop().ok_or_else(unexpected)?.map(Answered::With),
        }
    }

    pub async fn apply(&self, step: PendingStep) -> Result<()> {
        match self {
            Self::Autocommit(_) => Err(no_transaction()),
            Self::Owned(owner, _) => owner.driver.apply(step).await,
            Self::Joined(participant) => participant.apply(step).await,
        }
    }

    /// Starts a block on its way to datanodes.
    pub async fn store(&self, block: Bytes, copies: Option<u8>) -> Result<Piece> {
        match self {
            Self::Autocommit(_) => Err(no_transaction()),
            Self::Owned(owner, _) => owner.driver.store(block, copies, BlockNeed::Required).await,
            Self::Joined(participant) => participant.store(block, copies).await,
        }
    }

    /// Adds a part to a stream, and gives all that its block now has.
    pub async fn append(&self, place: StreamPlace, part: Bytes) -> Result<Piece> {
        match self {
            Self::Autocommit(_) => Err(no_transaction()),
            Self::Owned(owner, _) => owner.driver.append(place, part).await,
            Self::Joined(participant) => participant.append(place, part).await,
        }
    }

    pub async fn block_rules(&self) -> Result<BlockRules> {
        match self {
            Self::Autocommit(_) => Err(no_transaction()),
            Self::Owned(owner, _) => Ok(BlockRules {
                block_bytes: owner.session.layout.block_bytes,
                may_stream: owner.driver.blocks.may_stream,
            }),
            Self::Joined(participant) => participant.block_rules().await,
        }
    }

    pub async fn read_round(&self, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
        match self {
            Self::Autocommit(_) => unreachable!("rounds of one read must share a snapshot"),
            Self::Owned(owner, _) => read_round(&owner.driver, ranges).await,
            Self::Joined(participant) => participant.read_round(ranges).await,
        }
    }

    pub async fn flush(&self) -> Result<()> {
        match self {
            Self::Autocommit(_) => Ok(()),
            Self::Owned(owner, _) => owner.driver.flush().await,
            Self::Joined(participant) => participant.flush().await,
        }
    }
}

fn no_transaction() -> Error {
    Error::invalid("bytes are staged for a transaction; begin one, or use `Change::stager`")
}

impl Autocommit {
    pub fn new(login: Arc<Login>, at: Option<String>) -> Self {
        Self { login, at, folders: None }
    }

    pub async fn begin(&self) -> Result<Arc<OwnedTxn>> {
        OwnedTxn::begin(&self.login, self.at.clone(), None).await
    }

    /// A snapshot that lasts, in a transaction that will never commit.
    pub async fn begin_reader(&self) -> Result<Backend> {
        Ok(Backend::Owned(OwnedTxn::begin_reader(&self.login, self.at.clone()).await?, Power::Work))
    }

    /// Runs steps that only read, with no session and no pin.
    pub async fn query(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        if let Some(folders) = &self.folders
            && let Some(results) = folders.answer(&steps).await.map_err(|error| self.login.met(error))?
        {
            return Ok(results);
        }
        let count = steps.len();
        let request = Request::Query { as_user: self.login.delegation.clone(), at: self.at.clone(), steps };
        let answer = self.login.cluster.read(&request, self.login.delegation.as_ref()).await;
        match answer.map_err(|error| self.login.met(error))? {
            Response::Results(mut results) if results.len() == count => {
                if let [Ok(answers)] = &mut results[..]
                    && let [Answer::Located(located)] = &mut answers[..]
                {
                    self.login.cluster.datanodes.introduce(std::mem::take(&mut located.holders));
                }
                Ok(results)
            }
            _ => Err(unexpected()),
        }
    }

    /// Has a member locate `range`, if this is a job's pinned input. A member does not know which datanodes are down, so
    /// ask the coordinator if the bytes cannot be fetched.
    pub async fn locate_at_member(&self, range: &FileRange) -> Option<Located> {
        let Some(Delegation::Job(warrant)) = &self.login.delegation else { return None };
        self.at.as_ref().filter(|&at| *at == warrant.pin)?;
        self.login.plane.side_reader.locate(ReadGrant::Job, Some(warrant.clone()), range).await
    }

    async fn run(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        let (login, at) = (&self.login, self.at.clone());
        match &steps[..] {
            _ if steps.iter().flatten().all(Op::only_reads) => self.query(steps).await,
            // Its answers are known beforehand, so it can share a request with its commit.
            [step] if !step.iter().any(Op::only_reads) => {
                match transact(login, at, |txn| async move { txn.driver.commit(step.clone().into()).await }).await {
                    Err(error) if error.kind.ends_transaction() => Err(error),
                    result => Ok(vec![result.map(|()| vec![Answer::Done; step.len()])]),
                }
            }
            steps => transact(login, at, |txn| async move { txn.driver.run(steps.to_vec()).await }).await,
        }
    }
}
