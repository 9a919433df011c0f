//! GET and HEAD, for S3 and links alike: conditions, ranges, and streaming with read-ahead in bounded memory.
//!
//! One query describes the file and locates its first bytes, so a small read costs that and one call to a datanode. That
//! covers the ranges of 8 MiB in which Amazon's clients fetch a large object.
//!
//! A longer one goes on in windows. An S3 key reads those in a transaction, which keeps its version. A link has no session,
//! so each of its windows checks the link and the version again, and the download breaks off if either has changed.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use pactfs_client::{FileRange, Files};
use pactfs_types::op::{Answer, Kind, Op, Stat};
use pactfs_types::tokens::Scope;
use pactfs_types::{Error, ErrorKind, FsPath, Result};
use s3s::{S3Error, S3Result, dto, s3_error};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::callers::{Admitted, Caller, own_answers};
use crate::conditions::Conditions;
use crate::errors::{OrS3, from_fs, is_absence, is_closed, no_such_key, unexpected};
use crate::headers::{set, text};
use crate::object::{Look, Object};

/// Fetched with the first query, when the request does not say where it ends. Readers of BAM files often hang up early.
const FIRST_BYTES_MAX: u64 = 1 << 20;
/// Each costs a request to the coordinator.
const WINDOW_BYTES: u64 = 4 << 20;
const WINDOWS_AHEAD_MAX: usize = 3;

/// The field of an object's note that has the sizes of the parts in which it was uploaded, as in `8388608*3,1000*1`.
pub const PARTS_FIELD: &str = "parts";

pub struct Wanted<'a> {
    pub path: &'a FsPath,
    pub headers: &'a HeaderMap,
    pub is_head: bool,
    pub part_number: Option<i32>,
}

pub struct Download {
    pub object: Object,
    pub status: StatusCode,
    /// Those that say which version and which bytes these are.
    pub headers: HeaderMap,
    pub body: s3s::Body,
}

/// What to send of one version of a file.
enum Selection {
    NotModified,
    Whole,
    Part(Range<u64>),
}

impl Wanted<'_> {
    /// As HTTP allows, a header that asks for several ranges is ignored.
    fn range(&self) -> Option<dto::Range> {
        dto::Range::parse(text(self.headers, "range")?).ok()
    }

    /// Whoever says where a range ends means to read all of it.
    fn stated_bytes(&self) -> Option<u64> {
        let dto::Range::Int { first, last } = self.range()? else { return None };
        Some(last? - first + 1)
    }

    /// The bytes that are worth fetching before the file has been seen, if there is room for so many `windows`.
    fn first_bytes(&self, windows: u64) -> Option<Range<u64>> {
        let may_have_it =
            ["if-none-match", "if-modified-since", "if-range"].iter().any(|it| self.headers.contains_key(*it));
        if self.is_head || may_have_it || self.part_number.is_some() || self.path.must_be_folder() {
            return None;
        }
        match self.range() {
            None => Some(0..FIRST_BYTES_MAX),
            Some(dto::Range::Int { first, last: Some(last) }) if last - first < windows * WINDOW_BYTES => {
                Some(first..last + 1)
            }
            Some(dto::Range::Int { first, .. }) => Some(first..first + FIRST_BYTES_MAX),
            Some(dto::Range::Suffix { .. }) => None,
        }
    }

    fn select(&self, object: &Object) -> S3Result<Selection> {
        if !object.suits(self.path) {
            return Err(no_such_key());
        } else if !Conditions::of(self.headers, "").is_modified(object)? {
            return Ok(Selection::NotModified);
        } else if let Some(number) = self.part_number {
            let mut parts = part_ranges(object);
            let part = usize::try_from(i64::from(number) - 1).ok().and_then(|index| parts.nth(index));
            let part = part
                .filter(|_| self.range().is_none())
                .ok_or_else(|| s3_error!(InvalidPart, "there is no such part"))?;
            return Ok(if part.is_empty() { Selection::Whole } else { Selection::Part(part) });
        }
        // A date cannot tell two versions of one second apart, so only an ETag lets a download be resumed.
        let is_same = text(self.headers, "if-range").is_none_or(|it| it.trim_matches('"') == object.etag());
        match self.range().filter(|_| is_same).map(|range| range.check(object.stat.size)) {
            None => Ok(Selection::Whole),
            Some(Ok(range)) if !range.is_empty() => Ok(Selection::Part(range)),
            Some(_) => Err(unsatisfiable(object.stat.size)),
        }
    }
}

impl Selection {
    fn bytes_of(&self, object: &Object) -> Range<u64> {
        match self {
            Self::NotModified => 0..0,
            Self::Whole => 0..object.stat.size,
            Self::Part(range) => range.clone(),
        }
    }
}

/// An object that was not uploaded in parts is its own only part.
pub fn part_ranges(object: &Object) -> impl Iterator<Item = Range<u64>> + use<> {
    let run = |run: &str| {
        let (size, count) = run.split_once('*')?;
        Some((size.parse::<u64>().ok()?, usize::from(count.parse::<u16>().ok()?)))
    };
    let runs = object.field(PARTS_FIELD).and_then(|runs| runs.split(',').map(run).collect::<Option<Vec<_>>>());
    let size = object.stat.size;
    let sizes = runs.unwrap_or(vec![(size, 1)]).into_iter().flat_map(|(size, count)| std::iter::repeat_n(size, count));
    sizes.scan(0u64, move |end, part| Some(std::mem::replace(end, end.saturating_add(part).min(size))..*end))
}

fn unsatisfiable(size: u64) -> S3Error {
    let (mut error, mut headers) = (s3_error!(InvalidRange, "the object has only {size} bytes"), HeaderMap::new());
    set(&mut headers, "content-range", format!("bytes */{size}"));
    set(&mut headers, "content-type", "application/xml");
    error.set_headers(headers);
    error
}

fn of_read(error: Error) -> S3Error {
    if is_absence(&error) || error.kind == ErrorKind::IsADirectory { no_such_key() } else { from_fs(error) }
}

pub async fn download(admitted: &Admitted, wanted: Wanted<'_>) -> S3Result<Download> {
    let (caller, path) = (&*admitted.caller, wanted.path);
    let fills_two = wanted.stated_bytes().is_some_and(|bytes| bytes.div_ceil(WINDOW_BYTES) == 2);
    let room = fills_two.then(|| caller.read_ahead.clone().try_acquire_owned().ok()).flatten();
    let first_bytes = wanted.first_bytes(1 + u64::from(room.is_some()));
    // A link sends none of the headers that are kept with a file.
    let look = if caller.info.scope == Scope::S3 { Look::Headers } else { Look::Note };
    let mut begun = begin(caller, path, look, first_bytes).await;
    // rclone passes in silence over a link's file whose HEAD fails, and fails if its GET does. The folder's page shows as much.
    if wanted.is_head && caller.info.scope != Scope::S3 && begun.as_ref().is_err_and(is_closed) {
        let own = caller.run(&caller.files, vec![Op::Stat { path: path.clone(), follow: false }]).await;
        begun = own.and_then(Object::from_answers).map(|mut own| {
            own.stat.kind = if own.stat.kind == Kind::Symlink { Kind::File } else { own.stat.kind };
            (own, Vec::new())
        });
    }
    let (mut object, mut first) = begun.map_err(of_read)?;
    let (mut selection, mut files) = (wanted.select(&object)?, caller.files.clone());
    let is_all_here = bytes_in(&first) == selection.bytes_of(&object).count() as u64;
    if !is_all_here && !wanted.is_head && caller.info.scope == Scope::S3 {
        let mut results;
        (files, results) = caller.begin_reading(&[Object::ops(path, Look::Headers)]).await.or_s3()?;
        let kept = results.pop().ok_or_else(unexpected).flatten().and_then(Object::from_answers).map_err(of_read)?;
        if kept.stat.version() != object.stat.version() {
            (selection, first, object) = (wanted.select(&kept)?, Vec::new(), kept);
        }
    }

    let (range, mut headers) = (selection.bytes_of(&object), HeaderMap::with_capacity(16));
    set(&mut headers, "etag", format!("\"{}\"", object.etag()));
    set(&mut headers, "last-modified", httpdate::fmt_http_date(object.modified()));
    let status = match selection {
        Selection::NotModified => {
            return Ok(Download { object, status: StatusCode::NOT_MODIFIED, headers, body: s3s::Body::empty() });
        }
        Selection::Whole => StatusCode::OK,
        Selection::Part(Range { start, end }) => {
            set(&mut headers, "content-range", format!("bytes {start}-{}/{}", end - 1, object.stat.size));
            StatusCode::PARTIAL_CONTENT
        }
    };
    set(&mut headers, "accept-ranges", "bytes");
    set(&mut headers, "content-length", (range.end - range.start).to_string());
    let rest = range.start + bytes_in(&first)..range.end;
    let body = match &mut first[..] {
        _ if wanted.is_head => s3s::Body::empty(),
        [only] if rest.is_empty() && room.is_none() => std::mem::take(only).into(),
        _ => {
            let (sender, mut receiver) = mpsc::channel(1);
            let version = Version { admitted: admitted.clone(), files, path: path.clone(), stat: object.stat.clone() };
            tokio::spawn(version.send((first, room), rest, wanted.stated_bytes().is_some(), sender));
            dto::StreamingBlob::wrap(futures::stream::poll_fn(move |cx| receiver.poll_recv(cx))).into()
        }
    };
    Ok(Download { object, status, headers, body })
}

async fn begin(caller: &Caller, path: &FsPath, look: Look, range: Option<Range<u64>>) -> Result<(Object, Vec<Bytes>)> {
    let look = Object::ops(path, look);
    let Some(Range { start, end }) = range else {
        return Ok((Object::from_answers(caller.run(&caller.files, look).await?)?, Vec::new()));
    };
    let range = FileRange { path: path.clone(), offset: start, length: end - start };
    let (answers, bytes) = caller.files.read_after(&caller.confined(look), range).await?;
    Ok((Object::from_answers(own_answers(Ok(answers))?)?, bytes))
}

fn bytes_in(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

/// One version of a file that is being sent.
#[derive(Clone)]
struct Version {
    admitted: Admitted,
    files: Files,
    path: FsPath,
    stat: Stat,
}

impl Version {
    /// Ends early if the receiver hangs up. After an error the client sees a body that is shorter than was promised.
    async fn send(
        self,
        (mut ready, mut _held): (Vec<Bytes>, Option<OwnedSemaphorePermit>),
        mut rest: Range<u64>,
        is_all_wanted: bool,
        sender: mpsc::Sender<Result<Bytes>>,
    ) -> Option<()> {
        let (mut windows, mut ahead) = (VecDeque::new(), if is_all_wanted { WINDOWS_AHEAD_MAX } else { 1 });
        loop {
            while windows.len() < ahead && !rest.is_empty() {
                let room = self.admitted.caller.read_ahead.clone().try_acquire_owned().ok();
                // With no room it holds one small window at a time.
                if room.is_none() && !(windows.is_empty() && ready.is_empty()) {
                    break;
                }
                // They end at multiples of their size, so that few of a block's chunks are fetched twice.
                let bytes = if ahead == 1 || room.is_none() { WINDOW_BYTES / 2 } else { WINDOW_BYTES };
                let end = (rest.start / bytes + 1).saturating_mul(bytes).min(rest.end);
                windows.push_back((tokio::spawn(self.clone().read(rest.start..end)), room));
                rest.start = end;
            }
            for bytes in ready.drain(..) {
                sender.send(Ok(bytes)).await.ok()?;
            }
            if windows.is_empty() && !rest.is_empty() {
                continue;
            }
            let reading;
            (reading, _held) = windows.pop_front()?;
            ready = match reading.await.ok()? {
                Ok(parts) => parts,
                Err(error) => {
                    tracing::info!(path = ?self.path, error = ?error.message, "a download broke off");
                    return sender.send(Err(error)).await.ok();
                }
            };
            ahead = (ahead + 1).min(WINDOWS_AHEAD_MAX);
        }
    }

    async fn read(self, mut range: Range<u64>) -> Result<Vec<Bytes>> {
        let (look, mut all) =
            (self.admitted.caller.confined([Op::Stat { path: self.path.clone(), follow: true }]), Vec::new());
        while !range.is_empty() {
            let wanted = FileRange { path: self.path.clone(), offset: range.start, length: range.end - range.start };
            let (answers, parts) = self.files.read_after(&look, wanted).await?;
            let Some(Answer::Stat(now)) = answers.last() else { return Err(unexpected()) };
            if now.inode != self.stat.inode || !now.continues(&self.stat) || parts.is_empty() {
                return Err(Error::expired(format!("{} has changed while it was being sent", self.path)));
            }
            range.start += bytes_in(&parts);
            all.extend(parts);
        }
        Ok(all)
    }
}
