//! Tasks start `pactfs` thousands of times a night, and loading was much of what each start cost.
//! journal/starting-a-task.md has the figures, and why the program is no longer linked at a fixed address.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("TARGET").is_ok_and(|target| target.ends_with("-linux-gnu")) {
        // With the unwinder built in, there is one shared library fewer.
        println!("cargo::rustc-link-lib=static:-bundle,+whole-archive=gcc_eh");
    }
}
