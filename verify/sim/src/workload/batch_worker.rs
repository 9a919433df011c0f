//! A model of a worker that runs batch scripts. It keeps to the scheduler's protocol, but its runs go on writing after they have been
//! released, as those of a machine that wakes would.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_client::Client;
use pactfs_host::{Host, Network};
use pactfs_job_api::Resources;
use pactfs_job_api::job::Term;
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{Enrol, EnrolId, News, Order};
use pactfs_job_api::scripts::{ScriptEnding, ScriptOrder, ScriptRun, ScriptRunId, ScriptUpdate, ScriptVerdict};
use pactfs_job_api::worker_stream::{StreamEvent, WorkerStream};
use pactfs_types::op::{IfExists, Op};
use pactfs_types::{ErrorKind, NodeName};
use parking_lot::Mutex;

use crate::batch_record::file_of;
use crate::world::World;

struct BatchWorker {
    world: Arc<World>,
    host: Host,
    client: Client,
    link: SchedulerLink,
    held: Mutex<BTreeMap<ScriptRunId, Option<ScriptEnding>>>,
}

pub async fn run(world: Arc<World>, host: Host, network: Arc<dyn Network>, name: NodeName) {
    let link = SchedulerLink::new(&host, &network, &world.knobs.roster);
    let client = Client::new(host.clone(), network, &world.knobs.roster, world.knobs.options.clone());
    let (process, mut term_seen) = (host.random(), Term::default());
    let worker = Arc::new(BatchWorker { world, host, client, link, held: Mutex::default() });
    for number in 0.. {
        let (host, addr, held, held_runs, lines, counted) = Default::default();
        let (enrol_id, capacity) = (EnrolId { process, number }, Resources { cores: 2, memory_bytes: 0 });
        let scripts = Some(worker.updates());
        let enrol = Enrol {
            worker: name,
            enrol_id,
            host,
            addr,
            capacity,
            term_seen,
            held,
            held_runs,
            lines,
            scripts,
            counted,
            replaces: None,
        };
        if let Some(stream) = worker.link.enrol(enrol).await {
            term_seen = stream.enrolment.term;
            worker.serve(stream).await;
        }
    }
}

impl BatchWorker {
    fn updates(&self) -> Vec<ScriptUpdate> {
        self.held.lock().iter().map(|(&run, ending)| ScriptUpdate { run, ending: ending.clone() }).collect()
    }

    async fn serve(self: &Arc<Self>, mut stream: WorkerStream) {
        loop {
            match stream.next_event().await {
                StreamEvent::Orders(orders) => orders.orders.into_iter().for_each(|order| self.obey(order)),
                StreamEvent::HeartbeatDue => {
                    let scripts = Vec::from_iter(self.updates().into_iter().filter(|update| update.ending.is_some()));
                    stream.send(News { scripts, ..News::default() });
                }
                StreamEvent::Ended => return,
            }
        }
    }

    fn obey(self: &Arc<Self>, order: Order) {
        match order {
            Order::Script(ScriptOrder::Run(run)) => {
                if !self.world.batch.lock().begun.insert(run.id()) {
                    self.world.fail(format!("run {} has started twice", run.id()));
                } else if run.body.script != run.status.spec.name {
                    self.world.fail(format!("run {} has another's script", run.id()));
                }
                self.held.lock().insert(run.id(), None);
                self.host.detach(self.clone().execute(run));
            }
            Order::Script(ScriptOrder::Stop(run)) => self.end(run, ScriptVerdict::Stopped),
            Order::Script(ScriptOrder::Release(run)) => _ = self.held.lock().remove(&run),
            other => self.world.fail(format!("a worker is told {other:?}")),
        }
    }

    fn end(&self, run: ScriptRunId, verdict: ScriptVerdict) {
        self.held
            .lock()
            .entry(run)
            .and_modify(|it| _ = it.get_or_insert(ScriptEnding { verdict, ..Default::default() }));
    }

    async fn execute(self: Arc<Self>, run: Arc<ScriptRun>) {
        let (files, dice, is_atomic) =
            (self.client.acting_on(run.warrant.clone()), &self.world.dice, run.status.spec.atomic);
        let create = |path| Op::Create { path, if_exists: IfExists::Keep, mode: None };
        let mut verdict = ScriptVerdict::Exited;
        for size in 1..=if is_atomic { 1 } else { dice.spread(1..=60) } {
            self.host.sleep(dice.millis(1..=if is_atomic { 3000 } else { 300 })).await;
            let mut step = vec![create(file_of(run.id())), Op::Truncate { path: file_of(run.id()), size }];
            step.extend(is_atomic.then(|| create(run.won_path())));
            if let Err(error) = files.run(step).await {
                verdict = ScriptVerdict::Lost(error.message);
                if error.kind == ErrorKind::Denied {
                    self.world.count("runs fenced");
                    break;
                }
            }
        }
        self.end(run.id(), verdict);
        files.close().await;
    }
}
