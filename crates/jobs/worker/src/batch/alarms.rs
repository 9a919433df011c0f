//! What interrupts a script: the scheduler's orders, its warning signal, and its time limit.

use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use pactfs_host::Host;
use pactfs_job_api::scripts::{ScriptOrder, ScriptSpec, ScriptVerdict, Warning};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use crate::supervisor::messages::Interruption;

/// A longer limit is as good as none, and might not fit in a timer.
const TIME_LIMIT_MAX: Duration = Duration::from_secs(1 << 30);
const WARNING_DELAY_MIN: Duration = Duration::from_secs(5);

/// Call it as the script starts. It sets `stopped_as` to the reason for the first TERM.
pub(super) async fn sound(
    host: &Host,
    spec: &ScriptSpec,
    mut ordered: UnboundedReceiver<ScriptOrder>,
    supervisor: UnboundedSender<Interruption>,
    stopped_as: &OnceLock<ScriptVerdict>,
) -> Infallible {
    let terminate = |verdict| {
        if stopped_as.set(verdict).is_ok() {
            _ = supervisor.send(Interruption::Terminate);
        }
    };
    let (started, mut limit, mut warning) = (host.now(), spec.time_limit, spec.warning);
    loop {
        let timing = async {
            if let Some(limit) = limit.filter(|&limit| limit < TIME_LIMIT_MAX) {
                if let Some(Warning { signal, before }) = warning {
                    // A warning that is due at once would come before the script had set its trap, and kill it.
                    host.sleep_until(started + limit.saturating_sub(before).max(WARNING_DELAY_MIN.min(limit / 2)))
                        .await;
                    _ = supervisor.send(Interruption::Signal(signal));
                    warning = None;
                }
                host.sleep_until(started + limit).await;
                terminate(ScriptVerdict::TimedOut);
            }
            std::future::pending::<Infallible>().await
        };
        let order = tokio::select! {
            biased;
            Some(order) = ordered.recv() => order,
            never = timing => return never,
        };
        match order {
            ScriptOrder::Stop(_) => terminate(ScriptVerdict::Stopped),
            ScriptOrder::Signal(_, signal, _) => _ = supervisor.send(Interruption::Signal(signal)),
            ScriptOrder::Limit(_, changed) => limit = changed,
            ScriptOrder::Attach(_, terminal) => _ = supervisor.send(Interruption::Attach(terminal)),
            ScriptOrder::Run(_) | ScriptOrder::Release(_) => {}
        }
    }
}
