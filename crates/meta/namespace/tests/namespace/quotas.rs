//! Quotas, which are set here as `quota NAME BYTES FILES`. The harness recounts all usage after every batch. `ann` and
//! `amy` are in group `a`.

use pactfs_namespace::Thresholds;
use pactfs_types::quota::{QuotaSubject, QuotaUsage};

use crate::script::{Script, check, parse};

#[test]
fn commits_that_share_a_quota_never_conflict_and_the_one_that_would_pass_it_changes_nothing() {
    check(
        "
        now/ann quota ann 100 100 => denied
        early/ann put /early 12345678901
        now quota ann 10 100; group-quota a 12 100
        early commit => no_space
        one/ann put /one 1234
        two/ann put /two 123456
        three/ann put /three 1
        one commit
        two commit
        three commit => no_space
        now ls / => one two
        now/amy put /hers 123 => no_space
        now/amy put /hers 12
        now/bob put /his 12345678901234567890
    ",
    );
}

#[test]
fn growth_is_charged_to_the_owner_as_the_file_is_at_the_commit() {
    check(
        "
        now quota ann 10 3
        now/ann put /log 1234; chmod /log 666
        one/bob append /log 1234
        two/bob append /log 1234
        one commit
        two commit => no_space
        now/ann ln /log /same
        now/ann cp /log /copy => no_space
        now/ann truncate /log 11 => no_space
        now put /gift 123; chown /gift ann => no_space
        now chown /log bob; put /gift 1234567890; chown /gift ann
        now/ann mkdirs /a/b/c => no_space
        now/ann mkdirs /a/b
        now/bob truncate /log 9223372036854775807; cp /log /2; cp /log /3
    ",
    );
}

#[test]
fn whoever_is_over_a_quota_can_still_remove_and_rewrite() {
    let mut script = Script::new();
    script.play(
        "
        now/ann mkdir /tree; put /tree/big 1234567890; put /file 123456; put /linked 12; ln /linked /tree/linked
        now quota ann 5 2
        now/ann put /file 654321
        now/ann put /new 12345; mv /new /file
        now/ann append /file 1 => no_space
        now/ann rm /file
        now/ann rm-r /tree
    ",
    );
    script.fs.draft().do_deferred_work(2);
    script.fs.fail_over();
    script.play("now/ann put /new 123 => no_space").tidy();
    script.play("now/ann put /new 1234 => no_space \n now/ann put /new 123");
}

#[test]
fn a_task_that_only_removes_commits_for_a_user_who_is_over_a_quota() {
    let mut script = Script::new();
    script.play(
        "
        now mkdirs /.pactfs/removed/ann 700; chown /.pactfs/removed/ann ann
        now/ann mkdirs /d/e; put /d/e/f 1234; put /d/g 1234
        now quota ann 1 1
        now/ann rm /d/g; create /new; keep /.pactfs/removed/ann/job/0 => no_space
        now/ann rm /d/e/f; keep /.pactfs/removed/ann/job/0
    ",
    );
    let usage = |script: &mut Script| script.tidy().fs.view().usage(&QuotaSubject::User("ann".into()));
    assert_eq!(usage(&mut script), QuotaUsage { bytes: 8, files: 9 });
    assert_eq!(usage(script.play("now/ann rm-r /.pactfs/removed/ann/job")), QuotaUsage { bytes: 4, files: 4 });
}

#[test]
fn a_large_copy_that_would_pass_a_quota_stages_nothing() {
    for (bytes, fits) in [(9, false), (10, true)] {
        let mut script = Script::new();
        script.fs.thresholds = Thresholds::LEAST;
        script.play(&format!("now/ann write /f 0 a; write /f 2 b; write /f 4 c \n now quota ann {bytes} 100"));
        let (mut txn, fs) = (script.fs.begin("ann"), &mut script.fs);
        fs.run(&mut txn, &parse("cp /f /copy")).unwrap();
        assert_eq!(fs.draft().stage(&mut txn), fits);
        assert_eq!(fs.draft().is_empty(), !fits);
        assert_eq!(fs.commit(&txn).map_err(|error| error.is_over_quota()), if fits { Ok(()) } else { Err(true) });
    }
}
