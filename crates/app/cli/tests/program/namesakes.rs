//! More ways to reach a stream or to spell a path, on which a command must not do worse than its namesake in coreutils.

use crate::support::Cluster;

#[test]
fn a_closed_stream_cannot_be_reached_by_its_name_either() {
    let cluster = Cluster::new();
    cluster.put("/f", b"precious");
    for command in ["put /dev/stdin /f <&-", "run -- pactfs put /dev/stdin /f <&-", "get /f /dev/stdout >&-"] {
        cluster.try_sh(&format!("pactfs {command}")).failed(1, "/dev/std");
    }
    assert_eq!(cluster.cat("/f"), b"precious");
}

#[test]
fn an_answer_that_cannot_be_printed_is_a_failure() {
    let cluster = Cluster::new();
    cluster.sh(r#"pactfs mkdir /d; echo '{"op": "mkdir", "path": "/d/e"}' > request"#);
    for stdout in [">&-", "1< /dev/null", "> /dev/full"] {
        cluster.try_sh(&format!("pactfs ls / {stdout}")).failed(1, "cannot write to stdout");
        cluster.try_sh(&format!("pactfs batch < request {stdout}")).failed(3, "cannot write to stdout");
    }
}

#[test]
fn get_does_not_join_a_file_to_what_an_open_one_held_before() {
    let cluster = Cluster::new();
    cluster.put("/f", b"new\n");
    for open in ["3<> held", "3< held"] {
        cluster.try_sh(&format!("echo old > held; pactfs get /f /dev/fd/3 {open}")).failed(1, "name the file itself");
        assert_eq!(cluster.sh("cat held"), "old\n");
    }
    assert_eq!(cluster.sh("(echo head; pactfs get /f /dev/stdout) > held; cat held"), "head\nnew\n");
}

#[test]
fn rm_refuses_a_path_that_ends_in_a_dot() {
    let cluster = Cluster::new();
    cluster.put("/d/f", b"precious");
    for path in ["/d/.", "/d/./", "/d//.//"] {
        cluster.try_sh(&format!("pactfs rm -r {path}")).failed(2, "by its own name");
    }
    assert_eq!(cluster.sh("pactfs mkdir /e. /.f; pactfs rm /e./ /./.f; pactfs ls -R /"), "d\nd/f\n");
}

#[test]
fn ls_shows_a_link_that_leads_nowhere() {
    let cluster = Cluster::new();
    cluster.sh("pactfs ln -s nowhere /dangling; pactfs ln -s loop /loop");
    assert_eq!(cluster.sh("pactfs ls /dangling; pactfs ls -R /loop"), "dangling\nloop\n");
    for path in ["/nowhere", "/dangling/"] {
        cluster.try_sh(&format!("pactfs ls {path}")).failed(1, "does not exist");
    }
}

#[test]
fn a_revocation_that_cannot_be_reported_is_not_called_a_failure() {
    let cluster = Cluster::stopped(crate::support::small());
    cluster.sh("pactfs user revoke --dir cluster bob > /dev/full");
}

#[test]
fn nothing_is_removed_moved_or_replaced_by_a_path_that_ends_in_a_dot() {
    let cluster = Cluster::new();
    cluster.sh("echo precious | pactfs put - /d/f; pactfs mkdir /empty");
    let mut batch = cluster.batch();
    for path in ["/d/.", "/d/./", "/d//.//", "/empty/."] {
        batch.refused("invalid", serde_json::json!({"op": "remove", "path": path, "recursive": true}));
        batch.refused("invalid", serde_json::json!({"op": "rename", "from": path, "to": "/moved"}));
        cluster.try_sh(&format!("pactfs run -- pactfs mv {path} /moved")).failed(1, "by its own name");
    }
    cluster.try_sh("pactfs mv /d /empty/.").failed(1, "by its own name");
    let listed = cluster.sh("pactfs cp -r /d/. /copy; pactfs mv /./d/ /e.; pactfs ls -R /.; pactfs ls /e./.");
    assert_eq!(listed, "copy\ncopy/f\ne.\ne./f\nempty\nf\n");
}

#[test]
fn what_get_adds_to_an_open_file_is_not_written_over_by_what_follows() {
    let cluster = Cluster::new();
    cluster.put("/f", b"middle\n");
    let script = "(echo head; pactfs get /f /dev/stdout; pactfs get /f /dev/fd/3 3>&1; echo tail) > held; cat held";
    assert_eq!(cluster.sh(script), "head\nmiddle\nmiddle\ntail\n");
    assert_eq!(cluster.sh("(pactfs get /f /proc/thread-self/fd/1; echo tail) > held; cat held"), "middle\ntail\n");
}

#[test]
fn a_tree_that_cannot_be_given_its_name_leaves_nothing_whatever_its_modes() {
    let cluster = Cluster::new();
    cluster.put("/d/closed/f", b"x");
    cluster.put("/d/fixed/below/f", b"x");
    cluster.sh("pactfs chmod 0 /d/closed; for it in /d/fixed/below /d/fixed /d; do pactfs chmod 555 $it; done");
    // Root ignores modes, unless it gives that up.
    let bound_by_modes = match rustix::process::geteuid().is_root() {
        true => "setpriv --bounding-set -dac_override,-dac_read_search --inh-caps -all",
        false => "",
    };
    for name in [".", "new/."] {
        cluster
            .try_sh(&format!("mkdir -p here; cd here; {bound_by_modes} pactfs get -r /d {name}"))
            .failed(1, "cannot copy");
        assert_eq!(cluster.sh("ls -A here"), "");
    }
}

#[test]
fn cp_copies_what_a_link_leads_to_unless_it_is_recursive() {
    let cluster = Cluster::new();
    cluster.put("/ref/v2", b"genome");
    cluster
        .sh("pactfs ln -s v2 /ref/latest; pactfs ln -s /ref/v2 /far; pactfs ln -s ref /folder; pactfs ln -s no /none");
    cluster.sh("pactfs cp /ref/latest /backup; pactfs cp /far /scratch; printf XX | pactfs write --offset 0 /scratch");
    assert_eq!(cluster.sh("pactfs cat /ref/v2; pactfs rm /ref/v2; pactfs cat /backup /scratch"), "genomegenomeXXnome");
    cluster.try_sh("pactfs cp /folder /backup").failed(1, "is a folder");
    cluster.try_sh("pactfs cp /none /backup").failed(1, "does not exist");
    cluster.sh("pactfs cp -r /none /link");
    assert_eq!(cluster.json("stat /link")["target"], "no");
}

#[test]
fn a_time_before_1970_is_not_shown_as_that_year() {
    let cluster = Cluster::new();
    let listed = cluster.sh("touch -d @-86400 old; pactfs put old /old; pactfs ls -l /old");
    assert!(listed.contains(" @-86400 "), "{listed}");
}

#[test]
fn a_link_whose_target_ends_in_a_slash_leads_only_to_a_folder() {
    let cluster = Cluster::new();
    cluster.put("/f", b"precious");
    cluster.put("/d/g", b"below");
    cluster.sh("pactfs ln -s f/ /slash; pactfs ln -s f/. /dot; pactfs ln -s f /plain; pactfs ln -s plain/ /chain");
    cluster.sh("pactfs ln -s d/ /folder; pactfs ln -s done/ /unmade");
    for link in ["/slash", "/dot", "/chain"] {
        for command in ["cat $0", "put - $0", "truncate -s 0 $0", "cp $0 /copy"] {
            cluster.try_sh(&format!("echo new | sh -c 'pactfs {command}' {link}")).failed(1, "is not a folder");
        }
    }
    cluster.try_sh("echo new | pactfs put - /unmade").failed(1, "ends in a slash");
    cluster.sh("echo new | pactfs put - /folder/h; pactfs rm /slash; pactfs mv /dot /moved");
    assert_eq!(cluster.sh("pactfs cat /plain /folder/g; pactfs ls /folder"), "preciousbelowg\nh\n");
}
