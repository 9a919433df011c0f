//! Amounts of memory. Units are powers of 1,024, and a bare number is in MiB.

use anyhow::{Context, Result};

const UNITS: [(char, u64); 5] = [('P', 1 << 50), ('T', 1 << 40), ('G', 1 << 30), ('M', MIB), ('K', 1 << 10)];
pub const MIB: u64 = 1 << 20;

/// In bytes, rounded up to MiB.
pub fn parse(text: &str) -> Result<u64> {
    let (digits, unit) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    let unit = match unit.to_uppercase().as_bytes() {
        [] => Some(MIB),
        &[letter] | &[letter, b'B'] => unit_of(letter.into()),
        _ => None,
    };
    let bytes = unit.and_then(|unit| digits.parse::<u64>().ok()?.checked_mul(unit)?.checked_next_multiple_of(MIB));
    bytes.context("write a whole number and K, M, G or T, as in 1500M")
}

fn unit_of(letter: char) -> Option<u64> {
    UNITS.iter().find(|(known, _)| *known == letter).map(|&(_, unit)| unit)
}

/// For `sacct --units`.
pub fn parse_unit(text: &str) -> Result<char> {
    text.to_uppercase().parse().ok().filter(|&letter| unit_of(letter).is_some()).context("give K, M, G, T or P")
}

/// In the largest unit that is exact.
pub fn show(bytes: u64) -> String {
    let exact = UNITS.into_iter().find(|&(_, unit)| bytes.is_multiple_of(unit));
    let (letter, unit) = exact.unwrap_or(('K', 1 << 10));
    if bytes == 0 { "0".into() } else { format!("{}{letter}", bytes.div_ceil(unit)) }
}

pub fn show_in(bytes: u64, letter: Option<char>) -> String {
    match letter.zip(letter.and_then(unit_of)).filter(|_| bytes > 0) {
        Some((letter, unit)) if bytes.is_multiple_of(unit) => format!("{}{letter}", bytes / unit),
        Some((letter, unit)) => format!("{:.2}{letter}", bytes as f64 / unit as f64),
        None => show(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bare_number_is_in_mebibytes() {
        for (text, shown) in [("500", "500M"), ("2048m", "2G"), ("4gb", "4G"), ("1K", "1M"), ("0", "0")] {
            assert_eq!(show(parse(text).unwrap()), shown);
        }
        assert_eq!(show_in(1536 * MIB, Some('G')), "1.50G");
        for mistake in ["", "G", "1.5G", "4B", "4 G", "99999999999999T"] {
            assert!(parse(mistake).unwrap_err().to_string().starts_with("write a whole number"), "{mistake}");
        }
    }
}
