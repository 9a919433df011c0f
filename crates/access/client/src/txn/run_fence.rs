//! Fencing the clients that a batch script makes with its submitter's own key.
//!
//! Its worker puts the run's warrant in its environment. Such a client shows that with each transaction, and the coordinator
//! commits none once the run has ended. The warrant gives a user's key no rights that it lacks.
//!
//! Such a client also tells the worker of the trouble that it meets, since the script may ignore its exit status.

use std::fs::File;
use std::io::Write;
use std::sync::OnceLock;

use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, ErrorKind, Format, Result};

use crate::config::ClientConfig;

/// The environment variable that holds a [`run_fence`].
pub const RUN_VARIABLE: &str = "PACTFS_RUN";
/// The environment variable that names the file for [reports of trouble](reported_trouble).
pub const TROUBLE_VARIABLE: &str = "PACTFS_TROUBLE";
/// Further reports would tell the worker nothing new.
const REPORTS_BYTES_MAX: u64 = 64 << 10;
/// A script's libraries may be of another release than its worker.
const ENCODING: Format = Format(4);

/// Set once this process has made a fenced client.
static INHERITED: OnceLock<Warrant> = OnceLock::new();

/// The value of [`RUN_VARIABLE`] for a run in the cluster with this id.
pub fn run_fence(cluster: &str, warrant: &Warrant) -> String {
    hex::encode(ENCODING.encode(&(cluster, warrant)))
}

/// The cluster's id and the warrant of the run that this process is part of.
pub(crate) fn inherited() -> Result<Option<(String, Warrant)>> {
    let Some(text) = std::env::var_os(RUN_VARIABLE).filter(|text| !text.is_empty()) else { return Ok(None) };
    let decoded = hex::decode(text.as_encoded_bytes()).ok().and_then(|bytes| ENCODING.decode(&bytes).ok());
    decoded.map(Some).ok_or_else(|| Error::invalid(format!("{RUN_VARIABLE} was not set by a worker; unset it")))
}

/// The warrant of the run that this process is part of, if `config` is its submitter's, in the same cluster.
pub(crate) fn inherited_by(config: &ClientConfig) -> Result<Option<Warrant>> {
    let Some((cluster, warrant)) = inherited()? else { return Ok(None) };
    let is_submitters = config.credentials.identity().is_ok_and(|own| own.name == warrant.submitter.name);
    let warrant = (is_submitters && config.credentials.cluster_id() == cluster).then_some(warrant);
    Ok(warrant.inspect(|warrant| _ = INHERITED.set(warrant.clone())))
}

/// For the error with which a command exits, whichever node it came from.
pub fn report_last_error(error: &Error) {
    report(INHERITED.get(), error);
}

/// For an error of a client that has `warrant`. It reports only what is not the caller's own doing.
pub(crate) fn report(warrant: Option<&Warrant>, error: &Error) {
    let is_trouble = matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Unknown | ErrorKind::Corrupt);
    if warrant.is_some()
        && (is_trouble || error.is_over_quota() || error.is_shortage())
        && let Some(path) = std::env::var_os(TROUBLE_VARIABLE)
        && let Ok(mut file) = File::options().append(true).open(path)
        && file.metadata().is_ok_and(|it| it.len() < REPORTS_BYTES_MAX)
    {
        _ = file.write_all(format!("{}\n", hex::encode(ENCODING.encode(error))).as_bytes());
    }
}

/// The errors in the file that [`TROUBLE_VARIABLE`] names.
pub fn reported_trouble(content: &[u8]) -> impl Iterator<Item = Error> {
    content.split(|&byte| byte == b'\n').filter_map(|line| ENCODING.decode(&hex::decode(line).ok()?).ok())
}
