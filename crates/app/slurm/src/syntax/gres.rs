//! Counted resources, which Slurm calls generic: `NAME[:COUNT],...`.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::{Context, Result};

pub const GPU: &str = "gpu";

pub fn parse(list: &str) -> Result<BTreeMap<String, u32>> {
    let mut counted = BTreeMap::new();
    for item in list.split(',').filter(|item| !item.eq_ignore_ascii_case("none")) {
        let item = item.trim_start_matches("gres:").trim_start_matches("gres/");
        let (name, count) = item.split_once(':').unwrap_or((item, "1"));
        counted.insert(name.to_owned(), parse_count(count)?);
    }
    counted.retain(|_, count| *count > 0);
    Ok(counted)
}

pub fn parse_count(text: &str) -> Result<u32> {
    text.parse().ok().context("resources are only counted, and have no types; give a number, as in --gres=gpu:2")
}

pub fn show(counted: impl IntoIterator<Item = (impl Display, impl Display)>, otherwise: &str) -> String {
    let items = Vec::from_iter(counted.into_iter().map(|(name, count)| format!("{name}:{count}")));
    if items.is_empty() { otherwise.to_owned() } else { items.join(",") }
}
