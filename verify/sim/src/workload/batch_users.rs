//! A user who submits batch scripts, cancels and requeues some, and judges what the scheduler says of them by what they wrote.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{Request, Response};
use pactfs_job_api::scripts::{
    ArraySpec, ScriptAction, ScriptBody, ScriptFilter, ScriptRequest, ScriptResponse, ScriptRunId, ScriptSpec,
    ScriptState, ScriptStatus,
};
use pactfs_job_api::{Resources, ScriptClient};
use pactfs_types::{ErrorKind, Identity, Role};

use crate::batch_record::file_of;
use crate::world::World;

const SUBMISSIONS: usize = 20;
/// Longer than a run that was given up goes on.
const AFTERMATH: Duration = Duration::from_secs(10);
const SEVERAL_CHECKPOINTS: Duration = Duration::from_secs(12);

struct BatchUser<'a> {
    world: &'a World,
    files: Client,
    scripts: ScriptClient,
}

/// Returns once every script has ended.
pub async fn run(world: &World) -> Result<(), String> {
    let user = BatchUser { world, files: world.client(Role::User), scripts: world.job_client().scripts() };
    tokio::select! {
        biased;
        _ = join_all((0..SUBMISSIONS).map(|number| user.submit(format!("script{number}")))) => {}
        broken = user.watch(|_| false) => return broken.map(drop),
    }
    let have_ended = |all: &[ScriptStatus]| all.iter().all(|script| script.state.is_final());
    user.watch(have_ended).await?;
    world.host.sleep(AFTERMATH).await;
    user.judge(&user.watch(have_ended).await?).await
}

/// Sends one submission twice, as a client does that has lost the answer. In between the log is cut by a checkpoint, and every
/// scheduler restarts. Random faults hardly ever delay a repeat for that long.
pub async fn repeat_across_checkpoint(world: &Arc<World>) -> Result<(), String> {
    let network = world.fabric.attach(&world.director, Identity::new(Role::User, "repeater"));
    let link = SchedulerLink::new(&world.host, &network, &world.knobs.roster);
    let spec = Box::new(ScriptSpec { hold: true, ..ScriptSpec::default() });
    let request = ScriptRequest::Submit { spec, body: ScriptBody::default(), nonce: world.host.random() };
    let request = Request::Script { run: None, request, fence: None };
    let submit = async || loop {
        match link.call(&request, Bytes::new(), world.knobs.options.timeout).await {
            Ok(Response::Script(ScriptResponse::Submitted(id))) => return id,
            _ => world.host.sleep(Duration::from_millis(100)).await,
        }
    };
    let first = submit().await;
    world.host.sleep(SEVERAL_CHECKPOINTS).await;
    world.all(Role::Scheduler).for_each(|machine| machine.kill());
    world.all(Role::Scheduler).for_each(|machine| world.start(machine.name));
    let second = submit().await;
    if first == second { Ok(()) } else { Err(format!("one submission has made the scripts {first} and {second}")) }
}

impl BatchUser<'_> {
    async fn submit(&self, name: String) {
        let World { dice, host, knobs, batch, .. } = self.world;
        host.sleep(knobs.trouble.mul_f64(dice.below(100) as f64 / 100.0)).await;
        let array = dice.percent(20).then(|| ArraySpec { indexes: vec![0, 1, 2], running_max: Some(2) });
        let spec = ScriptSpec {
            name: name.clone(),
            array,
            requeue: dice.percent(60),
            atomic: dice.percent(30),
            // The model's workers have 2 cores. They keep no limit, so these also stand for scripts that overrun.
            needs: Resources { cores: 1 + u32::from(dice.percent(25)), memory_bytes: 0 },
            time_limit: dice.percent(80).then(|| dice.millis(100..=20_000)),
            ..ScriptSpec::default()
        };
        let answer =
            self.scripts.submit(spec, ScriptBody { script: name.clone().into(), ..ScriptBody::default() }).await;
        batch.lock().submitted.insert(name, answer.clone());
        if let Some(id) = answer.ok().filter(|_| dice.percent(40)) {
            host.sleep(dice.millis(1..=3000)).await;
            let filter = ScriptFilter { ids: vec![id.into()], ..ScriptFilter::default() };
            _ = self.scripts.act(&filter, dice.pick(&[ScriptAction::Cancel, ScriptAction::Requeue])).await;
        }
    }

    async fn watch(&self, is_enough: impl Fn(&[ScriptStatus]) -> bool) -> Result<Vec<ScriptStatus>, String> {
        let batch = &self.world.batch;
        loop {
            self.world.host.sleep(self.world.dice.millis(5..=300)).await;
            let promised = Vec::from_iter(batch.lock().submitted.values().flatten().copied());
            let Ok(all) = self.scripts.list(&ScriptFilter { history: true, ..ScriptFilter::default() }).await else {
                continue;
            };
            if let Some(id) = promised.iter().find(|&&id| all.iter().all(|script| script.id != id)) {
                return Err(format!("script {id} was acknowledged, and is not listed"));
            }
            for script in &all {
                if batch.lock().ended.get(&script.id).is_some_and(|first| first != script) {
                    return Err(format!("a script has changed since it ended: {script:?}"));
                }
                batch.lock().ended.extend(script.state.is_final().then(|| (script.id, script.clone())));
                for run in past_runs(script).filter(|run| !batch.lock().written.contains_key(run)) {
                    let written = self.written_by(run).await;
                    batch.lock().written.insert(run, written);
                }
            }
            if is_enough(&all) {
                return Ok(all);
            }
        }
    }

    async fn written_by(&self, run: ScriptRunId) -> u64 {
        loop {
            match self.files.stat(&file_of(run)).await {
                Ok(file) => return file.size,
                Err(error) if error.kind == ErrorKind::NotFound => return 0,
                Err(_) => self.world.host.sleep(Duration::from_millis(100)).await,
            }
        }
    }

    async fn judge(&self, all: &[ScriptStatus]) -> Result<(), String> {
        let record = std::mem::take(&mut *self.world.batch.lock());
        for (name, answer) in &record.submitted {
            let mut ids = Vec::from_iter(all.iter().filter(|it| it.spec.name == *name).map(|it| it.reference().id));
            ids.dedup();
            match (answer, &ids[..]) {
                (Ok(told), [id]) if told == id => {}
                (Err(_), []) => {}
                (Err(error), [_]) if error.kind == ErrorKind::Unknown => {}
                _ => return Err(format!("the submitter of {name} was told {answer:?}, and it has the ids {ids:?}")),
            }
        }
        for script in all {
            let mut commits = 0;
            for run in past_runs(script) {
                commits += record.written[&run];
                if self.written_by(run).await != record.written[&run] {
                    return Err(format!("run {run} has written since it was reported over"));
                }
            }
            let (begun, has_completed) = (
                past_runs(script).filter(|run| record.begun.contains(run)).count(),
                script.state == ScriptState::Completed,
            );
            let is_sound =
                if script.spec.atomic { commits == u64::from(has_completed) } else { commits > 0 || !has_completed };
            if !is_sound || (begun > 1 && !script.spec.requeue) {
                return Err(format!("{begun} runs have made {commits} commits for {script:?}"));
            }
            self.world.count(format!("scripts: {:?}", script.state));
            (1..begun).for_each(|_| self.world.count("scripts run again"));
        }
        Ok(())
    }
}

fn past_runs(script: &ScriptStatus) -> impl Iterator<Item = ScriptRunId> {
    (0..script.restarts + u32::from(script.state.is_final())).map(|number| ScriptRunId { script: script.id, number })
}
