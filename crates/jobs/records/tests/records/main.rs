//! Compares splitting, sorting and merging with naive versions.

mod shuffle;
mod splits;
