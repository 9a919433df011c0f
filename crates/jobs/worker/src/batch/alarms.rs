//! What interrupts a script: the scheduler's orders, its warning signal, and its time limit.

use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use pactfs_host::Host;
use pactfs_job_api::scripts::{ScriptSpec, ScriptVerdict};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use crate::supervisor::messages::Interruption;

/// A longer limit is as good as none, and might not fit in a timer.
const TIME_LIMIT_MAX: Duration = Duration::from_secs(1 << 30);
const WARNING_DELAY_MIN: Duration = Duration::from_secs(5);

/// Call it as the script starts. It sets `stopped_as` to the reason for the first TERM.
pub(super) async fn sound(
    host: &Host,
    spec: &ScriptSpec,
    mut ordered: UnboundedReceiver<Interruption>,
    supervisor: UnboundedSender<Interruption>,
    stopped_as: &OnceLock<ScriptVerdict>,
) -> Infallible {
    let terminate = |verdict| {
        if stopped_as.set(verdict).is_ok() {
            _ = supervisor.send(Interruption::Terminate);
        }
    };
    let obeying = async {
        while let Some(interruption) = ordered.recv().await {
            match interruption {
                Interruption::Terminate => terminate(ScriptVerdict::Stopped),
                signal => _ = supervisor.send(signal),
            }
        }
    };
    let timing = async {
        let Some(limit) = spec.time_limit.filter(|&limit| limit < TIME_LIMIT_MAX) else { return };
        let deadline = host.now() + limit;
        if let Some(warning) = spec.warning {
            // A warning that is due at once would come before the script had set its trap, and kill it.
            host.sleep(limit.saturating_sub(warning.before).max(WARNING_DELAY_MIN.min(limit / 2))).await;
            _ = supervisor.send(Interruption::Signal(warning.signal));
        }
        host.sleep_until(deadline).await;
        terminate(ScriptVerdict::TimedOut);
    };
    tokio::join!(obeying, timing);
    std::future::pending().await
}
