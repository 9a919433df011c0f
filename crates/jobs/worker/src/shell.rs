//! Starting a task's program without bash, where bash would do nothing but find that program and `exec` it.
//!
//! Bash takes about a millisecond to start, which is a quarter of an empty attempt. The shortcut must not show, so nothing is
//! assumed about this machine's bash: the worker asks it once which words it keeps for itself, and what it changes in the
//! environment. Whatever is in doubt, or fails to start, goes through bash after all.

use std::collections::{BTreeMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::supervisor::launch::Shortcut;

pub(crate) const BASH_FLAGS: [&str; 3] = ["-o", "pipefail", "-c"];
/// A variable whose name starts with one of these makes bash read a file, define a function, or look for programs differently.
const STEERING_VARIABLES: [&str; 7] =
    ["BASH", "SHELLOPTS", "POSIX", "EXECIGNORE", "GLOBIGNORE", "SSH_CLIENT", "SSH2_CLIENT"];
/// Outside quotes, bash gives no meaning to these, nor to letters and digits.
const PLAIN_PUNCTUATION: &str = "_-./:,+=@%";

/// What bash does on the way to a program.
pub(crate) struct Shell {
    /// Its builtins and keywords.
    own_words: HashSet<String>,
    /// The variables that it sets or removes, but for `PWD` and `_`, which differ from one command to the next.
    changes: Vec<(OsString, Option<OsString>)>,
}

impl Shell {
    /// Gives nothing if bash does more than that in this `environment`, as when it warns of a missing locale. It blocks.
    pub fn observe(bash: &Path, environment: &[(OsString, OsString)]) -> Option<Self> {
        let given = BTreeMap::from_iter(environment.iter().map(|(name, value)| (&**name, &**value)));
        if given.keys().any(|name| STEERING_VARIABLES.iter().any(|start| name.as_bytes().starts_with(start.as_bytes())))
        {
            return None;
        }
        let run = |command| {
            let mut bash = Command::new(bash);
            let output =
                bash.args(BASH_FLAGS).arg(command).env_clear().envs(&given).stdin(Stdio::null()).output().ok()?;
            (output.status.success() && output.stderr.is_empty()).then_some(output.stdout)
        };
        let own_words = String::from_utf8(run("compgen -bk")?).ok()?.lines().map(str::to_owned).collect();
        let printed = run("env -0")?;
        let passed = BTreeMap::from_iter(printed.split(|&byte| byte == 0).filter_map(|entry| {
            let (name, value) = entry.split_at(entry.iter().position(|&byte| byte == b'=')?);
            Some((OsStr::from_bytes(name), OsStr::from_bytes(&value[1..])))
        }));
        let names = given.keys().chain(passed.keys()).filter(|&&name| name != "PWD" && name != "_");
        let changed = names.filter(|&name| given.get(name) != passed.get(name));
        Some(Self { own_words, changes: changed.map(|name| (name.into(), passed.get(name).map(Into::into))).collect() })
    }

    /// For a command that is one program with fixed arguments.
    pub fn shortcut(&self, command: &str) -> Option<Shortcut> {
        let words = fixed_words(command)?;
        let program = words.first()?;
        // The first word might also be a flag of bash's, a job to resume, or an assignment.
        let is_program = !program.is_empty() && !program.starts_with(['-', '+', '%']) && !program.contains('=');
        (is_program && !self.own_words.contains(program)).then(|| Shortcut { words, changes: self.changes.clone() })
    }
}

/// Splits a command that has only plain words, spaces and single quotes.
fn fixed_words(command: &str) -> Option<Vec<String>> {
    let (mut words, mut word, mut is_quoted) = (Vec::new(), None::<String>, false);
    for character in command.chars() {
        match character {
            '\'' => (is_quoted, _) = (!is_quoted, word.get_or_insert_default()),
            ' ' if !is_quoted => words.extend(word.take()),
            _ if is_quoted || character.is_ascii_alphanumeric() || PLAIN_PUNCTUATION.contains(character) => {
                word.get_or_insert_default().push(character);
            }
            _ => return None,
        }
    }
    words.extend(word);
    (!is_quoted).then_some(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(variable: Option<(&str, &str)>) -> Option<Shell> {
        let environment = [("PATH", "/usr/bin:/bin")].into_iter().chain(variable);
        Shell::observe(
            "/bin/bash".as_ref(),
            &Vec::from_iter(environment.map(|(name, value)| (name.into(), value.into()))),
        )
    }

    #[test]
    fn only_one_program_with_fixed_arguments_has_a_shortcut() {
        let shell = shell(None).unwrap();
        let words = |command| shell.shortcut(command).map(|shortcut| shortcut.words);
        assert_eq!(
            words(" sort  -k2,3 --x=a'b c'd '' '$1 | *'").unwrap(),
            ["sort", "-k2,3", "--x=ab cd", "", "$1 | *"]
        );
        for command in [
            "", " ", "''", "echo a", "'echo' a", "time ls", "if", "A=1 env", "-x", "%1", "ls *", "ls ~", "ls $A",
            "ls; ls", "ls\nls", "ls #", "ls 'a", "ls \"a\"", "ls a\\ b", "ls {a,b}", "ls > a", "! ls", "ls é",
            ". file",
        ] {
            assert_eq!(words(command), None, "{command}");
        }
    }

    #[test]
    fn there_is_none_where_bash_would_do_more() {
        for variable in
            [("BASH_ENV", "/dev/null"), ("BASH_FUNC_ls%%", "() { :; }"), ("SHELLOPTS", "xtrace"), ("LC_ALL", "xx_YY")]
        {
            assert!(shell(Some(variable)).is_none(), "{variable:?}");
        }
        assert!(shell(Some(("PS1", "$"))).unwrap().changes.contains(&("PS1".into(), None)));
    }
}
