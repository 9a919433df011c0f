//! Owner, group and mode. Here `ann` and `amy` are in group `a`, and `bob` is in group `b`.

use crate::script::{Script, check};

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
fn a_path_that_was_followed_once_is_closed_by_the_transactions_own_change_of_mode() {
    check(
        "
        now/ann mkdir /a; mkdir /a/b; mkdir /a/b/c; put /a/b/c/f x
        t/ann cat /a/b/c/f => x
        t/ann chmod /a 600
        t/ann cat /a/b/c/f => denied
        now chown / ann
        u/ann cat /a/b/c/f => x
        u/ann chmod / 600
        u/ann cat /a/b/c/f => denied
    ",
    );
}

#[test]
fn a_folders_mode_guards_searching_listing_and_changing() {
    check(
        "
        now ln-s /d/e/f /link
        now/ann mkdirs /d/e; put /d/e/f x; chmod /d 741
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

#[test]
fn a_link_planted_in_a_sticky_folder_is_followed_only_for_its_owner() {
    check(
        "
        now/ann mkdir /home; put /home/notes x; mkdir /shared; chmod /shared 777
        now/bob ln-s /home/notes /report; ln-s /home /results; ln-s /results /shared/further
        now/ann put /report y => denied
        now/ann rm /results/notes => denied
        now/ann mkdirs /results/new => denied
        now/ann cat /shared/further/notes => denied
        now cat /report => denied
        now/ann lstat /report => symlink 11 777 bob
        now/bob cat /results/notes => x
        now ln-s /home /official
        now/ann cat /official/notes => x
    ",
    );
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_give_away_what_is_anothers() {
    check(
        "
        now/ann mkdir /private; put /private/file x; chmod /private 700
        now/bob mkdir /home; ln-s /private /home/bob; put /home/own x; ln-s own /home/alias
        now chown /home/bob bob => denied
        now chgrp /home/bob lab => denied
        now chmod /home/bob 777 => denied
        now chown /home/bob/file bob => denied
        now ln-s /home/bob /official
        now chown /official bob => denied
        now/bob cat /private/file => denied
        now cat /home/bob/file => denied
        now cat /private/file => x
        now chmod /home/alias 600; stat /home/own => file 1 600 bob
        now/bob ln-s . /home/here
        now mkdir /home/here/new; chmod /home/here/new 500
        now ln-s /private /direct
        now/ann chmod /direct/file 600
        now chown /direct bob
    ",
    );
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_destroy_or_copy_what_is_closed_to_him() {
    check(
        "
        now/ann mkdir /private; put /private/file x; chmod /private/file 666; chmod /private 700; put /public x
        now/bob mkdir /home; ln-s /private /home/old; ln-s /public /home/report; ln-s / /home/top; ln-s . /home/here
        now put /home/report y => denied
        now truncate /home/report 0 => denied
        now put /home/old/file y => denied
        now mkdir /home/old/new => denied
        now rm /home/old/file => denied
        now rm-r /home/top/private => denied
        now mv /home/old/file /home/file => denied
        now cp /home/old/file /home/file => denied
        now ln /home/old/file /home/file => denied
        now ln /home/report /home/file => denied
        now cat /home/old/file => denied
        now cat /private/file => x
        now cat /public => x
        now cp /home/top/public /home/copy; put /home/here/new x; put /home/top/new x; rm /home/here/copy; rm /home/old
    ",
    );
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_what_is_his_own_inside_anothers_closed_folder() {
    check(
        "
        now/ann mkdir /shut 777
        now/bob mkdir /shut/b 777; put /shut/b/own x; ln-s own /shut/b/alias; mkdir /home; ln-s / /home/top
        now/ann chmod /shut 700; put /shut/b/file secret
        now mv /home/top/shut/b /home/x => denied
        now mv /home/top/shut/b/file /home/x => denied
        now rm-r /home/top/shut/b => denied
        now cp /home/top/shut/b/own /home/x => denied
        now ln /home/top/shut/b/own /home/x => denied
        now put /home/top/shut/b/own y => denied
        now put /home/top/shut/b/alias y => denied
        now put /home/top/shut/b/new y => denied
        now chmod /home/top/shut/b 700 => denied
        now/ann chmod /shut 711
        now mv /home/top/shut/b /home/x
    ",
    );
}

/// Its owner may well be in the group, which we cannot know.
#[test]
fn a_users_link_may_lead_an_administrator_to_his_things_below_folders_that_the_administrator_has_named() {
    check(
        "
        now/ann mkdir /lab 770
        now/amy mkdirs /lab/amy/run; put /lab/amy/run/f x; ln-s run /lab/amy/near; ln-s /lab/amy/run /lab/amy/far
        now put /lab/amy/near/f y; chmod /lab/amy/far/f 600; put /lab/amy/far/new z; mv /lab/amy/near/f /lab/f
        now ln-s /lab/amy /official; rm /official/near/new
    ",
    );
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_copy_what_is_closed_inside_an_open_tree() {
    check(
        "
        now/ann mkdir /tree; mkdir /tree/sub; put /tree/sub/file x; chmod /tree/sub/file 640
        now/bob mkdir /home; chmod /home 2755; ln-s / /home/top
        now cp-r /home/top/tree /home/copy => denied
        now/ann chmod /tree/sub/file 644; chmod /tree/sub 754
        now cp-r /home/top/tree /home/copy => denied
        now cp-r /home/top/tree/sub /home/copy => denied
        now cp-r /tree /direct
        now/ann chmod /tree/sub 755
        now cp-r /home/top/tree /home/copy
    ",
    );
}

#[test]
fn a_copy_takes_its_originals_mode_and_is_never_left_more_open() {
    check(
        "
        now/ann overwrite /f 444 one
        now/ann overwrite /f 400 two; stat /f => file 3 400 ann
        now/ann overwrite /f 644 three => denied
        now/bob create /planted; chmod /planted 622
        now/ann overwrite /planted 640 secret => denied
        now overwrite /planted 600 secret => denied
        now/ann mkdir /lab; chmod /lab 770; create /lab/f; chmod /lab/f 660
        now/amy overwrite /lab/f 600 secret => denied
        now/amy overwrite /lab/f 640 ours; stat /lab/f => file 4 660 ann
        now/ann create /tool; chmod /tool 6755
        now cp /tool /copy; stat /copy => file 0 755 admin
    ",
    );
}

#[test]
fn a_set_group_id_folder_passes_on_its_group() {
    let mut script = Script::new();
    script.play(
        "
        now mkdir /p; chgrp /p a; chmod /p 2777
        now/bob mkdirs /own/d; create /own/d/f; mkdirs /p/x/y; create /p/x/y/f; cp-r /own /p/copy; mv /own /p/moved
    ",
    );
    for (path, group, mode) in
        [("/p/x/y", "a", 0o2755), ("/p/x/y/f", "a", 0o644), ("/p/copy/d/f", "a", 0o644), ("/p/moved", "b", 0o755)]
    {
        let stat = script.fs.stat(path).unwrap();
        assert_eq!((&stat.group[..], stat.mode), (group, mode), "{path}");
    }
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_copy_what_is_closed_to_one_group() {
    check(
        "
        now/ann mkdir /tree; put /tree/file x; chmod /tree/file 604
        now/bob mkdir /home; ln-s / /home/top
        now cp-r /home/top/tree /home/copy => denied
        now/ann chmod /tree/file 644; chmod /tree 705
        now cp-r /home/top/tree/file /home/copy => denied
        now/ann chmod /tree 755
        now cp-r /home/top/tree /home/copy
    ",
    );
}

/// What an administrator reads there may well go back to that user, as in a report or a restored copy.
#[test]
fn a_users_link_cannot_lead_an_administrator_to_read_what_is_closed_to_him() {
    check(
        "
        now/ann mkdir /ann 700; put /ann/secret x; note /ann/secret n; mkdir /open; put /open/f y; put /open/shut z
        now/ann chmod /open/shut 600
        now/eve mkdir /eve 700; put /eve/own w; chmod /eve/own 600
        now/eve ln-s /ann /eve/in; ln-s /ann/secret /eve/report; ln-s /open /eve/out; ln-s own /eve/mine
        now cat /eve/report     => denied
        now cat /eve/in/secret  => denied
        now note /eve/report    => denied
        now ls /eve/in          => denied
        now ls /eve/report      => not_a_directory
        now cat /eve/out/shut   => denied
        now cat /eve/out/f      => y
        now ls /eve/out         => f shut
        now cat /eve/mine       => w
        now ln-s /ann /way
        now cat /way/secret     => x
        ",
    );
}
