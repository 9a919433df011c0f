//! Real programs give the answers that they give on a local disk.

use pactfs_cluster::ClusterShape;

use super::{check_against_local_disk, cluster_with};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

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

/// It runs the very commands that the examples' page gives.
#[test]
fn the_example_pipeline_survives_a_bad_sample_and_is_resumed() {
    let Some(cluster) = cluster_with(ClusterShape::default(), &["bwa", "samtools", "bcftools"]) else { return };
    let page = std::fs::read_to_string(format!("{REPOSITORY}/examples/README.md")).unwrap();
    let mut scripts = page.split("```bash").skip(1).map(|rest| rest.split("```").next().unwrap());
    let mut run_next = || cluster.try_sh(&format!("cd {REPOSITORY}{}", scripts.next().unwrap()));

    let spoilt = run_next();
    assert!(spoilt.stderr.contains("sample3_R2.fastq.gz: unexpected end of file"), "{}", spoilt.stderr);
    assert_eq!(cluster.sh("! pactfs job wait call; pactfs ls /results/run1"), "index\n");
    assert_eq!(cluster.json("job status align")["tasks_done"], 3);

    let calls = String::from_utf8(run_next().succeeded()).unwrap();
    let planted = "4000 1/1 0/0 0/0 0/0\n8000 0/0 1/1 0/0 0/0\n12000 0/0 0/0 1/1 0/0\n16000 0/0 0/0 0/0 1/1\n";
    assert!(calls.ends_with(planted), "{calls}");
    let attempts = cluster.json("job logs align");
    assert_eq!(attempts.as_array().unwrap().iter().filter(|attempt| attempt["outcome"] == "committed").count(), 4);
}

#[test]
fn mounted_tasks_align_pairs_into_an_indexed_bam_in_which_variants_can_be_called() {
    let Some(cluster) = cluster_with(ClusterShape::default(), &["bwa", "samtools", "bcftools"]) else { return };
    let spec = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/mount/align.toml");
    cluster.sh(&format!("{REPOSITORY}/examples/variants/make-data; pactfs job run {spec}"));
    assert_eq!(cluster.sh("pactfs ls /results/aligned"), "flagstat.txt\nsample.bam\nsample.bam.bai\n");

    // The reference is changed in one line, so that the reads differ from it there.
    let call = r#"cd $TOP/results/aligned; samtools view -c -f 2 sample.bam chr1
        sed '125y/ACGT/CGTA/' ../../examples/run1/genome.fasta > changed.fasta
        bcftools mpileup -B -r chr1:9000-11000 -f changed.fasta sample.bam | bcftools call -mv -Oz -o calls.vcf.gz
        bcftools index calls.vcf.gz; bcftools view -H calls.vcf.gz chr1"#;
    std::fs::write(cluster.scratch().join("call"), call).unwrap();
    let expected = cluster.sh("pactfs get -r / local; TOP=$PWD/local bash -eo pipefail call");
    assert!(expected.starts_with("16000\nchr1\t"), "{expected}");
    assert_eq!(cluster.sh("pactfs run --mount -- sh -c 'TOP=$PACTFS_MOUNT bash -eo pipefail call'"), expected);
}

#[test]
fn a_small_troubled_night_of_real_programs_publishes_what_they_leave_on_local_files() {
    let settings = ClusterShape { slots: Some(2), ..ClusterShape::default() };
    let Some(cluster) = cluster_with(settings, &["minimap2", "samtools", "bcftools"]) else { return };
    let night = "bench pipelines --scale 0.001 --seed 1 --answers answers.json";
    let report = cluster.json(&format!("{night} --troubled"));
    assert!(report["attempts"].as_u64() > report["tasks"].as_u64(), "{report}");
    assert!(report["reference_fetched_mib"].is_u64() && report["query_served_over_asked"].is_f64(), "{report}");

    // It can fail: with one checksum changed, the same night is wrong.
    cluster.sh(r#"sed -Ei 's/(chr1.vcf":)[0-9]+/\10/' answers.json"#);
    cluster.sh(&format!("! pactfs {night} 2> complaint; grep 'chr1.vcf is missing, or differs' complaint"));
}

#[test]
fn an_incremental_tar_takes_a_file_that_was_renamed_over_another() {
    let Some(cluster) = super::cluster(&["tar"]) else { return };
    let _mounted = super::Mounted::new(&cluster, "mount");
    // `tar` compares a file's times with a clock that lags by a tick.
    let script = "mkdir mount/w restored; echo old > mount/w/result; echo new > mount/w/draft; sleep 0.1
        tar -C mount -g $PWD/seen -cf full.tar w; mv mount/w/draft mount/w/result; tar -C mount -g $PWD/seen -cf next.tar w
        for archive in full next; do tar -C restored -g /dev/null -xf $archive.tar; done; cat restored/w/*";
    assert_eq!(cluster.sh(script), "new\n");
}
