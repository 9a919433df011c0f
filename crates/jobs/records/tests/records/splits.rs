use std::io::{self, Write};

use flate2::{Compression, GzBuilder};
use pactfs_records::{
    Error, HEAD_BYTES, ReadAt, Reading, RecordFormat, Result, plan_splits, plan_splits_of_first_release,
};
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
fn split(reading: impl Into<Reading>, file: &[u8], split_bytes: u64) -> Result<Vec<Vec<u8>>> {
    let reading @ Reading { format, .. } = reading.into();
    let records = |split: pactfs_records::Split| {
        let mut out = Vec::new();
        let bytes = split.copy_records(reading, &mut &*file, &mut out)?;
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

fn bzip2(text: &[u8]) -> Vec<u8> {
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

fn xz(text: &[u8]) -> Vec<u8> {
    liblzma::encode_all(text, 0).unwrap()
}

fn zstd(text: &[u8]) -> Vec<u8> {
    zstd::encode_all(text, 1).unwrap()
}

type Pack = fn(&[u8]) -> Vec<u8>;

const PACKINGS: [Pack; 5] = [gzip, |text| bgzf(text, 300), bzip2, xz, zstd];

/// What `text` yields in each way in which it can be packed and split.
fn every_way(format: RecordFormat, text: &str) -> impl Iterator<Item = Result<String>> {
    let files = PACKINGS.into_iter().map(|pack| pack(text.as_bytes())).chain([text.into()]);
    files.flat_map(move |file| {
        [61, 1000, u64::MAX]
            .map(|split_bytes| Ok(String::from_utf8(split(format, &file, split_bytes)?.concat()).unwrap()))
    })
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(result: Result<T>, phrase: &str) {
    assert!(matches!(&result, Err(Error::Malformed(why)) if why.contains(phrase)), "{result:?}");
}

fn wrap(text: &str, width: usize) -> String {
    let wrap_line = |(number, line): (usize, &str)| match number % 2 == 1 && !line.is_empty() {
        true => line.as_bytes().chunks(width).map(|part| format!("{}\n", part.escape_ascii())).collect(),
        false => format!("{line}\n"),
    };
    text.lines().enumerate().map(wrap_line).collect()
}

#[test]
fn a_read_with_no_mate_is_an_error_however_the_file_is_packed_or_split() {
    let (few, many) = (sample_pairs(), sample_pairs().repeat(40));
    let [lone, other] = ["lone/1", "other"].map(|name| read(name, "II"));
    for before in ["", &few, &many] {
        let text = format!("{before}{lone}{few}{other}{few}");
        every_way(RecordFormat::FastqInterleaved, &text).for_each(|result| assert_says(result, "\"@lone/1\" and"));
    }
    for mark in ["/1", " 2:N:0"] {
        let one_end = String::from_iter((0..20).map(|number| read(&format!("r{number}{mark}"), "II")));
        every_way(RecordFormat::FastqInterleaved, &one_end).for_each(|result| assert_says(result, "should be a pair"));
    }
}

#[test]
fn a_nul_byte_anywhere_in_fastq_is_an_error() {
    let text = read("r/1", "@I") + &read("r/2", "+I") + &read("s/1", "II") + &read("s/2", "II");
    for (format, at) in (0..text.len()).flat_map(|at| [(RecordFormat::Fastq, at), (RecordFormat::FastqInterleaved, at)])
    {
        let damaged = format!("{}\0{}", &text[..at], &text[at + 1..]);
        every_way(format, &damaged).for_each(|result| assert_says(result, "NUL"));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn blank_lines_between_reads_are_dropped(
        reads in prop::collection::vec((QUALITIES, "([ \r]?\n){0,6}"), 0..30),
        (split_bytes, block_bytes) in (1..150u64, 10..30usize),
    ) {
        // Enough clean pairs for the file to be split.
        let start = sample_pairs().repeat(50);
        let (mut clean, mut text) = (start.clone(), start);
        for (number, (qualities, gap)) in reads.iter().enumerate() {
            for mate in [1, 2] {
                let read = read(&format!("n{number}/{mate}"), qualities);
                clean += &read;
                text += &(read + gap);
            }
        }
        for format in [RecordFormat::Fastq, RecordFormat::FastqInterleaved] {
            for file in [text.clone().into_bytes(), bgzf(text.as_bytes(), block_bytes)] {
                let pieces = split(format, &file, 20 + split_bytes).unwrap();
                assert!(pieces.len() > 1);
assert!(pieces.concat() == clean.as_bytes());
            }
        }
    }

    #[test]
    fn wrapped_reads_are_unwrapped(
        (qualities, width) in (prop::collection::vec((QUALITIES, QUALITIES), 0..10), 1..12usize),
        newline in "\r?\n",
    ) {
        let text = pairs(&qualities, 0);
        for format in [RecordFormat::Fastq, RecordFormat::FastqInterleaved] {
            for result in every_way(format, &wrap(&text, width).replace('\n', &newline)) {
                assert_eq!(result.unwrap().replace('\r', ""), text);
            }
        }
    }
}

#[test]
fn wrapped_reads_far_into_a_split_file_are_named() {
    let text = sample_pairs().repeat(60);
    let file = text.clone() + &wrap(&sample_pairs(), 3);
    assert_says(split(RecordFormat::Fastq, file.as_bytes(), 1000), "wrapped");
    assert!(
        split(RecordFormat::Fastq, file.as_bytes(), u64::MAX).unwrap().concat() == (text + &sample_pairs()).as_bytes()
    );
}

#[test]
fn qualities_that_are_cut_short_do_not_swallow_the_next_read() {
    for next in [read("b", "IIII"), wrap(&read("b", "IIII"), 2)] {
        for bases in 3..30 {
            let text = format!("@a\n{}\n+\nII\n{next}{}", "A".repeat(bases), read("c", "I"));
            every_way(RecordFormat::Fastq, &text).for_each(|result| assert_says(result, "the FASTQ read"));
        }
    }
}

#[test]
fn packed_streams_may_be_joined_and_padded() {
    let text = String::from_iter((0..20_000).map(|line| format!("{line}\n"))).into_bytes();
    for (pack, padding) in PACKINGS.into_iter().flat_map(|pack| [0, 1, 70_000].map(|bytes| (pack, vec![0; bytes]))) {
        let file = [pack(&text), padding.clone(), pack(b""), pack(&text), padding].concat();
        for split_bytes in [5000, u64::MAX] {
            assert!(split(RecordFormat::Lines, &file, split_bytes).unwrap().concat() == text.repeat(2));
            assert_says(split(RecordFormat::Lines, &[&file[..], b"more"].concat(), split_bytes), "damaged");
        }
    }
    let skipped_frame = b"\x50\x2a\x4d\x18\x01\0\0\0x".to_vec();
    let mixed = [skipped_frame, PACKINGS.map(|pack| pack(&text)).concat()].concat();
    assert!(split(RecordFormat::Lines, &mixed, 5000).unwrap().concat() == text.repeat(5));
    assert_eq!(split(RecordFormat::Lines, b"BZh9 is a name\n", 99).unwrap(), [b"BZh9 is a name\n"]);
}

#[test]
fn a_packed_file_that_is_cut_off_is_an_error() {
    for (pack, name) in [(bzip2 as Pack, "bzip2"), (xz, "xz"), (zstd, "zstd")] {
        let file = pack(sample_pairs().as_bytes());
        for cut in 10..file.len() {
            assert_says(split(RecordFormat::Lines, &file[..cut], 31), &format!("the {name} file is truncated"));
        }
    }
}

#[test]
fn a_file_that_was_interleaved_with_itself_is_an_error() {
    for end in ["/1", "/2", " 1:N:0"] {
        let text: String = (0..40).map(|number| read(&format!("r{}{end}", number / 2), "FFFF")).collect();
        for result in every_way(RecordFormat::FastqInterleaved, &text) {
            assert_says(result, "both are the same end");
        }
    }
}

#[test]
fn a_byte_order_mark_before_a_read_is_named() {
    for result in every_way(RecordFormat::Fastq, &format!("\u{feff}{}", sample_pairs())) {
        assert_says(result, "byte order mark");
    }
}

#[test]
fn a_sound_file_with_a_huge_window_is_not_called_damaged() {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(28).unwrap();
    encoder.write_all(b"line\n").unwrap();
    let file = encoder.finish().unwrap();
    assert_says(split(RecordFormat::Lines, &file, u64::MAX), "the zstd file needs too much memory");
}

#[test]
fn bgzf_may_lack_its_last_block_only_if_that_is_allowed() {
    let (text, end_bytes) = (sample_pairs(), bgzf(b"", 1).len());
    let file = bgzf(text.as_bytes(), 100);
    let open = &file[..file.len() - end_bytes];
    let allowing = Reading { format: RecordFormat::Fastq, allow_missing_eof: true };
    for split_bytes in [31, 200, u64::MAX] {
        for file in [open, &[open, &[0; 100]].concat()] {
            assert_says(split(RecordFormat::Fastq, file, split_bytes), "allow_missing_eof");
            assert_eq!(split(allowing, file, split_bytes).unwrap().concat(), text.as_bytes());
        }
        assert_says(split(allowing, &open[..open.len() - 1], split_bytes), "truncated or damaged");
        assert_says(split(allowing, &[open, &[0; 100], &file].concat(), split_bytes), "truncated or damaged");
        assert_says(split(RecordFormat::Fastq, &[&gzip(b"")[..], open].concat(), split_bytes), "allow_missing_eof");
    }
}

#[test]
fn utf16_is_named() {
    let little = Vec::from_iter("\u{feff}a\r\nb\r\n".encode_utf16().flat_map(u16::to_le_bytes));
    let big = Vec::from_iter("\u{feff}样本".encode_utf16().flat_map(u16::to_be_bytes));
    for file in [&little, &big, &gzip(&little), &little[2..]] {
        for format in [RecordFormat::Lines, RecordFormat::Fastq] {
            assert_says(split(format, file, 3), "UTF-16");
        }
    }
}

#[test]
fn a_job_of_the_first_release_keeps_its_splits() {
    for file in [bzip2(sample_pairs().as_bytes()), wrap(&sample_pairs(), 3).into_bytes()] {
        let (format, bytes) = (RecordFormat::Fastq, file.len() as u64);
        assert_eq!(plan_splits(format, bytes, 50, &file).len(), 1);
        let mut splits = plan_splits_of_first_release(format, bytes, 50, &file);
        assert_eq!(splits.len() as u64, bytes.div_ceil(50));
        assert_says(splits.next().unwrap().copy_records(format, &mut &file[..], &mut io::sink()), "split");
    }
}
