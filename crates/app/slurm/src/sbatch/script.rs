//! A script's text: undoing what editors on other systems do to it, and finding the flags in its first comments.

use std::collections::HashSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result, bail, ensure};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// What word processors and web pages put in place of spaces, hyphens and quotes.
const LOOKALIKES: [char; 9] =
    ['\u{a0}', '\u{200b}', '\u{2013}', '\u{2014}', '\u{2212}', '\u{2018}', '\u{2019}', '\u{201c}', '\u{201d}'];

/// One `#SBATCH` or `#PACTFS` line.
#[derive(Debug)]
pub struct Directive {
    pub line: usize,
    pub words: Vec<OsString>,
}

/// The script as a shell must be given it.
pub fn normalise(saved: &[u8]) -> Result<Vec<u8>> {
    ensure!(!saved.is_empty(), "Batch script is empty!");
    let is_wide = matches!(saved, [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'#', 0, ..] | [0, b'#', ..]);
    ensure!(!is_wide, "the script is saved as UTF-16; save it as UTF-8");
    ensure!(!saved.contains(&0), "the script has a NUL byte, so it is not text; to run a program, use --wrap");
    let text = saved.strip_prefix(BYTE_ORDER_MARK).unwrap_or(saved);
    ensure!(text.starts_with(b"#!"), "the script's first line must be #! and an interpreter, as in #!/bin/bash");
    let lines = Vec::from_iter(text.split(|&byte| byte == b'\n'));
    let bare = Vec::from_iter(lines.iter().map(|line| line.strip_suffix(b"\r").unwrap_or(line)));
    ensure!(
        !bare[0].contains(&b'\r'),
        "the script's lines end in carriage returns (\\r); save it with Unix line breaks"
    );
    let is_dos = |line: &[u8]| line.ends_with(b"\r");
    // In a mixture, some carriage returns may be meant.
    if let Some(at) = lines[..lines.len() - 1].iter().position(|line| is_dos(line) != is_dos(lines[0])) {
        bail!("the script mixes DOS line breaks (\\r\\n) with Unix ones, from line {}; run dos2unix on it", at + 1);
    }
    Ok(bare.join(&b'\n'))
}

/// The lines before the first command, with their numbers.
fn head(script: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    let is_comment = |line: &&[u8]| line.trim_ascii().first().is_none_or(|&first| first == b'#');
    script.split(|&byte| byte == b'\n').take_while(is_comment).zip(1..)
}

/// Slurm ignores its own directives in such places, but one of ours may be all that makes a script atomic.
pub fn check_none_is_ignored(script: &[u8]) -> Result<()> {
    let obeyed = Vec::from_iter(head(script).filter(|(text, _)| text.starts_with(b"#PACTFS")).map(|(_, line)| line));
    let lines = || script.split(|&byte| byte == b'\n');
    let closings = HashSet::<&[u8]>::from_iter(lines().map(<[u8]>::trim_ascii));
    let (mut closing, mut is_in_inner_head) = (None, false);
    for (text, line) in lines().zip(1..) {
        // A here-document may be another script, which this one submits.
        if let Some(word) = closing {
            closing = Some(word).filter(|&word| text.trim_ascii() != word);
            continue;
        }
        // So may a string, if it has a first line of its own.
        if is_in_inner_head && text.trim_ascii_start().first().is_none_or(|&byte| byte == b'#') {
            continue;
        }
        let flags = text.trim_ascii_start().strip_prefix(b"#PACTFS");
        if flags.is_some_and(|flags| flags.trim_ascii_start().starts_with(b"-")) && obeyed.binary_search(&line).is_err()
        {
            bail!(
                "line {line}: this #PACTFS line would be ignored; put it before the first command with no indent, \
                 or begin it with ## to switch it off"
            );
        }
        // A shift such as `1<<n` has no closing line.
        closing = here_documents_end(text).filter(|word| closings.contains(word));
        let is_comment = text.trim_ascii_start().starts_with(b"#") && !text.trim_ascii_start().starts_with(b"#!/");
        is_in_inner_head = line > 1 && !is_comment && text.windows(3).any(|it| it == b"#!/");
    }
    Ok(())
}

/// The word after `<<`, if the line has one.
fn here_documents_end(text: &[u8]) -> Option<&[u8]> {
    let at = text.windows(2).position(|pair| pair == b"<<").filter(|_| !text.trim_ascii_start().starts_with(b"#"))?;
    let rest = &text[at + 2..];
    let rest = &rest[rest.iter().position(|byte| !b"- \t'\"\\".contains(byte))?..];
    let word = rest.split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_').next()?;
    word.first().is_some_and(|first| !first.is_ascii_digit()).then_some(word)
}

pub fn directives(script: &[u8]) -> Result<Vec<Directive>> {
    let mut directives = Vec::new();
    for (text, line) in head(script) {
        let Some(flags) = text.strip_prefix(b"#SBATCH").or_else(|| text.strip_prefix(b"#PACTFS")) else { continue };
        // A comment begins at the first # that is not quoted or escaped, even within a word.
        let mut ends = (0..=flags.len()).filter(|&at| flags.get(at).is_none_or(|&byte| byte == b'#'));
        let words = ends.find_map(|end| shlex::bytes::split(&flags[..end]));
        let words = words.with_context(|| format!("line {line}: a quote is not closed"))?;
        if let Some(letter) = String::from_utf8_lossy(&words.concat()).chars().find(|it| LOOKALIKES.contains(it)) {
            let code = u32::from(letter);
            bail!("line {line} has the typographic character U+{code:04X}; type a plain space, hyphen or quote");
        }
        directives.push(Directive { line, words: words.into_iter().map(OsString::from_vec).collect() });
    }
    Ok(directives)
}

/// Slurm obeys other schedulers' directives too.
pub fn check_has_no_foreign_directive(script: &[u8]) -> Result<()> {
    match head(script).find(|(text, _)| text.starts_with(b"#PBS ") || text.starts_with(b"#BSUB ")) {
        Some((_, line)) => bail!("line {line}: #PBS and #BSUB are not supported; use #SBATCH, or give --ignore-pbs"),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCRIPT: &str =
        "#!/bin/sh\n#SBATCH -J 'a #b' # it's why\n\n  # note\n##SBATCH -c 9\n#PACTFS\t--atomic#x\ntrue\n#SBATCH -c 2\n";

    #[test]
    fn directives_end_at_the_first_command() {
        let found = directives(SCRIPT.as_bytes()).unwrap();
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.line)), [2, 6]);
        assert_eq!(Vec::from_iter(found.into_iter().flat_map(|it| it.words)), ["-J", "a #b", "--atomic"]);
    }

    #[test]
    fn a_directive_of_ours_is_never_ignored() {
        for ignored in [" #PACTFS --atomic", "set -e\n#PACTFS --atomic", "cat <<END\nEND\n\t#PACTFS -c 2"] {
            let refusal = check_none_is_ignored(format!("#!/bin/sh\n{ignored}\n").as_bytes()).unwrap_err().to_string();
            assert!(refusal.starts_with(&format!("line {}: ", 1 + ignored.lines().count())), "{refusal}");
        }
        for sound in ["##PACTFS --atomic", "true\n#PACTFS is a comment", "sbatch <<-'END'\n#PACTFS --atomic\n\tEND"] {
            check_none_is_ignored(format!("{SCRIPT}{sound}\n").as_bytes()).unwrap();
        }
    }

    #[test]
    fn a_script_saved_on_windows_is_the_same_script() {
        let saved = format!("\u{feff}{}", SCRIPT.replace('\n', "\r\n"));
        assert_eq!(normalise(saved.as_bytes()).unwrap(), SCRIPT.as_bytes());
        assert_eq!(normalise(saved.trim_end().as_bytes()).unwrap(), SCRIPT.trim_end().as_bytes());
    }

    #[test]
    fn other_accidents_are_named() {
        for (saved, cause) in [
            (SCRIPT.encode_utf16().flat_map(u16::to_le_bytes).collect(), "UTF-16"),
            (SCRIPT.replace('\n', "\r").into_bytes(), "carriage returns"),
            (SCRIPT.replace("true", "true\r").into_bytes(), "DOS line breaks (\\r\\n) with Unix ones, from line 7"),
            (format!("\n{SCRIPT}").into_bytes(), "first line"),
            (SCRIPT.replace("--", "\u{2013}").into_bytes(), "line 6 has the typographic character U+2013"),
            (SCRIPT.replace("-J ", "-J\u{a0}").into_bytes(), "U+00A0"),
            (SCRIPT.replace("'a #b'", "\"a b").into_bytes(), "line 2: a quote"),
            (b"\x7fELF\0".to_vec(), "--wrap"),
        ] {
            let refusal = normalise(&saved).and_then(|script| directives(&script)).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
