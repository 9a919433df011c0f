//! The HTTP server: connections, TLS, cross-origin requests, and the headers that keep a browser from running a file.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode};
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::{TokioIo, TokioTimer};
use pactfs_client::Client;
use pactfs_types::tokens::{self, ANNOUNCE_EVERY_MS, Announcement};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use s3s::service::S3Service;
use s3s::{Body, S3Result, s3_error};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::body::{BodyLog, RawBody};
use crate::callers::Callers;
use crate::headers::{join_repeated, text};
use crate::links::{self, LINK_URL_PREFIX};
use crate::places::{Place, Places};

const CONNECTIONS_MAX: usize = 4096;
/// For a handshake, and for each request's headers.
const HEAD_TIME_MAX: Duration = Duration::from_secs(30);
/// A client that takes none of a download for this long is dropped. Programs such as samtools pause while they compute.
const STALL_TIME_MAX: Duration = Duration::from_secs(600);
/// Closing a socket with unread bytes resets it, and a client that is still sending would then miss its refusal.
const LINGER_TIME_MAX: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Config {
    /// The URL by which others reach it, if that is not where it listens.
    pub url: Option<String>,
    /// PEM files: the chain of certificates, and the private key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// The web pages that may use it from a browser. With none, any page may use links, and none S3.
    pub origins: Vec<String>,
    /// For each key and link.
    pub requests_per_second: u32,
}

pub struct Gateway {
    listener: TcpListener,
    shared: Arc<Shared>,
}

struct Shared {
    client: Client,
    callers: Arc<Callers>,
    s3: S3Service,
    tls: Option<TlsAcceptor>,
    spelling: http::Extensions,
    url: String,
    origins: Vec<String>,
    requests: AtomicU64,
    failures: AtomicU64,
    bytes_in: Arc<AtomicU64>,
    bytes_out: AtomicU64,
}

impl Gateway {
    /// `client` must have a gateway's key. `host_name` goes into its URL if it listens on every interface.
    pub async fn new(client: Client, listener: TcpListener, host_name: &str, config: Config) -> Result<Self> {
        let addr = listener.local_addr()?;
        ensure!(
            config.tls.is_some() || addr.ip().is_loopback(),
            "without TLS anybody on the network could read files and links, so a gateway then listens only on loopback; give \
             --tls-cert and --tls-key"
        );
        let tls = config.tls.as_ref().map(|(chain, key)| acceptor(chain, key)).transpose()?;
        let url =
            config.url.unwrap_or_else(|| own_url(addr, host_name, tls.is_some())).trim_end_matches('/').to_owned();
        let callers = Arc::new(Callers::new(client.clone(), config.requests_per_second));
        let origins = config.origins.iter().map(|origin| origin.trim_end_matches('/').to_owned()).collect();
        let (s3, (requests, failures, bytes_in, bytes_out)) = (crate::s3::service(callers.clone()), Default::default());
        let spelling = crate::spelling::customary_spelling().await;
        let shared =
            Shared { client, callers, s3, tls, spelling, url, origins, requests, failures, bytes_in, bytes_out };
        Ok(Self { listener, shared: Arc::new(shared) })
    }

    pub fn url(&self) -> &str {
        &self.shared.url
    }

    pub async fn serve(&self) -> Infallible {
        tokio::select! {
            never = self.accept_forever() => never,
            never = self.shared.announce_forever() => never,
        }
    }

    async fn accept_forever(&self) -> Infallible {
        let mut places = Places::new(CONNECTIONS_MAX);
        loop {
            match self.listener.accept().await {
                Ok((socket, _)) => {
                    let (shared, place) = (self.shared.clone(), places.take().await);
                    tokio::spawn(async move {
                        tokio::select! { _ = shared.receive(socket, &place) => {}, () = place.displaced() => {} }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

fn own_url(addr: SocketAddr, host_name: &str, has_tls: bool) -> String {
    let scheme = if has_tls { "https" } else { "http" };
    if addr.ip().is_unspecified() {
        format!("{scheme}://{host_name}:{}", addr.port())
    } else {
        format!("{scheme}://{addr}")
    }
}

fn acceptor(chain: &Path, key: &Path) -> Result<TlsAcceptor> {
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let certificates = certificates.with_context(|| format!("cannot read certificates from {}", chain.display()))?;
    let key = PrivateKeyDer::from_pem_file(key).with_context(|| format!("cannot read a key from {}", key.display()))?;
    let config = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config =
        config.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(certificates, key);
    Ok(TlsAcceptor::from(Arc::new(config.context("cannot use --tls-cert with --tls-key")?)))
}

impl Shared {
    async fn announce_forever(&self) -> Infallible {
        let mut last_error = None;
        loop {
            let announcement = Announcement {
                url: self.url.clone(),
                requests: self.requests.load(Relaxed),
                failures: self.failures.load(Relaxed),
                bytes_in: self.bytes_in.load(Relaxed),
                bytes_out: self.bytes_out.load(Relaxed),
            };
            let error = self.client.request_tokens(tokens::Request::Announce(announcement)).await.err();
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(%error, "cannot announce this gateway");
            }
            last_error = error;
            self.callers.forget_idle();
            tokio::time::sleep(Duration::from_millis(ANNOUNCE_EVERY_MS)).await;
        }
    }

    async fn receive(self: Arc<Self>, socket: TcpStream, place: &Arc<Place>) -> Option<()> {
        socket.set_nodelay(true).ok()?;
        rustix::net::sockopt::set_tcp_user_timeout(&socket, STALL_TIME_MAX.as_millis() as u32).ok()?;
        match &self.tls {
            Some(tls) => self.converse(timeout(HEAD_TIME_MAX, tls.accept(socket)).await.ok()?.ok()?, place).await,
            None => self.converse(socket, place).await,
        }
    }

    async fn converse(self: &Arc<Self>, stream: impl AsyncRead + AsyncWrite + Unpin, place: &Arc<Place>) -> Option<()> {
        let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(place.clone());
            let this = self.clone();
            Box::pin(async move { Ok::<_, Infallible>(this.answer(request).await) })
        });
        let mut builder = hyper::server::conn::http1::Builder::new();
        // A client may close its half once it has sent a request. One that was cut short is then told so.
        builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIME_MAX).half_close(true);
        let ended = builder.serve_connection(TokioIo::new(stream), service).without_shutdown().await.ok()?;
        let mut stream = ended.io.into_inner();
        let lingering = async {
            stream.shutdown().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        timeout(LINGER_TIME_MAX, lingering).await.ok().map(drop)
    }

    async fn answer(&self, mut request: Request<Incoming>) -> Response<Body> {
        join_repeated(request.headers_mut());
        let (is_link, is_get) = (request.uri().path().starts_with(LINK_URL_PREFIX), request.method() == Method::GET);
        let origin = request.headers().get("origin").filter(|origin| self.admits(origin, is_link)).cloned();
        let (has_body, expects) = (!request.body().is_end_stream(), request.headers().contains_key("expect"));
        let answered = match *request.method() {
            Method::OPTIONS if origin.is_some() => Ok(preflight(request.headers(), is_link)),
            Method::OPTIONS => {
                Err(s3_error!(AccessDenied, "this origin is not allowed; see the gateway's --allow-origin"))
            }
            _ if is_link => {
                let (parts, _) = request.into_parts();
                links::answer(&self.callers, &parts, &parts.uri.path()[LINK_URL_PREFIX.len()..]).await
            }
            _ => self.answer_s3(request).await,
        };
        let mut response = answered.or_else(s3s::S3Error::to_http_response).unwrap_or_else(|_| {
            let mut response = Response::new(Body::empty());
            *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
            response
        });
        self.requests.fetch_add(1, Relaxed);
        self.failures.fetch_add(response.status().is_server_error().into(), Relaxed);
        let length = text(response.headers(), "content-length").filter(|_| is_get).and_then(|it| it.parse().ok());
        self.bytes_out.fetch_add(length.unwrap_or(0), Relaxed);
        // `hyper` hangs up if a body is left unread. A client that is not told would send its next request into that.
        // With no body to ask for it sends no `100 Continue`, and some releases of botocore then take this answer for the next too.
        if if has_body { !response.status().is_success() } else { expects } {
            response.headers_mut().insert("connection", HeaderValue::from_static("close"));
        }
        protect(response.headers_mut(), origin, is_link);
        response.extensions_mut().clone_from(&self.spelling);
        response
    }

    async fn answer_s3(&self, request: Request<Incoming>) -> S3Result<Response<Body>> {
        // `s3s` would hold the whole form in memory, and before it asks who sent it.
        let is_form =
            text(request.headers(), "content-type").is_some_and(|it| it.to_ascii_lowercase().contains("form-data"));
        if request.method() == Method::POST && is_form {
            return Err(s3_error!(NotImplemented, "forms cannot upload objects; use a presigned PUT"));
        }
        let request = RawBody::wrap(request, self.bytes_in.clone());
        let log = request.extensions().get::<Arc<BodyLog>>().cloned();
        let mut response = self.s3.call(request).await.map_err(|_| s3_error!(InternalError))?;
        if let Some(refusal) = log.and_then(|log| log.refusal.lock().take()) {
            return Err(refusal);
        }
        match response.extensions_mut().remove::<StatusCode>() {
            Some(status) => *response.status_mut() = status,
            None => escape_carriage_returns(response.body_mut()),
        }
        Ok(response)
    }

    fn admits(&self, origin: &HeaderValue, is_link: bool) -> bool {
        (is_link && self.origins.is_empty()) || self.origins.iter().any(|allowed| allowed == "*" || origin == allowed)
    }
}

/// For a body of XML, whose parser would read a bare one as a line feed. `s3s` writes them only as parts of keys.
fn escape_carriage_returns(body: &mut Body) {
    if let Some(xml) = body.bytes().filter(|xml| xml.contains(&b'\r')) {
        *body = Body::from(Vec::from_iter(xml.split(|&byte| byte == b'\r')).join(&b"&#13;"[..]));
    }
}

fn preflight(asked: &HeaderMap, is_link: bool) -> Response<Body> {
    let mut response = Response::new(Body::empty());
    *response.status_mut() = StatusCode::NO_CONTENT;
    let headers = response.headers_mut();
    let methods = if is_link { "GET, HEAD" } else { "GET, HEAD, PUT, POST, DELETE" };
    headers.insert("access-control-allow-methods", HeaderValue::from_static(methods));
    headers.insert("access-control-max-age", HeaderValue::from_static("3600"));
    if let Some(wanted) = asked.get("access-control-request-headers") {
        headers.insert("access-control-allow-headers", wanted.clone());
    }
    response
}

/// All users' files share the gateway's origin, so none may run as a page of it. And a link's URL is its secret.
fn protect(headers: &mut HeaderMap, origin: Option<HeaderValue>, is_link: bool) {
    let mut set = |name, value| _ = headers.insert(name, HeaderValue::from_static(value));
    set("content-security-policy", "sandbox allow-downloads; default-src 'none'");
    set("x-content-type-options", "nosniff");
    set("vary", "origin");
    if is_link {
        set("referrer-policy", "no-referrer");
        set("cache-control", "private, no-cache");
        set("x-robots-tag", "noindex");
    }
    if let Some(origin) = origin {
        set("access-control-expose-headers", "*");
        headers.insert("access-control-allow-origin", origin);
    }
}
