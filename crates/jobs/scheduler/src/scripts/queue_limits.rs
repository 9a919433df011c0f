//! A queue's limits on one script.

use std::time::Duration;

use pactfs_job_api::Resources;
use pactfs_job_api::queues::Queue;
use pactfs_job_api::scripts::{ScriptSpec, UNLIMITED};
use pactfs_types::{Error, Result};

/// Gives a script the limits that it has not named, or refuses one that could never start in its queue.
pub(crate) fn apply_limits(queue: &Queue, spec: &mut ScriptSpec) -> Result<()> {
    spec.time_limit = match spec.time_limit {
        None => queue.time_default_s.or(queue.time_max_s).map(Duration::from_secs),
        named => named.filter(|&limit| limit != UNLIMITED),
    };
    check_time(queue, &spec.queue, spec.time_limit)?;
    let Resources { cores, memory_bytes } = spec.needs;
    if let Some(most) = queue.memory_max_bytes.filter(|&most| memory_bytes > most) {
        return Err(past_limit(&spec.queue, "memory", "--memory-max", format!("{}M", most >> 20)));
    }
    spec.memory_max_bytes = queue.memory_max_bytes.unwrap_or(0);
    for (flag, most) in [("--cores-max", queue.cores_max), ("--cores-each-user", queue.cores_each_user)] {
        // With 0 the queue is only paused.
        if let Some(most @ 1..) = most.filter(|&most| cores > most) {
            return Err(past_limit(&spec.queue, "cores", flag, most.to_string()));
        }
    }
    Ok(())
}

pub(crate) fn check_time(queue: &Queue, name: &str, limit: Option<Duration>) -> Result<()> {
    match queue.time_max_s.filter(|&most| limit.unwrap_or(UNLIMITED) > Duration::from_secs(most)) {
        Some(most) => {
            let shown = format!("{}:{:02}:{:02}", most / 3600, most / 60 % 60, most % 60);
            Err(past_limit(name, "time", "--time-max", shown))
        }
        None => Ok(()),
    }
}

fn past_limit(queue: &str, what: &str, flag: &str, most: String) -> Error {
    Error::invalid(format!(
        "it asks for more {what} than the queue {queue} allows, whose {flag} is {most}; see `pactfs queue list`"
    ))
}
