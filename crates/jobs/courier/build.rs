//! Compiles `src/program.rs`. Cargo cannot yet build one crate's program for another to carry.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

fn main() {
    println!("cargo::rerun-if-changed=src");
    let variable = |name| env::var(name).expect("cargo sets it");
    let (program, target) = (Path::new(&variable("OUT_DIR")).join("courier"), variable("TARGET"));
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.args(["src/program.rs", "--edition=2024", "--target", &target, "-o"]).arg(&program);
    rustc.args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols", "-Crelocation-model=static"]);
    rustc.arg("-Clink-args=-nostdlib -static");
    rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    if !(target.starts_with("x86_64-unknown-linux-") && rustc.status().is_ok_and(|status| status.success())) {
        println!("cargo::warning=no courier could be built for {target}, so tasks' calls of pactfs will be slower");
        fs::write(program, []).expect("the folder is ours");
    }
}
