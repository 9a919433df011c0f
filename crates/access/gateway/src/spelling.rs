//! The customary spelling of headers' names. HTTP ignores their case, and `hyper` writes them in small letters.
//!
//! But samtools 1.16 looks for exactly `ETag`. Without that it aborts its upload, and still exits with 0.

use std::convert::Infallible;

use http::{Extensions, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;

const SAMPLE: &str = "GET / HTTP/1.0\r\nAccept-Ranges: x\r\nContent-Length: 0\r\nContent-Range: x\r\nContent-Type: x\r\n\
    ETag: x\r\nLast-Modified: x\r\nLocation: x\r\n\r\n";

/// Give a response these extensions. `hyper` keeps spellings only for proxies, in a private type, so it parses a sample for us.
pub async fn customary_spelling() -> Extensions {
    let learnt = Mutex::new(Extensions::new());
    let service = hyper::service::service_fn(|request| {
        *learnt.lock() = request.into_parts().0.extensions;
        std::future::ready(Ok::<_, Infallible>(Response::new(s3s::Body::empty())))
    });
    let stream = TokioIo::new(tokio::io::join(SAMPLE.as_bytes(), tokio::io::sink()));
    _ = hyper::server::conn::http1::Builder::new()
        .preserve_header_case(true)
        .half_close(true)
        .serve_connection(stream, service)
        .await;
    learnt.into_inner()
}
