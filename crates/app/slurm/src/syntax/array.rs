//! Lists with ranges: an array's indexes, as in `1-7:2,10%2`, and machines, as in `node[01-03],big`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use pactfs_job_api::scripts::{ARRAY_SIZE_MAX, ArraySpec};

const ADVICE: &str = "write indexes as in 0-9, 1,3,5 or 1-99:2%4";

pub fn parse(text: &str) -> Result<ArraySpec> {
    let (ranges, limit) = text.split_once('%').unwrap_or((text, "0"));
    let mut indexes = BTreeSet::new();
    for range in ranges.trim_matches(['[', ']']).split(',') {
        let (range, step) = range.split_once(':').unwrap_or((range, "1"));
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last, step) = (number(first)?, number(last)?, number(step)?);
        ensure!(first <= last && step > 0, ADVICE);
        ensure!(last < ARRAY_SIZE_MAX, "an index must be below {ARRAY_SIZE_MAX}");
        indexes.extend((first..=last).step_by(step as usize));
    }
    let running_max = Some(number(limit.trim_end_matches(']'))?).filter(|&limit| limit > 0);
    Ok(ArraySpec { indexes: indexes.into_iter().collect(), running_max })
}

fn number(text: &str) -> Result<u32> {
    text.parse().ok().context(ADVICE)
}

/// The distance between rising indexes if it is always the same, and otherwise 1.
pub fn step(indexes: &[u32]) -> u32 {
    let mut gaps = indexes.windows(2).map(|pair| pair[1] - pair[0]);
    gaps.next().filter(|&first| gaps.all(|gap| gap == first)).unwrap_or(1)
}

pub fn show(indexes: &[u32]) -> String {
    let ranges = indexes.chunk_by(|before, after| before + 1 == *after).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    Vec::from_iter(ranges).join(",")
}

pub fn split_outside_brackets(list: &str) -> impl Iterator<Item = &str> {
    let mut is_inside = false;
    let ends_item = move |letter: char| {
        is_inside = letter == '[' || (is_inside && letter != ']');
        !is_inside && (letter == ',' || letter.is_whitespace())
    };
    list.split(ends_item).filter(|item| !item.is_empty())
}

pub fn host_names(list: &str) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for mut rest in split_outside_brackets(list) {
        let mut starts = vec![String::new()];
        while let Some((text, (ranges, end))) =
            rest.split_once('[').and_then(|(text, rest)| Some((text, rest.split_once(']')?)))
        {
            for start in std::mem::take(&mut starts) {
                for range in ranges.split(',') {
                    let width = range.bytes().take_while(u8::is_ascii_digit).count().min(64);
                    starts.extend(parse(range)?.indexes.iter().map(|index| format!("{start}{text}{index:0width$}")));
                    ensure!(names.len() + starts.len() <= ARRAY_SIZE_MAX as usize, "that names too many machines");
                }
            }
            rest = end;
        }
        names.extend(starts.into_iter().map(|start| start + rest));
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_have_steps_and_a_limit() {
        assert_eq!(parse("10,1-7:2,3%2").unwrap(), ArraySpec { indexes: vec![1, 3, 5, 7, 10], running_max: Some(2) });
        assert_eq!(show(&parse("[0-2,4,6-7]").unwrap().indexes), "0-2,4,6-7");
        assert_eq!([step(&[1, 4, 7]), step(&[1, 4, 8]), step(&[5])], [3, 1, 1]);
        for mistake in ["", "3-1", "1-5:0", "1-$N", "1,", "1%"] {
            assert_eq!(parse(mistake).unwrap_err().to_string(), ADVICE, "{mistake}");
        }
        assert!(parse("0-4000000000").unwrap_err().to_string().contains("must be below"));
    }

    #[test]
    fn machines_keep_their_zeros() {
        assert_eq!(host_names("n[09-10,12]x,big").unwrap(), ["n09x", "n10x", "n12x", "big"]);
        assert_eq!(host_names("n[10-11,3,005]").unwrap(), ["n10", "n11", "n3", "n005"]);
        assert_eq!(host_names("n[1-2]x[3-4]").unwrap(), ["n1x3", "n1x4", "n2x3", "n2x4"]);
    }
}
