//! Small helpers for headers and URLs.

use std::borrow::Cow;

use http::{HeaderMap, HeaderName, HeaderValue, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~').remove(b'/');

/// A value that is not UTF-8 reads as empty, so that it matches nothing rather than being passed over.
pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| str::from_utf8(value.as_bytes()).unwrap_or_default())
}

/// Leaves out what can be no header. A note may hold anything.
pub fn set(headers: &mut HeaderMap, name: &str, value: impl AsRef<str>) {
    if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::from_bytes(value.as_ref().as_bytes())) {
        headers.insert(name, value);
    }
}

/// HTTP lets a list be sent on several lines, and a signature covers it as one. `s3s` and [`text`] take only one line.
pub fn join_repeated(headers: &mut HeaderMap) {
    if headers.len() > headers.keys_len() {
        let join = |name: &HeaderName| {
            let lines = Vec::from_iter(headers.get_all(name).iter().map(HeaderValue::as_bytes));
            (name.clone(), HeaderValue::from_bytes(&lines.join(&b',')).expect("each line was a value"))
        };
        *headers = headers.keys().map(join).collect();
    }
}

/// The names and values in the query.
pub fn parameters(uri: &Uri) -> impl Iterator<Item = (String, String)> {
    let decode = |text: &str| percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into_owned();
    let pairs = uri.query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty());
    pairs.map(|pair| pair.split_once('=').unwrap_or((pair, ""))).map(move |(name, value)| (decode(name), decode(value)))
}

/// The first value of a parameter in the query.
pub fn parameter(uri: &Uri, name: &str) -> Option<String> {
    parameters(uri).find_map(|(own, value)| (own == name).then_some(value))
}

pub fn percent_encode(path: &str) -> Cow<'_, str> {
    utf8_percent_encode(path, ESCAPED).into()
}
