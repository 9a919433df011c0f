//! A golden-file test: it keeps the list of commands in `docs/reference/commands.md` equal to the program's own help.

use std::fmt::Write;

use clap::{Arg, Command, CommandFactory};

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/reference/commands.md");
const MARKER: &str = "<!-- The rest of this page is made from the program's help. To refresh it: UPDATE_DOCS=1 cargo test -p pactfs reference -->\n";

fn is_shown(command: &Command) -> bool {
    !command.is_hide_set()
}

fn sentence(text: Option<&clap::builder::StyledStr>) -> String {
    let text = text.map(ToString::to_string).unwrap_or_default().replace('\n', " ");
    format!("{}.", text.trim_end_matches('.'))
}

fn row(argument: &Arg) -> String {
    let mut meaning = sentence(argument.get_long_help().or(argument.get_help()));
    if argument.get_action().takes_values() {
        let choices: Vec<_> = argument.get_possible_values().iter().map(|it| format!("`{}`", it.get_name())).collect();
        if !choices.is_empty() {
            _ = write!(meaning, " One of {}.", choices.join(", "));
        }
        if let [default] = argument.get_default_values() {
            _ = write!(meaning, " The default is `{}`.", default.display());
        }
    }
    let meaning = meaning.trim_start_matches(['.', ' ']);
    assert!(!meaning.is_empty(), "{argument} has no help");
    format!("| `{}` | {} |\n", argument.to_string().replace('|', "\\|"), meaning.replace('|', "\\|"))
}

fn describe(command: &mut Command, page: &mut String) {
    if !command.has_subcommands() || command.get_positionals().next().is_some() {
        describe_one(command, page);
    }
    command.get_subcommands_mut().filter(|it| is_shown(it)).for_each(|it| describe(it, page));
}

fn describe_one(command: &mut Command, page: &mut String) {
    let name = command.get_bin_name().expect("it has been built").to_owned();
    let about = sentence(command.get_long_about().or(command.get_about()));
    let usage = command.render_usage().to_string().replace("Usage: ", "");
    _ = write!(page, "\n## {name}\n\n{about}\n\n    {usage}\n\n");

    let is_own = |it: &&Arg| !it.is_global_set() && !it.is_hide_set() && it.get_id() != "help";
    // The usage line says all about a bare path or name.
    let says_more = |it: &&Arg| !it.is_positional() || it.get_help().is_some() || !it.get_default_values().is_empty();
    let rows: String = command.get_arguments().filter(is_own).filter(says_more).map(row).collect();
    if !rows.is_empty() {
        _ = write!(page, "| argument | meaning |\n|---|---|\n{rows}\n");
    }
    let example = command.get_after_help().expect("every command has an example");
    _ = write!(page, "```text\n{example}\n```\n");
}

#[test]
fn the_page_lists_every_command_and_flag() {
    let found = std::fs::read_to_string(PAGE).unwrap();
    let mut wanted = format!("{}{MARKER}", found.split_once(MARKER).expect("the page has its marker").0);
    let mut program = crate::Arguments::command()
        .mut_subcommand("bench", |_| <pactfs_bench::Bench as clap::Args>::augment_args(Command::new("bench")))
        .disable_help_subcommand(true);
    program.build();
    describe(&mut program, &mut wanted);
    if std::env::var_os("UPDATE_DOCS").is_some() {
        return std::fs::write(PAGE, wanted).unwrap();
    }
    assert!(found == wanted, "docs/reference/commands.md is out of date. {MARKER}");
}
