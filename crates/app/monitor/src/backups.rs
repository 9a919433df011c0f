//! Metrics of the backups. They come from what the cluster remembers, so they go on when the command that makes those has died.

use std::sync::Arc;
use std::time::Duration;

use pactfs_backup::TargetHealth;
use pactfs_client::Client;
use pactfs_host::{Host, Task};
use parking_lot::Mutex;

use crate::metrics::Metrics;

const SAMPLE_GAP: Duration = Duration::from_secs(15);

pub struct BackupWatch {
    targets: Arc<Mutex<Vec<TargetHealth>>>,
    _sampling: Task,
}

impl BackupWatch {
    pub fn start(host: Host, client: Client) -> Self {
        let targets = Arc::new(Mutex::default());
        let newest = Arc::clone(&targets);
        let sampling = host.clone().spawn(async move {
            loop {
                host.sleep(SAMPLE_GAP).await;
                if let Ok(found) = pactfs_backup::health_of_targets(&client).await {
                    *newest.lock() = found;
                }
            }
        });
        Self { targets, _sampling: sampling }
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let targets = self.targets.lock();
        if targets.is_empty() {
            return;
        }
        let label = |it: &TargetHealth| format!("{{target=\"{}\"}}", it.target.replace(['"', '\\', '\n'], "?"));
        let ages = targets.iter().filter_map(|it| Some((label(it), it.age()?.as_secs())));
        metrics.gauges("backup_age_seconds", "The age of a target's newest point.", ages);
        let failing = targets.iter().map(|it| (label(it), it.advice().is_some().into()));
        metrics.gauges(
            "backup_failing",
            "1 while backups to a target wait, fail, are overdue or have made no point.",
            failing,
        );
    }
}
