//! The limit on the size of one commit, which both an open transaction and its commit check.

use pactfs_types::TxnId;

/// The most that one commit adds to [`Draft::bytes`](crate::Draft::bytes). A batch must be sealed while it has room for this much.
pub const COMMIT_BYTES_MAX: usize = 24 << 20;

/// What a mutation takes in a batch beyond its key and value, at most.
pub(crate) const MUTATION_OVERHEAD_BYTES: usize = 8;

pub(crate) fn too_large(txn: TxnId) -> String {
    format!(
        "transaction {txn} changes more than {} MiB of metadata, as about 60,000 small files do; split the work into \
         several transactions, such as one `put -r` or `cp -r` for each subfolder, and for all to appear at once, \
         gather them under another name and `mv` that into place",
        COMMIT_BYTES_MAX >> 20
    )
}
