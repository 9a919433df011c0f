//! Owner, group and mode. Here `ann` and `amy` are in group `a`, and `bob` is in group `b`.

use crate::script::check;

#[test]
fn a_files_mode_applies_by_owner_then_group_then_others() {
    check(
        "
        now/ann put /f secret; note /f n; chmod /f 640
        now/amy cat /f => secret
        now/amy write /f 0 x => denied
        now/amy truncate /f 0 => denied
        now/amy put /f x => denied
        now/amy note /f x => denied
        now/amy touch /f 1 => denied
        now/bob stat /f => file 6 640 ann
        now/bob cat /f => denied
        now/bob note /f => denied
        now/bob cp /f /mine => denied
        now/bob ln /f /mine => denied
        now/ann chmod /f 040; cat /f => denied
        now cat /f => secret
    ",
    );
}

#[test]
fn a_folders_mode_guards_searching_listing_and_changing() {
    check(
        "
        now/ann mkdirs /d/e; put /d/e/f x; ln-s /d/e/f /link; chmod /d 741
        now/amy ls /d => e
        now/amy ll /d => denied
        now/amy cat /link => denied
        now/bob cat /link => x
        now/bob ls /d => denied
        now/bob cp-r /d /mine => denied
        now/bob create /d/g => denied
        now/bob mkdirs /d/g/h => denied
        now/bob mv /d/e /e => denied
        now/bob rm /d/e/f => denied
        now/bob cp-r /d/e /mine; stat /mine/f => file 1 644 bob
    ",
    );
}

#[test]
fn in_a_sticky_folder_only_owners_move_or_remove() {
    check(
        "
        now/ann create /f
        now/bob create /g
        now/bob rm /f => denied
        now/bob mv /f /h => denied
        now/bob mv /g /f => denied
        now/bob cp /g /f => denied
        now/ann mkdir /d; chmod /d 1777
        now/bob create /d/g
        now/ann rm /d/g; rm /f
    ",
    );
}

#[test]
fn removing_a_tree_takes_the_right_to_empty_its_top() {
    check(
        "
        now mkdir /shared; chmod /shared 777
        now/ann mkdirs /shared/full/x; mkdir /shared/empty; mkdirs /shared/sticky/x; chmod /shared/sticky 1777
        now/bob rm-r /shared/full => denied
        now/bob rm-r /shared/sticky => denied
        now/bob rm-r /shared/empty
        now/ann rm-r /shared/full
    ",
    );
}

#[test]
fn only_owners_change_attributes_and_only_superusers_give_away() {
    check(
        "
        now/ann create /f; chmod /f 666
        now/bob chmod /f 777 => denied
        now/bob copies /f 2 => denied
        now/bob chgrp /f b => denied
        now/ann chown /f bob => denied
        now/ann chgrp /f b => denied
        now chown /f bob
        now/bob chgrp /f b; stat /f => file 0 666 bob
    ",
    );
}

#[test]
fn a_snapshot_is_deleted_only_by_its_owner_or_a_superuser() {
    check(
        "
        now/ann snapshot one; snapshot two
        now/bob snapshot one => exists
        now/bob unsnapshot one => denied
        now/ann unsnapshot one
        now unsnapshot two; snapshots =>
    ",
    );
}

#[test]
fn the_system_folder_is_unlisted_and_reserved() {
    check(
        "
        now/ann mkdir /.pactfs => denied
        now/ann create /f; mv /f /.pactfs => denied
        now mkdirs /.pactfs/jobs; mkdirs /d/.pactfs; ls / => d
        now/ann ls /.pactfs => jobs
        now/ann ls /d => .pactfs
    ",
    );
}
