//! The filesystem over HTTP: the S3 API for users, and read-only links for people who have no account.
//!
//! A gateway keeps nothing, so any number may run and each may die at any moment. Its own key gives no rights over files.
//! Each request brings a [token](pactfs_types::tokens), which the coordinator judges anew every time.
//!
//! A request passes [`server`], which has the connections, and [`callers`], which finds its token and bounds its load. It
//! then goes to [`s3`] or to [`links`]. Both read through [`download`].

#![deny(unsafe_code)]

mod body;
mod callers;
mod checksums;
mod conditions;
mod download;
mod errors;
mod headers;
mod index;
mod links;
#[expect(unsafe_code, reason = "it calls a C library")]
mod md5;
mod object;
mod places;
mod s3;
mod server;
mod spelling;

pub use links::link_url;
pub use server::{Config, Gateway};
