//! What commands show: reports on stdout; notes, and progress for a terminal, on stderr.

use std::borrow::Cow;
use std::fmt::{Display, Write as _};
use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::streams;

/// Prints `text` as whole lines. A reader that has left, as `head` does, is no error.
pub fn print(text: &str) -> Result<()> {
    write([&fit_for(io::stdout(), text), missing_newline(text)].concat().as_bytes())
}

/// As [`print()`], for text that goes on.
pub fn print_part(text: &str) -> Result<()> {
    write(fit_for(io::stdout(), text).as_bytes())
}

/// A program gets these very bytes, and a terminal what is safe to show of them.
pub fn print_exactly(content: &[u8]) -> Result<()> {
    if io::stdout().is_terminal() { print(&String::from_utf8_lossy(content)) } else { write(content) }
}

fn write(content: &[u8]) -> Result<()> {
    match streams::stdout().and_then(|mut stdout| stdout.write_all(content).and_then(|()| streams::close(stdout))) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        printed => printed.context("cannot write to stdout"),
    }
}

pub fn missing_newline(text: &str) -> &'static str {
    if text.is_empty() || text.ends_with('\n') { "" } else { "\n" }
}

pub fn note(text: impl Display) {
    _ = writeln!(io::stderr(), "{}", fit_for(io::stderr(), &text.to_string()));
}

/// Other users choose the names that we print, and a terminal would obey the escapes in them. Programs get them as they are.
fn fit_for(stream: impl IsTerminal, text: &str) -> Cow<'_, str> {
    let is_order = |letter: char| letter.is_control() && !matches!(letter, '\n' | '\t');
    if text.contains(is_order) && stream.is_terminal() { text.replace(is_order, "?").into() } else { text.into() }
}

/// Lines up columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] =
        std::array::from_fn(|at| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0));
    let mut text = String::new();
    for row in &rows {
        for (cell, width) in row.iter().zip(widths).take(N - 1) {
            _ = write!(text, "{cell:width$}  ");
        }
        _ = writeln!(text, "{}", row[N - 1]);
    }
    text
}

/// One row of a [`table`], from anything that can be displayed.
macro_rules! row {
    ($($cell:expr),+ $(,)?) => { [$($cell.to_string()),+] };
}
pub(crate) use row;

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Shows bytes moved, out of `total` if that is known. Like all progress it vanishes when dropped.
pub fn byte_progress(total: Option<u64>) -> ProgressBar {
    match total {
        Some(_) => progress(total, "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left"),
        None => progress(total, "{spinner} {bytes}, {bytes_per_sec}"),
    }
}

/// Draws only if stderr is a terminal.
pub fn progress(total: Option<u64>, template: &str) -> ProgressBar {
    let bar = total.map_or_else(ProgressBar::no_length, ProgressBar::new).with_finish(ProgressFinish::AndClear);
    if bar.is_hidden() {
        bar
    } else {
        bar.with_style(ProgressStyle::with_template(template).expect("templates are ours"))
    }
}
