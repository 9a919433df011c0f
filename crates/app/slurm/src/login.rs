//! What the commands need from the program that they are part of.

use anyhow::Result;
use pactfs_job_api::ScriptClient;

pub trait Login {
    /// A client with the caller's rights.
    fn scripts(&self) -> Result<ScriptClient>;
    /// Fails if the caller is part of a transaction, whose abort would not undo `what`.
    fn check_outside_transaction(&self, what: &str) -> Result<()>;
    /// Prints whole lines on stdout.
    fn print(&self, text: &str) -> Result<()>;
    /// Prints a line on stderr, after the command's name.
    fn note(&self, text: &str);
}
