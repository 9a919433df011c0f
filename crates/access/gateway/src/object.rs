//! A file as S3 sees it: with an ETag, checksums, and the headers that its writer gave.
//!
//! Mounts and jobs change files and know nothing of those. So each is kept with a stamp of the version that it describes, and
//! is ignored once the file has another. There are two places, both text:
//!
//! ```text
//! the file's note:                      its extended attribute `user.s3`:
//! s3 TRANSACTION SIZE MTIME ETAG        SIZE MTIME
//! x-amz-checksum-crc32: NSRBwg==        content-type: text/plain
//! ```
//!
//! A listing brings each name's note, so the ETag is there. The note holds only while no later transaction has written the
//! file. The writer's headers are in an attribute because copies and backups keep those, along with the size and the time.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use pactfs_types::objects::{HEADERS_XATTR, headers_stamp};
use pactfs_types::op::{Answer, AttributeChange, Kind, Op, Stat, Step, XattrChange};
use pactfs_types::{FsPath, Result, TxnId};

use crate::errors::unexpected;

const MD5_OF_NOTHING: &str = "d41d8cd98f00b204e9800998ecf8427e";

/// Names and values, neither with a line break.
pub type Fields = Vec<(String, String)>;

pub struct Object {
    pub stat: Stat,
    /// See [`Op::Arrival`].
    pub arrival_ns: i64,
    note: Bytes,
    headers: Bytes,
}

/// How much to ask about an object. Each includes those before it.
#[derive(Clone, Copy)]
pub enum Look {
    /// This alone takes no right to read it.
    Stat,
    /// With its ETag and checksums.
    Note,
    Headers,
}

/// What is to be kept with an object.
pub struct Description {
    pub size: u64,
    pub etag: String,
    pub fields: Fields,
}

/// A note that still describes its file.
struct CurrentNote<'a> {
    mtime_ns: &'a str,
    etag: &'a str,
    fields: &'a str,
}

impl Object {
    pub fn ops(path: &FsPath, look: Look) -> Step {
        let path = || path.clone();
        let kept = [Op::ReadNote { path: path() }, Op::ReadXattrs { path: path() }].into_iter().take(look as usize);
        [Op::Stat { path: path(), follow: true }, Op::Arrival { path: path() }].into_iter().chain(kept).collect()
    }

    pub fn from_answers(answers: Vec<Answer>) -> Result<Self> {
        let mut answers = answers.into_iter();
        let Some(Answer::Stat(stat)) = answers.next() else { return Err(unexpected()) };
        let mut object = Self::listed(stat, None);
        for answer in answers {
            match answer {
                Answer::Time(arrival_ns) => object.arrival_ns = arrival_ns,
                Answer::Note(note) => object.note = note,
                Answer::Xattrs(mut all) => object.headers = all.remove(HEADERS_XATTR).unwrap_or_default(),
                _ => return Err(unexpected()),
            }
        }
        Ok(object)
    }

    /// It lacks its writer's headers, and knows nothing of the folders above it.
    pub fn listed(stat: Stat, note: Option<Bytes>) -> Self {
        Self { arrival_ns: stat.ctime_ns, stat, note: note.unwrap_or_default(), headers: Bytes::new() }
    }

    /// Whether it is what a key names: a folder if that ends in a slash, and otherwise a file.
    pub fn suits(&self, path: &FsPath) -> bool {
        self.stat.kind == if path.must_be_folder() { Kind::Dir } else { Kind::File }
    }

    /// Whether it is a folder that was put as a key of its own.
    pub fn is_marker(&self) -> bool {
        self.stat.kind == Kind::Dir && self.current_note().is_some()
    }

    fn current_note(&self) -> Option<CurrentNote<'_>> {
        let (head, fields) = str::from_utf8(&self.note).ok()?.strip_prefix("s3 ")?.split_once('\n')?;
        let mut words = head.split(' ');
        let (txn, size, mtime_ns, etag) = (words.next()?, words.next()?, words.next()?, words.next()?);
        // Any user who may write the file may write its note too.
        let is_etag = (1..=64).contains(&etag.len()) && etag.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-');
        let is_same = self.stat.kind == Kind::Dir || txn.parse().is_ok_and(|txn: TxnId| txn == self.stat.changed_by);
        (is_etag && is_same && size.parse() == Ok(self.stat.size)).then_some(CurrentNote { mtime_ns, etag, fields })
    }

    /// A `touch` changes the time and not the bytes, which the note shows.
    fn current_headers(&self) -> Option<&str> {
        let (stamp, fields) = str::from_utf8(&self.headers).ok()?.split_once('\n')?;
        let (size, mtime_ns) = stamp.split_once(' ')?;
        let is_same = match self.current_note() {
            Some(note) => note.mtime_ns == mtime_ns,
            None => size.parse() == Ok(self.stat.size) && mtime_ns.parse() == Ok(self.stat.mtime_ns),
        };
        is_same.then_some(fields)
    }

    /// The MD5 of its bytes if S3 wrote them at once. Any other has a dash, by which clients know that it is no MD5.
    pub fn etag(&self) -> String {
        match self.current_note() {
            Some(note) => note.etag.to_owned(),
            None if self.stat.kind == Kind::Dir => MD5_OF_NOTHING.to_owned(),
            None => format!("{:.32}-1", blake3::hash(self.stat.version().as_bytes()).to_hex().as_str()),
        }
    }

    pub fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        fn parse(text: Option<&str>) -> impl Iterator<Item = (&str, &str)> {
            text.unwrap_or_default().lines().filter_map(|line| line.split_once(": "))
        }
        let given = parse(self.current_headers()).filter(|(name, _)| is_given_by_users(name));
        parse(self.current_note().map(|note| note.fields)).chain(given)
    }

    pub fn field(&self, name: &str) -> Option<&str> {
        self.fields().find_map(|(own, value)| (own == name).then_some(value))
    }

    /// As in S3, when its key got these bytes. Sync tools would miss a change that set it back, as one can the mtime.
    pub fn modified(&self) -> SystemTime {
        time_of(self.arrival_ns.max(self.stat.ctime_ns))
    }
}

/// In whole seconds, as HTTP has it.
pub fn time_of(ns_since_1970: i64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(ns_since_1970.max(0) as u64 / 1_000_000_000)
}

pub fn now_ns() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64)
}

/// Whether S3 keeps a header of this name with an object, and gives it back.
pub fn is_given_by_users(name: &str) -> bool {
    const STANDARD: [&str; 6] =
        ["cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"];
    name.starts_with("x-amz-meta-") || STANDARD.contains(&name)
}

impl Description {
    /// An empty object, or a folder.
    pub fn of_nothing(fields: Fields) -> Self {
        Self { size: 0, etag: MD5_OF_NOTHING.to_owned(), fields }
    }

    /// These go after the operations that give the file its bytes. `written_by` is the transaction of those.
    pub fn ops(&self, path: &FsPath, written_by: TxnId, mtime_ns: i64) -> Step {
        let lines = |are_given| {
            let fields = self.fields.iter().filter(|(name, _)| is_given_by_users(name) == are_given);
            String::from_iter(fields.flat_map(|(name, value)| [name, ": ", value, "\n"]))
        };
        let note = format!("s3 {written_by} {} {mtime_ns} {}\n{}", self.size, self.etag, lines(false)).into();
        let change = AttributeChange { mtime_ns: Some(mtime_ns), ..AttributeChange::default() };
        let mut ops =
            vec![Op::WriteNote { path: path.clone(), note }, Op::SetAttributes { path: path.clone(), change }];
        let given = lines(true);
        if !given.is_empty() {
            let change = XattrChange::Set((headers_stamp(self.size, mtime_ns) + &given).into());
            ops.push(Op::ChangeXattr { path: path.clone(), name: HEADERS_XATTR.to_owned(), change });
        }
        ops
    }
}
