//! How the scheduler's records are stored. Each begins with its format, since one of another may well decode, to
//! something else.

use bytes::Bytes;
use pactfs_net::formats;
use pactfs_types::{Error, Format, Result, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FIRST_FORMATS_TAG: &[u8] = b"jobs 5";
/// Begins a record of any later format. The format's number follows.
const TAG: &[u8] = b"jobs/";

/// In the format in force.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    encode_in(formats::in_force(), value)
}

fn encode_in<T: Serialize + ?Sized>(format: Format, value: &T) -> Bytes {
    match format {
        Format::FIRST => [FIRST_FORMATS_TAG, &format.encode(value)].concat().into(),
        _ => [TAG, &format.0.to_le_bytes(), &format.encode(value)].concat().into(),
    }
}

pub fn decode<T: DeserializeOwned>(note: &[u8]) -> Result<T> {
    decode_with_format(note).map(|(_, record)| record)
}

pub fn decode_with_format<T: DeserializeOwned>(note: &[u8]) -> Result<(Format, T)> {
    decode_by(note, |value| wire::decode(value).ok())
}

/// For a record that a user can forge.
pub fn decode_within<T: DeserializeOwned>(note: &[u8], values_max: usize) -> Result<T> {
    decode_by(note, |value| wire::decode_within(value, values_max).ok()).map(|(_, (record, _))| record)
}

fn decode_by<T>(note: &[u8], decode: impl Fn(&[u8]) -> Option<T>) -> Result<(Format, T)> {
    let later = || {
        let (format, value) = note.strip_prefix(TAG)?.split_first_chunk()?;
        Some((Format(u16::from_le_bytes(*format)), value)).filter(|&(format, _)| format <= formats::known().newest)
    };
    let tagged = note.strip_prefix(FIRST_FORMATS_TAG).map(|value| (Format::FIRST, value)).or_else(later);
    tagged.and_then(|(format, value)| Some((format, format.apply(|| decode(value))?))).ok_or_else(|| {
        Error::corrupt("a record of the job system is unreadable, as when another version of pactfs wrote it")
    })
}

#[cfg(test)]
mod tests {
    use pactfs_types::{KeyGeneration, User};

    use super::*;
    use crate::job::{InputRules, Job, JobId, Submitter, Term};
    use crate::spec::Spec;

    fn job(generation: KeyGeneration) -> Job {
        let (spec, _) = Spec::parse("name = 'j'\ninput = ['/in']\noutput = '/out'\nmap.command = 'cat'").unwrap();
        let user = User { name: "ann".into(), groups: vec!["lab".into()], superuser: false };
        Job::new(JobId(Term(1), 2), spec, Submitter { user, generation, list_generation: None }, 77)
    }

    #[test]
    fn a_job_in_format_1_has_the_released_tag_and_keeps_its_warrant() {
        let job = job(KeyGeneration::default());
        let note = encode_in(Format::FIRST, &job);
        assert_eq!(note, [b"jobs 5", &wire::encode(&job)[..]].concat());
        let (format, read) = decode_with_format::<Job>(&note).unwrap();
        assert_eq!(format, Format::FIRST);
        assert!(read.warrant().matches_pin());
        assert_eq!(read.warrant().submitter.groups, ["lab"]);
    }

    #[test]
    fn a_job_in_format_2_keeps_the_generation_of_its_key() {
        let generation = KeyGeneration { number: 3, ..Default::default() };
        let (format, read) = decode_with_format::<Job>(&encode_in(Format(2), &job(generation))).unwrap();
        assert_eq!((format, read.warrant().submitter.generation), (Format(2), generation));
        assert!(read.warrant().matches_pin());
    }

    #[test]
    fn a_jobs_parts_have_one_width_unless_it_was_stored_in_format_1() {
        let stored_in = |format| decode::<Job>(&encode_in(format, &job(KeyGeneration::default()))).unwrap();
        let (old, new) = (stored_in(Format::FIRST), stored_in(Format(2)));
        assert_eq!((old.rules, new.rules), (InputRules::FirstRelease, InputRules::Current));
        let name = |job: &Job, index, maps| job.part(index, maps).name().unwrap().to_owned();
        assert_eq!([name(&new, 7, 0), name(&new, 7, 100_000), name(&old, 7, 100_001)], ["part-00007"; 3]);
        assert_eq!([name(&new, 7, 100_001), name(&new, 100_000, 100_001)], ["part-000007", "part-100000"]);
    }

    #[test]
    fn a_record_of_an_unknown_format_is_refused() {
        let later = Format(formats::known().newest.0 + 1);
        for note in [encode_in(later, &7_u8), Bytes::from_static(b"jobs 4\x07")] {
            assert!(decode::<u8>(&note).unwrap_err().message.contains("another version"));
        }
    }
}
