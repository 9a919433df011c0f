//! The library's entry point: a connection to a cluster, with one user's rights.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Network};
use pactfs_net::TlsNetwork;
use pactfs_types::config::{Layout, NamenodeAddress, Roster};
use pactfs_types::coordinator::{Comparison, OpenTransaction, Outcome, Request, Response, Status};
use pactfs_types::datanode::DatanodeInfo;
use pactfs_types::delegation::{Delegation, Warrant};
use pactfs_types::namenodes::NamenodeChange;
use pactfs_types::{Error, ErrorKind, FsPath, NodeName, Result, TxnId, User, block_manager, tokens};

use super::backend::{Autocommit, Backend};
use super::files::Files;
use super::transact::transact;
use super::transaction::Transaction;
use crate::config::{ClientConfig, Options};
use crate::data::plane::DataPlane;
use crate::link::cluster::ClusterLink;
use crate::link::errors::{link_error, unexpected};
use crate::txn::driver::CommitCheck;
use crate::txn::login::Login;
use crate::txn::named_cluster::check_joinable;
use crate::txn::owned::OwnedTxn;
use crate::txn::run_fence;

/// A connection to a cluster. Clones share it, and any number of tasks may use it at once.
///
/// It dereferences to [`Files`], where each call is a transaction of its own.
#[derive(Clone)]
pub struct Client {
    pub(super) login: Arc<Login>,
    files: Files,
}

impl Client {
    /// A client on the caller's tokio runtime. It dials nobody until it is first used. In a batch script of the same user's, it
    /// works only for as long as that run lasts.
    pub fn connect(config: &ClientConfig, options: Options) -> Result<Self> {
        let network = TlsNetwork::new(&config.credentials)
            .map_err(|error| Error::invalid(format!("the credentials are unusable: {error}")))?;
        let client = Self::new(Host::current(), Arc::new(network), &config.roster, options);
        run_fence::inherited_by(config)?.into_iter().for_each(|warrant| client.login.fence_by(warrant));
        Ok(client)
    }

    /// That of the job or the run of a script for which it acts, or by which it is fenced.
    pub fn warrant(&self) -> Option<&Warrant> {
        self.login.warrant()
    }

    /// Fails if it was made in a batch script whose run has ended. Call it before a change that is no transaction.
    pub async fn check_run_lasts(&self) -> Result<()> {
        if self.login.fence().is_some() {
            self.transact(|txn| async move { txn.stat(&FsPath::root()).await }).await?;
        }
        Ok(())
    }

    /// Runs `check` before each commit, of this client and its clones. If it fails, the transaction aborts with its error.
    /// Only the first call counts.
    pub fn check_before_commits(&self, check: CommitCheck) {
        self.login.check_before_commits(check);
    }

    /// Once a restore of the metadata or a rollback has undone a commit of a user's client, its later commits are refused.
    /// Call this before work that relies on none of the earlier ones. It covers all clients that share these connections.
    pub fn forget_commits(&self) {
        self.login.cluster.confirmed.forget();
    }

    /// A client on any host and network, such as a node's own or the simulator's.
    pub fn new(host: Host, network: Arc<dyn Network>, roster: &Roster, options: Options) -> Self {
        Self::of(Login::new(DataPlane::new(ClusterLink::new(host, network, roster, options)), None))
    }

    /// Dials the namenodes and makes up to `count` connections to datanodes in the background, and keeps those open until the
    /// result is dropped. A process that lives long and makes short reads of many files then never waits for a handshake.
    pub fn keep_connections(&self, count: usize) -> pactfs_host::Task {
        let cluster = self.login.cluster.clone();
        self.login
            .cluster
            .host
            .spawn(async move { match crate::link::standing::keep_connections(&cluster, count).await {} })
    }

    /// A client with `user`'s rights that shares this one's connections and budgets. Only schedulers and
    /// administrators may do this. Keep the result: each has its own session, which costs a commit to open and ends
    /// when it is dropped.
    pub fn acting_for(&self, user: User) -> Self {
        Self::of(Login::new(self.login.plane.clone(), Some(Delegation::Trusted(user))))
    }

    /// The same for the registered user of this name, who is never a superuser. A mount's key may do this, and so may
    /// an administrator. Every call is denied while there is no such user, or the user is revoked.
    pub fn acting_as(&self, name: &str) -> Self {
        Self::of(Login::new(self.login.plane.clone(), Some(Delegation::Registered(name.to_owned()))))
    }

    /// The same for a gateway, with the rights of an S3 key or a link.
    pub fn acting_by(&self, token: tokens::Token) -> Self {
        Self::of(Login::new(self.login.plane.clone(), Some(Delegation::Token(token))))
    }

    /// The same for a worker, with the rights of a running job's submitter. The clients of all its jobs share one session.
    pub fn acting_on(&self, warrant: Warrant) -> Self {
        Self::of(self.login.acting_on(warrant))
    }

    /// A client for another job of the same submitter, which shares this one's session too.
    pub fn with_warrant(&self, warrant: Warrant) -> Self {
        Self::of(self.login.with_warrant(warrant))
    }

    /// Whether a read under this client's warrant waits for a block whose datanodes are all down.
    pub fn waits_for_datanodes(&self) -> bool {
        self.login.warrant().is_some_and(|warrant| self.login.plane.stranded.has_any_of(warrant))
    }

    /// The name and groups with which this client acts now.
    pub async fn whoami(&self) -> Result<User> {
        self.check_run_lasts().await?;
        self.login.user().await
    }

    pub(super) fn of(login: Arc<Login>) -> Self {
        Self { files: Files(Backend::Autocommit(Autocommit::new(login.clone(), None))), login }
    }

    /// Begins a transaction without a round trip: it takes its snapshot with its first request.
    pub async fn begin(&self) -> Result<Transaction> {
        OwnedTxn::begin(&self.login, None, None).await.map(Transaction::new)
    }

    /// Begins another try at the work with which `lost` met a conflict. So that it does not starve, work that keeps
    /// losing gets priority for up to two seconds from its first request: other commits that would change what it lost
    /// on are held back.
    pub async fn begin_again(&self, lost: TxnId) -> Result<Transaction> {
        OwnedTxn::begin(&self.login, None, Some(lost)).await.map(Transaction::new)
    }

    /// Begins a transaction that has its snapshot when this returns.
    pub async fn begin_now(&self) -> Result<Transaction> {
        self.begin().await?.with_snapshot().await
    }

    /// Begins a transaction that reads a named snapshot and cannot write.
    pub async fn begin_at(&self, snapshot: &str) -> Result<Transaction> {
        OwnedTxn::begin(&self.login, Some(snapshot.to_owned()), None).await.map(Transaction::new)
    }

    /// Runs `work` in a transaction and commits it, unless `work` has. After a conflict, or the end of our session,
    /// it backs off and runs `work` again, as [`Self::begin_again`] describes, until the timeout.
    pub async fn transact<T, F>(&self, mut work: impl FnMut(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        transact(&self.login, None, |txn| work(Transaction::new(txn))).await
    }

    /// What became of any transaction. One that ended long ago gives `Unknown`.
    pub async fn outcome(&self, txn: TxnId) -> Result<Outcome> {
        let cluster = &self.login.cluster;
        cluster.ask_outcome(&Request::Outcome { txn }, cluster.deadline()).await
    }

    /// Aborts any transaction of ours, unless its commit came first.
    pub async fn abort(&self, txn: TxnId) -> Result<Outcome> {
        match self.login.cluster.order(&Request::Abort { txn }).await? {
            Response::Outcome(outcome) => Ok(outcome),
            _ => Err(unexpected()),
        }
    }

    /// Lists open transactions.
    pub async fn transactions(&self) -> Result<Vec<OpenTransaction>> {
        match self.request(&Request::Transactions).await? {
            Response::Transactions(open) => Ok(open),
            _ => Err(unexpected()),
        }
    }

    /// The cluster's status, from the coordinator or, if there is none just now, from another namenode.
    pub async fn status(&self) -> Result<Status> {
        self.login.cluster.status().await
    }

    /// The coordinator's list of datanodes.
    pub async fn datanodes(&self) -> Result<Vec<DatanodeInfo>> {
        match self.request(&Request::Datanodes).await? {
            Response::Datanodes(datanodes) => Ok(datanodes),
            _ => Err(unexpected()),
        }
    }

    /// The cluster's block size and usual number of copies. It opens the session.
    pub async fn layout(&self) -> Result<Layout> {
        Ok(self.login.session().await?.layout)
    }

    /// Sends any request to the coordinator, through failovers; for administrators' requests.
    pub async fn request(&self, request: &Request) -> Result<Response> {
        use pactfs_types::accounts::Request::{ChangeUser, RevokeNode};
        use pactfs_types::block_manager::Request::{
            AcceptRollback, Drain, EndMaintenance, Forget, SetDraining, SetRack, StartMaintenance, Undrain,
        };
        use pactfs_types::metadata_backup::BackupRequest;
        match request {
            Request::Backup(it)
                if matches!(**it, BackupRequest::Finish { .. } | BackupRequest::AcceptRollback { .. }) =>
            {
                self.login.cluster.order(request).await
            }
            Request::BlockManager(
                Drain(_)
                | Undrain(_)
                | Forget { .. }
                | SetRack { .. }
                | SetDraining { .. }
                | StartMaintenance(_)
                | EndMaintenance(_)
                | AcceptRollback { .. },
            )
            | Request::Accounts(ChangeUser { .. } | RevokeNode(_))
            | Request::Tokens(tokens::Request::Add { .. } | tokens::Request::Revoke(_))
            | Request::Finalize(_)
            | Request::ChangeNamenodes(..) => {
                self.check_run_lasts().await?;
                self.login.cluster.order(request).await
            }
            Request::Accounts(_) => {
                self.check_run_lasts().await?;
                self.login.cluster.ask(request).await
            }
            _ => self.login.cluster.ask(request).await,
        }
    }

    /// Sends a request about S3 keys, links or gateways.
    pub async fn request_tokens(&self, request: tokens::Request) -> Result<tokens::Response> {
        match self.request(&Request::Tokens(request)).await? {
            Response::Tokens(response) => Ok(response),
            _ => Err(unexpected()),
        }
    }

    /// The gateways that the coordinator has heard from since it took over.
    pub async fn gateways(&self) -> Result<Vec<tokens::GatewayInfo>> {
        match self.request_tokens(tokens::Request::Gateways).await? {
            tokens::Response::Gateways(gateways) => Ok(gateways),
            _ => Err(unexpected()),
        }
    }

    /// Takes what steps can now be taken towards `change`. The answer is `Done`, or `Waiting` if this must be called again.
    pub async fn change_namenodes(&self, change: &NamenodeChange) -> Result<Response> {
        let ask =
            |version| async move { self.request(&Request::ChangeNamenodes(Box::new(change.clone()), version)).await };
        let answer = match ask(None).await? {
            Response::Namenodes(list) => ask(Some(list.version)).await?,
            answer => answer,
        };
        Ok(match answer {
            Response::Namenodes(_) => Response::Waiting("the list of namenodes has just changed".to_owned()),
            answer => answer,
        })
    }

    /// Compares the name-replicas, for as long as that takes. One that cannot be compared is tried again until the timeout.
    pub async fn compare_replicas(&self) -> Result<Comparison> {
        let cluster = &self.login.cluster;
        let (mut id, mut give_up_at) = (cluster.host.random(), None);
        loop {
            let deadline = cluster.deadline();
            match cluster.ask_until(&Request::CompareReplicas { id }, deadline).await {
                Ok(Response::Compared(Some(comparison))) => return Ok(comparison),
                Ok(Response::Compared(None)) => {}
                Ok(_) => return Err(unexpected()),
                Err(error) => {
                    if error.kind != ErrorKind::Unavailable || cluster.host.now() >= *give_up_at.get_or_insert(deadline)
                    {
                        return Err(error);
                    }
                    cluster.host.sleep(block_manager::POLL_WAIT).await;
                    id = cluster.host.random();
                }
            }
        }
    }

    /// Asks which namenodes there are now. If none answers, it returns those last heard of.
    pub async fn find_namenodes(&self) -> Vec<NamenodeAddress> {
        self.login.cluster.coordinator.find_namenodes(self.timeout()).await
    }

    /// The namenodes last heard of.
    pub fn namenodes(&self) -> Vec<NamenodeAddress> {
        self.login.cluster.coordinator.known_namenodes().addresses()
    }

    /// Sends a request once to each of [`Self::namenodes`], coordinator or not, and returns the answers in that order.
    pub async fn request_of_each_namenode(&self, request: &Request) -> Vec<Result<Response>> {
        let cluster = &self.login.cluster;
        cluster.ask_each_namenode(request, cluster.options.timeout).await
    }

    /// As in its [`Options`].
    pub fn timeout(&self) -> Duration {
        self.login.cluster.options.timeout
    }

    /// Sends a request once to one namenode, coordinator or not.
    pub async fn request_of_namenode(&self, name: NodeName, request: &Request, timeout: Duration) -> Result<Response> {
        self.login.cluster.coordinator.call_one(name, request, timeout).await.map_err(link_error)
    }

    /// Waits briefly for copies still on their way, and ends the session, which aborts its open transactions.
    pub async fn close(&self) {
        self.login.close().await;
    }

    /// This client as a [`Files`].
    pub fn files(&self) -> Files {
        self.files.clone()
    }
}

impl Files {
    /// Joins the transaction that this process was started under, or else connects to the environment's cluster.
    pub fn from_env(options: Options) -> Result<Self> {
        match Self::join_from_env() {
            Some(joined) => check_joinable(None).map(|()| joined),
            None => Ok(Client::connect(&ClientConfig::from_env()?, options)?.files()),
        }
    }
}

impl Deref for Client {
    type Target = Files;

    fn deref(&self) -> &Files {
        &self.files
    }
}
