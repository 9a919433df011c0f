//! Sizes, times and modes, as people type and read them.

use std::time::{Duration, SystemTime};

pub use pactfs_types::units::{parse_duration_or_seconds, parse_period, parse_size};

pub fn parse_mode(text: &str) -> Result<u16, String> {
    let mode = u16::from_str_radix(text, 8).ok().filter(|&mode| mode <= 0o7777 && !text.starts_with('+'));
    mode.ok_or_else(|| "write the mode in octal, such as 644".to_owned())
}

pub fn size(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

pub fn duration(ms: u64) -> String {
    match ms {
        0..60_000 => format!("{:.1}s", ms as f64 / 1000.0),
        _ => humantime::format_duration(Duration::from_secs(ms / 1000)).to_string(),
    }
}

/// In UTC.
pub fn date(ms_since_1970: u64) -> String {
    const END_OF_YEAR_9999_MS: u64 = 253_402_300_799_000;
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(ms_since_1970.min(END_OF_YEAR_9999_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}
