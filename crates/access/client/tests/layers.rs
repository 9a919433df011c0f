//! The client's layers import only downward.

use std::fs;
use std::path::Path;

const LAYERS: [&str; 5] = ["api", "join", "txn", "data", "link"];

/// Every line under `path`, except comments, whose links may point anywhere.
fn code(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().flat_map(|entry| code(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).map(str::to_owned).collect()
}

#[test]
fn each_layer_imports_only_those_below_it() {
    for (depth, layer) in LAYERS.iter().enumerate() {
        let is_allowed = |path: &str| LAYERS[depth..].iter().chain(&["config"]).any(|below| path.starts_with(below));
        for line in code(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(layer)) {
            assert!(line.split("crate::").skip(1).all(is_allowed), "{layer} imports upward: {line}");
        }
    }
}
