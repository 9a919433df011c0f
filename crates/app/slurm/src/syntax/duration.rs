//! Lengths of time.

use std::time::Duration;

use anyhow::{Context, Result};

/// Rounded up to minutes. `None` is no limit.
pub fn parse_limit(text: &str) -> Result<Option<Duration>> {
    if ["infinite", "unlimited", "-1"].iter().any(|word| text.eq_ignore_ascii_case(word)) {
        return Ok(None);
    }
    let seconds = seconds_in(text).context("write MINUTES, MINUTES:SECONDS, HH:MM:SS or DAYS-HH[:MM[:SS]]")?;
    Ok((seconds > 0).then(|| Duration::from_secs(seconds.next_multiple_of(60))))
}

fn seconds_in(text: &str) -> Option<u64> {
    let units: &[u64] = match (text.split_once('-'), text.matches(':').count()) {
        (Some((days, rest)), ..=2) if !days.contains(':') && !rest.contains('-') => &[86400, 3600, 60, 1],
        (None, 2) => &[3600, 60, 1],
        (None, ..=1) => &[60, 1],
        _ => return None,
    };
    text.split(['-', ':']).zip(units).map(|(count, unit)| Some(u64::from(count.parse::<u32>().ok()?) * unit)).sum()
}

/// As `squeue` has it: `[[DAYS-]HOURS:]MINUTES:SECONDS`.
pub fn short(seconds: u64) -> String {
    match seconds {
        ..3600 => format!("{}:{:02}", seconds / 60, seconds % 60),
        3600..86400 => format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60),
        _ => long(seconds),
    }
}

/// As `sacct` and `scontrol` have it: `[DAYS-]HH:MM:SS`.
pub fn long(seconds: u64) -> String {
    let days = if seconds < 86400 { String::new() } else { format!("{}-", seconds / 86400) };
    format!("{days}{:02}:{:02}:{:02}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
}

/// As `sacct` has processor time.
pub fn precise(ms: u64) -> String {
    match ms {
        1..3_600_000 => format!("{:02}:{:02}.{:03}", ms / 60_000, ms / 1000 % 60, ms % 1000),
        _ => long(ms / 1000),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_have_six_forms() {
        for (text, shown) in [
            ("90", "1:30:00"),
            ("0:45", "1:00"),
            ("0:600", "10:00"),
            ("48:00:00", "2-00:00:00"),
            ("1-2", "1-02:00:00"),
            ("1-2:3", "1-02:03:00"),
            ("0-0:3:4", "4:00"),
        ] {
            assert_eq!(short(parse_limit(text).unwrap().unwrap().as_secs()), shown, "{text}");
        }
        assert_eq!([parse_limit("0").unwrap(), parse_limit("UNLIMITED").unwrap()], [None; 2]);
        for mistake in ["", "2h", "1.5", "1:2:3:4", "1:2-3", "1-2-3", "-5"] {
            assert!(parse_limit(mistake).unwrap_err().to_string().starts_with("write MINUTES"), "{mistake}");
        }
    }
}
