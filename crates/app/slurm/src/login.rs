//! What the commands need from the program that they are part of.

use std::ffi::OsString;

use anyhow::Result;
use pactfs_job_api::ScriptClient;

pub trait Login {
    /// A client with the caller's rights.
    fn scripts(&self) -> Result<ScriptClient>;
    /// The variable by which a job's commands know the files that hold the caller's key, and its value.
    fn own_keys(&self) -> Option<(&'static str, OsString)>;
    /// Fails if the caller is part of a transaction, whose abort would not undo `what`.
    fn check_outside_transaction(&self, what: &str) -> Result<()>;
    /// Prints whole lines on stdout.
    fn print(&self, text: &str) -> Result<()>;
    /// Prints a line on stderr, after the command's name.
    fn note(&self, text: &str);
}
