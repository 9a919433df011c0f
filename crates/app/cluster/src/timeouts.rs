//! The timeouts that a site may change: the `[timeouts]` table of `cluster.toml` and of each node's file.
//!
//! They decide only when we act, so no value can lose a commit. The limits keep out those that would have healthy nodes
//! evicted, or dead ones waited for. `docs/reference/configuration.md` explains each.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use humantime::format_duration;
use pactfs_job_api::SchedulerTimeouts;
use pactfs_types::units::parse_duration;
use serde::{Deserialize, Serialize};

/// As it was written. What is left out keeps its default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeoutsTable {
    namenode_silence: Option<String>,
    namenode_stall: Option<String>,
    datanode_silence: Option<String>,
    session_lease: Option<String>,
    repair_grace: Option<String>,
    repair_mib_per_second: Option<u32>,
    rebalance_mib_per_second: Option<u32>,
    scheduler_silence: Option<String>,
    worker_silence: Option<String>,
    worker_grace: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    pub namenode_silence: Duration,
    pub namenode_stall: Duration,
    pub datanode_silence: Duration,
    pub session_lease: Duration,
    pub repair_grace: Duration,
    pub repair_bytes_per_second: u64,
    pub rebalance_bytes_per_second: u64,
    pub scheduling: SchedulerTimeouts,
}

impl TimeoutsTable {
    pub fn check(&self) -> Result<Timeouts> {
        let timeouts = Timeouts {
            namenode_silence: time("namenode_silence", &self.namenode_silence, "250ms", "250ms"..="10s")?,
            namenode_stall: time("namenode_stall", &self.namenode_stall, "500ms", "250ms"..="20s")?,
            datanode_silence: time("datanode_silence", &self.datanode_silence, "2s", "1500ms"..="1m")?,
            session_lease: time("session_lease", &self.session_lease, "20s", "10s"..="10m")?,
            repair_grace: time("repair_grace", &self.repair_grace, "30s", "5s"..="24h")?,
            repair_bytes_per_second: u64::from(self.repair_mib_per_second.unwrap_or(64)) << 20,
            rebalance_bytes_per_second: u64::from(self.rebalance_mib_per_second.unwrap_or(8)) << 20,
            scheduling: SchedulerTimeouts {
                scheduler_silence: time("scheduler_silence", &self.scheduler_silence, "1200ms", "800ms"..="1m")?,
                worker_silence: time("worker_silence", &self.worker_silence, "1200ms", "800ms"..="1m")?,
                worker_grace: time("worker_grace", &self.worker_grace, "30s", "15s"..="1h")?,
            },
        };
        ensure!(
            timeouts.repair_bytes_per_second > 0,
            "timeouts.repair_mib_per_second is 0, so lost copies would never be made again; give 1 or more"
        );
        ensure!(
            timeouts.repair_grace >= 2 * timeouts.datanode_silence,
            "timeouts.repair_grace is {}, so a datanode would be written off almost as soon as it was missed; \
             give at least twice datanode_silence, which is {}",
            format_duration(timeouts.repair_grace),
            format_duration(timeouts.datanode_silence)
        );
        ensure!(
            timeouts.scheduling.worker_grace >= 2 * timeouts.scheduling.worker_silence,
            "timeouts.worker_grace is {}, so a worker would be given up almost as soon as it was suspected; \
             give at least twice worker_silence, which is {}",
            format_duration(timeouts.scheduling.worker_grace),
            format_duration(timeouts.scheduling.worker_silence)
        );
        Ok(timeouts)
    }
}

fn time(key: &str, written: &Option<String>, default: &str, allowed: RangeInclusive<&str>) -> Result<Duration> {
    let (text, (least, most)) = (written.as_deref().unwrap_or(default), allowed.into_inner());
    let limit = |text| parse_duration(text).expect("the limits above are times");
    let time = parse_duration(text)
        .map_err(|_| anyhow!("timeouts.{key} is {text:?}, which is not a time; write one such as {default:?}"))?;
    ensure!(
        time >= limit(least),
        "timeouts.{key} is {text}, so a short delay would be taken for a failure; give {least} to {most}"
    );
    ensure!(
        time <= limit(most),
        "timeouts.{key} is {text}, so a failure would go unhandled for too long; give {least} to {most}"
    );
    Ok(time)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(text: &str) -> Result<Timeouts> {
        toml::from_str::<TimeoutsTable>(text)?.check()
    }

    #[test]
    fn the_reference_shows_every_default() {
        let page = include_str!("../../../../docs/reference/configuration.md");
        let table = page.split("```toml\n[timeouts]\n").nth(1).unwrap().split("```").next().unwrap();
        assert_eq!(check(table).unwrap(), check("").unwrap());
        assert_eq!(check("").unwrap().scheduling, SchedulerTimeouts::default());
        assert!(!format!("{:?}", toml::from_str::<TimeoutsTable>(table).unwrap()).contains("None"));
    }

    #[test]
    fn a_bad_timeout_is_refused_with_its_name_and_what_to_write() {
        for (text, advice) in [
            ("repair_grase = '1m'", "unknown field `repair_grase`, expected one of"),
            ("namenode_silence = '600'", "not a time; write one such as \"250ms\""),
            ("namenode_silence = '50ms'", "give 250ms to 10s"),
            ("session_lease = '1h'", "timeouts.session_lease is 1h"),
            ("datanode_silence = '20s'", "at least twice datanode_silence"),
            ("worker_silence = '20s'", "at least twice worker_silence"),
            ("scheduler_silence = '300ms'", "give 800ms to 1m"),
            ("repair_mib_per_second = 0", "give 1 or more"),
        ] {
            let why = check(text).unwrap_err().to_string();
            assert!(why.contains(advice), "{why}");
        }
    }
}
