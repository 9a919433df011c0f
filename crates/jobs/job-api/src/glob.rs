//! The pattern for one name, in `input`, `outputs` and a queue's `hosts` alike.

use glob::{MatchOptions, Pattern};

/// As in the shell, `*` does not match a leading dot.
const RULES: MatchOptions =
    MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

pub struct Glob(Pattern);

impl Glob {
    /// [`Pattern`] takes `[^a]` and `[[:digit:]]` for plain sets of characters, and would match other names than a shell.
    pub fn new(text: &str) -> Result<Self, &'static str> {
        let (mut plain, mut rest) = (String::new(), text);
        while let Some((before, set)) = rest.split_once('[') {
            let (opening, set) = set.strip_prefix(['^', '!']).map_or(("[", set), |set| ("[!", set));
            // The first member may be a bracket.
            let end = set.char_indices().skip(1).find(|&(_, it)| it == ']').ok_or("a `[` is never closed")?.0;
            if set[..end].contains("[:") {
                return Err("classes such as [:digit:] are not known; write a range such as [0-9]");
            }
            plain.extend([before, opening, &set[..=end]]);
            rest = &set[end + 1..];
        }
        Pattern::new(&(plain + rest)).map(Self).map_err(|why| why.msg)
    }

    /// What all names that match `text` begin with.
    pub fn literal_start(text: &str) -> &str {
        text.split(['*', '?', '[']).next().unwrap_or_default()
    }

    pub fn matches(&self, name: &str) -> bool {
        self.0.matches_with(name, RULES)
    }
}
