//! HTTP's conditional requests (RFC 9110, section 13), for reads, for writes and for the source of a copy.

use std::time::SystemTime;

use http::HeaderMap;
use s3s::{S3Error, S3Result, s3_error};

use crate::errors::no_such_key;
use crate::headers::text;
use crate::object::Object;

#[derive(Default)]
pub struct Conditions<'a> {
    pub if_match: Option<&'a str>,
    pub if_none_match: Option<&'a str>,
    pub if_modified_since: Option<SystemTime>,
    pub if_unmodified_since: Option<SystemTime>,
}

impl<'a> Conditions<'a> {
    /// `prefix` begins the names of the headers.
    pub fn of(headers: &'a HeaderMap, prefix: &str) -> Self {
        let get =
            |name| if prefix.is_empty() { text(headers, name) } else { text(headers, &format!("{prefix}{name}")) };
        let date = |name| httpdate::parse_http_date(get(name)?).ok();
        Self {
            if_match: get("if-match"),
            if_none_match: get("if-none-match"),
            if_modified_since: date("if-modified-since"),
            if_unmodified_since: date("if-unmodified-since"),
        }
    }

    pub fn are_none(&self) -> bool {
        self.if_match.or(self.if_none_match).is_none() && self.if_modified_since.or(self.if_unmodified_since).is_none()
    }

    /// Fails unless the object is the one that the caller expects. Then says whether it differs from the caller's copy.
    pub fn is_modified(&self, object: &Object) -> S3Result<bool> {
        let is_expected = match self.if_match {
            Some(etags) => lists(etags, &object.etag()),
            None => self.if_unmodified_since.is_none_or(|since| object.modified() <= since),
        };
        if !is_expected {
            return Err(failed());
        }
        Ok(match self.if_none_match {
            Some(etags) => !lists(&etags.replace("W/", ""), &object.etag()),
            None => self.if_modified_since.is_none_or(|since| object.modified() > since),
        })
    }

    /// For a request that changes something.
    pub fn check(&self, object: Option<&Object>) -> S3Result<()> {
        match object {
            None if self.if_match.is_some() => Err(no_such_key()),
            Some(object) if !self.is_modified(object)? => Err(failed()),
            _ => Ok(()),
        }
    }
}

pub fn failed() -> S3Error {
    s3_error!(PreconditionFailed, "the object is not as a condition of the request says")
}

pub fn lists(etags: &str, etag: &str) -> bool {
    etags.split(',').map(str::trim).any(|listed| listed == "*" || listed.trim_matches('"') == etag)
}
