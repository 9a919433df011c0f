use std::io;

pub type Result<T> = std::result::Result<T, Error>;

/// The variants follow the caller's choices: fail the task, try again, or see why the consumer left.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The data is at fault, and another attempt would fail alike.
    #[error("{0}")]
    Malformed(String),
    /// The source failed. This is the very error that it returned.
    #[error("could not read: {0}")]
    Read(#[source] io::Error),
    /// The destination failed. This is the very error that it returned: `BrokenPipe` if a command stopped reading.
    #[error("could not write: {0}")]
    Write(#[source] io::Error),
    /// The local scratch folder failed.
    #[error("could not use the scratch folder: {0}")]
    Scratch(#[source] io::Error),
}

impl Error {
    pub(crate) fn malformed(why: impl Into<String>) -> Error {
        Error::Malformed(why.into())
    }

    pub(crate) fn nul_byte() -> Error {
        Error::malformed(
            "the file holds a NUL byte, so it is damaged, is UTF-16, or is not text; \
             save text as UTF-8, and use format = \"files\" for binary input",
        )
    }

    pub(crate) fn line_too_long() -> Error {
        Error::Malformed(format!("a line is longer than {} MiB", crate::LINE_BYTES_MAX >> 20))
    }
}
