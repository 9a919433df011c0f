//! Checks that a process does not name one cluster while it inherits a transaction or a script's rights in another.

use std::fs;
use std::path::Path;

use pactfs_types::{Error, Result};

use crate::config::{
    CLUSTER_VARIABLE, ClientConfig, SCRIPT_VARIABLE, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE,
};
use crate::txn::run_fence;

/// Call this before joining the transaction that this process was started under. It refuses if `named`, or else
/// [`CLUSTER_VARIABLE`], is not that transaction's own file: joining would act on another cluster, or as another user.
pub fn check_joinable(named: Option<&Path>) -> Result<()> {
    let inherited = std::env::var_os(CLUSTER_VARIABLE).filter(|file| !file.is_empty());
    let Some(named) = named.or(inherited.as_deref().map(Path::new)) else { return Ok(()) };
    let own = match std::env::var_os(TRANSACTION_CLUSTER_VARIABLE) {
        Some(own) => own,
        None => check_script_names_no_other_cluster().map(|()| inherited.clone().unwrap_or_default())?,
    };
    if named == own || fs::read(&own).is_ok_and(|own| fs::read(named).is_ok_and(|named| named == own)) {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "this process was started under a transaction that was not begun with {}; name no cluster to join it, \
         or unset {TRANSACTION_VARIABLE} to act outside it",
        named.display()
    )))
}

/// Call this before acting with a script's own rights. It refuses if [`CLUSTER_VARIABLE`] is seen to name another cluster.
pub fn check_script_names_no_other_cluster() -> Result<()> {
    let Ok(Some((own, _))) = run_fence::inherited() else { return Ok(()) };
    // Reading a pipe would take its bytes from their reader.
    let file = std::env::var_os(CLUSTER_VARIABLE).filter(|file| Path::new(file).is_file());
    match file.map(ClientConfig::load) {
        Some(Ok(named)) if named.credentials.cluster_id() != own => Err(Error::invalid(format!(
            "{CLUSTER_VARIABLE} names another cluster than this script's; unset it to act on the script's, \
             or unset {SCRIPT_VARIABLE} to act on that one"
        ))),
        _ => Ok(()),
    }
}
