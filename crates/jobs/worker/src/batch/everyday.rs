//! An ordinary run, whose writes commit as it goes.

use pactfs_job_api::scripts::{ScriptEnding, ScriptExit, ScriptOrder, ScriptVerdict};
use pactfs_mount::Scope;
use tokio::sync::mpsc::UnboundedReceiver;

use super::home;
use super::process::{PreparedRun, finish, nothing};
use crate::error::{AttemptError, AttemptResult};

pub(super) async fn run(
    run: &PreparedRun,
    ordered: UnboundedReceiver<ScriptOrder>,
    ending: &mut ScriptEnding,
) -> AttemptResult<()> {
    let (supervisor, mount) = run.mount(Scope::Everyday(run.client.clone())).await?;
    run.steps.oversee(&mount, None);
    let (launch, streams) = (run.launch(Some(run.logs())), [nothing()?, nothing()?, nothing()?]);
    let ran = run.supervise(supervisor, &mount, launch, streams, ordered).await;
    let ran = ran.map(|ended| *ending = ended);
    let finished = finish(&mount).await;
    let saved = home::keep(run, Scope::Everyday(run.client.clone())).await.map(|note| ending.note = note);
    let has_succeeded = ran.is_ok() && ending.verdict == ScriptVerdict::Exited && ending.exit == ScriptExit::default();
    // What it made of a lost write may have committed, and another run might take that for finished work.
    if matches!(ending.verdict, ScriptVerdict::Exited | ScriptVerdict::Stopped | ScriptVerdict::Lost(_))
        && let Err(lost) = run.check_writeback(has_succeeded).await
    {
        ending.verdict = ScriptVerdict::Failed(format!("may have saved wrong bytes, since {lost}"));
        return Ok(());
    }
    if run.client.has_lost_locks() {
        return Err(AttemptError::CutShort("lost its locks, since its session had ended".to_owned()));
    }
    ran.and(finished).and(saved).and(run.trouble.check_none(&run.host).await)
}
