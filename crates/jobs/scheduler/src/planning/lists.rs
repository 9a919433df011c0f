//! The lines of an `each-line` input, as people's editors and spreadsheets save them.

use pactfs_job_api::job::InputRules;

/// Half of the longest variable that Linux gives to a process.
const LINE_BYTES_MAX: usize = 64 << 10;
/// Spreadsheets begin a file with it, where it would become an invisible part of a sample's name.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The lines that get a task, each with its number.
pub(crate) fn task_lines(text: &[u8], rules: InputRules) -> impl Iterator<Item = (usize, &[u8])> {
    let lines = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text).split(|&byte| byte == b'\n');
    let lines = lines.map(move |line| match rules {
        InputRules::FirstRelease => line.strip_suffix(b"\r").unwrap_or(line),
        InputRules::Current | InputRules::WithoutSkipped => trim(line),
    });
    (1..).zip(lines).filter(|(_, line)| !line.is_empty())
}

/// The number of the first line of which the two rules make different things.
pub(crate) fn first_trimmed_line(text: &[u8]) -> Option<usize> {
    task_lines(text, InputRules::FirstRelease).find(|&(_, line)| trim(line) != line).map(|(number, _)| number)
}

/// Why a task cannot be given this line.
pub(crate) fn flaw_in(line: &[u8], rules: InputRules) -> Option<&'static str> {
    if line.contains(&b'\r') {
        // Some spreadsheets end lines with nothing else, and all samples would go to one task.
        Some("has a carriage return within it; end each line with a newline")
    } else if rules != InputRules::FirstRelease && line.windows(3).any(|bytes| bytes == BYTE_ORDER_MARK) {
        Some("has a byte order mark within it, as when a file with no last newline is joined to another")
    } else {
        (line.len() > LINE_BYTES_MAX).then_some("is longer than 64KiB")
    }
}

/// Takes off what an editor does not show. A line need not be UTF-8.
fn trim(line: &[u8]) -> &[u8] {
    // Zero-width spaces, marks of direction, the soft hyphen, the byte order mark, and the end of a DOS file.
    let is_blank = |it: char| {
        it.is_whitespace()
            || matches!(it, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}')
            || matches!(it, '\u{ad}' | '\u{feff}' | '\x1a')
    };
    let start = line.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let line = &line[start.len() - start.trim_start_matches(is_blank).len()..];
    let end = line.utf8_chunks().last().filter(|chunk| chunk.invalid().is_empty()).map_or("", |chunk| chunk.valid());
    &line[..line.len() - (end.len() - end.trim_end_matches(is_blank).len())]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_job_of_the_first_release_keeps_white_space() {
        let text = ["\u{feff}a \r\n \n\t\u{a0}\r\r\n\u{feff}\u{200b}b\tc\t\n ".as_bytes(), b"\xe9 \n\x1a"].concat();
        let lines = |rules| Vec::from_iter(task_lines(&text, rules));
        assert_eq!(lines(InputRules::Current), [(1, &b"a"[..]), (4, b"b\tc"), (5, b"\xe9")]);
        assert_eq!(lines(InputRules::FirstRelease)[..2], [(1, &b"a "[..]), (2, b" ")]);
        assert_eq!(lines(InputRules::FirstRelease).len(), 6);
    }

    #[test]
    fn a_name_loses_the_marks_that_pasting_leaves_around_it() {
        let text = "\u{202a}a\u{202c}\n\u{2068}\u{2069}\nb\u{ad}\n";
        assert_eq!(Vec::from_iter(task_lines(text.as_bytes(), InputRules::Current)), [(1, &b"a"[..]), (3, b"b")]);
    }
}
