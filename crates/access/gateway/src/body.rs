//! A request's body as it comes off the connection, before `s3s` has decoded it. This bounds its silences and its memory.
//!
//! `s3s` holds each chunk of an `aws-chunked` body whole, and some clients send a whole object as one chunk. So unsigned
//! chunks are cut here into the pieces in which they arrive. A signed one cannot be cut, and is refused if it is too large.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use s3s::crypto::{Checksum, Sha256};
use s3s::{S3Error, s3_error};
use tokio::time::Sleep;

use crate::errors::wrong_hash;
use crate::headers::text;

/// Enough for the 10,000 parts of an upload, with their checksums.
pub const XML_BYTES_MAX: usize = 4 << 20;
const SILENCE_MAX: Duration = Duration::from_secs(60);
const SIGNED_CHUNK_BYTES_MAX: u64 = 16 << 20;
/// `s3s` refuses a longer one too.
const CHUNK_HEADER_BYTES_MAX: usize = 1024;

/// What the handler of a request can learn of its raw body.
#[derive(Default)]
pub struct BodyLog {
    /// Why it was ended here.
    pub refusal: Mutex<Option<S3Error>>,
    /// That of a POST, which `s3s` parses without verifying its checksum.
    pub copy: Mutex<Vec<u8>>,
}

pub struct RawBody {
    incoming: Incoming,
    log: Arc<BodyLog>,
    is_copied: bool,
    stated_hash: Option<Vec<u8>>,
    chunks: Option<Chunks>,
    ready: VecDeque<Bytes>,
    silence: Option<Pin<Box<Sleep>>>,
    bytes_in: Arc<AtomicU64>,
}

/// Follows the framing of an `aws-chunked` body. What is malformed is passed on as it is, for `s3s` to refuse.
struct Chunks {
    are_signed: bool,
    at: ChunkPart,
}

enum ChunkPart {
    /// So much of its line has come.
    Header(Vec<u8>),
    /// So many bytes are to come.
    Data(u64),
    /// The same, for the line break that follows.
    Break(u64),
    Trailers,
}

impl RawBody {
    /// The request gets its [`BodyLog`] as an extension.
    pub fn wrap(request: Request<Incoming>, bytes_in: Arc<AtomicU64>) -> Request<s3s::Body> {
        let (mut parts, incoming) = request.into_parts();
        if incoming.is_end_stream() && parts.method != Method::PUT && parts.method != Method::POST {
            return Request::from_parts(parts, s3s::Body::empty());
        }
        let encoding = text(&parts.headers, "x-amz-content-sha256").and_then(|it| it.strip_prefix("STREAMING-"));
        let chunks = encoding.map(|it| Chunks::new(!it.starts_with("UNSIGNED")));
        let (log, is_copied) = (Arc::<BodyLog>::default(), parts.method == Method::POST && chunks.is_none());
        parts.extensions.insert(log.clone());
        let stated_hash = text(&parts.headers, "x-amz-content-sha256").and_then(|it| hex::decode(it).ok());
        let body =
            Self { incoming, log, is_copied, stated_hash, chunks, ready: VecDeque::new(), silence: None, bytes_in };
        Request::from_parts(parts, s3s::Body::http_body(body))
    }

    fn poll_more(&mut self, cx: &mut Context<'_>) -> Poll<Result<bool, S3Error>> {
        let Poll::Ready(frame) = Pin::new(&mut self.incoming).poll_frame(cx) else {
            ready!(self.silence.get_or_insert_with(|| Box::pin(tokio::time::sleep(SILENCE_MAX))).as_mut().poll(cx));
            return Poll::Ready(Err(s3_error!(RequestTimeout, "the body has been silent for a minute")));
        };
        self.silence = None;
        let Some(frame) = frame else { return Poll::Ready(Ok(false)) };
        let bytes =
            frame.map_err(|_| s3_error!(IncompleteBody, "the body was cut short"))?.into_data().unwrap_or_default();
        self.bytes_in.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        if self.is_copied {
            let mut copy = self.log.copy.lock();
            if copy.len() + bytes.len() > XML_BYTES_MAX {
                return Poll::Ready(Err(s3_error!(
                    MaxMessageLengthExceeded,
                    "a request may have at most 4 MiB of XML"
                )));
            }
            copy.extend_from_slice(&bytes);
            // `s3s` would call this an internal error, after which a client must fear that its request was done.
            if self.incoming.is_end_stream()
                && self.stated_hash.as_ref().is_some_and(|it| *it != Sha256::checksum(&copy))
            {
                return Poll::Ready(Err(wrong_hash()));
            }
        }
        match &mut self.chunks {
            Some(chunks) => chunks.pass(bytes, &mut self.ready)?,
            None => self.ready.push_back(bytes),
        }
        Poll::Ready(Ok(true))
    }
}

impl Body for RawBody {
    type Data = Bytes;
    type Error = std::io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<std::io::Result<Frame<Bytes>>>> {
        while self.ready.is_empty() {
            match ready!(self.poll_more(cx)) {
                Ok(true) => {}
                Ok(false) => break,
                Err(refusal) => {
                    *self.log.refusal.lock() = Some(refusal);
                    return Poll::Ready(Some(Err(std::io::Error::other("the body was refused"))));
                }
            }
        }
        Poll::Ready(self.ready.pop_front().map(|bytes| Ok(Frame::data(bytes))))
    }

    fn size_hint(&self) -> SizeHint {
        if self.chunks.is_some() { SizeHint::new() } else { self.incoming.size_hint() }
    }
}

impl Chunks {
    fn new(are_signed: bool) -> Self {
        Self { are_signed, at: ChunkPart::Header(Vec::new()) }
    }

    fn pass(&mut self, mut bytes: Bytes, out: &mut VecDeque<Bytes>) -> Result<(), S3Error> {
        while !bytes.is_empty() {
            match &mut self.at {
                ChunkPart::Header(line) => {
                    let end = bytes.iter().position(|&byte| byte == b'\n');
                    line.extend_from_slice(&bytes.split_to(end.map_or(bytes.len(), |end| end + 1)));
                    if end.is_some() || line.len() > CHUNK_HEADER_BYTES_MAX {
                        let line = std::mem::take(line);
                        self.begin_chunk(line, out)?;
                    }
                }
                ChunkPart::Data(left) => {
                    let data = take(&mut bytes, left);
                    match self.are_signed {
                        true => out.push_back(data),
                        false => out.extend([format!("{:x}\r\n", data.len()).into(), data, "\r\n".into()]),
                    }
                    if *left == 0 {
                        self.at = ChunkPart::Break(2);
                    }
                }
                ChunkPart::Break(left) => {
                    let (expected, line_break) = (&b"\r\n"[2 - *left as usize..], take(&mut bytes, left));
                    if !expected.starts_with(&line_break) {
                        return Err(malformed());
                    }
                    out.extend(self.are_signed.then_some(line_break));
                    if *left == 0 {
                        self.at = ChunkPart::Header(Vec::new());
                    }
                }
                ChunkPart::Trailers => out.push_back(std::mem::take(&mut bytes)),
            }
        }
        Ok(())
    }

    fn begin_chunk(&mut self, line: Vec<u8>, out: &mut VecDeque<Bytes>) -> Result<(), S3Error> {
        let digits = str::from_utf8(&line).ok().and_then(|line| line.strip_suffix("\r\n")?.split(';').next());
        // `s3s` reads only the first eight digits, and must not find other chunks than we do.
        let digits =
            digits.filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()) && (it.len() <= 8 || !self.are_signed));
        let size = digits.and_then(|it| u64::from_str_radix(it, 16).ok()).ok_or_else(malformed)?;
        if self.are_signed && size > SIGNED_CHUNK_BYTES_MAX {
            return Err(s3_error!(EntityTooLarge, "a signed chunk may have at most 16 MiB"));
        }
        out.extend((self.are_signed || size == 0).then(|| line.into()));
        self.at = if size == 0 { ChunkPart::Trailers } else { ChunkPart::Data(size) };
        Ok(())
    }
}

fn take(bytes: &mut Bytes, left: &mut u64) -> Bytes {
    let taken = bytes.split_to((bytes.len() as u64).min(*left) as usize);
    *left -= taken.len() as u64;
    taken
}

fn malformed() -> S3Error {
    s3_error!(IncompleteBody, "the body's chunks are malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passed(are_signed: bool, pieces: &[&'static str]) -> Result<String, S3Error> {
        let (mut chunks, mut out) = (Chunks::new(are_signed), VecDeque::new());
        pieces.iter().try_for_each(|&piece| chunks.pass(piece.into(), &mut out))?;
        Ok(String::from_utf8(Vec::from(out).concat()).unwrap())
    }

    #[test]
    fn an_unsigned_chunk_is_cut_as_it_arrives_and_a_signed_one_is_left_whole() {
        let pieces = ["b", "\r\nhello", " world\r", "\n0\r\nsum:1\r\n", "\r\n"];
        assert_eq!(passed(false, &pieces).unwrap(), "5\r\nhello\r\n6\r\n world\r\n0\r\nsum:1\r\n\r\n");
        assert_eq!(passed(true, &pieces).unwrap(), pieces.concat());
    }

    #[test]
    fn chunks_that_are_malformed_or_too_large_to_hold_are_refused() {
        for bad in ["1000001;chunk-signature=0\r\n", "000000001\r\n", "+1\r\n", "1\r\nab", "1\n"] {
            assert!(passed(true, &[bad]).is_err(), "{bad:?}");
        }
    }
}
