//! Which commands need no shell.
//!
//! Starting bash costs about as much as a small task's work. Like make, we start a command that is only a program and
//! plain words directly, as bash itself would have done, and leave everything else to bash.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

type Environment = [(OsString, OsString)];

/// Words that mean something to bash in first place, even where there is a program of that name.
const BASHS_OWN: &str = ". : alias bg bind break builtin caller case cd command compgen complete compopt continue \
    coproc declare dirs disown do done echo elif else enable esac eval exec exit export false fc fg fi for function \
    getopts hash help history if in jobs kill let local logout mapfile popd printf pushd pwd read readarray readonly \
    return select set shift shopt source suspend test then time times trap true type typeset ulimit umask unalias \
    unset until wait while";

/// The program and its arguments, if bash would make nothing else of `command`.
pub(super) fn plain_words(command: &str, environment: &Environment) -> Option<Vec<String>> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b" -_./,:=+@".contains(&byte);
    let command = Some(command.trim_matches([' ', '\n'])).filter(|command| command.bytes().all(is_plain))?;
    let program = command.split_ascii_whitespace().next()?;
    // A start-up file or an inherited function could give any word a meaning.
    let is_customised = environment.iter().any(|(name, _)| name.as_encoded_bytes().starts_with(b"BASH_"));
    let needs_bash = is_customised || program.contains('=') || BASHS_OWN.split(' ').any(|own| own == program);
    (!needs_bash).then(|| command.split_ascii_whitespace().map(str::to_owned).collect())
}

/// Finds the program as bash would, in `folder`.
pub(super) fn plain_command(words: &[String], environment: &Environment, folder: &Path) -> Option<Command> {
    let (program, arguments) = words.split_first()?;
    let file = if program.contains('/') {
        folder.join(program)
    } else {
        let (_, path) = environment.iter().rfind(|(name, _)| name == "PATH")?;
        std::env::split_paths(path).map(|place| folder.join(place).join(program)).find(|file| file.is_file())?
    };
    let mut command = Command::new(file);
    command.arg0(program).args(arguments);
    Some(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_program_and_plain_words_bypass_the_shell() {
        assert_eq!(plain_words("./kmers  -k=21 a.fq\n", &[]).unwrap(), ["./kmers", "-k=21", "a.fq"]);
        assert_eq!(plain_words("./kmers", &[("BASH_ENV".into(), "rc".into())]), None);
        for command in ["", "a | b", "a $B", "a *", "a ~", "a 'b'", "a\nb", "a #b", "K=1 a", "exit 1", "time a", "a >b"]
        {
            assert_eq!(plain_words(command, &[]), None, "{command:?}");
        }
    }
}
