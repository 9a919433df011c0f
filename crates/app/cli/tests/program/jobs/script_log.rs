//! The scheduler's log of batch scripts, and their fence. The test plays the worker, so it sees every order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_host::{Host, Network};
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{Enrol, EnrolId, Order};
use pactfs_job_api::scripts::*;
use pactfs_job_api::worker_stream::WorkerStream;
use pactfs_job_api::{Resources, ScriptClient};
use pactfs_net::TlsNetwork;
use pactfs_types::{ErrorKind, Identity, Role};

use super::rig::{Rig, check_says};
use crate::limits::shrink_two_datanodes;
use crate::support::{eventually, random_bytes};

const LONG: Duration = Duration::from_secs(120);

struct PlayedWorker {
    link: Arc<SchedulerLink>,
    client: Client,
    held: Vec<ScriptUpdate>,
    enrolments: u64,
    stream: Option<WorkerStream>,
    orders: VecDeque<Order>,
}

fn connect(rig: &Rig, role: Role, name: &str) -> (Arc<SchedulerLink>, Client) {
    let (config, host) = (rig.client_config().unwrap(), Host::current());
    let credentials = config.authority.unwrap().issue(&Identity::new(role, name)).unwrap();
    let network: Arc<dyn Network> = Arc::new(TlsNetwork::new(&credentials).unwrap());
    let link = Arc::new(SchedulerLink::new(&host, &network, &config.roster));
    (link, Client::new(host, network, &config.roster, Options::default()))
}

fn scripts_of(rig: &Rig, user: &str) -> ScriptClient {
    ScriptClient::new(&Host::current(), connect(rig, Role::User, user).0, LONG, None)
}

fn body(text: &str) -> ScriptBody {
    ScriptBody { script: text.to_owned().into(), ..ScriptBody::default() }
}

fn only(script: impl Into<ScriptRef>) -> ScriptFilter {
    ScriptFilter { ids: vec![script.into()], ..ScriptFilter::default() }
}

impl PlayedWorker {
    fn new(rig: &Rig) -> Self {
        let (link, client) = connect(rig, Role::Worker, "played");
        Self { link, client, held: Vec::new(), enrolments: 0, stream: None, orders: VecDeque::new() }
    }

    async fn enrol(&mut self) {
        self.enrolments += 1;
        let (term_seen, held, held_runs, lines, counted) = Default::default();
        let enrol = Enrol {
            replaces: None,
            worker: "played".parse().unwrap(),
            enrol_id: EnrolId { process: 1, number: self.enrolments },
            host: "here".into(),
            addr: "".into(),
            capacity: Resources { cores: 4, memory_bytes: 0 },
            scripts: Some(self.held.clone()),
            term_seen,
            held,
            held_runs,
            lines,
            counted,
        };
        (self.stream, self.orders) = (self.link.enrol(enrol).await, VecDeque::new());
    }

    async fn next_order(&mut self) -> ScriptOrder {
        let deadline = Host::current().now() + LONG;
        loop {
            assert!(Host::current().now() < deadline, "no order came");
            match (self.orders.pop_front(), &mut self.stream) {
                (Some(Order::Script(order)), _) => return order,
                (Some(other), _) => panic!("{other:?}"),
                (None, None) => self.enrol().await,
                (None, Some(stream)) => match stream.next_orders().await {
                    Some(message) => self.orders = message.orders.into(),
                    None => self.stream = None,
                },
            }
        }
    }

    async fn take_run(&mut self) -> Arc<ScriptRun> {
        let order = self.next_order().await;
        let ScriptOrder::Run(run) = order else { panic!("{order:?}") };
        self.held = vec![ScriptUpdate { run: run.id(), ending: None }];
        run
    }

    /// Reports the end of its one run, and waits for that to be released.
    async fn finish(&mut self, verdict: ScriptVerdict) {
        self.held[0].ending = Some(ScriptEnding { verdict, ..ScriptEnding::default() });
        self.enrol().await;
        let order = self.next_order().await;
        assert!(matches!(order, ScriptOrder::Release(run) if run == self.held.remove(0).run), "{order:?}");
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    SchedulerKilled,
    /// It goes on with its commit once it has a successor.
    SchedulerDeposed,
    CoordinatorKilled,
}

fn strike(rig: &Rig, failpoint: &str, fault: Fault) {
    rig.reach(failpoint);
    let node = rig.holder_of(if matches!(fault, Fault::CoordinatorKilled) { "coordinator" } else { "scheduler" });
    if let Fault::SchedulerDeposed = fault {
        rig.pause(&node).unwrap();
        eventually("it had a successor", || rig.holder_of("scheduler") != node);
        rig.release(failpoint);
        rig.resume(&node).unwrap();
    } else {
        rig.kill(&node).unwrap();
        rig.release(failpoint);
        rig.restart(&node);
    }
}

/// Runs `work`, while `fault` strikes at that step of it.
fn despite(rig: &Rig, failpoint: &str, fault: Fault, work: impl Future<Output = ()>) {
    rig.arm(failpoint);
    std::thread::scope(|scope| {
        scope.spawn(|| strike(rig, failpoint, fault));
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(work));
    });
}

async fn check_each_step(fault: Fault) {
    let rig = Rig::without_accounts(0, 1);
    let (ada, mut worker, mut count) = (scripts_of(&rig, "ada"), PlayedWorker::new(&rig), 0);
    let steps = ["submission", "start", "action", "end"]
        .map(|what| ["recording", "recorded"].map(|when| format!("{when}-script-{what}")));
    for step in steps.as_flattened() {
        count += 1;
        despite(&rig, step, fault, async {
            let id = ada.submit(ScriptSpec { requeue: false, ..ScriptSpec::default() }, body(step)).await.unwrap();
            let run = worker.take_run().await;
            assert_eq!(
                (id.0, run.id(), &run.body),
                (count, ScriptRunId { script: id, number: 0 }, &body(step)),
                "{step}"
            );
            let (files, path) = (worker.client.acting_on(run.warrant.clone()), format!("/{step}").parse().unwrap());
            files.mkdir(&path).await.unwrap();
            assert_eq!(ada.act(&only(id), ScriptAction::Cancel).await, Ok(1), "{step}");
            let order = worker.next_order().await;
            assert!(matches!(order, ScriptOrder::Stop(stopped) if stopped == run.id()), "{step}: {order:?}");
            worker.finish(ScriptVerdict::Stopped).await;
            assert_eq!(files.remove(&path).await.unwrap_err().kind, ErrorKind::Denied, "{step}");
        });
    }
    let all = ada.list(&ScriptFilter { history: true, ..ScriptFilter::default() }).await.unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|script| script.state)), [ScriptState::Cancelled; 8]);
    assert_eq!(rig.sh("pactfs ls /.pactfs/jobs/scripts/running"), "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_script_is_submitted_and_started_once_at_whichever_step_its_scheduler_is_killed() {
    check_each_step(Fault::SchedulerKilled).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn or_its_scheduler_is_deposed() {
    check_each_step(Fault::SchedulerDeposed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn or_the_coordinator_is_killed() {
    check_each_step(Fault::CoordinatorKilled).await;
}

#[tokio::test]
async fn an_atomic_run_that_is_lost_runs_again_only_if_it_had_not_committed() {
    let rig = Rig::without_accounts(0, 1);
    let (ada, mut worker) = (scripts_of(&rig, "ada"), PlayedWorker::new(&rig));
    let id = ada.submit(ScriptSpec { atomic: true, ..ScriptSpec::default() }, body("")).await.unwrap();
    for commits_in_time in [false, true] {
        let run = worker.take_run().await;
        let nested = ScriptClient::new(&Host::current(), worker.link.clone(), LONG, Some(run.warrant.clone()));
        check_says(&nested.submit(ScriptSpec::default(), body("")).await.unwrap_err().message, &["atomic script"]);
        let txn = worker.client.acting_on(run.warrant.clone()).begin().await.unwrap();
        txn.append(&"/runs".parse().unwrap(), run.id().to_string().into()).await.unwrap();
        txn.create(&run.won_path()).await.unwrap();
        if commits_in_time {
            txn.commit().await.unwrap();
        }
        worker.finish(ScriptVerdict::Lost("it never heard".into())).await;
        assert_eq!(txn.commit().await.err().map(|it| it.kind), (!commits_in_time).then_some(ErrorKind::Denied));
    }
    assert_eq!(
        (ada.list(&only(id)).await.unwrap()[0].state, rig.cat("/runs")),
        (ScriptState::Completed, b"1.1".into())
    );
}

#[tokio::test]
async fn a_script_is_its_submitters_secret_and_has_their_rights_only_until_they_are_revoked() {
    let rig = Rig::without_accounts(0, 1);
    ["ada", "bob"].into_iter().for_each(|user| _ = rig.add_user(user, "lab"));
    let ([ada, bob], mut worker) = (["ada", "bob"].map(|user| scripts_of(&rig, user)), PlayedWorker::new(&rig));
    let id =
        ada.submit(ScriptSpec { folder: "/patient-7".into(), ..ScriptSpec::default() }, body("secret")).await.unwrap();
    assert_eq!(ada.body(id.into()).await, Ok(body("secret")));
    assert_eq!(bob.body(id.into()).await.unwrap_err().kind, ErrorKind::Denied);
    assert_eq!(bob.list(&only(id)).await.unwrap()[0].spec.folder, "");
    assert_eq!(bob.act(&ScriptFilter::default(), ScriptAction::Cancel).await, Ok(0));
    let bodies = "/.pactfs/jobs/scripts/private/bodies/000000000000";
    check_says(&String::from_utf8_lossy(&rig.cat(bodies)), &["secret"]);
    assert_eq!(
        connect(&rig, Role::User, "bob").1.read(&bodies.parse().unwrap()).await.unwrap_err().kind,
        ErrorKind::Denied
    );

    let run = worker.take_run().await;
    let nested = ScriptClient::new(&Host::current(), worker.link.clone(), LONG, Some(run.warrant.clone()));
    let inner = nested.submit(ScriptSpec { hold: true, ..ScriptSpec::default() }, body("")).await.unwrap();
    rig.sh("pactfs user revoke ada");
    let late = worker.client.acting_on(run.warrant.clone()).mkdir(&"/late".parse().unwrap()).await;
    check_says(&late.unwrap_err().message, &["revoked"]);
    assert!(matches!(worker.next_order().await, ScriptOrder::Stop(_)));
    worker.finish(ScriptVerdict::Stopped).await;
    check_says(&nested.submit(ScriptSpec::default(), body("")).await.unwrap_err().message, &["has ended"]);
    let inner = bob.list(&only(inner)).await.unwrap().remove(0);
    assert_eq!((&inner.user[..], inner.state), ("ada", ScriptState::Cancelled));
}

/// So many end at once that the oldest are archived early.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_checkpoint_that_is_cut_short_loses_neither_history_nor_a_waiting_script() {
    let rig = Rig::without_accounts(0, 1);
    let (ada, held) = (scripts_of(&rig, "ada"), ScriptSpec { hold: true, ..ScriptSpec::default() });
    let waiting = ada.submit(held.clone(), body("kept")).await.unwrap();
    for (step, arrays) in [("recording-script-checkpoint", 7), ("recorded-script-checkpoint", 2)] {
        despite(&rig, step, Fault::SchedulerKilled, async {
            for nth in 0..arrays {
                let array = Some(ArraySpec { indexes: (0..100_000).collect(), running_max: None });
                let spec = ScriptSpec { name: format!("{step}-{nth}"), array, ..held.clone() };
                let id = ada.submit(spec, body("")).await.unwrap();
                assert_eq!(ada.act(&only(id), ScriptAction::Cancel).await, Ok(100_000));
            }
        });
        eventually("the log was cut", || rig.sh("pactfs ls /.pactfs/jobs/scripts/private/log").is_empty());
    }
    let task = only(ScriptRef { id: ScriptId(2), index: Some(77_777) });
    assert_eq!(ada.list(&task).await, Ok(Vec::new()));
    let found = ada.list(&ScriptFilter { history: true, ..task }).await.unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(|it| (it.id.0, it.state))), [(77_779, ScriptState::Cancelled)]);
    let named =
        ScriptFilter { names: vec!["recording-script-checkpoint-2".into()], history: true, ..ScriptFilter::default() };
    assert_eq!(ada.list(&named).await.unwrap().len(), 100_000);
    eventually("an index was stored", || !rig.sh("pactfs ls /.pactfs/jobs/scripts/private/pages").is_empty());
    // A new scheduler loads the stored indexes, and makes one again that it cannot use.
    rig.sh("echo damaged | pactfs put - /.pactfs/jobs/scripts/private/pages/000000000000");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    let first = ScriptFilter { names: vec!["recording-script-checkpoint-0".into()], own: true, ..named };
    assert_eq!(ada.list(&first).await.unwrap().len(), 100_000);
    assert_eq!(ada.submit(held, body("")).await, Ok(ScriptId(900_002)));
    ada.act(&only(waiting), ScriptAction::Release).await.unwrap();
    assert_eq!(PlayedWorker::new(&rig).take_run().await.body, body("kept"));
}

#[tokio::test]
async fn full_datanodes_refuse_a_submission_and_hold_up_nothing_else() {
    let mut shape = Rig::settings(0, 1);
    (shape.datanodes, shape.layout.copies) = (2, 2);
    let rig = Rig::with(shape);
    let _datanodes = shrink_two_datanodes(&rig);
    let (ada, mut worker) = (scripts_of(&rig, "ada"), PlayedWorker::new(&rig));
    let id = ada.submit(ScriptSpec::default(), body("before")).await.unwrap();
    rig.put("/filler", random_bytes(3 << 20));
    let large = ScriptBody { script: random_bytes(3 << 20).into(), ..ScriptBody::default() };
    check_says(&ada.submit(ScriptSpec::default(), large).await.unwrap_err().message, &["cannot store", "room"]);
    worker.take_run().await;
    assert_eq!(ada.act(&only(id), ScriptAction::Cancel).await, Ok(1));
    worker.finish(ScriptVerdict::Stopped).await;

    rig.sh("pactfs rm /filler");
    eventually("there was room", || rig.try_sh("head -c 1M /dev/urandom | pactfs put - /small").code == Some(0));
    let later = ada.submit(ScriptSpec { hold: true, ..ScriptSpec::default() }, body("after")).await.unwrap();
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    ada.act(&only(later), ScriptAction::Release).await.unwrap();
    assert_eq!((later, &worker.take_run().await.body), (ScriptId(2), &body("after")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_starts_no_script_or_job_again_and_uses_no_id_again() {
    let rig = Rig::without_accounts(0, 1);
    let ada = scripts_of(&rig, "ada");
    let running = ada.submit(ScriptSpec::default(), body("running")).await.unwrap();
    let warrant = PlayedWorker::new(&rig).take_run().await.warrant.clone();
    let held = ada.submit(ScriptSpec { hold: true, ..ScriptSpec::default() }, body("held")).await.unwrap();
    rig.put("/in", "x\n");
    rig.sh(&format!("pactfs job submit {}; pactfs admin backup monday", rig.spec("job", "/in", "map.command = 'cat'")));
    let lost = ada.submit(ScriptSpec::default(), body("lost")).await.unwrap();

    crate::restores::lose_namenodes(&rig, "old");
    rig.sh("pactfs --timeout 5m admin restore monday; pactfs admin restore --finish");
    eventually("the job has failed", || {
        String::from_utf8_lossy(&rig.try_sh("pactfs job status job").stdout).contains("restored from a backup")
    });
    assert!(ada.submit(ScriptSpec::default(), body("new")).await.unwrap() > lost);
    for script in [running, held] {
        assert_eq!(ada.list(&only(script)).await.unwrap()[0].state, ScriptState::Cancelled);
    }
    let files = connect(&rig, Role::Worker, "played").1.acting_on(warrant);
    assert_eq!(files.mkdir(&"/late".parse().unwrap()).await.unwrap_err().kind, ErrorKind::Denied);
}

#[test]
fn a_job_that_keeps_going_and_was_restored_from_a_backup_names_a_way_to_run_it() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let stages =
        "keep_going = true\nmap.command = 'touch $LOCAL/began; until [ -e $LOCAL/go ]; do sleep 0.05; done; cat'";
    let spec = rig.spec("job", "/in", stages);
    rig.sh(&format!("pactfs job submit {spec}"));
    eventually("its task has begun", || rig.scratch().join("local/began").exists());
    rig.sh("pactfs admin backup monday");
    let worker = &rig.nodes(Role::Worker)[0];
    rig.kill(worker).unwrap();
    crate::restores::lose_namenodes(&rig, "old");
    rig.sh("pactfs --timeout 5m admin restore monday; pactfs admin restore --finish; touch local/go");
    eventually("the job has failed", || {
        String::from_utf8_lossy(&rig.try_sh("pactfs job status job").stdout).contains("run it with --again")
    });
    rig.start(worker).unwrap();
    rig.sh(&format!("pactfs job run {spec} --again"));
    assert_eq!(rig.output("job"), "x\n");
}

fn held_array(tasks: u32) -> ScriptSpec {
    let array = Some(ArraySpec { indexes: (0..tasks).collect(), running_max: None });
    ScriptSpec { hold: true, array, ..ScriptSpec::default() }
}

#[tokio::test]
async fn a_large_array_is_cancelled_with_no_datanode() {
    let rig = Rig::without_accounts(0, 1);
    let (ada, datanodes) = (scripts_of(&rig, "ada"), rig.nodes(Role::Datanode));
    let id = ada.submit(held_array(100_000), body("")).await.unwrap();
    datanodes.iter().for_each(|name| rig.kill(name).unwrap());
    assert_eq!(ada.act(&only(id), ScriptAction::Cancel).await, Ok(100_000));
    datanodes.iter().for_each(|name| rig.restart(name));
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    let cancelled = ScriptFilter { states: vec![ScriptState::Cancelled], ..only(id) };
    assert_eq!(ada.list(&cancelled).await.unwrap().len(), 100_000);
}

#[tokio::test]
async fn a_waiting_script_does_not_keep_the_texts_of_ended_ones() {
    let rig = Rig::without_accounts(0, 1);
    let (ada, mut worker, mut waiting) = (scripts_of(&rig, "ada"), PlayedWorker::new(&rig), Vec::new());
    for nth in 0..14 {
        let large = ScriptBody { script: random_bytes(3 << 20).into(), ..ScriptBody::default() };
        ada.act(&only(ada.submit(held_array(1), large).await.unwrap()), ScriptAction::Cancel).await.unwrap();
        waiting.push((ada.submit(held_array(1), body(&nth.to_string())).await.unwrap(), nth));
    }
    let kept_bytes = || rig.sh("pactfs du /.pactfs/jobs/scripts | cut -f1").trim().parse::<u64>().unwrap();
    eventually("their texts were freed", || kept_bytes() < 20 << 20);
    for (id, nth) in waiting {
        if nth == 3 {
            rig.kill(&rig.holder_of("scheduler")).unwrap();
        }
        ada.act(&only(id), ScriptAction::Release).await.unwrap();
        assert_eq!(worker.take_run().await.body, body(&nth.to_string()));
        worker.finish(ScriptVerdict::Exited).await;
    }
}

#[tokio::test]
async fn a_queue_with_a_held_script_is_not_removed() {
    let rig = Rig::without_accounts(0, 1);
    rig.sh("pactfs queue set licensed --cores-max 1");
    let (ada, spec) = (scripts_of(&rig, "ada"), ScriptSpec { queue: "licensed".into(), ..held_array(1) });
    let id = ada.submit(spec.clone(), body("")).await.unwrap();
    check_says(&rig.refused("pactfs queue remove licensed"), &["still has work"]);
    ada.act(&only(id), ScriptAction::Cancel).await.unwrap();
    rig.sh("pactfs queue remove licensed");
    check_says(&ada.submit(spec, body("")).await.unwrap_err().message, &["no queue called licensed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_rollback_starts_no_script_again_and_uses_no_id_again() {
    let rig = Rig::without_accounts(0, 1);
    let held = || ScriptSpec { hold: true, ..ScriptSpec::default() };
    let waiting = scripts_of(&rig, "ada").submit(held(), body("waiting")).await.unwrap();
    rig.sh("pactfs cluster down --dir cluster; mkdir backup; cp -a cluster/nn? backup");
    rig.up().unwrap();
    let lost = scripts_of(&rig, "ada").submit(held(), body("lost")).await.unwrap();
    rig.sh(
        "echo newer | pactfs put - /new; pactfs cluster down --dir cluster; rm -r cluster/nn?; mv backup/nn? cluster",
    );
    crate::rollbacks::up_and_accept(&rig);
    let ada = scripts_of(&rig, "ada");
    assert!(ada.submit(held(), body("new")).await.unwrap() > lost);
    assert_eq!(ada.list(&only(waiting)).await.unwrap()[0].state, ScriptState::Cancelled);
}
