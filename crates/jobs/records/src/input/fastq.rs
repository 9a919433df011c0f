//! Checking FASTQ, and splitting it by resynchronising on record boundaries: finding where reads and pairs start from
//! the middle of a file.
//!
//! A line that begins with `@` may be a name or qualities. Two lines after a name comes `+`; two lines after
//! qualities come bases, a name or a blank line, which never begin with `+`. That tells them apart exactly.
//!
//! Which reads are first in their pair cannot be counted from the middle, so names decide. Mates' names match, so a
//! read whose name does not match the one before it starts a pair. A split begins at the first such place that it can
//! see, and the split before it carries on to the same place.
//!
//! A task always gets four lines for each read. Blank lines between reads are dropped, and *wrapped* reads, whose bases
//! or qualities take several lines, are unwrapped. No rule finds a wrapped read from the middle, so its file stays whole.

use std::ops::Range;

use super::split::Split;
use super::text::Text;
use crate::{Error, Result};

/// A well-formed read at the start of the window.
struct Read {
    bytes: usize,
    /// Its four lines, if it is wrapped.
    unwrapped: Option<Vec<u8>>,
}

impl Read {
    fn keep(self, text: &mut Text) {
        match self.unwrapped {
            Some(lines) => text.replace(self.bytes, &lines),
            None => text.keep(self.bytes),
        }
    }
}

pub fn copy_reads(text: &mut Text, split: &Split) -> Result<()> {
    if split.start > 0 && !skip_to_first_read(text)? {
        return Ok(());
    }
    // The read after our last is checked too: its owner could not tell a cut-off name from qualities.
    while let Some(read) = next_read(text, split)?
        && text.position() <= text.boundary()
    {
        read.keep(text);
    }
    Ok(())
}

/// If any two neighbours in a file have the names of mates, all of its pairs must. Otherwise reads pair up by position.
pub fn copy_pairs(text: &mut Text, split: &Split) -> Result<()> {
    if split.start > 0 && !skip_to_first_read(text)? {
        return Ok(());
    }
    let mut copying = split.start == 0;
    let mut mate_is_due = false;
    // A file is split only if its first names show pairs.
    let mut names_count = !split.is_whole_file();
    let mut first_mismatch = None;
    let mut previous = Title::default();
    let mut previous_position = None;
    while let Some(read) = next_read(text, split)? {
        let (line, name_bytes) = title_in(text.window());
        if let Some(previous_position) = previous_position {
            let is_same_end = |number| mate_number(&previous.line, previous.name_bytes) == Some(number);
            if mate_is_due && mate_number(line, name_bytes).is_some_and(is_same_end) {
                let [first, second] = [excerpt(&previous.line), excerpt(line)];
                return Err(Error::Malformed(format!(
                    "the reads {first} and {second} should be a pair, but both are the same end, as when one has lost \
                     its mate or a file was interleaved with itself"
                )));
            }
            if are_mates(previous.name(), &line[..name_bytes]) {
                names_count = true;
            } else if mate_is_due {
                first_mismatch.get_or_insert_with(|| [excerpt(&previous.line), excerpt(line)]);
            } else if previous_position > text.boundary() {
                return Ok(());
            } else {
                copying = true;
            }
        }
        if names_count && let Some([first, second]) = &first_mismatch {
            return Err(Error::Malformed(format!(
                "the reads {first} and {second} should be a pair, but their names differ, as when one has lost its mate"
            )));
        }
        line.clone_into(&mut previous.line);
        previous.name_bytes = name_bytes;
        previous_position = Some(text.position());
        if copying {
            read.keep(text);
            mate_is_due = !mate_is_due;
        } else {
            text.skip(read.bytes);
        }
    }
    if mate_is_due {
        let name = excerpt(previous.name());
        return Err(Error::Malformed(format!("the FASTQ file is truncated: its last read, {name}, has no mate")));
    }
    Ok(())
}

/// A read's first line: its name, and perhaps a comment.
#[derive(Default)]
struct Title {
    line: Vec<u8>,
    name_bytes: usize,
}

impl Title {
    fn name(&self) -> &[u8] {
        &self.line[..self.name_bytes]
    }
}

/// A read's first line, and the length of the name in it.
fn title_in(read: &[u8]) -> (&[u8], usize) {
    let line = read[..memchr::memchr(b'\n', read).unwrap_or(read.len())].trim_ascii_end();
    (line, memchr::memchr2(b' ', b'\t', line).unwrap_or(line.len()))
}

/// Whether, in a file's first reads, names match within pairs and differ between some.
pub fn names_show_pairs(head: &[u8]) -> bool {
    let names: Vec<&[u8]> = whole_lines(head).step_by(4).map(name).collect();
    let matches = |neighbours: &[&[u8]]| are_mates(neighbours[0], neighbours[1]);
    names.chunks_exact(2).all(matches) && !names.windows(2).all(matches)
}

/// Whether a file's first reads have four lines each.
pub fn has_four_line_reads(head: &[u8]) -> bool {
    let mut lines = whole_lines(head).map(<[u8]>::trim_ascii_end);
    while lines.any(|line| !line.is_empty()) {
        let (Some(bases), Some(plus)) = (lines.next(), lines.next()) else { break };
        if !plus.starts_with(b"+") || lines.next().is_some_and(|qualities| qualities.len() != bases.len()) {
            return false;
        }
    }
    true
}

fn whole_lines(head: &[u8]) -> impl Iterator<Item = &[u8]> {
    head.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"))
}

fn name(read: &[u8]) -> &[u8] {
    read.split(u8::is_ascii_whitespace).next().unwrap_or_default()
}

/// The same name twice, or one that ends in `/1` and then `/2` (or `.1`, `_1` and so on).
fn are_mates(first: &[u8], second: &[u8]) -> bool {
    match (first, second) {
        ([stem @ .., b'1'], [other_stem @ .., b'2']) => {
            stem == other_stem && stem.last().is_some_and(u8::is_ascii_punctuation)
        }
        _ => first == second,
    }
}

/// Which mate a read says that it is, as in `@name/1` or Illumina's `@name 1:N:0`.
fn mate_number(title: &[u8], name_bytes: usize) -> Option<u8> {
    match title.split_at(name_bytes) {
        ([.., b'/', number @ (b'1' | b'2')], _) | (_, [_, number @ (b'1' | b'2'), b':', b'N' | b'Y', ..]) => {
            Some(*number)
        }
        _ => None,
    }
}

/// Moves to the first read that starts after the split's first byte. False if the split can own none.
fn skip_to_first_read(text: &mut Text) -> Result<bool> {
    if !text.skip_first_line()? {
        return Ok(false);
    }
    for _ in 0..4 {
        skip_blank_lines(text)?;
        let Some([first_end, second_end, _]) = line_ends(text)? else { return Ok(false) };
        if text.window()[0] == b'@' && text.window()[second_end] == b'+' {
            return Ok(true);
        }
        text.skip(first_end);
    }
    Err(Error::Malformed(format!(
        "no FASTQ read of four lines starts near {}; the file is damaged, is not FASTQ, or has wrapped reads, \
         for which `split` must be more than its size",
        excerpt(text.window())
    )))
}

/// Moves to the next read and checks it. None at the end of the file.
fn next_read(text: &mut Text, split: &Split) -> Result<Option<Read>> {
    if text.window().first() != Some(&b'@') {
        if !skip_blank_lines(text)? {
            return Ok(None);
        }
        if text.window().starts_with("\u{feff}".as_bytes()) {
            return refuse(text, "begins with a byte order mark, as some editors add; save the file without it");
        }
        if text.window()[0] != b'@' {
            return refuse(text, "does not begin with @");
        }
    }
    let Some([name_end, bases_end, plus_end, end]) = line_ends(text)? else { return refuse(text, "is truncated") };
    let read = text.window();
    if read[name_end] != b'+'
        && read[bases_end] == b'+'
        && read[name_end..bases_end].trim_ascii_end().len() == read[plus_end..end].trim_ascii_end().len()
    {
        return Ok(Some(Read { bytes: end, unwrapped: None }));
    }
    let read = unwrap(text, name_end)?;
    if !split.is_whole_file() {
        return refuse(
            text,
            "is wrapped over more than four lines, in a split file; set `split` to more than its size",
        );
    }
    Ok(Some(read))
}

/// Reads bases up to a line that begins with `+`, and then one quality for each.
fn unwrap(text: &mut Text, name_end: usize) -> Result<Read> {
    const UNEVEN: &str = "is truncated or damaged: it does not have one quality for each base";
    let mut lines = Vec::new();
    let mut end = name_end;
    // The next line, without the white space at its end.
    let mut next_line = |text: &mut Text, why_missing| -> Result<Range<usize>> {
        let start = end;
        end = text.line_end(start)?.map_or_else(|| refuse(text, why_missing), Ok)?;
        Ok(start..start + text.window()[start..end].trim_ascii_end().len())
    };
    lines.extend([text.window()[..name_end].trim_ascii_end(), b"\n"].concat());
    let bases_start = lines.len();
    let bases = loop {
        let line = next_line(text, "is truncated")?;
        match &text.window()[line.clone()] {
            plus @ [b'+', ..] if line.start > name_end => {
                let bases = lines.len() - bases_start;
                lines.extend([b"\n", plus, b"\n"].concat());
                break bases;
            }
            bases if bases.iter().all(|base| base.is_ascii_alphabetic() || b".-*=".contains(base)) => {
                lines.extend_from_slice(bases);
            }
            _ => return refuse(text, "is damaged: its name must be followed by bases, a line with +, and qualities"),
        }
    };
    let (full, mut previous_bytes, mut may_be_in_next_read) = (lines.len() + bases, 0, false);
    while lines.len() < full {
        let line = next_line(text, UNEVEN)?;
        let line = &text.window()[line];
        lines.extend_from_slice(line);
        // Qualities that were cut short must not make up their length with the next read, whose `+` line gives it away.
        let is_plus_line = line.starts_with(b"+") && line.len() < previous_bytes && lines.len() < full;
        if lines.len() > full || (may_be_in_next_read && is_plus_line) {
            return refuse(text, UNEVEN);
        }
        may_be_in_next_read |= line.starts_with(b"@");
        previous_bytes = line.len();
    }
    lines.push(b'\n');
    Ok(Read { bytes: end, unwrapped: Some(lines) })
}

/// Where the window's first `N` lines end, if the file has that many left.
fn line_ends<const N: usize>(text: &mut Text) -> Result<Option<[usize; N]>> {
    let mut ends = [0; N];
    let mut from = 0;
    for end in &mut ends {
        let Some(found) = text.line_end(from)? else { return Ok(None) };
        (*end, from) = (found, found);
    }
    Ok(Some(ends))
}

/// False if nothing else is left.
fn skip_blank_lines(text: &mut Text) -> Result<bool> {
    while let Some(end) = text.line_end(0)? {
        if !text.window()[..end].trim_ascii().is_empty() {
            return Ok(true);
        }
        text.skip(end);
    }
    Ok(false)
}

fn refuse<T>(text: &Text, why: &str) -> Result<T> {
    Err(Error::Malformed(format!("the FASTQ read {} {why}", excerpt(text.window()))))
}

/// The start of the first line, quoted for a message.
fn excerpt(text: &[u8]) -> String {
    let line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    format!("\"{}\"", line[..line.len().min(60)].escape_ascii())
}
