//! What the dashboard shows of a batch script.

use pactfs_job_api::scripts::ScriptStatus;
use serde_json::{Value, json};

pub(super) fn row(script: &ScriptStatus, is_viewers: bool) -> Value {
    json!({
        "id": script.reference().to_string(),
        "name": script.spec.name,
        "user": script.user,
        "queue": script.spec.queue,
        "cores": script.spec.needs.cores,
        "state": script.state.name(),
        "reason": script.reason,
        "exit": script.exit,
        "worker": script.worker,
        "since_ms": script.started_ms.unwrap_or(script.submitted_ms),
        "ended_ms": script.ended_ms,
        "message": is_viewers.then_some(&script.message),
        "log": (is_viewers && script.worker.is_some()).then(|| script.stderr_path()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_owner_is_shown_its_log_and_its_message() {
        let script = ScriptStatus { message: "secret".into(), worker: "w1".parse().ok(), ..ScriptStatus::default() };
        let shown = |is_viewers| ["log", "message"].map(|key| row(&script, is_viewers)[key].clone());
        assert_eq!(shown(true), ["/slurm-0.out", "secret"]);
        assert_eq!(shown(false), [Value::Null, Value::Null]);
    }
}
