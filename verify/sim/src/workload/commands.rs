//! Scripted commands. Each execution has a number, and signs with it what it changes and what it alone prints.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Host;
use pactfs_job_api::Stage;
use pactfs_worker::{Script, ScriptInput, ScriptOutput};

use super::readers;
use crate::dice::Dice;
use crate::jobs::{Execution, JobPlan, MAX_ATTEMPTS, Variety};
use crate::world::World;

const KEYS: u64 = 40;
/// Past the time after which a map's run is saved, and a reduce has all runs saved.
const LONG: Duration = Duration::from_secs(32);

/// Its commands take `pace` times as long as others'.
pub fn script(world: &Arc<World>, host: &Host, pace: u32) -> Script {
    let (world, host) = (world.clone(), host.clone());
    Arc::new(move |input| Box::pin(execute(world.clone(), host.clone(), pace, input)))
}

async fn execute(world: Arc<World>, host: Host, pace: u32, input: ScriptInput) -> Option<ScriptOutput> {
    let (dice, task) = (&world.dice, (input.stage, input.task));
    let Some(plan) = world.knobs.jobs.iter().find(|plan| plan.name == input.job) else {
        return readers::execute(&world, &host, input).await;
    };
    // As a map reads its split. Members locate that, whatever state they are in.
    if dice.percent(30)
        && let Ok(read) = input.pinned.read_range(&plan.path("in"), 0, 1 << 20).await
        && read != String::from_iter((0..plan.maps).map(|map| format!("{map}\n")))
    {
        world.fail(format!("a task of {} has read {read:?} as its input", plan.name));
    }
    let habits = if input.stage == Stage::Reduce { &plan.reduce_habits } else { &plan.map_habits };
    let alive = Arc::new(());
    let (number, fails, changes, stdout) = {
        let executions = &mut world.jobs.lock().executions;
        let failures = executions.iter().filter(|it| it.job_id == input.job_id && it.task == task && it.fails).count();
        let fails = plan.doomed == Some(task) || (failures + 1 < MAX_ATTEMPTS && dice.percent(habits.fails));
        let (number, changes) = (executions.len(), dice.percent(habits.changes));
        let stdout = print(dice, plan, &input, number);
        let (job_id, attempt, running) = (input.job_id.clone(), input.attempt, Arc::downgrade(&alive));
        executions.push(Execution { job_id, task, attempt, fails, changes, stdout: stdout.clone(), running });
        (number, fails, changes, stdout)
    };
    tracing::info!(job = plan.name, input.job_id, ?task, input.attempt, number, fails, changes, "EXECUTION");
    world.count("executions");

    let takes = match dice.percent(habits.straggles) {
        true if dice.percent(3) => LONG,
        true => dice.millis(1000..=8000),
        false => dice.millis(habits.takes_ms_max / 8..=habits.takes_ms_max) * pace,
    };
    let before = takes.mul_f64(dice.pick(&[0.0, 0.5, 1.0]));
    host.sleep(before).await;
    let change = async {
        let effects = plan.path("effects");
        if habits.contends {
            input.txn.read(&effects).await?;
        }
        input.txn.append(&effects, format!("{number}\n").into()).await
    };
    let was_refused = changes && change.await.inspect_err(|error| tracing::info!(number, %error)).is_err();
    // A process takes a moment to exit.
    host.sleep(if was_refused { Duration::from_millis(1) } else { takes - before }).await;
    (!fails && !was_refused).then_some(ScriptOutput { stdout, used_txn: changes })
}

/// A map prints lines of `KEY<tab>MAP VERSION`. A reduce prints its own number, and then all that it was fed.
fn print(dice: &Dice, plan: &JobPlan, input: &ScriptInput, number: usize) -> Bytes {
    match input.stage {
        Stage::Setup => Bytes::new(),
        Stage::Reduce => [format!("{number}\n").as_bytes(), &input.stdin].concat().into(),
        Stage::Map => {
            let version = match plan.variety {
                Variety::AttemptNumber => input.attempt as usize,
                Variety::Chance(percent) if dice.percent(percent) => number + 1,
                Variety::Chance(_) | Variety::Nothing => 0,
            };
            let (map, keys) =
                (String::from_utf8_lossy(&input.stdin), Dice::new(u64::from(input.task) << 32 | version as u64));
            if let Some(lines) = plan.bulk_lines {
                let line =
                    |_| format!("{:08}\t{:<90}\n", keys.below(100_000_000), format!("{} {version}", map.trim_end()));
                return String::from_iter((0..lines).map(line)).into();
            }
            let line = |_| format!("{:02}\t{} {version}\n", keys.within(1..=KEYS), map.trim_end());
            String::from_iter((0..keys.within(4..=12)).map(line)).into()
        }
    }
}
