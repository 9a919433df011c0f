//! Real programs give the answers that they give on a local disk.

use pactfs_cluster::Settings;

use super::{check_against_local_disk, cluster_with};

#[test]
fn tar_rsync_and_git() {
    let script = r#"
        export GIT_CONFIG_GLOBAL=/dev/null
        mkdir -p tree/sub out; seq 100000 > tree/big; echo small > tree/sub/small; chmod 444 tree/big
        ln tree/sub/small tree/hard; ln -s big tree/soft; touch -d 2020-01-01 tree/sub/small
        tar czf tree.tgz tree; tar xpzf tree.tgz -C out; diff -r tree out/tree; stat -c '%h %Y' out/tree/hard
        rsync -aH tree/ copy/; echo changed >> tree/hard; rsync -aH --inplace tree/ copy/; diff -r tree copy
        rsync -aHi --omit-link-times tree/ copy/
        cd tree; git init -q -b main; git config user.name a; git config user.email a@example.org
        git add .; git commit -qm first; git checkout -qb other; git mv big sub; git commit -qm second
        git checkout -q main; git merge -q other; git gc -q; git fsck; git status --short; git rev-parse HEAD^{tree}
        git clone -q . ../clone; git -C ../clone log --format=%s"#;
    check_against_local_disk(&["rsync", "git"], script);
}

#[test]
fn fio_verifies_random_writes_and_mappings() {
    let script = r#"
        # Before Linux 6.6 an everyday mount refuses shared mappings.
        mmap=$(if printf '6.6\n%s\n' $(uname -r) | sort -CV; then echo mmap; fi)
        for engine in psync $mmap; do
            fio --name=$engine --ioengine=$engine --rw=randwrite --bsrange=4k-64k --size=8m --numjobs=2 \
                --verify=crc32c --verify_fatal=1 --verify_state_save=0 --output=/dev/null
        done
        fio --name=mixed --rw=randrw --bs=4k --size=1m --fsync=32 --verify=crc32c --verify_state_save=0 --output=/dev/null"#;
    check_against_local_disk(&["fio"], script);
}

#[test]
fn the_example_aligns_pairs_into_an_indexed_bam_in_which_variants_can_be_called() {
    let Some(cluster) = cluster_with(Settings::default(), &["bwa", "samtools", "bcftools"]) else { return };
    let examples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
    cluster.sh(&format!("{examples}/make-data; pactfs job run {examples}/align/job.toml"));
    assert_eq!(cluster.sh("pactfs ls /results/aligned"), "flagstat.txt\nsample.bam\nsample.bam.bai\n");

    // The reference is changed in one line, so that the reads differ from it there.
    let call = r#"cd $TOP/results/aligned; samtools view -c -f 2 sample.bam chr1
        sed '500y/ACGT/CGTA/' ../../examples/reference.fasta > changed.fasta
        bcftools mpileup -B -r chr1:39000-41000 -f changed.fasta sample.bam | bcftools call -mv -Oz -o calls.vcf.gz
        bcftools index calls.vcf.gz; bcftools view -H calls.vcf.gz chr1"#;
    std::fs::write(cluster.scratch().join("call"), call).unwrap();
    let expected = cluster.sh("pactfs get -r / local; TOP=$PWD/local bash -eo pipefail call");
    assert!(expected.starts_with("8000\nchr1\t"), "{expected}");
    assert_eq!(cluster.sh("pactfs run --mount -- sh -c 'TOP=$PACTFS_MOUNT bash -eo pipefail call'"), expected);
}

#[test]
fn a_small_troubled_night_of_real_programs_publishes_what_they_leave_on_local_files() {
    let settings = Settings { slots: Some(2), ..Settings::default() };
    let Some(cluster) = cluster_with(settings, &["minimap2", "samtools", "bcftools"]) else { return };
    let night = "bench pipelines --scale 0.001 --seed 1 --answers answers.json";
    let report = cluster.json(&format!("{night} --troubled"));
    assert!(report["attempts"].as_u64() > report["tasks"].as_u64(), "{report}");
    assert!(report["reference_fetched_mib"].is_u64() && report["query_served_over_asked"].is_f64(), "{report}");

    // It can fail: with one checksum changed, the same night is wrong.
    cluster.sh(r#"sed -Ei 's/(chr1.vcf":)[0-9]+/\10/' answers.json"#);
    cluster.sh(&format!("! pactfs {night} 2> complaint; grep 'chr1.vcf is missing, or differs' complaint"));
}
