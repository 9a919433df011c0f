//! Links: a file or a tree, read-only, for whoever has its URL.
//!
//! The URL of a folder ends in a slash, and gives [a page of its names](crate::index). The coordinator keeps every path below the link's
//! own, so nothing here need be trusted for that.

use http::request::Parts;
use http::{Method, Response, StatusCode};
use pactfs_types::tokens::{Scope, TokenInfo};
use pactfs_types::{Error, check_name};
use percent_encoding::percent_decode_str;
use s3s::{Body, S3Error, S3ErrorCode, S3Result, s3_error};

use crate::callers::Callers;
use crate::download::{Download, Wanted, download};
use crate::errors::{OrS3, from_fs, no_such_key};
use crate::headers::{parameter, percent_encode, set};
use crate::index::index;
use crate::places::keep_place;

/// A link's URL is its gateway's, this, and its token. No bucket has the system folder's name.
pub const LINK_URL_PREFIX: &str = "/.pactfs/share/";

/// That of a file ends in its name, by which programs tell its format.
pub fn link_url(gateway: &str, link: &TokenInfo) -> String {
    let file = if let Scope::Link { path, is_folder: false, .. } = &link.scope { path.name() } else { None };
    format!("{gateway}{LINK_URL_PREFIX}{}/{}", link.token, percent_encode(file.unwrap_or_default()))
}

/// `rest` is the URL's path from the token on.
pub async fn answer(callers: &Callers, request: &Parts, rest: &str) -> S3Result<Response<Body>> {
    serve(callers, request, rest).await.map_err(without_details)
}

async fn serve(callers: &Callers, request: &Parts, rest: &str) -> S3Result<Response<Body>> {
    if request.method != Method::GET && request.method != Method::HEAD {
        return Err(s3_error!(MethodNotAllowed, "a link is read-only"));
    }
    let (token, below) = rest.split_once('/').unwrap_or((rest, ""));
    let admitted = callers.find(token).await?;
    let Scope::Link { path: top, is_folder, .. } = admitted.info.scope.clone() else {
        return Err(from_fs(Error::unknown_token()));
    };
    let admitted = admitted.admit()?;
    keep_place(&request.extensions);
    let below = percent_decode_str(below).decode_utf8().map_err(|_| s3_error!(InvalidURI, "a name is not UTF-8"))?;
    // rclone asks so for a name that has a colon.
    let below = Vec::from_iter(below.split('/').filter(|name| *name != ".")).join("/");
    below.split_terminator('/').try_for_each(check_name).map_err(|_| s3_error!(InvalidURI, "that can be no path"))?;
    let path = match is_folder {
        true => top.join(&below).or_s3()?,
        false => Some(top.clone()).filter(|top| top.name() == Some(&below)).ok_or_else(no_such_key)?,
    };
    if is_folder && rest.ends_with('/') {
        return index(admitted, path, &below, parameter(&request.uri, "after"), request.version).await;
    } else if is_folder && below.is_empty() {
        return Ok(redirect_to_folder(request));
    }
    let wanted =
        Wanted { path: &path, headers: &request.headers, is_head: request.method == Method::HEAD, part_number: None };
    let Download { status, mut headers, body, .. } = download(&admitted, wanted).await?;
    set(&mut headers, "content-type", "application/octet-stream");
    set(&mut headers, "content-disposition", "attachment");
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    Ok(response)
}

fn redirect_to_folder(request: &Parts) -> Response<Body> {
    let mut response = Response::new(Body::empty());
    *response.status_mut() = StatusCode::FOUND;
    set(response.headers_mut(), "location", format!("{}/", request.uri.path()));
    response
}

/// The filesystem's messages name paths, owners and nodes, which an outsider is not to learn.
fn without_details(mut error: S3Error) -> S3Error {
    match error.code() {
        S3ErrorCode::InvalidAccessKeyId => {
            return s3_error!(AccessDenied, "there is no such link, or it has been revoked");
        }
        S3ErrorCode::AccessDenied => error.set_message("this link does not give that"),
        S3ErrorCode::InvalidArgument => error.set_message("that is no file which can be read"),
        S3ErrorCode::ServiceUnavailable | S3ErrorCode::InternalError => {
            error.set_message("that cannot be read just now")
        }
        _ => {}
    }
    error
}
