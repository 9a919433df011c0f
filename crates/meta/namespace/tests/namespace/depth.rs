//! Folders that renames have nested far deeper than a path can go cost what their number does, in bounded steps.

use pactfs_namespace::{Thresholds, TreeWalk};
use pactfs_types::{PATH_BYTES_MAX, wire};

use crate::script::{Script, parse};

/// Makes `/top`, with `rounds` times `levels` folders in a chain below it. A file at the bottom is also at `/shortcut`.
fn nest(script: &mut Script, levels: usize, rounds: usize) {
    let chain = "/d".repeat(levels - 1);
    script.play(&format!("now mkdirs /top{chain}; put /top{chain}/f abc; ln /top{chain}/f /shortcut"));
    let rounds = (1..rounds).map(|_| format!("mkdirs /next{chain}; mv /top /next{chain}/d; mv /next /top"));
    script.play(&format!("now {}", Vec::from_iter(rounds).join(";")));
}

#[test]
fn a_walk_holds_one_name_for_each_level() {
    let mut script = Script::new();
    nest(&mut script, 1000, 3);
    let view = script.fs.view();
    let (mut walk, mut found) = (TreeWalk::of(view, &"/top".parse().unwrap()).unwrap(), Vec::new());
    while !walk.is_done() {
        found.extend(walk.step(view, 500));
        assert!(wire::encode(&walk).len() < 3000 * 32);
    }
    let [(path, blocks)] = &found[..] else { panic!("{found:?}") };
    assert!(path.starts_with("/top/d/d/") && path.ends_with("/d/.../f") && path.len() < PATH_BYTES_MAX + 16, "{path}");
    assert_eq!((blocks.len(), walk.files), (1, 1));
}

#[test]
fn each_step_of_totalling_a_deep_tree_is_bounded_and_no_wrong_total_is_told() {
    let mut script = Script::new();
    script.fs.thresholds = Thresholds { counted_names_max: 20, climbed_folders_max: 50, ..Thresholds::USUAL };
    let settle = |script: &mut Script, total: &str| {
        while script.fs.draft().has_deferred_work() {
            script.fs.draft().do_deferred_work(20);
            assert!(script.fs.draft().bytes() < 4096);
            script.fs.decide_all();
            script.fs.fail_over();
        }
        script.play(&format!("now folder-quotas => /q:{total}"));
    };
    nest(&mut script, 40, 10);
    script.play("now mkdir /q \n now folder-quota /q 1000 1000 \n now mv /top /q/top => unavailable");
    settle(&mut script, "0:0");
    script.play("now mv /top /q/top");
    settle(&mut script, "3:401");
    script.play("now append /shortcut d => no_space \n now truncate /shortcut 1");
    settle(&mut script, "1:401");
    script.play("now truncate /shortcut 0; rm /shortcut \n now du /q => unknown \n now mv /q/top /q/moved");
    settle(&mut script, "0:401");
    script.play("now du /q => 0 1 401 \n now rm-r /q/moved");
    settle(&mut script, "0:0");
}

/// A user's long commits wait for one another, so that other users' pass them.
#[test]
fn a_small_change_to_a_deep_file_is_known_to_take_long() {
    let mut script = Script::new();
    nest(&mut script, 100, 3);
    script.play("now put /top/shallow x; folder-quota /top 1000 1000");
    for (step, is_long) in
        [("append /shortcut x", true), ("ln /shortcut /top/link", true), ("append /top/shallow x", false)]
    {
        let mut txn = script.fs.begin("admin");
        script.fs.run(&mut txn, &parse(step)).unwrap();
        assert_eq!(script.fs.draft().would_take_long(&txn), is_long, "{step}");
    }
}
