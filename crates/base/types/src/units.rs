//! The one parser of sizes and times, for flags, job specs and configuration files alike.
//!
//! Each error says what to write instead. The caller adds which setting was wrong, and checks the range that it allows.

use std::time::Duration;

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

/// Such as `500ms`, `30s`, `2min`, `1.5h` or `1h 30m`, in either case. A time above a year counts as a year.
///
/// The unit `M` is refused, since some would mean minutes by it and others months.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    parse_period(text).map(|time| time.min(YEAR))
}

/// The same, for a span of the calendar, where more than a year means what it says. Above a century it counts as one.
pub fn parse_period(text: &str) -> Result<Duration, String> {
    // `humantime` panics on a sum of just 2^64 seconds, which takes more digits to write. The text may be hostile.
    const DIGITS_MAX: usize = 12;
    let is_too_long = text.bytes().filter(u8::is_ascii_digit).count() > DIGITS_MAX;
    let is_ambiguous = text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M");
    let parsed = if is_too_long || is_ambiguous { None } else { humantime::parse_duration(&text.to_lowercase()).ok() };
    parsed.map(|time| time.min(100 * YEAR)).ok_or_else(|| TIME_ADVICE.to_owned())
}

/// The same, but a bare number is seconds, as it is for `sleep` and `timeout`. Flags take this form. Files do not, because
/// the reader of `worker_silence = "800"` could not tell what it means.
pub fn parse_duration_or_seconds(text: &str) -> Result<Duration, String> {
    let Ok(seconds) = text.parse() else { return parse_duration(text) };
    Duration::try_from_secs_f64(seconds).map(|time| time.min(YEAR)).map_err(|_| TIME_ADVICE.to_owned())
}

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
const TIME_ADVICE: &str = "write a time such as 500ms, 30s or 2m";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_need_a_clear_unit() {
        for (text, ms) in [("2min", 120_000), ("2m", 120_000), ("1.5H", 5_400_000), ("1m 500ms", 60_500), ("5MS", 5)] {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(ms)), "{text}");
            assert_eq!(parse_duration_or_seconds(text), Ok(Duration::from_millis(ms)), "{text}");
        }
        for text in ["", "soon", "-1s", "-1", "nan", "2M", "1h 2M"] {
            assert_eq!(parse_duration(text).unwrap_err(), TIME_ADVICE, "{text}");
            assert_eq!(parse_duration_or_seconds(text).unwrap_err(), TIME_ADVICE, "{text}");
        }
        assert_eq!(parse_duration("1.5").unwrap_err(), TIME_ADVICE);
        assert_eq!(parse_duration_or_seconds("1.5"), Ok(Duration::from_millis(1500)));
    }

    #[test]
    fn a_time_too_long_to_hold_is_refused() {
        assert_eq!(parse_duration("1m 500ms"), Ok(Duration::from_millis(60_500)));
        assert_eq!(parse_duration("9999d"), Ok(YEAR));
        assert_eq!(parse_duration("18446744073709551615s 1000ms").unwrap_err(), TIME_ADVICE);
    }

    #[test]
    fn a_capital_m_is_refused_since_it_may_mean_months_or_minutes() {
        assert_eq!(["2M", "1h 2M"].map(|text| parse_duration(text).unwrap_err()), [TIME_ADVICE; 2]);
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
            assert!(parse_size(text).unwrap_err().starts_with("write a size"), "{text}");
        }
    }
}
