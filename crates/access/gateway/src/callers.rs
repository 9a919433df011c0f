//! The keys and links that are in use, each with its client and its bounds on load.
//!
//! This cache gives no rights: the coordinator checks the token again for every request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_client::{Client, Files};
use pactfs_types::op::{Answer, Op, Step, StepResult};
use pactfs_types::tokens::{Request, Response, Scope, Token, TokenInfo};
use pactfs_types::{Error, Result};
use parking_lot::{Mutex, RwLock};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::errors::{OrS3, from_fs, unexpected};

const CALLERS_MAX: usize = 1 << 16;
/// After this a caller is forgotten, which ends its session.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
const EXPLAINING_TIME_MAX: Duration = Duration::from_secs(10);
/// For one key or link.
const REQUESTS_AT_ONCE_MAX: usize = 256;
/// Anybody can make us look a token up, so this bounds the load that strangers put on the coordinator.
const LOOKUPS_AT_ONCE_MAX: usize = 16;
/// For all downloads together, beyond the first window of each.
const WINDOWS_AHEAD_MAX: usize = 128;

pub struct Callers {
    client: Client,
    known: RwLock<HashMap<Token, Arc<Caller>>>,
    lookups: Semaphore,
    read_ahead: Arc<Semaphore>,
    requests_per_second: u32,
}

pub struct Caller {
    pub client: Client,
    /// For a pinned link, this is its snapshot.
    pub files: Files,
    pub info: TokenInfo,
    pub read_ahead: Arc<Semaphore>,
    room: Arc<Semaphore>,
    rate: Mutex<TokenBucket>,
}

/// It holds a second's worth of requests.
struct TokenBucket {
    per_second: f64,
    left: f64,
    filled: Instant,
}

/// A request that counts against its caller's bounds until this is dropped.
#[derive(Clone)]
pub struct Admitted {
    pub caller: Arc<Caller>,
    _place: Arc<OwnedSemaphorePermit>,
}

impl Callers {
    pub fn new(client: Client, requests_per_second: u32) -> Self {
        let (lookups, read_ahead) = (Semaphore::new(LOOKUPS_AT_ONCE_MAX), Arc::new(Semaphore::new(WINDOWS_AHEAD_MAX)));
        Self { client, known: RwLock::default(), lookups, read_ahead, requests_per_second }
    }

    pub async fn find(&self, token: &str) -> S3Result<Arc<Caller>> {
        let token: Token = token.parse().or_s3()?;
        if let Some(caller) = self.known.read().get(&token) {
            return Ok(caller.clone());
        }
        let Ok(_looking) = tokio::time::timeout(self.client.timeout(), self.lookups.acquire()).await else {
            return Err(s3_error!(SlowDown, "too many keys and links are being looked up"));
        };
        let Response::Token(info) = self.client.request_tokens(Request::Redeem(token)).await.or_s3()? else {
            return Err(from_fs(unexpected()));
        };
        let mut known = self.known.write();
        if known.len() >= CALLERS_MAX {
            return Err(s3_error!(SlowDown, "too many keys and links are in use"));
        }
        Ok(known.entry(token).or_insert_with(|| Arc::new(self.caller_for(*info))).clone())
    }

    fn caller_for(&self, info: TokenInfo) -> Caller {
        let client = self.client.acting_by(info.token);
        let files = match info.scope {
            Scope::Link { pinned_at: Some(_), .. } => client.at(&info.token.id.snapshot_name()),
            _ => client.files(),
        };
        let per_second = f64::from(self.requests_per_second);
        let rate = Mutex::new(TokenBucket { per_second, left: per_second, filled: Instant::now() });
        let room = Arc::new(Semaphore::new(REQUESTS_AT_ONCE_MAX));
        Caller { client, files, info, read_ahead: self.read_ahead.clone(), room, rate }
    }

    pub fn forget_idle(&self) {
        let is_idle = |it: &Arc<Caller>| Arc::strong_count(it) == 1 && it.rate.lock().filled.elapsed() > IDLE_TIME_MAX;
        self.known.write().retain(|_, caller| !is_idle(caller));
    }
}

impl TokenBucket {
    fn take(&mut self, now: Instant) -> bool {
        let gained = now.saturating_duration_since(self.filled).as_secs_f64() * self.per_second;
        (self.left, self.filled) = ((self.left + gained).min(self.per_second), now.max(self.filled));
        let has_one = self.left >= 1.0;
        self.left -= f64::from(u8::from(has_one));
        has_one
    }
}

impl Caller {
    /// Call this once the request has been authenticated, so that nobody else can use up a key's share.
    pub fn admit(self: Arc<Self>) -> S3Result<Admitted> {
        let Ok(place) = self.room.clone().try_acquire_owned() else {
            return Err(s3_error!(SlowDown, "one key or link may have {REQUESTS_AT_ONCE_MAX} requests at once"));
        };
        if !self.rate.lock().take(Instant::now()) {
            return Err(s3_error!(SlowDown, "this key or link has made too many requests in the last second"));
        }
        Ok(Admitted { caller: self, _place: Arc::new(place) })
    }

    /// A request whose key has ended under it finds only that its transaction has. This asks whether that is why.
    pub async fn explain(&self, error: S3Error) -> S3Error {
        if *error.code() == S3ErrorCode::ServiceUnavailable
            && let Ok(Err(refusal)) = tokio::time::timeout(EXPLAINING_TIME_MAX, self.client.whoami()).await
            && (refusal.is_unknown_token() || refusal.is_expired_token())
        {
            return from_fs(refusal);
        }
        error
    }

    /// The namenodes take only steps that are made with this.
    pub fn confined(&self, ops: impl IntoIterator<Item = Op>) -> Step {
        std::iter::once(Op::Confine { depth: self.info.scope.depth() }).chain(ops).collect()
    }

    /// Runs the operations all or none, and gives the answer to each.
    pub async fn run(&self, files: &Files, ops: Step) -> Result<Vec<Answer>> {
        self.run_each(files, vec![ops]).await?.pop().ok_or_else(unexpected)?
    }

    /// Runs steps in one request. Each succeeds or fails by itself.
    pub async fn run_each(&self, files: &Files, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        let results = files.run_steps(steps.into_iter().map(|ops| self.confined(ops)).collect()).await?;
        Ok(results.into_iter().map(own_answers).collect())
    }

    /// Begins to read one snapshot, with these steps. Only an S3 key can.
    pub async fn begin_reading(&self, steps: &[Step]) -> Result<(Files, Vec<StepResult>)> {
        let confined = || steps.iter().map(|ops| self.confined(ops.iter().cloned())).collect();
        let (files, results) = self.files.consistent_with(confined).await?;
        Ok((files, results.into_iter().map(own_answers).collect()))
    }

    /// Runs `work` in a transaction, and commits the operations that it returns with what it has done. It runs again after a
    /// conflict. A refusal of its own changes nothing.
    pub async fn transact<T, F>(&self, work: impl Fn(pactfs_client::Transaction) -> F) -> S3Result<T>
    where
        F: Future<Output = S3Result<(Step, T)>>,
    {
        let refusal = Mutex::new(None);
        let attempt = |txn: pactfs_client::Transaction| {
            let (working, refusal) = (work(txn.clone()), &refusal);
            async move {
                *refusal.lock() = None;
                match working.await {
                    Ok((ops, value)) => txn.commit_with(self.confined(ops)).await.map(|()| value),
                    Err(error) => {
                        *refusal.lock() = Some(error);
                        // If the transaction itself has failed, the reason says whether to try again.
                        let ended = futures::FutureExt::now_or_never(txn.ended()).and_then(Result::err);
                        Err(ended.unwrap_or_else(|| Error::invalid("refused")))
                    }
                }
            }
        };
        let result = self.client.transact(attempt).await;
        result.map_err(|error| {
            refusal.lock().take().filter(|_| !error.is_unknown_token()).unwrap_or_else(|| from_fs(error))
        })
    }
}

/// Without the answer to the confinement.
pub fn own_answers(result: StepResult) -> StepResult {
    result.map(|answers| answers.into_iter().skip(1).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_allows_a_burst_of_one_second_and_then_its_pace() {
        let start = Instant::now();
        let mut bucket = TokenBucket { per_second: 10.0, left: 10.0, filled: start };
        let mut taken_at = |ms| (0..100).filter(|_| bucket.take(start + Duration::from_millis(ms))).count();
        assert_eq!([taken_at(0), taken_at(50), taken_at(350), taken_at(60_000)], [10, 0, 3, 10]);
    }
}
