//! A resumed job gives what an unbroken run would: `data` shows it none of its own changes, and its paths stay the same.

use super::rig::{Rig, check_says};
use crate::support::can_mount;

const KEEP_GOING: &str = "keep_going = true\nmax_attempts = 1\nduplicates = false";

/// Both maps print the same of `data`, one before the job fails and one after it is resumed.
#[test]
fn a_resumed_task_is_shown_what_the_finished_ones_were() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    for (name, setup, map) in [
        ("apart", "pactfs cp $D/ref $D/copy; pactfs rm $D/done/old", "cat $S/ref; ls $S/in"),
        ("undone", "pactfs mv $D/ref $D/away; pactfs mv $D/away $D/ref", "ls $S"),
        ("written", "echo new | pactfs put - $D/ref", "cat $S/ref"),
        ("replaced", "pactfs mv $D/done/old $D/ref", "cat $S/ref"),
        ("removed", "pactfs rm $D/ref", "cat $S/ref"),
        ("moved", "pactfs mv $D/done $D/moved", "cat $S/moved/old || cat $S/done/old"),
        ("cleared", "pactfs rm -r $D/done; pactfs mkdir $D/done", "cat $S/done/*"),
        ("aliased", "pactfs mv $D/done $D/away; pactfs ln -s $D/in/../away $D/done", "cat $S/done/*"),
        ("emptied", "rm -r $PACTFS_MOUNT$D/done", "cat $S/done/*"),
        ("copied", "pactfs mv $D/done $D/away; pactfs cp -r $D/away $D/done", "cat $S/done/*"),
        ("listed", "pactfs rm $D/done/old", "ls $S/done"),
        ("globbed", "pactfs cp $D/ref $D/done/new", "cat $S/done/*"),
        ("opened", "cat <> $PACTFS_MOUNT$D/ref", "cat $S/ref"),
        ("beside", "pactfs mkdir $D/effects", "ls $S"),
        ("closed", "pactfs chmod 600 $D/ref", "stat -c %a $S/ref"),
        ("timed", "pactfs put /dev/null $D/done/new", "stat -c %y%z $S/done"),
        ("linked", "pactfs ln $D/ref $D/done/link", "stat -c %h%z $S/ref"),
    ] {
        ["ref", "done/old", "in/0", "in/1"].iter().for_each(|file| rig.put(&format!("/{name}/{file}"), file));
        let stages = format!(
            "{KEEP_GOING}\nenv.D = '/{name}'\nsetup.mount = true\nsetup.command = '{setup}'\nmap.data = true\n\
             map.command = 'S=$PACTFS_DATA$D; [ $PACTFS_TASK = 0 -o -e $LOCAL/{name} ] && {{ {map}; }}'"
        );
        rig.refused(&format!("pactfs job run {}", rig.spec(name, &format!("/{name}/in"), &stages)));
        // A round that changes nothing comes between.
        rig.refused(&format!("pactfs job resume {name}"));
        rig.sh(&format!("touch local/{name}; pactfs job resume {name}"));
        let [before, after] = [0, 1].map(|part| rig.sh(&format!("pactfs cat /out/{name}/part-0000{part}")));
        assert!(before == after && !before.is_empty(), "{name}: {before:?}, and then {after:?}");
    }
    rig.await_tidiness();
}

#[test]
fn a_job_is_not_resumed_on_its_own_input_nor_on_a_file_that_both_it_and_others_have_changed() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    for (name, file, why) in [("input", "in/1", "the job itself changed /input/in/1"), ("hidden", "ref", "/hidden/ref")]
    {
        ["ref", "in/0", "in/1"].iter().for_each(|file| rig.put(&format!("/{name}/{file}"), "x\n"));
        let stages = format!(
            "{KEEP_GOING}\nsetup.command = 'echo own | pactfs write --append /{name}/{file}'\nmap.data = true\n\
             map.command = '[ $PACTFS_TASK = 0 -o -e $LOCAL/{name} ] && cat $PACTFS_DATA/{name}/ref'"
        );
        rig.refused(&format!("pactfs job run {}", rig.spec(name, &format!("/{name}/in"), &stages)));
        rig.sh("echo other | pactfs put - /hidden/ref");
        check_says(&rig.refused(&format!("touch local/{name}; pactfs job resume {name}")), &[why]);
        assert!(!rig.exists(&format!("/out/{name}")));
    }
}

/// No finished task has read the file, so nothing bars resuming.
#[test]
fn hiding_the_jobs_own_change_never_hides_what_others_did_afterwards() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    let (append, rewrite) = ("echo own | pactfs write --append $D/ref", "echo new | pactfs put - $D/ref");
    let (replace, remove) = ("echo own | pactfs put - $D/own; pactfs mv $D/own $D/ref", "pactfs rm $D/ref");
    let swap = "echo new | pactfs put - $D/new; pactfs mv $D/new $D/ref";
    for (name, setup, other, flags, shown) in [
        ("appended", append, rewrite, "", None),
        ("accepted", append, rewrite, "--accept $D/ref", None),
        ("edited", replace, rewrite, "", None),
        ("restored", remove, rewrite, "", Some("new\n")),
        ("restored-accepted", remove, rewrite, "--accept $D/ref", Some("new\n")),
        ("swapped", replace, swap, "", Some("new\n")),
        ("removed", replace, remove, "", Some("missing\n")),
        ("alone", replace, "true", "", Some("old\n")),
    ] {
        ["ref", "in/0", "in/1"].iter().for_each(|file| rig.put(&format!("/{name}/{file}"), "old\n"));
        let stages = format!(
            "{KEEP_GOING}\nenv.D = '/{name}'\nsetup.command = '{setup}'\nmap.data = true\nmap.command = \
             '[ $PACTFS_TASK = 0 ] || {{ [ -e $LOCAL/{name} ] && {{ cat $PACTFS_DATA$D/ref || echo missing; }}; }}'"
        );
        rig.refused(&format!("pactfs job run {}", rig.spec(name, &format!("/{name}/in"), &stages)));
        let resume = format!("D=/{name}; {other}; touch local/{name}; pactfs job resume {name} {flags}");
        if let Some(shown) = shown {
            rig.sh(&resume);
            assert_eq!(rig.output(name), shown, "{name}");
        } else {
            check_says(&rig.refused(&resume), &[&format!("the job itself changed /{name}/ref"), "--again"]);
            assert!(!rig.exists(&format!("/out/{name}")));
        }
    }
}

#[test]
fn nor_what_they_did_to_it_in_its_new_place_or_in_the_folder_that_took_its_place() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    let (moving, linking) = ("pactfs mv $D/ref $D/store", "pactfs mv $D/ref $D/store; pactfs ln -s store $D/ref");
    let (clearing, making) = ("pactfs rm -r $D/ref; pactfs mkdir $D/ref", "echo own | pactfs put - $D/ref/own");
    let aliasing = "pactfs cp $D/ref/genome $D/genome; pactfs rm $D/ref/genome; pactfs ln -s ../genome $D/ref/genome";
    let copying = "pactfs mv $D/ref $D/store; pactfs cp -r $D/store $D/ref";
    let put = |path| format!("echo new | pactfs put - $D/{path}");
    let by_job = rig.spec("other", "/by-job/in/0", "map.command = 'echo new | pactfs put - /by-job/store/genome'");
    for (name, setup, other, named) in [
        ("moved", moving, put("store/genome"), "ref/genome"),
        ("by-job", moving, format!("pactfs job run {by_job}"), "ref/genome"),
        ("added", moving, put("store/index"), "ref,"),
        ("deleted", moving, "pactfs rm -r $D/store".to_owned(), "ref,"),
        ("linked", linking, put("ref/genome"), "ref/genome"),
        ("swapped", linking, format!("pactfs mv $D/store $D/bad; {}", put("store/genome")), "ref,"),
        ("through", aliasing, put("ref/genome"), "ref/genome"),
        ("behind", aliasing, format!("{}; pactfs mv $D/new $D/genome", put("new")), "ref/genome"),
        ("mode", moving, "pactfs chmod 755 $D/store/genome".to_owned(), "ref/genome"),
        ("thinned", copying, "pactfs rm $D/ref/genome".to_owned(), "ref,"),
        ("cleared", clearing, put("ref/genome"), "ref,"),
        ("file", "pactfs mv $D/ref/genome $D/genome", put("genome"), "ref/genome"),
        ("own", making, "pactfs mv $D/ref/own $D/ref/renamed".to_owned(), "ref/renamed"),
    ] {
        ["ref/genome", "in/0"].iter().for_each(|file| rig.put(&format!("/{name}/{file}"), "old\n"));
        let stages = format!(
            "{KEEP_GOING}\nenv.D = '/{name}'\nsetup.command = '{setup}'\nmap.data = true\n\
             map.command = '[ -e $LOCAL/{name} ] && cat $PACTFS_DATA$D/ref/*'"
        );
        rig.refused(&format!("pactfs job run {}", rig.spec(name, &format!("/{name}/in"), &stages)));
        // Its copying has listed the folder.
        let more = if setup == copying { "--accept $D/ref" } else { "" };
        let resume = format!(
            "D=/{name}; {other}; touch local/{name}; pactfs job resume {name} --accept $D/genome --accept $D/store {more}"
        );
        check_says(&rig.refused(&resume), &[&format!("the job itself changed /{name}/{named}"), "--again"]);
        assert!(!rig.exists(&format!("/out/{name}")));
    }
}

#[test]
fn nor_what_they_may_have_done_to_a_replacement() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    let (replacing, clearing) = ("pactfs mv $D/v2/ref $D/v1/ref", "pactfs rm -r $D/v1; pactfs mkdir $D/v1");
    let link = |target| format!("pactfs rm $D/current; pactfs ln -s {target} $D/current");
    let mend = "echo mended | pactfs put - $D/current/ref";
    for (name, setup, other, named) in [
        ("file-mode", replacing, "pactfs chmod 755 $D/v1/ref", Some("v1/ref,")),
        ("folder-mode", clearing, "pactfs chmod 700 $D/v1", Some("v1,")),
        ("moved-mode", "pactfs mv $D/v1 $D/away", "pactfs chmod 700 $D/away", Some("v1,")),
        ("relinked", &link("v2"), mend, Some("current,")),
        ("unlinked", "pactfs rm $D/current; pactfs mv $D/v2 $D/current", mend, Some("current,")),
        ("alone", replacing, ":", None),
        ("linked-again", &link("v1"), ":", None),
    ] {
        ["v1/ref", "v2/ref", "in"].iter().for_each(|file| rig.put(&format!("/{name}/{file}"), file));
        rig.sh(&format!("pactfs ln -s v1 /{name}/current"));
        let stages = format!(
            "{KEEP_GOING}\nenv.D = '/{name}'\nsetup.command = '{setup}'\nmap.data = true\n\
             map.command = '[ -e $LOCAL/{name} ] && cat $PACTFS_DATA$D/current/ref'"
        );
        rig.refused(&format!("pactfs job run {}", rig.spec(name, &format!("/{name}/in"), &stages)));
        rig.sh(&format!("D=/{name}; {other} && touch local/{name}"));
        let resume = format!("pactfs job resume {name}");
        if let Some(named) = named {
            check_says(&rig.refused(&resume), &[&format!("the job itself changed /{name}/{named}"), "--again"]);
            assert!(!rig.exists(&format!("/out/{name}")));
        } else {
            rig.sh(&resume);
            assert_eq!(rig.output(name), "v1/ref", "{name}");
        }
    }
}

#[test]
fn accepting_a_name_excuses_nothing_that_tasks_reached_through_it() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/samples", "s1\ns2\n");
    let (link, copy) = ("pactfs ln -s v1 $D/ref", "pactfs cp -r $D/v1 $D/ref");
    let relink = "pactfs rm $D/ref; pactfs cp -r $D/v1 $D/v2; pactfs ln -s v2 $D/ref";
    let displace = "pactfs mv $D/ref $D/old; pactfs cp -r $D/v1 $D/ref";
    for (name, before, between_tasks, after_failure, is_file_named) in [
        ("relinked", link, ":", relink, false),
        ("copied", link, ":", displace, false),
        ("relinked-early", link, relink, ":", false),
        ("swapped-early", copy, displace, ":", true),
    ] {
        rig.sh(&format!("D=/{name}; echo old | pactfs put - $D/v1/genome; {before}"));
        let stages = format!(
            "format = 'each-line'\n{KEEP_GOING}\nenv.D = '/{name}'\n\
             setup.data = true\nsetup.command = 'cat $PACTFS_DATA$D/ref/genome; touch $LOCAL$D.1; \
             until [ -e $LOCAL$D.2 ]; do sleep 0.05; done'\n\
             map.command = 'if [ $PACTFS_LINE = s1 ]; then pactfs ls $D/ref; else [ -e $LOCAL$D.3 ]; fi'"
        );
        let spec = rig.spec(name, "/samples", &stages);
        rig.sh(&format!(
            "D=/{name}; pactfs job submit {spec}; until [ -e local$D.1 ]; do sleep 0.05; done; {between_tasks}; touch local$D.2"
        ));
        rig.refused(&format!("pactfs job wait {name}"));
        rig.sh(&format!("D=/{name}; {after_failure}; touch local$D.3"));
        let mut resume = format!("pactfs job resume {name} --accept /{name}/ref");
        if is_file_named {
            check_says(&rig.refused(&resume), &[&format!("/{name}/ref/genome has changed")]);
            resume += &format!(" --accept /{name}/ref/genome");
        }
        rig.sh(&resume);
        rig.put(&format!("/{name}/ref/genome"), "new\n");
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &[&format!("but /{name}/"), "has changed"]);
    }
}

#[test]
fn a_change_to_a_file_of_which_only_some_splits_have_finished_cannot_be_accepted() {
    let rig = Rig::without_accounts(1, 1);
    rig.sh("(echo BADBADBAD; seq 1000 1500) | pactfs put - /reads");
    let stages = format!("split = '1KiB'\n{KEEP_GOING}\nmap.command = 'awk \"/BAD/ {{ exit 1 }} 1\"'");
    rig.refused(&format!("pactfs job run {}", rig.spec("job", "/reads", &stages)));
    rig.sh("seq 1000 1500 | pactfs put - /reads");
    for flags in ["", "--accept /reads"] {
        check_says(
            &rig.refused(&format!("pactfs job resume job {flags}")),
            &["/reads has changed", "lost or repeated"],
        );
    }
}

#[test]
fn a_sample_that_is_added_to_a_globbed_folder_must_be_accepted_and_that_is_recorded() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.sh("echo one | pactfs put - /run/s1_R1; echo r | pactfs put - /ref");
    let map = "map = { data = true, command = 'cd $PACTFS_DATA; cat run/${PACTFS_LINE}_R[12] ref' }";
    let run = format!(
        "pactfs job run {}",
        rig.spec("job", "/samples", &format!("format = 'each-line'\n{KEEP_GOING}\n{map}"))
    );
    rig.refused(&run);
    rig.put("/run/s2_R1", "two\n");
    check_says(&rig.refused("pactfs job resume job"), &["/run has changed", "--accept"]);
    check_says(&rig.refused("pactfs job resume job --accept /ref"), &["/run has changed"]);
    rig.sh("pactfs job resume job --accept /run");
    assert_eq!(rig.output("job"), "one\nr\ntwo\nr\n");
    assert_eq!(rig.json("job status job")["accepted"], serde_json::json!(["/run"]));
    check_says(&rig.sh(&run), &["up to date"]);
    rig.put("/run/s3_R1", "three\n");
    check_says(&rig.refused(&run), &["/run has changed"]);
}

#[test]
fn a_resumed_job_is_up_to_date_unless_what_its_finished_tasks_read_has_been_moved() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/samples", "s1\ns2\n");
    let mend = "echo good | pactfs put - $R/run/s2";
    let rebuild = "pactfs mv $R/run $R/old; pactfs mkdir $R/run; pactfs mv $R/old/s1 $R/run/s1";
    let cross = "pactfs mv $R/run $R/old; pactfs mv $R/ref $R/run; pactfs mv $R/old $R/ref";
    for (name, setup, change, accepted) in [
        ("mode", "pactfs chmod 644 /mode/run/s2", ":", &[][..]),
        ("rebuilt", ":", rebuild, &[]),
        ("crossed", ":", cross, &["/crossed/ref/s1", "/crossed/run/s1"]),
    ] {
        let make =
            "echo good 1 | pactfs put - $R/run/s1; echo bad | pactfs put - $R/run/s2; echo r | pactfs put - $R/ref/s1";
        rig.sh(&format!("R=/{name}; {make}"));
        let map = format!("cd $PACTFS_DATA/{name}; test -s ref/s1 && grep good run/$PACTFS_LINE");
        let stages = format!("setup.command = '{setup}'\nmap = {{ data = true, command = '{map}' }}");
        let spec = rig.spec(name, "/samples", &format!("format = 'each-line'\n{KEEP_GOING}\n{stages}"));
        let run = format!("pactfs job run {spec}");
        rig.refused(&run);
        rig.sh(&format!("R=/{name}; {change}; {mend}"));
        let mut resume = format!("pactfs job resume {name}");
        for path in accepted {
            check_says(&rig.refused(&resume), &[&format!("{path} has changed")]);
            resume += &format!(" --accept {path}");
        }
        rig.sh(&resume);
        assert_eq!(rig.output(name), "good 1\ngood\n");
        assert_eq!(rig.json(&format!("job status {name}"))["accepted"], serde_json::json!(accepted));
        if change != ":" {
            check_says(&rig.refused(&run), &[&format!("/{name}/"), "has changed"]);
            continue;
        }
        check_says(&rig.sh(&run), &["up to date"]);
        rig.put(&format!("/{name}/run/s1"), "later\n");
        check_says(&rig.refused(&run), &[&format!("/{name}/run/s1 has changed")]);
    }
}

#[test]
fn accepting_a_link_in_place_of_a_folder_hides_no_later_change_behind_it() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/samples", "s1\ns2\n");
    // Only in `shared` does the resumed task go through the link.
    for (name, file, changed) in
        [("shared", "s1/$PACTFS_LINE", "moved/s1"), ("apart", "$PACTFS_LINE/$PACTFS_LINE", "s1/s1")]
    {
        rig.put(&format!("/{name}/s1/s1"), "one\n");
        let map = format!("map = {{ data = true, command = 'cat $PACTFS_DATA/{name}/{file}' }}");
        let spec = rig.spec(name, "/samples", &format!("format = 'each-line'\n{KEEP_GOING}\n{map}"));
        let run = format!("pactfs job run {spec}");
        rig.refused(&run);
        rig.sh(&format!("R=/{name}; pactfs mv $R/s1 $R/moved; pactfs ln -s moved $R/s1"));
        rig.put(&format!("/{name}/{}", file.replace("$PACTFS_LINE", "s2")), "two\n");
        rig.sh(&format!("pactfs job resume {name} --accept /{name}/s1"));
        assert_eq!(rig.output(name), "one\ntwo\n");
        check_says(&rig.sh(&run), &["up to date"]);
        rig.put(&format!("/{name}/s1/s1"), "later\n");
        check_says(&rig.refused(&run), &[&format!("/{name}/{changed} has changed")]);
    }
}

#[test]
fn the_output_of_a_job_that_may_be_resumed_is_reached_by_its_real_path() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    let command = "O=$PACTFS_MOUNT$PACTFS_OUT; [ $(realpath $O) = $(realpath $PACTFS_MOUNT)$PACTFS_OUT ] && echo real";
    assert_eq!(
        rig.run("job", "/in", &format!("{KEEP_GOING}\nmap = {{ mount = true, command = '{command}' }}")),
        "real\n"
    );
}

#[test]
fn data_hides_neither_what_others_put_in_the_jobs_folder_nor_a_mode_that_they_set_again() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    rig.put("/tool", "");
    rig.put("/shared", "");
    for (name, setup, map) in [
        ("folder", "pactfs mkdir -p /work/conf", "cat $PACTFS_DATA/work/conf/extra || true"),
        ("group", "pactfs chmod 600 /shared", "stat -c %a $PACTFS_DATA/shared"),
        ("mode", "pactfs chmod 600 /tool", "stat -c %a $PACTFS_DATA/tool"),
    ] {
        let stages = format!(
            "{KEEP_GOING}\nsetup.command = '{setup}'\nmap.data = true\nmap.command = '[ -e $LOCAL/go ] && {{ {map}; }}'"
        );
        rig.refused(&format!("pactfs job run {}", rig.spec(name, "/in", &stages)));
    }
    // A round that changes nothing comes between.
    rig.refused("echo extra | pactfs put - /work/conf/extra; pactfs chmod 755 /tool; pactfs job resume mode");
    check_says(&rig.refused("touch local/go; pactfs job resume folder"), &["the job itself changed /work", "--again"]);
    rig.sh("pactfs job resume mode; pactfs rm /work/conf/extra; pactfs job resume folder");
    assert_eq!(rig.output("mode"), "755\n");
    check_says(&rig.refused("pactfs chown :lab /shared; pactfs job resume group"), &["the job itself changed /shared"]);
}
