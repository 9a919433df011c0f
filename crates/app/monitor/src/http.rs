//! As much HTTP as a browser and Prometheus need: one request with no body, one response, and the connection closes.

use std::io;

use bytes::Bytes;
use pactfs_net::ByteStream;
use pactfs_types::{Error, ErrorKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Browsers send every cookie that anything on the same host has set.
const HEAD_BYTES_MAX: usize = 32 << 10;
const HEADERS_MAX: usize = 64;
/// Jobs' names and stderr are other users' text. Should one ever reach the page as markup, it still cannot run.
const POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

pub struct HttpRequest {
    pub method: String,
    pub path: String,
    query: String,
    pub pass: Option<String>,
}

impl HttpRequest {
    /// None for anything that is not a request.
    pub async fn read(stream: &mut impl ByteStream) -> Option<Self> {
        let mut head = Vec::with_capacity(4096);
        while head.len() < HEAD_BYTES_MAX && stream.read_buf(&mut head).await.ok()? > 0 {
            let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
            let mut parsed = httparse::Request::new(&mut headers);
            if parsed.parse(&head).ok()?.is_complete() {
                let (path, query) = parsed.path?.split_once('?').unwrap_or((parsed.path?, ""));
                let proof = parsed.headers.iter().find(|header| header.name.eq_ignore_ascii_case("authorization"));
                let pass = proof.and_then(|header| str::from_utf8(header.value).ok()?.strip_prefix("Bearer "));
                let (method, pass) = (parsed.method?.to_owned(), pass.map(str::to_owned));
                return Some(Self { method, path: path.to_owned(), query: query.to_owned(), pass });
            }
        }
        None
    }

    /// As it was sent: the page puts only digits and hex in a query.
    pub fn parameter(&self, name: &str) -> Option<&str> {
        self.query.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Code {
    Ok = 200,
    BadRequest = 400,
    Unauthorized = 401,
    Forbidden = 403,
    NotFound = 404,
    MethodNotAllowed = 405,
    Unavailable = 503,
}

pub struct HttpResponse {
    code: Code,
    content_type: &'static str,
    body: Bytes,
}

impl HttpResponse {
    pub fn new(content_type: &'static str, body: impl Into<Bytes>) -> Self {
        Self { code: Code::Ok, content_type, body: body.into() }
    }

    pub fn json(value: &impl serde::Serialize) -> Self {
        Self::new("application/json", serde_json::to_vec(value).expect("our reports always encode"))
    }

    pub fn refusal(code: Code, why: &str) -> Self {
        Self { code, ..Self::new("text/plain", format!("{why}\n")) }
    }

    pub async fn send(self, stream: &mut impl ByteStream) -> io::Result<()> {
        let Self { code, content_type, body } = self;
        let challenge = if matches!(code, Code::Unauthorized) { "www-authenticate: Bearer\r\n" } else { "" };
        let head = format!(
            "HTTP/1.1 {} {code:?}\r\ncontent-type: {content_type}; charset=utf-8\r\ncontent-length: {}\r\n{challenge}\
            content-security-policy: {POLICY}\r\nx-content-type-options: nosniff\r\ncache-control: no-store\r\n\
            connection: close\r\n\r\n",
            code as u16,
            body.len()
        );
        stream.write_all(head.as_bytes()).await?;
        stream.write_all(&body).await?;
        stream.shutdown().await
    }
}

impl From<Error> for HttpResponse {
    fn from(error: Error) -> Self {
        let code = match error.kind {
            ErrorKind::Invalid => Code::BadRequest,
            ErrorKind::Denied => Code::Forbidden,
            ErrorKind::NotFound => Code::NotFound,
            _ => Code::Unavailable,
        };
        Self::refusal(code, &error.message)
    }
}
