//! `setfacl` and `getfacl`, and ACLs wherever modes go. They name accounts that every Linux has.

use pactfs_cluster::ClusterShape;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{Cluster, small};

/// A local `tree`, and `same A B`, which compares two trees here or, if they begin with a slash, in pactfs.
const TREE: &str = r#"umask 027; mkdir -p tree/sub; echo x | tee tree/sub/{f,bare} > tree/plain; chmod 600 tree/sub/f
    setfacl -m u:bin:rw,g:adm:r tree/sub/f; setfacl -m g:tty:rx,d:g:tty:rX tree/sub
    acls() { case $1 in /*) local program="pactfs getfacl";; *) local program=getfacl;; esac; $program -c $1{,/plain,/sub,/sub/f,/sub/bare}; }
    same() { acls $1 > left; acls $2 > right; diff left right >&2; }
"#;

#[test]
fn random_commands_do_and_print_what_linuxs_do() {
    let (cluster, mut random) = (Cluster::new(), SmallRng::seed_from_u64(1));
    cluster.sh("setfacl -b .; umask 022; mkdir -p t/d; touch t/f t/d/g; ln -s ../f t/d/link; pactfs put -r t /t");
    // Linux sorts entries by number, and we by name. These names have the same order.
    for _ in 0..80 {
        let mut pick = |choices: &[&'static str]| *choices.choose(&mut random).unwrap();
        let (flags, path) = (pick(&["", "", "", "-R", "-R", "-n", "-d", "-R -d"]), pick(&["t", "t/d", "t/f"]));
        let mut entry = |has_rights: bool| {
            let default = if flags.contains("-d") { "" } else { pick(&["", "", "", "d:", "default:"]) };
            let named = pick(&["u:bin", "user:bin", "g:adm", "group:tty", "sys"]);
            let tag = if has_rights { pick(&[named, named, named, "g:", "o:", "m:", "other", "mask"]) } else { named };
            let rights = if has_rights { pick(&[":r", ":rX", ":rwX", ":-", ":r-x", ":6", ":wr", ":0"]) } else { "" };
            format!("{default}{tag}{rights}")
        };
        let (set, removed) = (format!("{},{}", entry(true), entry(true)), entry(false));
        let edit = match random.random_range(0..10) {
            0 => (if random.random() { "-b" } else { "-k" }).to_owned(),
            1..3 => format!("-x {removed}"),
            _ => format!("-m {set}"),
        };
        let [theirs, ours] = [("", ""), ("pactfs", "/")].map(|(program, root)| {
            // Linux's changes the access ACL of a file before it refuses the default one.
            let is_refused = path == "t/f"
                && !flags.contains("-R")
                && (edit.contains("d:") || edit.contains("default:") || flags.contains("-d"));
            let set = if is_refused { String::new() } else { format!("{program} setfacl {flags} {edit} {root}{path}") };
            cluster.sh(&format!("{set}\n{program} getfacl {root}t{{,/d,/f,/d/g}} | grep -v '^# [og]'"))
        });
        assert_eq!(ours, theirs, "setfacl {flags} {edit} {path}");
    }
}

#[test]
fn a_mistake_is_named_and_a_tree_changes_wholly_or_not_at_all() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("pactfs mkdir -p /t/d; for name in a d/b theirs; do echo | pactfs put - /t/$name; done
        pactfs chown -R ada /t; pactfs chown bob /t/theirs");
    let many = Vec::from_iter((0..101).map(|number| format!("u:user{number}:r"))).join(",");
    for (flags, words) in [
        ("-m g:lab /t", "lacks a name or its rights"),
        ("-m g:lab:read /t", "letters rwxX-"),
        ("-x g:lab:r /t", "is no entry such as g:lab or"),
        ("-x u:: /t", "every ACL has this entry"),
        ("-d -m g:lab:r /t/a", "can have no default ACL"),
        (&format!("-m {many} /t"), "at most 100"),
        ("-R -m g:imaging:rX /t", "only its owner, bob"),
    ] {
        cluster.try_sh(&format!("pactfs --cluster ada.toml setfacl {flags}")).failed(1, words);
    }
    assert!(!cluster.sh("pactfs getfacl -R /t").contains("mask"));
    let in_steps = cluster.try_sh("pactfs --cluster ada.toml setfacl -R --steps -m ' g:imaging:rX ,' /t");
    in_steps.failed(3, "4 were changed, but 1 were not");
    assert_eq!(cluster.json("setfacl -R -m g:imaging:rX /t")["changed"], 1);
    assert_eq!(cluster.json("getfacl /t/a")["access"][2]["name"], "imaging");
    assert!(cluster.sh("pactfs ls -l /t").starts_with("-rw-r--r--+"));
}

#[test]
fn every_kind_of_copy_keeps_acls() {
    Cluster::new().sh(&format!(
        r#"setfacl -b .; {TREE}
        pactfs import tree /imported; pactfs put -r tree /put; pactfs cp -r /put /copied; pactfs snapshot create s
        pactfs backup create vault; pactfs backup restore vault /put /restored; pactfs cp --at s -r /put /revived
        pactfs export /put exported; pactfs get -r /put got
        for copy in /imported /put /copied /restored /revived exported got; do same tree $copy; done
        # In a task, `put` is the courier, which must hand such a file over.
        pactfs run -- pactfs put tree/sub/f /one; pactfs get /one one; diff <(getfacl -c one) <(getfacl -c tree/sub/f) >&2
        pactfs import tree /imported | grep '^0 copied'; pactfs export /put exported | grep '^0 copied'

        # Neither change shows in a mode.
        setfacl -x g:adm tree/sub/f; setfacl -k tree/sub; pactfs import tree /put; pactfs export /put exported
        pactfs backup create vault; pactfs backup restore vault /put /later
        for copy in /put exported /later; do same tree $copy; done
        pactfs snapshot create t; pactfs snapshot diff s t /put | grep -x 'changed *//*put/sub/f'"#
    ));
}

#[test]
fn a_copy_of_what_has_no_acl_inherits_as_a_new_file_does_but_a_restore_does_not() {
    Cluster::new().sh(&format!(
        r#"setfacl -b .; {TREE}
        mkdir shared; pactfs mkdir /shared; setfacl -m d:u:sys:rwX,d:g::rx,d:o::- shared; pactfs setfacl -m d:u:sys:rwX,d:o::- /shared
        pactfs import tree /tree; pactfs snapshot create s; pactfs backup create vault
        cp -r tree shared/expected; getfacl tree/sub tree/sub/f | sed 's|file: tree|file: shared/expected|' | setfacl --restore -
        pactfs import tree /shared/imported; pactfs put -r tree /shared/put; pactfs cp -r /tree /shared/copied; pactfs export /tree shared/exported
        pactfs get -r /tree shared/got
        for copy in /shared/imported /shared/put /shared/copied shared/exported shared/got; do same shared/expected $copy; done
        pactfs cp --at s -r /tree /shared/revived; pactfs backup restore vault /tree /shared/restored
        same tree /shared/revived; same tree /shared/restored"#
    ));
}

#[test]
fn what_a_copy_cannot_hold_is_dropped_so_that_nobody_gains() {
    let cluster = Cluster::new();
    let printed = cluster.sh(r#"setfacl -b .; pactfs mkdir /t; echo | pactfs put - /t/f; pactfs chmod 666 /t/f
        pactfs setfacl -m u:far-eve:r,g:adm:rw /t/f; pactfs export /t exported >&2; pactfs get /t/f got 2>&1
        touch long; chmod 666 long; setfacl -m $(seq -s , -f u:%g:rw 70001 70100),u:70101:r long; pactfs put long /long
        getfacl -c exported/f got | tr '\n' ' '; pactfs getfacl -c /long | tail -n 5 | tr '\n' ' '"#);
    let narrowed = "user::rw- group::r-- group:adm:r-- mask::rw- other::r--  ";
    let (note, acls) = printed.split_once('\n').unwrap();
    assert!(note.ends_with("no ACL names them: far-eve"), "{note}");
    assert_eq!(acls, format!("{narrowed}{narrowed}user:70100:rw- group::r-- mask::rw- other::r--  "));
}

#[test]
fn a_jobs_output_inherits_as_if_it_were_made_in_place_and_keeps_the_acls_of_what_it_replaces() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    for (user, group) in [("ada", "lab"), ("bob", "imaging"), ("eve", "lab")] {
        cluster.add_user(user, group);
    }
    cluster.sh(r#"echo a | pactfs put - /in; pactfs mkdir /shared; pactfs chown ada:lab /shared
        pactfs setfacl -m d:g:imaging:rX,d:g::-,d:o::- /shared
        printf '%s\n' 'name = "j"' 'input = ["/in"]' 'output = "/shared/out"' 'replace = true' 'map.outputs = ["d"]' \
            'map.command = "cat; umask 022; mkdir d; echo x > d/f"' > j.toml
        as() { pactfs --cluster $1.toml "${@:2}"; }
        as ada job run j.toml; as bob get -r /shared/out first; if as eve ls /shared/out; then exit 1; fi
        pactfs getfacl -R /shared/out > acls; test $(grep -c ^group:imaging acls) = 4; test $(grep -c ^other::--- acls) = 4
        as ada setfacl -R -x g:imaging,d:g:imaging -m u:eve:rX,d:u:eve:rX /shared/out; pactfs getfacl /shared/out > before
        as ada job run --again j.toml; pactfs getfacl /shared/out | diff before - >&2
        as eve get -r /shared/out second; if as bob ls /shared/out; then exit 1; fi"#);
}

#[test]
fn get_opens_no_more_than_the_local_default_acl_does() {
    let printed = Cluster::new()
        .sh("setfacl -b .; echo x | pactfs put - /t/f; mkdir closed; setfacl -m d:g::-,d:o::- closed
        pactfs get /t/f closed/f; pactfs get -r /t closed/t; stat -c %a closed/{f,t,t/f}");
    assert_eq!(printed, "600\n700\n600\n");
}

#[test]
fn those_kept_out_by_a_group_that_nobody_here_can_be_in_stay_out() {
    let cluster = Cluster::new();
    cluster.add_user("eve", "lab");
    cluster.sh(r#"setfacl -b .; umask 022; mkdir t; touch t/{closed,open}; echo 'domain guests:x:0:' > group
        unshare --map-root-user --mount sh -ec 'setfacl -m g:0:- t/closed; setfacl -m g:0:r t/open
            mount --bind group /etc/group; pactfs put -r t /t'
        pactfs getfacl /t/closed | grep guests; pactfs chown :lab2 /t/closed; pactfs --cluster eve.toml cat /t/open"#);
    cluster.try_sh("pactfs --cluster eve.toml cat /t/closed").failed(1, "eve is refused");
}

#[test]
fn a_share_that_is_withdrawn_while_a_job_runs_does_not_open_its_output() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    for (user, group) in [("ada", "lab"), ("bob", "imaging"), ("eve", "sales")] {
        cluster.add_user(user, group);
    }
    cluster.sh(r#"echo a | pactfs put - /in; pactfs mkdir /shared; pactfs chown ada:lab /shared
        pactfs setfacl -m d:g:imaging:rX,d:u:eve:rX,d:o::- /shared
        printf '%s\n' 'name = "j"' 'input = ["/in"]' 'output = "/shared/out"' \
            "map.command = 'until test -e $PWD/go; do sleep 0.1; done; cat'" > j.toml
        pactfs --cluster ada.toml job submit j.toml; pactfs setfacl -R -x d:g:imaging /shared; touch go
        pactfs --cluster ada.toml job wait j; pactfs --cluster eve.toml get -r /shared/out got"#);
    cluster.try_sh("pactfs --cluster bob.toml get -r /shared/out leaked").failed(1, "bob is refused");
}

/// The files keep the entries that they were made with, so the output's folder must bar the way to them.
#[test]
fn a_share_that_is_withdrawn_while_a_job_runs_opens_no_file_of_an_output_that_others_may_enter() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    for (user, group) in [("ada", "lab"), ("bob", "imaging"), ("eve", "sales")] {
        cluster.add_user(user, group);
    }
    cluster.sh("echo a | pactfs put - /in");
    for (name, output, before, withdrawal, use_of_it) in [
        ("removed", "out", "", "-x d:g:imaging", "cat"),
        ("narrowed", "out", "", "-m d:g:imaging:rX", "write --append"),
        ("replaced", "out", "mkdir", "-x d:g:imaging", "cat"),
        ("deeper", "new/out", "", "-x d:g:imaging", "cat"),
        ("over-a-file", "out", "put -", "-m d:g:imaging:rX", "write --append"),
        ("singled-out", "out", "", "-m d:u:bob:rX", "write --append"),
        ("replaced-singled-out", "out", "mkdir", "-m d:u:bob:-", "cat"),
    ] {
        let output = format!("/{name}/{output}");
        let before = if before.is_empty() {
            String::new()
        } else {
            format!("echo | pactfs --cluster ada.toml {before} {output}")
        };
        cluster.sh(&format!(
            r#"pactfs mkdir /{name}; pactfs chown ada:lab /{name}; pactfs setfacl -m d:g:imaging:rwX,d:u:eve:rwX,d:o::X /{name}
            {before}
            printf '%s\n' 'name = "{name}"' 'input = ["/in"]' 'output = "{output}"' 'replace = true' \
                "map.command = 'until test -e $PWD/{name}; do sleep 0.1; done; echo x | pactfs write --append \$PACTFS_OUT/f'" > j.toml
            pactfs --cluster ada.toml job submit j.toml; pactfs setfacl -R {withdrawal} /{name}; touch {name}
            pactfs --cluster ada.toml job wait {name}; pactfs --cluster eve.toml cat {output}/f"#
        ));
        cluster
            .try_sh(&format!("echo x | pactfs --cluster bob.toml {use_of_it} {output}/f"))
            .failed(1, "bob is refused");
    }
}

#[test]
fn a_job_is_out_of_date_once_an_acl_of_its_input_has_changed_as_with_a_mode() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.sh(r#"echo a | pactfs put - /in; echo b | pactfs put - /ref; pactfs setfacl -m u:bob:r /ref
        printf '%s\n' 'name = "j"' 'input = ["/in"]' 'output = "/out"' 'replace = true' 'map.command = "pactfs cat /ref"' > j.toml
        pactfs job run j.toml"#);
    cluster.sh("pactfs job run j.toml");
    cluster.try_sh("pactfs setfacl -n -x u:bob /ref; pactfs job run j.toml").failed(1, "/ref has changed");
}
