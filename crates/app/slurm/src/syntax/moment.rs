//! Moments, which are written in local time and held as milliseconds since 1970.

use anyhow::{Context, Result};
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ZonedDateTime};

const UNITS: [(&str, i64); 5] = [("seconds", 1), ("minutes", 60), ("hours", 3600), ("days", 86400), ("weeks", 604_800)];
const NAMED_HOURS: [(&str, i8); 4] = [("midnight", 0), ("noon", 12), ("fika", 15), ("teatime", 16)];

/// Which day a time of day means.
#[derive(Clone, Copy, PartialEq)]
enum Day {
    Today,
    /// Tomorrow, if it has passed.
    Next,
}

pub fn now_ms() -> u64 {
    Timestamp::now().as_millisecond() as u64
}

/// For a question about the past.
pub fn parse(text: &str) -> Result<u64> {
    parse_at(text, &ZonedDateTime::now(), Day::Today)
}

pub fn parse_coming(text: &str) -> Result<u64> {
    parse_at(text, &ZonedDateTime::now(), Day::Next)
}

fn parse_at(text: &str, now: &ZonedDateTime, day: Day) -> Result<u64> {
    let text = text.to_lowercase();
    let ms = match text.strip_prefix("now") {
        Some(offset) => seconds_in(offset).map(|seconds| now.timestamp().as_millisecond() + 1000 * seconds),
        None => on_calendar(&text, now, day),
    };
    Ok(ms.context("write YYYY-MM-DD[THH:MM[:SS]], HH:MM[:SS], today, or an offset such as now-2days")?.max(0) as u64)
}

fn seconds_in(offset: &str) -> Option<i64> {
    if offset.is_empty() {
        return Some(0);
    }
    let (count, unit) = offset.split_at(offset.find(char::is_alphabetic).unwrap_or(offset.len()));
    let (_, seconds) = UNITS.iter().find(|(name, _)| name.starts_with(unit) && count.starts_with(['+', '-']))?;
    Some(i64::from(count.parse::<i32>().ok()?) * seconds)
}

fn on_calendar(text: &str, now: &ZonedDateTime, day: Day) -> Option<i64> {
    let today = now.date();
    let (date, time) = match (text, time_of_day(text)) {
        ("today", _) => (today, Time::MIN),
        ("tomorrow", _) => (today.tomorrow().ok()?, Time::MIN),
        (_, Some(time)) if day == Day::Next && time <= now.time() => (today.tomorrow().ok()?, time),
        (_, Some(time)) => (today, time),
        _ => match text.split_once(if text.matches('-').count() == 1 { '-' } else { 't' }) {
            Some((date, time)) => (date_of(date, today)?, time_of_day(time)?),
            None => (date_of(text, today)?, Time::MIN),
        },
    };
    Some(date.to_datetime(time).to_zoned_datetime(now.time_zone().clone()).ok()?.timestamp().as_millisecond())
}

/// `YYYY-MM-DD`, or `MM/DD[/YY]` with slashes, dots or nothing between.
fn date_of(text: &str, today: Date) -> Option<Date> {
    let parts = match text.bytes().all(|byte| byte.is_ascii_digit()) {
        true => (0..text.len()).step_by(2).map(|at| text.get(at..at + 2)).collect::<Option<_>>()?,
        false => Vec::from_iter(text.split(['-', '/', '.'])),
    };
    let (year, month, day) = match parts[..] {
        [year, month, day] if year.len() == 4 => (year.parse().ok()?, month, day),
        [month, day, year] => (2000 + i16::from(year.parse::<u8>().ok()?), month, day),
        [month, day] => (today.year(), month, day),
        _ => return None,
    };
    Date::new(year, month.parse().ok()?, day.parse().ok()?).ok()
}

fn time_of_day(text: &str) -> Option<Time> {
    match NAMED_HOURS.iter().find(|(name, _)| *name == text) {
        Some(&(_, hour)) => Time::new(hour, 0, 0, 0).ok(),
        None => {
            ["%H:%M", "%H:%M:%S", "%I:%M %p", "%I:%M:%S %p"].iter().find_map(|form| Time::strptime(form, text).ok())
        }
    }
}

/// `SLURM_TIME_FORMAT` may hold a format for `strftime`.
pub fn show(ms: Option<u64>, otherwise: &str) -> String {
    let Some(moment) = ms.and_then(|ms| Timestamp::from_millisecond(ms.try_into().ok()?).ok()) else {
        return otherwise.to_owned();
    };
    let local = moment.to_zoned_datetime(TimeZone::system());
    let form = std::env::var("SLURM_TIME_FORMAT").ok().filter(|form| form.contains('%'));
    let forms = form.as_deref().into_iter().chain(["%Y-%m-%dT%H:%M:%S"]);
    forms.into_iter().find_map(|form| jiff::fmt::strtime::format(form, &local).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moments_are_in_local_time() {
        let zone = TimeZone::fixed(jiff::tz::offset(2));
        let now = "2027-01-08T11:00:00Z".parse::<Timestamp>().unwrap().to_zoned_datetime(zone);
        for (text, day, utc) in [
            ("now", Day::Today, "2027-01-08T11:00:00Z"),
            ("now-2days", Day::Today, "2027-01-06T11:00:00Z"),
            ("now+1hour", Day::Next, "2027-01-08T12:00:00Z"),
            ("now+90", Day::Next, "2027-01-08T11:01:30Z"),
            ("today", Day::Today, "2027-01-07T22:00:00Z"),
            ("noon", Day::Today, "2027-01-08T10:00:00Z"),
            ("12:00", Day::Next, "2027-01-09T10:00:00Z"),
            ("4:30PM", Day::Next, "2027-01-08T14:30:00Z"),
            ("2026-12-31", Day::Today, "2026-12-30T22:00:00Z"),
            ("2026-12-31T08:00", Day::Today, "2026-12-31T06:00:00Z"),
            ("12/31/26-08:00:07", Day::Today, "2026-12-31T06:00:07Z"),
            ("0102", Day::Today, "2027-01-01T22:00:00Z"),
            ("1970-01-01", Day::Today, "1970-01-01T00:00:00Z"),
        ] {
            let ms = parse_at(text, &now, day).unwrap();
            assert_eq!(Timestamp::from_millisecond(ms as i64).unwrap().to_string(), utc, "{text}");
        }
        for mistake in ["", "now5", "now+1year", "2026-13-01", "25:00", "soon"] {
            assert!(parse_at(mistake, &now, Day::Today).unwrap_err().to_string().starts_with("write"), "{mistake}");
        }
    }
}
