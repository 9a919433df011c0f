//! CPU seconds, as the kernel counts them in `/proc`. Only differences between two readings mean anything.

use anyhow::{Context, Result};

/// Spent by every process of this machine, and by the kernel for them.
pub fn machine_s() -> Result<f64> {
    // The line is: cpu, user, nice, system, idle, iowait, irq, softirq.
    seconds_in(&std::fs::read_to_string("/proc/stat")?, &[1, 2, 3, 6, 7])
}

/// Spent by the descendants of this process that have ended and been waited for.
pub fn children_s() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    // proc(5) numbers the fields from 1, and the third follows the program's name.
    seconds_in(stat.rsplit(')').next().unwrap_or_default(), &[16 - 3, 17 - 3])
}

fn seconds_in(text: &str, fields: &[usize]) -> Result<f64> {
    let ticks = fields.iter().map(|&field| text.split_whitespace().nth(field)?.parse::<u64>().ok());
    let ticks = ticks.sum::<Option<u64>>().context("the kernel gives no CPU times")?;
    Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}
