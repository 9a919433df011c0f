//! A machine's cache of folders and small files, which answers a mount's queries without a request.
//!
//! The present is cached under [leases](pactfs_types::folder_leases), so an answer is as fresh as the coordinator's would be. A
//! job's snapshot never changes, and is cached without any. Each user's folders are listed with that user's rights, and kept
//! apart. Bytes are shared by all, and given only to a user whom the coordinator has let open that version of the file.
//!
//! | module | owns |
//! |---|---|
//! | `holder` | the machine's term: renewing it, and applying recalls |
//! | `names` | the folders that are held, and what they say of a path |
//! | `small_files`, `pieces` | the bytes that are held of small files and of larger ones, in bounded memory |
//! | `regions` | fetching around the scattered reads of a larger file |
//! | `credit`, `flight` | how much to fetch ahead; sharing one request among all who need it |

mod credit;
pub(super) mod flight;
pub mod holder;
pub(super) mod names;
pub mod pieces;
pub mod regions;
pub mod small_files;
