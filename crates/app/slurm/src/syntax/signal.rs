//! Signals, by name or number.

use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use pactfs_job_api::scripts::{ScriptSignal, SignalTarget, Warning};

const NUMBER_MAX: u8 = 64;

pub fn parse(text: &str) -> Result<u8> {
    let named = || format!("SIG{}", text.to_uppercase().trim_start_matches("SIG")).parse::<Signal>().ok();
    let number = text.parse().ok().or_else(|| named().map(|signal| signal as u8));
    number.filter(|number| (1..=NUMBER_MAX).contains(number)).with_context(|| format!("{text} is not a signal"))
}

/// `[B:]SIGNAL[@SECONDS]`.
pub fn parse_warning(text: &str) -> Result<Warning> {
    let (target, rest) =
        text.strip_prefix("B:").map_or((SignalTarget::Steps, text), |rest| (SignalTarget::Shell, rest));
    let (name, seconds) = rest.split_once('@').unwrap_or((rest, "60"));
    let seconds: u16 = seconds.parse().ok().context("give at most 65535 seconds after the @")?;
    Ok(Warning { signal: ScriptSignal { number: parse(name)?, target }, before: Duration::from_secs(seconds.into()) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_goes_to_the_steps_a_minute_early_unless_it_says_otherwise() {
        let parts = |text| parse_warning(text).map(|it| (it.signal.target, it.signal.number, it.before.as_secs()));
        assert_eq!(parts("B:USR2@30").unwrap(), (SignalTarget::Shell, 12, 30));
        assert_eq!(parts("sigterm").unwrap(), (SignalTarget::Steps, 15, 60));
        assert_eq!(parts("R:10").unwrap_err().to_string(), "R:10 is not a signal");
    }
}
