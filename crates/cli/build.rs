//! Tasks start `pactfs` thousands of times a night, and loading was much of what each start cost.
//! journal/starting-a-task.md has the figures, and what these choices give up.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("TARGET").is_ok_and(|target| target.ends_with("-linux-gnu")) {
        // At a fixed address there are no pointers to relocate, and so no hundred pages to copy.
        println!("cargo::rustc-link-arg-bins=-no-pie");
        // With the unwinder built in, there is one shared library fewer.
        println!("cargo::rustc-link-lib=static:-bundle,+whole-archive=gcc_eh");
    }
}
