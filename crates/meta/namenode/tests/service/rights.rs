//! With whose rights a key acts: by its own groups, by the registry, or by a job's warrant.

use pactfs_types::Format;
use pactfs_types::accounts::{self, AccountChange};
use pactfs_types::coordinator::Outcome as TxnOutcome;
use pactfs_types::delegation::JobSecret;
use pactfs_types::op::Removal;

use super::*;

const JOB: &str = "/.pactfs/jobs/active/7";

fn ada() -> Identity {
    Identity { groups: vec!["lab".into()], ..Identity::new(Role::User, "ada") }
}

fn admit(name: &str, group: &str) -> Request {
    let change = AccountChange::Admit(vec![group.into()]);
    Request::Accounts(accounts::Request::ChangeUser { name: name.into(), version: 0, change })
}

fn folder(text: &str, mode: u16) -> Op {
    Op::Mkdir { path: path(text), parents: true, mode: Some(mode) }
}

fn give(text: &str, owner: &str) -> Op {
    Op::SetAttributes { path: path(text), change: AttributeChange { owner: Some(owner.into()), ..Default::default() } }
}

fn assert_unwarranted<T>(answer: Result<T, Error>) {
    let refusal = answer.err().expect("it is refused");
    assert!(refusal.kind == ErrorKind::Denied && refusal.message.starts_with("this job has ended"), "{refusal}");
}

impl Session {
    async fn groups(&self) -> Vec<String> {
        match self.ask(Request::Accounts(accounts::Request::WhoAmI(None))).await {
            Ok(Response::Accounts(accounts::Response::User(user))) => user.groups,
            other => panic!("{other:?}"),
        }
    }
}

impl Namenodes {
    /// Pins the input of a job of ada's, as its scheduler does.
    pub(super) async fn start_job(&self) -> Warrant {
        self.start_job_as(7, ada()).await
    }

    async fn start_job_as(&self, job: u8, submitter: Identity) -> Warrant {
        let warrant = Warrant::new(job, submitter, JobSecret([job; 16]));
        let pin = Op::PinInput { name: warrant.pin.clone(), user: warrant.submitter.name.clone() };
        self.session(Role::Scheduler, "s").await.begin(0, vec![pin], true).await.unwrap();
        warrant
    }

    pub(super) async fn worker(&self, warrant: &Warrant) -> Result<Session, Error> {
        self.session_of(&Identity::new(Role::Worker, "w1"), Some(Delegation::Job(warrant.clone()))).await
    }
}

#[tokio::test]
async fn a_user_has_the_groups_of_the_key_until_the_registry_gives_others() {
    let namenodes = Namenodes::start(|_| ());
    let (before, admin) =
        (namenodes.session_of(&ada(), None).await.unwrap(), namenodes.session(Role::Admin, "admin").await);
    assert_eq!(before.groups().await, ["lab"]);
    let task = namenodes.worker(&namenodes.start_job().await).await.unwrap();
    let regroup = AttributeChange { group: Some("lab".into()), ..Default::default() };
    task.begin(0, vec![mkdir("/d"), Op::SetAttributes { path: path("/d"), change: regroup }], true).await.unwrap();

    admin.ask(admit("ada", "staff")).await.unwrap();
    assert_eq!(before.groups().await, ["staff"]);
    assert_eq!(before.begin(0, vec![mkdir("/late")], true).await.unwrap_err(), ErrorKind::Expired);
}

#[tokio::test]
async fn nothing_that_the_first_release_could_not_read_is_stored_before_finalizing() {
    let namenodes = Namenodes::start(|config| config.new_filesystem_format = Format::FIRST);
    let admin = namenodes.session(Role::Admin, "admin").await;
    let mount = async || {
        let as_ada = Some(Delegation::Registered("ada".into()));
        namenodes.session_of(&Identity::new(Role::Mount, "m"), as_ada).await.map(drop)
    };
    let format = async || match admin.ask(Request::Status).await {
        Ok(Response::Status(status)) => status.format,
        other => panic!("{other:?}"),
    };
    let revoke = Request::Accounts(accounts::Request::RevokeNode("w9".parse().unwrap()));
    assert_eq!(format().await, Format::FIRST);
    assert_eq!(admin.call(admit("ada", "lab")).await.unwrap_err(), Error::before_finalize("the registry of users"));
    assert_eq!(
        admin.call(revoke.clone()).await.unwrap_err(),
        Error::before_finalize("revocation in a running cluster")
    );
    assert_eq!(mount().await, Err(Error::before_finalize("a mount for all users")));
    assert_eq!(admin.call(Request::Quotas).await.unwrap_err(), Error::before_finalize("quotas"));
    // Jobs need nothing new.
    namenodes.worker(&namenodes.start_job().await).await.unwrap().begin(0, vec![mkdir("/d")], true).await.unwrap();

    admin.ask(Request::Finalize(Format(2))).await.unwrap();
    assert_eq!(format().await, Format(2));
    admin.ask(admit("ada", "lab")).await.unwrap();
    admin.ask(revoke).await.unwrap();
    mount().await.unwrap();
}

#[tokio::test]
async fn a_job_whose_pin_has_no_hash_runs_on_a_schedulers_word_until_it_ends() {
    let namenodes = Namenodes::start(|config| config.new_filesystem_format = Format::FIRST);
    let scheduler = namenodes.session(Role::Scheduler, "s").await;
    let warrant = Warrant { pin: ".job-7-0123456789abcdef".into(), submitter: ada(), secret: JobSecret([7; 16]) };
    let pin = Op::PinInput { name: warrant.pin.clone(), user: "ada".into() };
    // Even in a folder that were open to all, only a scheduler's voucher would count.
    let open = ["/.pactfs", "/.pactfs/jobs", "/.pactfs/jobs/active"].map(|above| folder(above, 0o755));
    scheduler.begin(0, [&open[..], &[folder(JOB, 0o777), pin]].concat(), true).await.unwrap();
    assert_unwarranted(namenodes.worker(&warrant).await);

    let as_admin = Warrant { submitter: Identity::new(Role::Admin, "admin"), ..warrant.clone() };
    let vouch = |warrant: &Warrant| vec![mkdir(warrant.voucher().unwrap().as_str())];
    namenodes.session(Role::User, "eve").await.begin(0, vouch(&as_admin), true).await.unwrap();
    scheduler.begin(1, vouch(&warrant), true).await.unwrap();
    assert_unwarranted(namenodes.worker(&as_admin).await);
    assert_unwarranted(namenodes.worker(&Warrant { secret: JobSecret([8; 16]), ..warrant.clone() }).await);
    let task = namenodes.worker(&warrant).await.unwrap();
    task.begin(0, vec![mkdir("/made")], true).await.unwrap();

    scheduler.begin(2, vec![Op::DeleteSnapshot { name: warrant.pin.clone() }], true).await.unwrap();
    assert_eq!(task.begin(1, vec![mkdir("/late")], true).await.unwrap_err(), ErrorKind::Denied);
    assert_unwarranted(namenodes.worker(&warrant).await);
}

#[tokio::test]
async fn a_warrant_is_enough_for_a_tasks_commit_to_keep_what_it_removed_and_to_check_what_must_last() {
    let namenodes = Namenodes::start(|_| ());
    let (out, kept) = (&format!("{JOB}/work/out"), "/.pactfs/removed/7");
    let above = ["/.pactfs", "/.pactfs/jobs", "/.pactfs/jobs/active", JOB, "/.pactfs/removed"];
    let mut step = Vec::from(above.map(|above| folder(above, 0o755)));
    step.extend([&format!("{JOB}/work"), out, kept].into_iter().flat_map(|it| [folder(it, 0o700), give(it, "ada")]));
    namenodes.session(Role::Scheduler, "s").await.begin(0, step, true).await.unwrap();
    let task = namenodes.worker(&namenodes.start_job().await).await.unwrap();
    task.make_file(0o644).await;

    let commit = async |seq, deed: Op| {
        let lasting = Op::ExpectLasting { unpublished: path(out), replaced: None, transient: vec![] };
        task.begin(seq, vec![deed, lasting, Op::KeepRemoved { folder: path(&format!("{kept}/map-0")) }], true).await
    };
    assert_eq!(commit(1, mkdir(&format!("{out}-beside"))).await.unwrap_err(), ErrorKind::Invalid);
    commit(2, Op::Remove { path: path("/f"), what: Removal::File }).await.unwrap();
    task.begin(3, vec![Op::Stat { path: path(&format!("{kept}/map-0/f")), follow: false }], true).await.unwrap();
}

/// Its session outlasts its work, and a lease holds up the commits of others.
#[tokio::test]
async fn a_worker_takes_a_lease_only_while_it_has_a_warrant() {
    let namenodes = Namenodes::start(|_| ());
    let warrant = namenodes.start_run().await;
    let task = namenodes.worker(&warrant).await.unwrap();
    let inode = task.make_file(0o644).await;
    task.ask(Request::TendLeases { kept: vec![], returned: vec![task.take_lease(inode).await.unwrap()] })
        .await
        .unwrap();

    let bare = Session { link: task.link.clone(), id: task.id, warrant: None, token: None };
    assert_eq!(bare.take_lease(inode).await, Err(ErrorKind::Denied));
    let of_job = namenodes.worker(&namenodes.start_job_as(1, ada()).await).await.unwrap();
    assert_eq!(of_job.take_lease(inode).await, Err(ErrorKind::Denied));
    let end = vec![Op::Remove { path: warrant.run_folder().unwrap(), what: Removal::Tree }];
    namenodes.session(Role::Scheduler, "s").await.begin(0, end, true).await.unwrap();
    assert_eq!(task.take_lease(inode).await, Err(ErrorKind::Denied));
}

impl Namenodes {
    /// Makes the folder of a run of ada's, as its scheduler does.
    pub(super) async fn start_run(&self) -> Warrant {
        let warrant = Warrant::for_run("7.0", ada(), JobSecret([7; 16]));
        let start = vec![folder(warrant.run_folder().unwrap().as_str(), 0o711)];
        self.session(Role::Scheduler, "s").await.begin(0, start, true).await.unwrap();
        warrant
    }
}

#[tokio::test]
async fn a_runs_warrant_gives_only_its_submitters_rights_and_only_with_its_secret() {
    let namenodes = Namenodes::start(|_| ());
    let warrant = namenodes.start_run().await;
    let as_admin = Warrant { submitter: Identity::new(Role::Admin, "admin"), ..warrant.clone() };
    assert_unwarranted(namenodes.worker(&as_admin).await);
    assert_unwarranted(namenodes.worker(&Warrant { secret: JobSecret([8; 16]), ..warrant.clone() }).await);
    let unstarted = namenodes.worker(&Warrant::for_run("7.1", ada(), warrant.secret)).await;
    assert!(unstarted.is_err_and(|refusal| refusal.message.starts_with("this run of a script has ended")));

    namenodes.session(Role::User, "bob").await.begin(0, vec![folder("/bobs", 0o755)], true).await.unwrap();
    let run = namenodes.worker(&warrant).await.unwrap();
    run.begin(0, vec![mkdir("/made")], true).await.unwrap();
    assert_eq!(run.begin(1, vec![mkdir("/bobs/made")], true).await.unwrap_err(), ErrorKind::Denied);
}

/// A file's lease holds the commit back, after its warrant was found good.
#[tokio::test]
async fn a_commit_that_is_under_way_when_its_run_ends_is_refused() {
    let namenodes = Namenodes::start(|_| ());
    let (warrant, holder) = (namenodes.start_run().await, namenodes.session_of(&ada(), None).await.unwrap());
    let lease = holder.take_lease(holder.make_file(0o644).await).await.unwrap();
    let run = namenodes.worker(&warrant).await.unwrap();
    let ending = async {
        while holder.standing(lease).await != Standing::Recalled {}
        let end = Op::Remove { path: warrant.run_folder().unwrap(), what: Removal::Tree };
        namenodes.session(Role::Scheduler, "s").await.begin(0, vec![end], true).await.unwrap();
        holder.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
    };
    assert_eq!(tokio::join!(ending, run.truncate(0)).1.unwrap_err(), ErrorKind::Denied);
}

impl Namenodes {
    /// One session of a worker's, with the warrant of a job of ada's and with that of a job of bob's.
    async fn shared_session(&self) -> [Session; 2] {
        let for_ada = self.worker(&self.start_job().await).await.unwrap();
        let bobs = self.start_job_as(8, Identity::new(Role::User, "bob")).await;
        let for_bob = Session { link: for_ada.link.clone(), id: for_ada.id, warrant: Some(bobs.into()), token: None };
        [for_ada, for_bob]
    }
}

impl Session {
    async fn open(&self, seq: u64, step: Step) -> Start {
        match self.begin(seq, step, false).await {
            Ok(Executed::Open { grant, .. }) => Start::Granted(grant),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn each_transaction_of_a_shared_session_has_only_its_own_submitters_rights() {
    let namenodes = Namenodes::start(|config| config.user_transactions_max = 2);
    let [for_ada, for_bob] = namenodes.shared_session().await;
    for_ada.begin(0, vec![folder("/adas", 0o700)], true).await.unwrap();
    assert_eq!(for_bob.begin(1, vec![mkdir("/adas/bobs")], true).await.unwrap_err(), ErrorKind::Denied);
    let begun_for_ada = for_ada.open(2, vec![]).await;
    assert_eq!(
        for_bob.execute(2, begun_for_ada, vec![mkdir("/adas/bobs")], true).await.unwrap_err(),
        ErrorKind::Denied
    );

    // Limits, listings and aborts go by the submitter too.
    for (session, seq) in [(&for_ada, 3), (&for_ada, 4), (&for_bob, 5)] {
        session.open(seq, vec![]).await;
    }
    assert_eq!(for_ada.begin(6, vec![], false).await.unwrap_err(), ErrorKind::Unavailable);
    let bob = namenodes.session(Role::User, "bob").await;
    let Ok(Response::Transactions(seen)) = bob.ask(Request::Transactions).await else { panic!("no list") };
    assert_eq!(Vec::from_iter(seen.iter().map(|it| (it.txn, &*it.user))), [(for_bob.txn(5), "bob")]);
    assert_eq!(bob.ask(Request::Abort { txn: for_ada.txn(3) }).await.unwrap_err(), ErrorKind::Denied);
    bob.ask(Request::Abort { txn: for_bob.txn(5) }).await.unwrap();
}

#[tokio::test]
async fn taking_a_users_group_away_aborts_their_tasks_transactions_and_nobody_elses() {
    let namenodes = Namenodes::start(|_| ());
    let [for_ada, for_bob] = namenodes.shared_session().await;
    let (adas, bobs) = (for_ada.open(0, vec![mkdir("/a")]).await, for_bob.open(1, vec![mkdir("/b")]).await);
    let admin = namenodes.session(Role::Admin, "admin").await;
    admin.ask(admit("ada", "staff")).await.unwrap();

    let outcome = admin.ask(Request::Outcome { txn: for_ada.txn(0) }).await;
    assert!(matches!(outcome, Ok(Response::Outcome(TxnOutcome::Aborted))), "{outcome:?}");
    assert_eq!(for_ada.execute(0, adas, vec![], true).await.unwrap_err(), ErrorKind::Expired);
    for_bob.execute(1, bobs, vec![], true).await.unwrap();
    // The coordinator had not heard of this one, which may have begun before the change.
    assert_eq!(for_ada.begin(2, vec![mkdir("/a")], true).await.unwrap_err(), ErrorKind::Expired);

    let next = namenodes.worker(for_ada.warrant.as_ref().unwrap()).await.unwrap();
    let regroup = AttributeChange { group: Some("staff".into()), ..Default::default() };
    next.begin(0, vec![mkdir("/a"), Op::SetAttributes { path: path("/a"), change: regroup }], true).await.unwrap();
}

#[tokio::test]
async fn registering_a_user_with_the_groups_of_their_key_disturbs_no_task() {
    let namenodes = Namenodes::start(|_| ());
    let [for_ada, _] = namenodes.shared_session().await;
    namenodes.session(Role::Admin, "admin").await.ask(admit("ada", "lab")).await.unwrap();
    for_ada.begin(0, vec![mkdir("/a")], true).await.unwrap();
}
