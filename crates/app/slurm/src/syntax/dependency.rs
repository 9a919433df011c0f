//! Dependencies: `CONDITION:ID[:ID...]`, joined by `,` if all must hold or by `?` if one is enough.

use anyhow::{Context, Result, ensure};
use pactfs_job_api::scripts::{Condition, Dependencies, Dependency};

const SINGLETON: &str = "singleton";

pub fn parse(text: &str) -> Result<Dependencies> {
    let mut all = Dependencies { any: text.contains('?'), ..Dependencies::default() };
    ensure!(!(all.any && text.contains(',')), "join dependencies with either , or ?, and not both");
    for item in text.split([',', '?']).filter(|item| !matches!(*item, "" | "0")) {
        if item.eq_ignore_ascii_case(SINGLETON) {
            all.singleton = true;
            continue;
        }
        let is_bare = item.starts_with(|first: char| first.is_ascii_digit());
        let (name, ids) = if is_bare { ("afterany", item) } else { item.split_once(':').unwrap_or((item, "")) };
        let condition = Condition::ALL.into_iter().find(|known| known.name().eq_ignore_ascii_case(name));
        let known = || Condition::ALL.map(Condition::name).join(", ");
        let condition =
            condition.with_context(|| format!("{name} is not supported by pactfs, which has {}", known()))?;
        for id in ids.split(':') {
            all.list.push(Dependency { condition, on: id.parse()? });
        }
    }
    Ok(all)
}

pub fn show(all: &Dependencies) -> String {
    let items = all.list.iter().map(|Dependency { condition, on }| format!("{}:{on}", condition.name()));
    Vec::from_iter(items.chain(all.singleton.then(|| SINGLETON.to_owned()))).join(if all.any { "?" } else { "," })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_id_is_a_dependency() {
        assert_eq!(show(&parse("afterok:1:2_3,7").unwrap()), "afterok:1,afterok:2_3,afterany:7");
        assert_eq!(show(&parse("AfterNotOk:1?after:2").unwrap()), "afternotok:1?after:2");
        for (mistake, cause) in
            [("afterok:", "not a job id"), ("after:1+5", "1+5"), ("1,2?3", "not both"), ("expand:1", "expand")]
        {
            assert!(parse(mistake).unwrap_err().to_string().contains(cause), "{mistake}");
        }
    }
}
