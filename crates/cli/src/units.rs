//! Sizes, times and modes, as people type and read them.

use std::time::{Duration, SystemTime};

/// Such as `4096`, `64KiB`, `1.5GiB` or `2GB`. A bare `K`, `M` and so on are powers of 1024.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let parse = || {
        let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
        let unit = unit.trim().to_ascii_lowercase();
        let power = |prefix| Some(b"kmgtpe".iter().position(|&known| known == prefix)? as u32 + 1);
        let unit_bytes = match *unit.as_bytes() {
            [] | [b'b'] => 1,
            [prefix] | [prefix, b'i', b'b'] => 1024u128.pow(power(prefix)?),
            [prefix, b'b'] => 1000u128.pow(power(prefix)?),
            _ => return None,
        };
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let scaled = format!("{whole}{fraction}").parse::<u128>().ok()?.checked_mul(unit_bytes)?;
        u64::try_from(scaled / 10u128.checked_pow(fraction.len() as u32)?).ok()
    };
    parse().ok_or_else(|| "write a size such as 4096, 64KiB or 1.5GiB, below 16EiB".to_owned())
}

/// Such as `30s`, `500ms` or `2m`; a bare number is seconds.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
    // `humantime` panics on a sum of just 2^64 seconds, which takes more to write. Workers parse their tasks' flags.
    const DIGITS_MAX: usize = 12;
    let parsed = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) if text.bytes().filter(u8::is_ascii_digit).count() > DIGITS_MAX => None,
        // It would be months here, and is minutes in a job's spec.
        Err(_) if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") => None,
        Err(_) => humantime::parse_duration(text).ok(),
    };
    parsed.map(|time| time.min(YEAR)).ok_or_else(|| "write a time such as 500ms, 30s or 2m".to_owned())
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_too_long_to_hold_is_refused() {
        assert_eq!(parse_duration("1m 500ms"), Ok(Duration::from_millis(60_500)));
        assert!(parse_duration("18446744073709551615s 1000ms").is_err());
    }

    #[test]
    fn a_capital_m_is_refused_since_it_may_mean_months_or_minutes() {
        assert!(parse_duration("2M").is_err() && parse_duration("1h 2M").is_err());
        assert_eq!(parse_duration("2m"), Ok(Duration::from_secs(120)));
    }

    #[test]
    fn sizes_are_exact_or_refused() {
        let good = [
            ("0", 0),
            ("64KiB", 65_536),
            ("1.5m", 3 << 19),
            ("2GB", 2_000_000_000),
            ("9223372036854775807", (1 << 63) - 1),
        ];
        for (text, bytes) in good {
            assert_eq!(parse_size(text), Ok(bytes));
        }
        for text in ["", "-1", "KiB", "1XiB", "16EiB", "1.2.3", "1e9", "18446744073709551616"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
