use std::io::{self, Write};

use flate2::{Compression, GzBuilder};
use pactfs_records::{Error, HEAD_BYTES, ReadAt, RecordFormat, Result, plan_splits};
use proptest::prelude::*;

fn gzip_member(builder: GzBuilder, text: &[u8]) -> Vec<u8> {
    let mut encoder = builder.write(Vec::new(), Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

fn gzip(text: &[u8]) -> Vec<u8> {
    gzip_member(GzBuilder::new(), text)
}

fn bgzf(text: &[u8], block_bytes: usize) -> Vec<u8> {
    let block = |text: &[u8]| {
        let mut block = gzip_member(GzBuilder::new().extra(*b"BC\x02\0\0\0"), text);
        let stated_bytes = u16::try_from(block.len() - 1).unwrap();
        block[16..18].copy_from_slice(&stated_bytes.to_le_bytes());
        block
    };
    text.chunks(block_bytes).chain([&[][..]]).flat_map(block).collect()
}

/// What each split yields.
fn split(format: RecordFormat, file: &[u8], split_bytes: u64) -> Result<Vec<Vec<u8>>> {
    let records = |split: pactfs_records::Split| {
        let mut out = Vec::new();
        let bytes = split.copy_records(format, &mut &*file, &mut out)?;
        assert_eq!(bytes, out.len() as u64);
        Ok(out)
    };
    plan_splits(format, file.len() as u64, split_bytes, &file[..file.len().min(HEAD_BYTES)]).map(records).collect()
}

/// However it is packed, the splits give `text` once, in whole records of `record_lines`.
fn check(
    format: RecordFormat,
    record_lines: usize,
    text: &[u8],
    drop_newline: bool,
    split_bytes: u64,
    block_bytes: usize,
) {
    let stored = match text {
        [stored @ .., b'\n'] if drop_newline && stored.last().is_some_and(|&last| last != b'\n') => stored,
        _ => text,
    };
    let (front, back) = stored.split_at(stored.len() / 2);
    let joined_bgzf = [bgzf(front, block_bytes), bgzf(back, block_bytes)].concat();
    for file in [stored.to_vec(), [gzip(front), gzip(back)].concat(), joined_bgzf] {
        let pieces = split(format, &file, split_bytes).unwrap();
        assert_eq!(pieces.concat().escape_ascii().to_string(), text.escape_ascii().to_string());
        for piece in pieces {
            assert!(piece.is_empty() || piece.ends_with(b"\n"));
            assert_eq!(piece.iter().filter(|&&byte| byte == b'\n').count() % record_lines, 0);
        }
    }
}

fn read(name: &str, qualities: &str) -> String {
    format!("@{name}\n{}\n+\n{qualities}\n", "A".repeat(qualities.len()))
}

fn pairs(qualities: &[(String, String)], naming: usize) -> String {
    let pair = |(number, (first, second)): (usize, &(String, String))| {
        let [first_name, second_name] = match naming {
            0 => [format!("r{number}/1"), format!("r{number}/2")],
            1 => [format!("r{number} 1:N"), format!("r{number} 2:N")],
            // The second pair's name looks like the first one's mate.
            2 => [format!("SRR.{}", number + 1), format!("SRR.{}", number + 1)],
            3 => [format!("left{number}"), format!("right{number}")],
            _ => ["same".into(), "same".into()],
        };
        read(&first_name, first) + &read(&second_name, second)
    };
    qualities.iter().enumerate().map(pair).collect()
}

fn assert_malformed(result: Result<Vec<Vec<u8>>>) {
    assert!(matches!(result, Err(Error::Malformed(_))), "{result:?}");
}

const QUALITIES: &str = "[@+I]{0,12}";

proptest! {
    #[test]
    fn each_line_is_in_one_split(
        lines in prop::collection::vec("[ab\t]{0,40}\n", 0..30),
        (drop_newline, split_bytes, block_bytes) in (any::<bool>(), 1..150u64, 1..90usize),
    ) {
        check(RecordFormat::Lines, 1, lines.concat().as_bytes(), drop_newline, split_bytes, block_bytes);
    }

    #[test]
    fn qualities_never_pass_for_a_name(
        qualities in prop::collection::vec(QUALITIES, 0..30),
        (drop_newline, split_bytes, block_bytes) in (any::<bool>(), 1..150u64, 1..90usize),
    ) {
        let text: String = qualities.iter().map(|qualities| read("r", qualities)).collect();
        check(RecordFormat::Fastq, 4, text.as_bytes(), drop_newline, split_bytes, block_bytes);
    }

    #[test]
    fn pairs_stay_together(
        (qualities, naming) in (prop::collection::vec((QUALITIES, QUALITIES), 0..20), 0..5usize),
        (drop_newline, split_bytes, block_bytes) in (any::<bool>(), 1..150u64, 1..90usize),
    ) {
        check(RecordFormat::FastqInterleaved, 8, pairs(&qualities, naming).as_bytes(), drop_newline, split_bytes, block_bytes);
    }
}

fn sample_pairs() -> String {
    pairs(&vec![("@III".to_owned(), "+@II".to_owned()); 12], 0)
}

#[test]
fn work_is_shared_evenly_among_splits() {
    let text = sample_pairs().repeat(50);
    for format in [RecordFormat::Lines, RecordFormat::Fastq, RecordFormat::FastqInterleaved] {
        for file in [text.clone().into_bytes(), bgzf(text.as_bytes(), 500)] {
            let pieces = split(format, &file, file.len() as u64 / 5).unwrap();
            assert!(pieces.iter().all(|piece| piece.len() < text.len() / 4), "{format:?}");
        }
    }
}

#[test]
fn lines_may_be_longer_than_splits_and_buffers() {
    let text = format!("short\n{}\nlast\n", "x".repeat(3 << 20));
    check(RecordFormat::Lines, 1, text.as_bytes(), true, 700_000, 60_000);
    let text = read("long", &"@".repeat(1 << 20)).repeat(2);
    check(RecordFormat::Fastq, 4, text.as_bytes(), true, 700_000, 60_000);
}

#[test]
fn fastq_cut_off_anywhere_is_an_error() {
    let text = sample_pairs();
    for (format, record_lines) in [(RecordFormat::Fastq, 4), (RecordFormat::FastqInterleaved, 8)] {
        let line_ends: Vec<usize> = text.match_indices('\n').map(|(newline, _)| newline).collect();
        let is_whole =
            |cut| line_ends.chunks(record_lines).any(|ends| (cut - 1..=cut).contains(&ends[record_lines - 1]));
        for cut in (1..text.len()).filter(|&cut| !is_whole(cut)) {
            for split_bytes in [1, 7, 23, 100, 10_000] {
                assert_malformed(split(format, &text.as_bytes()[..cut], split_bytes));
            }
        }
    }
}

#[test]
fn gzip_cut_off_anywhere_is_an_error() {
    let text = sample_pairs();
    for file in [gzip(text.as_bytes()), bgzf(text.as_bytes(), 100)] {
        for cut in 2..file.len() {
            for split_bytes in [31, 10_000] {
                assert_malformed(split(RecordFormat::Lines, &file[..cut], split_bytes));
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_bgzf_never_changes_the_answer() {
    let text = sample_pairs();
    let file = bgzf(text.as_bytes(), 100);
    for flipped in 0..file.len() {
        let mut file = file.clone();
        file[flipped] ^= 2;
        if let Ok(pieces) = split(RecordFormat::Lines, &file, 50) {
            assert_eq!(pieces.concat(), text.as_bytes());
        }
    }
}

#[test]
fn the_wrong_format_is_an_error() {
    assert_malformed(split(RecordFormat::Lines, b"text\nmore text\n\x7fELF\0\n", 8));
    assert_malformed(split(RecordFormat::Fastq, b">fasta\nACGT\n>more\nACGT\n", 8));
}

#[test]
fn a_lost_mate_is_an_error() {
    let text = sample_pairs().repeat(50) + &read("lonely/1", "II") + &sample_pairs() + &read("lonely/2", "II");
    assert_malformed(split(RecordFormat::FastqInterleaved, text.as_bytes(), 1000));
}

#[test]
fn blank_lines_may_follow_the_last_read() {
    let text = sample_pairs();
    for split_bytes in 1..60 {
        let pieces = split(RecordFormat::Fastq, format!("{text}\n\n\n\n\n\n\n\n").as_bytes(), split_bytes).unwrap();
        assert_eq!(pieces.concat(), text.as_bytes());
    }
}

#[test]
fn a_failing_source_is_not_mistaken_for_damage() {
    struct FailsLate(Vec<u8>);
    impl ReadAt for FailsLate {
        fn read_exact_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            if offset > 0 { Err(io::ErrorKind::TimedOut.into()) } else { (&self.0[..]).read_exact_at(offset, buffer) }
        }
    }
    let noise: Vec<u8> = (0..2 << 20).map(|_| rand::random_range(1..=255)).collect();
    let file = gzip(&noise);
    let whole = plan_splits(RecordFormat::Lines, file.len() as u64, 1000, &file).next().unwrap();
    let result = whole.copy_records(RecordFormat::Lines, &mut FailsLate(file), &mut io::sink());
    assert!(matches!(result, Err(Error::Read(cause)) if cause.kind() == io::ErrorKind::TimedOut));
}

#[test]
fn plain_gzip_may_follow_bgzf_unless_the_file_is_split() {
    let text = String::from_iter((0..5000).map(|line| format!("{line}\n"))).into_bytes();
    let file = [bgzf(&text, 1000), gzip(&text), bgzf(&text, 1000)].concat();
    assert!(split(RecordFormat::Lines, &file, u64::MAX).unwrap().concat() == text.repeat(3));
    assert_malformed(split(RecordFormat::Lines, &file[..file.len() / 2], u64::MAX));
    for split_bytes in (500..file.len() as u64).step_by(501) {
        let why = split(RecordFormat::Lines, &file, split_bytes).unwrap_err().to_string();
        assert!(why.contains("plain gzip") && why.contains("`split`"), "{why}");
    }
}

#[test]
fn long_splits_of_plain_lines_end_where_short_ones_do_and_hide_no_nul() {
    let mut text = String::from_iter((0..100_000).map(|line| format!("{line}\n"))).into_bytes();
    for split_bytes in (200_000..200_008).chain([1 << 20]) {
        check(RecordFormat::Lines, 1, &text, split_bytes % 2 == 0, split_bytes, 60_000);
    }
    text[350_000] = 0;
    assert!(split(RecordFormat::Lines, &text, 200_000).unwrap_err().to_string().contains("NUL"));
}
