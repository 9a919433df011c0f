//! ACLs, wherever a mode would count. `ann` and `amy` are in group `a`, `bob` in `b` and `cy` in `c`. A mount's tests compare the
//! rule itself with Linux's.

use pactfs_namespace::{Key, Table};
use pactfs_types::Format;

use crate::script::{Script, check};
use crate::snapshots;

#[test]
fn a_snapshot_refuses_what_an_acl_has_closed_since_whatever_became_of_it() {
    for changes in ["setfacl /d/e/f 644+bob=0", "setfacl /d/e 755+@b=0", "setfacl /d 700+cy=7"] {
        for removal in ["stat /d", "rm /d/e/f", "rm-r /d"] {
            let reads = "@s/bob cat /d/e/f => denied \n @s/ann cat /d/e/f => data";
            snapshots::check(&format!("{changes}, {removal}"), reads);
        }
    }
    let opened = "setfacl /d/e/f 600+bob=4, setfacl /d 700+@b=1, rm-r /d";
    snapshots::check(opened, "@s/bob cat /d/e/f => data \n @s/amy cat /d/e/f => denied");
}

#[test]
fn a_tree_is_removed_only_by_those_whom_each_acl_in_it_lets_in() {
    for (acl, amy, bob) in [("700+@b=7", "denied", ""), ("777+amy=5", "denied", ""), ("777+@b=5", "", "denied")] {
        for (user, result) in [("amy", amy), ("bob", bob)] {
            check(&format!(
                "now/ann mkdir /top 777; mkdir /top/t 777; mkdir /top/t/d 777; put /top/t/d/f x
                now/ann setfacl /top/t/d {acl}
                now/{user} rm-r /top/t => {result}"
            ));
        }
    }
}

#[test]
fn a_changed_acl_conflicts_with_those_who_relied_on_it() {
    check(
        "now/ann mkdir /d; setfacl /d 755+bob=7
        t/bob put /d/f x
        now/ann setfacl /d 755+cy=7
        t/bob commit => conflict
        now/ann chmod /d 777
        u/bob mkdirs /d/e; put /d/e/f x
        now/cy mkdir /d/e 777; default-acl /d/e 700+cy=4
        u/bob commit => conflict",
    );
}

#[test]
fn an_administrator_is_not_led_by_a_link_to_what_an_acl_keeps_from_its_owner() {
    check(
        "now/ann put /f data; mkdir /bobs 777
        now/bob ln-s /f /bobs/link
        now cat /bobs/link => data
        now/ann setfacl /f 644+bob=0
        now cat /bobs/link => denied",
    );
}

#[test]
fn a_file_that_an_acl_keeps_from_anybody_is_not_public() {
    let mut script = Script::new();
    let is_public = |script: &mut Script| script.fs.begin("ann").is_public(&"/d/f".parse().unwrap());
    assert!(is_public(script.play("now/ann mkdir /d; put /d/f x; setfacl /d/f 644+bob=6")));
    assert!(!is_public(script.play("now/ann setfacl /d/f 644+bob=0")));
    assert!(!is_public(script.play("now/ann setfacl /d/f 644; setfacl /d 755+@c=0")));
}

#[test]
fn the_system_folder_inherits_none_and_an_older_format_stores_none() {
    check("now default-acl / 700+bob=7; mkdirs /.pactfs/jobs \n now stat /.pactfs/jobs => dir 0 755 admin");
    Script::in_format(Format(7)).play("now put /f x \n now setfacl /f 644+bob=4 => invalid");
}

#[test]
fn a_file_with_none_has_rows_as_short_as_before() {
    let mut script = Script::new();
    script.play("now/ann mkdir /d 700; put /d/f x; put /d/g x \n now snapshot s \n now/ann rm /d/g").tidy();
    let bytes = |table| Vec::from_iter(script.fs.view().rows(Key::new(table).all()).map(|(_, row)| row.value.len()));
    assert_eq!((bytes(Table::Inode), bytes(Table::Tombstone)), (vec![19, 16, 18, 2], vec![34]));
}
