//! Splitting FASTQ by resynchronising on record boundaries: finding where reads and pairs start from the middle of a
//! file.
//!
//! A line that begins with `@` may be a name or qualities. Two lines after a name comes `+`; two lines after
//! qualities come bases, which never begin with `+`. That tells them apart exactly.
//!
//! Which reads are first in their pair cannot be counted from the middle, so names decide. Mates' names match, so a
//! read whose name does not match the one before it starts a pair. A split begins at the first such place that it can
//! see, and the split before it carries on to the same place.
//!
//! Records wrapped over more than four lines are refused.

use super::split::Split;
use super::text::Text;
use crate::{Error, Result};

pub fn copy_reads(text: &mut Text, split: &Split) -> Result<()> {
    if split.start > 0 && !skip_to_first_read(text)? {
        return Ok(());
    }
    // The read after our last is checked too: its owner could not tell a cut-off name from qualities.
    while let Some(read_bytes) = check_read(text)?
        && text.position() <= text.boundary()
    {
        text.keep(read_bytes);
    }
    Ok(())
}

pub fn copy_pairs(text: &mut Text, split: &Split) -> Result<()> {
    if split.start > 0 && !skip_to_first_read(text)? {
        return Ok(());
    }
    let mut copying = split.start == 0;
    let mut mate_is_due = false;
    let mut previous_name = Vec::new();
    let mut previous_position = None;
    while let Some(read_bytes) = check_read(text)? {
        if let Some(previous_position) = previous_position
            && !split.is_whole_file()
            && !are_mates(&previous_name, name(text.window()))
        {
            if mate_is_due {
                return Err(Error::Malformed(format!(
                    "the reads {} and {} should be a pair, but their names differ",
                    excerpt(&previous_name),
                    excerpt(name(text.window()))
                )));
            }
            if previous_position > text.boundary() {
                return Ok(());
            }
            copying = true;
        }
        previous_name.clear();
        previous_name.extend_from_slice(name(text.window()));
        previous_position = Some(text.position());
        if copying {
            text.keep(read_bytes);
            mate_is_due = !mate_is_due;
        } else {
            text.skip(read_bytes)?;
        }
    }
    if mate_is_due {
        let name = excerpt(&previous_name);
        return Err(Error::Malformed(format!("the FASTQ file is truncated: its last read, {name}, has no mate")));
    }
    Ok(())
}

/// Whether, in a file's first reads, names match within pairs and differ between some.
pub fn names_show_pairs(head: &[u8]) -> bool {
    let whole_lines = head.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"));
    let names: Vec<&[u8]> = whole_lines.step_by(4).map(name).collect();
    let matches = |neighbours: &[&[u8]]| are_mates(neighbours[0], neighbours[1]);
    names.chunks_exact(2).all(matches) && !names.windows(2).all(matches)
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

/// Moves to the first read that starts after the split's first byte. False if the split can own none.
fn skip_to_first_read(text: &mut Text) -> Result<bool> {
    if !text.skip_first_line()? {
        return Ok(false);
    }
    for _ in 0..4 {
        let Some([first_end, second_end, _]) = line_ends(text)? else { return Ok(false) };
        if text.window()[0] == b'@' && text.window()[second_end] == b'+' {
            return Ok(true);
        }
        text.skip(first_end)?;
    }
    match only_blank_lines_remain(text)? {
        true => Ok(false),
        false => Err(Error::Malformed(format!("this is not FASTQ: no read starts near {}", excerpt(text.window())))),
    }
}

/// The length of the well-formed read at the window's start, or None at the end of the file.
fn check_read(text: &mut Text) -> Result<Option<usize>> {
    if only_blank_lines_remain(text)? {
        return Ok(None);
    }
    let refuse = |text: &Text, why| Err(Error::Malformed(format!("the FASTQ read {} {why}", excerpt(text.window()))));
    if text.window()[0] != b'@' {
        return refuse(text, "does not begin with @");
    }
    let Some([name_end, bases_end, plus_end, end]) = line_ends(text)? else { return refuse(text, "is truncated") };
    let read = text.window();
    if read[name_end] == b'+' || read[bases_end] != b'+' {
        return refuse(text, "is not four lines: name, bases, +, qualities");
    }
    if read[name_end..bases_end].trim_ascii_end().len() != read[plus_end..end].trim_ascii_end().len() {
        return refuse(text, "is truncated or damaged: it does not have one quality for each base");
    }
    Ok(Some(end))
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

fn only_blank_lines_remain(text: &mut Text) -> Result<bool> {
    let mut checked = 0;
    while text.window()[checked..].iter().all(u8::is_ascii_whitespace) {
        checked = text.window().len();
        if !text.extend()? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The start of the first line, quoted for a message.
fn excerpt(text: &[u8]) -> String {
    let line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    format!("\"{}\"", line[..line.len().min(60)].escape_ascii())
}
