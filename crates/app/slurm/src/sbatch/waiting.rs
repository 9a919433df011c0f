//! `sbatch --wait`: polling, at intervals that grow with the time already spent.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{ScriptFilter, ScriptId, ScriptState, ScriptStatus};
use pactfs_types::ErrorKind;

use crate::login::Login;

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// The highest of any task. It waits through an outage, as the job does.
pub async fn exit_code(client: &ScriptClient, id: ScriptId, login: &dyn Login) -> Result<u8> {
    let began = Instant::now();
    let tasks = loop {
        tokio::time::sleep((began.elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX)).await;
        match all_if_ended(client, id).await {
            Ok(Some(tasks)) => break tasks,
            Err(error) if error.kind != ErrorKind::Unavailable => {
                Err(error).context(format!("cannot wait for job {id}"))?
            }
            _ => {}
        }
    };
    let failed = |task: &&ScriptStatus| task.state != ScriptState::Completed;
    if let Some(task) = tasks.iter().filter(failed).find(|task| !task.message.is_empty()) {
        login.note(&format!("job {}: {}", task.reference(), task.message));
    }
    let highest = tasks.iter().map(|task| task.exit.code.max(failed(&task).into())).max();
    highest.with_context(|| format!("job {id} is no longer known"))
}

/// The history is dear, so it is read only at the end.
async fn all_if_ended(client: &ScriptClient, id: ScriptId) -> pactfs_types::Result<Option<Vec<ScriptStatus>>> {
    let filter = ScriptFilter { ids: vec![id.into()], ..ScriptFilter::default() };
    let recent = client.list(&filter).await?;
    if recent.iter().any(|task| !task.state.is_final()) {
        return Ok(None);
    }
    let is_whole = recent.first().is_some_and(|first| first.task.map_or(1, |task| task.count as usize) == recent.len());
    Ok(Some(if is_whole { recent } else { client.list(&ScriptFilter { history: true, ..filter }).await? }))
}
