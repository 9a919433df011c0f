//! The network interface, implemented with TCP and mutual TLS 1.3, in which both ends show a certificate.

use std::io;
use std::net::ToSocketAddrs;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{BoxFuture, Connection, Listener, Network};
use pactfs_types::{Formats, Identity, Role, wire};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{AlertDescription, ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::credentials::{BadCredentials, Credentials, NODE_HOST_NAME, identity_in};
use crate::formats::{self, About};
use crate::framing;
use crate::lobby::{Lobby, Place};
use crate::local::{self, Ends};
use crate::revoked::Revoked;
use crate::shared_port::{self, QueueListener};
use crate::shares::Shares;
use crate::socket::Socket;
use crate::visitor::{Approach, ByteStream, Visitor};

/// The node sends its [`About`], and hangs up.
const ABOUT: &[u8] = b"pactfs-about/1";
const ABOUT_BYTES_MAX: u64 = 4096;
const HTTP: &[u8] = b"http/1.1";
/// HTTP on behalf of someone else.
const TUNNEL: &[u8] = b"pactfs-tunnel/1";
/// The first byte of every TLS connection.
const HANDSHAKE_RECORD: u8 = 22;
/// Comes before that on a connection of the [vital](crate::vital()) lane.
const VITAL_MARK: u8 = 1;
const VISITORS_WAITING_MAX: usize = 64;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
/// For a peer whose machine is known to answer. It is only slow, and starting again would give it more to do.
/// A node gives it only while its lobby is not crowded.
const SLOW_HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(30);
const LISTEN_BACKLOG: u32 = 4096;
/// How much rustls encrypts before it must write.
const SOCKET_WRITE_BYTES: usize = 256 << 10;

pub struct TlsNetwork {
    identity: Identity,
    revoked: Arc<Revoked>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    runtime: Handle,
    visitors: Option<mpsc::Sender<Visitor>>,
    detects_cuts: bool,
    descriptor_min: Option<RawFd>,
}

impl TlsNetwork {
    /// A network whose sockets are served by the caller's tokio runtime.
    pub fn new(credentials: &Credentials) -> Result<Self, BadCredentials> {
        Self::on_tokio(credentials, Handle::current())
    }

    pub fn on_tokio(credentials: &Credentials, runtime: Handle) -> Result<Self, BadCredentials> {
        let (client, server) = configs(credentials).map_err(BadCredentials::from)?;
        Ok(Self {
            identity: credentials.identity()?,
            revoked: Arc::new(credentials.revoked.clone()),
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            runtime,
            visitors: None,
            detects_cuts: true,
            descriptor_min: None,
        })
    }

    /// A network that keeps the connections it dials through a cut, however long TCP then takes to recover. It is for
    /// those whose closing tells the peer that this process has died.
    pub fn outwaiting_cuts(self) -> Self {
        Self { detects_cuts: false, ..self }
    }

    /// A network whose accepted connections are the first to close if this process dies. Linux closes a dead process's
    /// descriptors from the highest down, so they are moved to `descriptor_min` or above. Behind those of thousands of
    /// clients they would close a tenth of a second later, into a link that those clients' redialling has filled.
    pub fn closing_first(self, descriptor_min: RawFd) -> Self {
        Self { descriptor_min: Some(descriptor_min), ..self }
    }

    /// Those who come for HTTP to any port that this network listens on from now on. Otherwise they are hung up on.
    pub fn visitors(&mut self) -> mpsc::Receiver<Visitor> {
        let (arrivals, visitors) = mpsc::channel(VISITORS_WAITING_MAX);
        self.visitors = Some(arrivals);
        visitors
    }

    /// A stream that the node at `addr`, which must have `role`, takes for an unknown visitor's.
    pub async fn tunnel_to(&self, addr: &str, role: Role) -> io::Result<impl ByteStream + use<>> {
        self.dial_for(TUNNEL, addr, role).await
    }

    /// Asks the node at `addr`, which must have `role`, what it is. It need share no format with us.
    pub async fn about(&self, addr: &str, role: Role) -> io::Result<About> {
        let (mut stream, mut answer) = (self.dial_for(ABOUT, addr, role).await?.take(ABOUT_BYTES_MAX), Vec::new());
        timeout(HANDSHAKE_TIME_MAX, stream.read_to_end(&mut answer)).await??;
        wire::decode(&answer).map_err(io::Error::other)
    }

    async fn dial_for(&self, protocol: &[u8], addr: &str, role: Role) -> io::Result<TlsStream<Socket>> {
        let mut config = ClientConfig::clone(self.connector.config());
        config.alpn_protocols = vec![protocol.to_vec()];
        let dialing = dial(Arc::new(config).into(), shared_port::split(addr).0, self.detects_cuts, &[]);
        let stream = timeout(HANDSHAKE_TIME_MAX, dialing).await??;
        if peer_of(&stream, &self.revoked)?.role != role {
            return Err(io::Error::other(format!("{addr} is not a {}", role.name())));
        }
        Ok(stream)
    }

    /// Listens on one port, and returns the ordinary connections and the [vital](crate::vital()) ones apart. The latter
    /// are accepted, shaken hands with and served by `vital_runtime`.
    pub fn listen_in_lanes(&self, addr: &str, vital_runtime: &Handle) -> io::Result<[Box<dyn Listener>; 2]> {
        let (socket, addr) = bind(addr, vital_runtime)?;
        let (ordinary, ordinary_listener) = ServingPool::new(&self.runtime, &addr);
        let (vital, vital_listener) = ServingPool::new(vital_runtime, &addr);
        vital_runtime.spawn(self.door(ordinary, vital).accept_all(socket));
        Ok([ordinary_listener, vital_listener])
    }

    fn door(&self, ordinary: ServingPool, vital: ServingPool) -> Arc<PortAcceptor> {
        let (acceptor, revoked) = (self.acceptor.clone(), self.revoked.clone());
        Arc::new(PortAcceptor {
            acceptor,
            revoked,
            shares: Shares::default(),
            visitors: self.visitors.clone(),
            descriptor_min: self.descriptor_min,
            ordinary,
            vital,
        })
    }

    fn connect_on(
        &self,
        runtime: &Handle,
        connector: &TlsConnector,
        mark: &'static [u8],
        addr: &str,
    ) -> BoxFuture<'static, io::Result<Connection>> {
        let (addr, naming) = shared_port::split(addr);
        let (connector, addr, detects_cuts) = (connector.clone(), addr.to_owned(), self.detects_cuts);
        let (time_max, revoked) = (self.dial_time_max(), self.revoked.clone());
        let dialing = runtime.spawn(async move {
            let dialing = async {
                established(dial(connector, &addr, detects_cuts, mark).await?, &revoked, &Shares::default()).await
            };
            let connection = timeout(time_max, dialing).await??;
            naming.into_iter().for_each(|frame| connection.sender.send(frame));
            Ok(connection)
        });
        Box::pin(async move { dialing.await? })
    }
}

/// Call this on each thread of a runtime that may still be running when the process exits.
///
/// AWS-LC aborts the process if a thread draws its *first* random bytes after the library's destructor has run.
pub fn prepare_thread_for_exit() {
    _ = ::aws_lc_rs::rand::fill(&mut [0]);
}

fn configs(credentials: &Credentials) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(credentials.authority.as_bytes())?)?;
    let roots = Arc::new(roots);
    let chain = vec![CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?];
    let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    client.alpn_protocols = Formats::SPOKEN.newest_first().map(formats::protocol_name).collect();
    client.resumption = rustls::client::Resumption::disabled();

    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    // The first of these that the client offers is chosen.
    let local = [formats::local_protocol_name()];
    server.alpn_protocols =
        [local.as_slice(), &client.alpn_protocols, &[ABOUT, TUNNEL, HTTP].map(<[u8]>::to_vec)].concat();
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

impl Network for TlsNetwork {
    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.connect_on(&self.runtime, &self.connector, &[], addr)
    }

    fn connect_near(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let mut config = ClientConfig::clone(self.connector.config());
        config.alpn_protocols.push(formats::local_protocol_name());
        self.connect_on(&self.runtime, &Arc::new(config).into(), &[], addr)
    }

    fn connect_vital(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.connect_on(&pactfs_host::vital_runtime(), &self.connector, &[VITAL_MARK], addr)
    }

    fn dial_time_max(&self) -> Duration {
        if self.detects_cuts { SLOW_HANDSHAKE_TIME_MAX } else { HANDSHAKE_TIME_MAX }
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        let (socket, addr) = bind(addr, &self.runtime)?;
        let (lane, listener) = ServingPool::new(&self.runtime, &addr);
        self.runtime.spawn(self.door(lane.clone(), lane).accept_all(socket));
        Ok(listener)
    }
}

/// Returns the socket, and its address with the port filled in.
fn bind(addr: &str, runtime: &Handle) -> io::Result<(TcpListener, String)> {
    let _entered = runtime.enter();
    let bind = || {
        let addr = addr.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(addr)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let socket = bind().map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {addr}: {error}")))?;
    let addr = socket.local_addr()?.to_string();
    Ok((socket, addr))
}

/// The threads that serve one kind of connection, and where those go once their peers have proved who they are.
#[derive(Clone)]
struct ServingPool {
    runtime: Handle,
    proved: mpsc::Sender<Connection>,
}

impl ServingPool {
    fn new(runtime: &Handle, addr: &str) -> (Self, Box<dyn Listener>) {
        let (proved, peers) = mpsc::channel(64);
        (Self { runtime: runtime.clone(), proved }, Box::new(QueueListener { addr: addr.to_owned(), peers }))
    }
}

/// All who come to one port.
struct PortAcceptor {
    acceptor: TlsAcceptor,
    revoked: Arc<Revoked>,
    shares: Shares,
    visitors: Option<mpsc::Sender<Visitor>>,
    descriptor_min: Option<RawFd>,
    ordinary: ServingPool,
    vital: ServingPool,
}

impl PortAcceptor {
    /// Shakes hands with many peers at once, so that a silent one holds up nobody.
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let lobby = Lobby::new();
        for number in 0.. {
            let accepted = tokio::select! {
                biased;
                () = self.ordinary.proved.closed() => return,
                accepted = listener.accept() => accepted,
            };
            let (socket, from) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(50)).await;
                    continue;
                }
            };
            let place = lobby.enter(from.ip(), number).await;
            let (door, time_max) =
                (self.clone(), if lobby.is_crowded() { HANDSHAKE_TIME_MAX } else { SLOW_HANDSHAKE_TIME_MAX });
            tokio::spawn(async move {
                if let Err(error) = door.admit(socket, place, time_max).await {
                    tracing::debug!(%from, %error, "handshake failed");
                }
            });
        }
    }

    async fn admit(self: Arc<Self>, mut socket: TcpStream, place: Place, time_max: Duration) -> io::Result<()> {
        let mut first_byte = [0];
        let crowded_out = || io::Error::other("too many from its address are waiting");
        place.unless_turned_out(timeout(time_max, socket.peek(&mut first_byte))).await.ok_or_else(crowded_out)???;
        place.has_spoken();
        let lane = if first_byte == [VITAL_MARK] {
            socket.read_u8().await?;
            self.vital.clone()
        } else {
            self.ordinary.clone()
        };
        // A socket belongs to the runtime that it was made in.
        let mut socket = socket.into_std()?;
        if let Some(Ok(moved)) = self.descriptor_min.map(|min| rustix::io::fcntl_dupfd_cloexec(&socket, min)) {
            socket = moved.into();
        }
        let greeting = lane.runtime.spawn(async move {
            let greeting = timeout(time_max, greet(TcpStream::from_std(socket)?, &self));
            match place.unless_turned_out(greeting).await.ok_or_else(crowded_out)??? {
                Arrival::Peer(connection) => _ = lane.proved.send(connection).await,
                // Never waited for, so that a crowd of visitors keeps no peer out.
                Arrival::Visitor(visitor) => _ = self.visitors.as_ref().map(|visitors| visitors.try_send(visitor)),
                Arrival::Answered => {}
            }
            Ok(())
        });
        greeting.await?
    }
}

enum Arrival {
    Peer(Connection),
    Visitor(Visitor),
    Answered,
}

async fn greet(
    socket: TcpStream,
    PortAcceptor { acceptor, revoked, shares, .. }: &PortAcceptor,
) -> io::Result<Arrival> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    let from_here = socket.peer_addr()?.ip().to_canonical().is_loopback();
    let socket = Socket::new(socket)?;
    if first_byte != [HANDSHAKE_RECORD] {
        let approach = if from_here { Approach::Private } else { Approach::Exposed };
        return Ok(Arrival::Visitor(Visitor { stream: Box::new(socket), approach }));
    }
    let mut stream: TlsStream<_> =
        acceptor.accept_with(socket, |tls| tls.set_buffer_limit(Some(SOCKET_WRITE_BYTES))).await?.into();
    let approach = match stream.get_ref().1.alpn_protocol() {
        Some(ABOUT) => {
            let about = wire::encode(&formats::about(&peer_of(&stream, revoked)?));
            stream.write_all(&about).await?;
            return stream.shutdown().await.map(|()| Arrival::Answered);
        }
        Some(TUNNEL) => peer_of(&stream, revoked).map(|_| Approach::Private)?,
        Some(HTTP) | None => Approach::Certified(peer_of(&stream, revoked)?),
        Some(_) => return established(stream, revoked, shares).await.map(Arrival::Peer),
    };
    Ok(Arrival::Visitor(Visitor { stream: Box::new(stream), approach }))
}

async fn dial(connector: TlsConnector, addr: &str, detects_cuts: bool, mark: &[u8]) -> io::Result<TlsStream<Socket>> {
    let mut socket = Socket::new(timeout(HANDSHAKE_TIME_MAX, TcpStream::connect(addr)).await??)?;
    socket.write_all(mark).await?;
    if detects_cuts {
        socket.detect_cuts()?;
    }
    let name = ServerName::try_from(NODE_HOST_NAME).expect("a valid name");
    let shaken = connector.connect_with(name, socket, |tls| tls.set_buffer_limit(Some(SOCKET_WRITE_BYTES))).await;
    shaken.map(Into::into).map_err(|error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => no_common_format(),
        _ => error,
    })
}

async fn established(mut stream: TlsStream<Socket>, revoked: &Revoked, shares: &Shares) -> io::Result<Connection> {
    let format = stream.get_ref().1.alpn_protocol().and_then(formats::of_protocol).ok_or_else(no_common_format)?;
    let (peer, socket) = (peer_of(&stream, revoked)?, stream.get_ref().0);
    if formats::is_outdated(&peer, format) {
        return Err(io::Error::other(format!("its program does not know format {}; upgrade it", formats::in_force())));
    }
    let (awaited, detects_cuts, share) = (socket.awaited.clone(), socket.detects_cuts(), shares.of(&peer));
    if stream.get_ref().1.alpn_protocol() == Some(&formats::local_protocol_name()) {
        let (ours, theirs) = socket.addrs()?;
        let moved = match stream {
            TlsStream::Client(_) => local::take_up(&mut stream, Ends { caller: ours, server: theirs }).await?,
            TlsStream::Server(_) => local::offer(&mut stream, Ends { caller: theirs, server: ours }).await?,
        };
        if let Some(moved) = moved {
            return Ok(Connection {
                detects_cuts,
                ..framing::connection(moved.into_split(), awaited, peer, format, share)
            });
        }
    }
    Ok(Connection { detects_cuts, ..framing::connection(tokio::io::split(stream), awaited, peer, format, share) })
}

fn no_common_format() -> io::Error {
    let (ours, advice) = (Formats::SPOKEN, "install the same release on both machines");
    io::Error::other(format!("it runs another version of pactfs, and this one speaks only {ours}; {advice}"))
}

fn peer_of(stream: &TlsStream<Socket>, revoked: &Revoked) -> io::Result<Identity> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    identity_in(certificate.ok_or_else(|| io::Error::other("the peer showed no certificate"))?, revoked)
        .map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    /// It starts itself again, since it exits. A destructor with a priority runs after those that have none.
    #[test]
    #[expect(unsafe_code, reason = "it registers a destructor")]
    fn a_prepared_thread_does_not_abort_an_exiting_process() {
        use std::os::unix::process::ExitStatusExt;
        use std::sync::{Barrier, OnceLock};

        static MEETING: Barrier = Barrier::new(2);
        static DRAWING_THREAD: OnceLock<std::path::PathBuf> = OnceLock::new();
        #[used]
        #[unsafe(link_section = ".fini_array.00101")]
        static LATE_DESTRUCTOR: extern "C" fn() = wait_until_it_blocks;
        extern "C" fn wait_until_it_blocks() {
            if std::env::var_os("EXITING_THREAD").is_some() {
                MEETING.wait();
                while !std::fs::read_to_string(DRAWING_THREAD.wait().join("stat")).unwrap().contains(") S ") {}
            }
        }
        if let Ok(kind) = std::env::var("EXITING_THREAD") {
            prepare_thread_for_exit();
            std::thread::spawn(move || {
                (kind == "prepared").then(prepare_thread_for_exit);
                MEETING.wait();
                MEETING.wait();
                DRAWING_THREAD.set(std::fs::canonicalize("/proc/thread-self").unwrap()).unwrap();
                ::aws_lc_rs::rand::fill(&mut [0])
            });
            MEETING.wait();
            std::process::exit(7);
        }
        let exit_beside = |kind| {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            again.arg("a_prepared_thread_does_not_abort").env("EXITING_THREAD", kind).output().unwrap().status
        };
        assert_eq!(exit_beside("prepared").code(), Some(7));
        assert_eq!(exit_beside("fresh").signal(), Some(libc::SIGABRT), "AWS-LC no longer needs the preparing");
    }

    /// Each announces a huge frame, or sends a request that counts as one and is never answered.
    #[tokio::test]
    async fn a_users_connections_share_a_bound_on_memory() {
        struct Numbers;
        impl pactfs_types::wire::Protocol for Numbers {
            type Request = Vec<u8>;
            type Response = ();
        }
        let (authority, host) = (Authority::generate().unwrap(), pactfs_host::Host::current());
        let network = |role, name| TlsNetwork::new(&authority.issue(&Identity::new(role, name)).unwrap()).unwrap();
        let prefix = |head: usize, body: u32| [&[1; 8][..], &(head as u32).to_le_bytes(), &body.to_le_bytes()].concat();
        let request = pactfs_types::wire::encode(&vec![0u8; 2_000_000]);
        for sent in [prefix(0, 63 << 20), [&prefix(request.len(), 0)[..], &request].concat()] {
            let listener = network(Role::Namenode, "nn1").listen("127.0.0.1:0").unwrap();
            let addr = listener.addr();
            let _serving = crate::serve(&host, listener, async |call: crate::Call<Numbers>| {
                if !call.request.is_empty() {
                    std::future::pending::<()>().await;
                }
                crate::Reply::new(())
            });
            let mut hang_ups = Vec::new();
            for _ in 0..20 {
                let mut stream = dial(network(Role::User, "eve").connector, &addr, false, &[]).await.unwrap();
                _ = stream.write_all(&sent).await.and(stream.flush().await);
                hang_ups.push(Box::pin(async move { stream.read_u8().await }));
            }
            let first = timeout(Duration::from_secs(120), futures::future::select_all(hang_ups)).await;
            let (_, _, _others) = first.expect("all are kept");

            let ada: Arc<dyn Network> = Arc::new(network(Role::User, "ada"));
            let ada = crate::Channel::<Numbers>::new(&host, &ada, &addr, Role::Namenode);
            ada.call_with_body(&vec![], vec![0; 63 << 20].into(), Duration::from_secs(120)).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_near_connection_knows_its_peer_whether_or_not_the_server_can_move_it() {
        let authority = Authority::generate().unwrap();
        let [node, ada] = [(Role::Datanode, "dn1"), (Role::User, "ada")]
            .map(|(role, name)| authority.issue(&Identity::new(role, name)).unwrap());
        for protocols_unknown in [0, 1] {
            let mut server = configs(&node).unwrap().1;
            server.alpn_protocols.drain(..protocols_unknown);
            let node = TlsNetwork { acceptor: Arc::new(server).into(), ..TlsNetwork::new(&node).unwrap() };
            let mut listener = node.listen("127.0.0.1:0").unwrap();
            let dialed = TlsNetwork::new(&ada).unwrap().connect_near(&listener.addr()).await.unwrap();
            let mut accepted = listener.accept().await;
            assert_eq!((&dialed.peer.name[..], &accepted.peer.name[..]), ("dn1", "ada"));
            assert_eq!(dialed.format, Formats::SPOKEN.newest);
            dialed.sender.send(pactfs_host::Frame { call: 7, body: vec![1; 3 << 20].into(), ..Default::default() });
            assert!(accepted.receiver.receive().await.unwrap().body == vec![1; 3 << 20]);
            drop(dialed);
            assert!(accepted.receiver.receive().await.is_none());
        }
    }

    #[tokio::test]
    async fn a_connection_that_is_to_close_first_gets_a_high_descriptor_if_there_is_one() {
        let credentials = Authority::generate().unwrap().issue(&Identity::new(Role::Namenode, "nn1")).unwrap();
        let network = || TlsNetwork::new(&credentials).unwrap();
        let is_open = || std::fs::read_link("/proc/self/fd/1000").is_ok();
        for descriptor_min in [RawFd::MAX, 1000] {
            let mut listener = network().closing_first(descriptor_min).listen("127.0.0.1:0").unwrap();
            let mut dialed = network().connect(&listener.addr()).await.unwrap();
            let accepted = listener.accept().await;
            assert_eq!(is_open(), descriptor_min == 1000);
            drop(accepted);
            assert!(dialed.receiver.receive().await.is_none());
        }
    }

    #[tokio::test]
    async fn a_peer_of_another_version_is_refused_and_the_caller_is_told_why() {
        let credentials = Authority::generate().unwrap().issue(&Identity::new(Role::Namenode, "nn1")).unwrap();
        let (mut client, mut server) = configs(&credentials).unwrap();
        let before = formats::protocol_name(pactfs_types::Format(Formats::SPOKEN.oldest.0 - 1));
        (client.alpn_protocols, server.alpn_protocols[0]) = (vec![before.clone()], before);
        server.alpn_protocols.retain(|name| formats::of_protocol(name).is_none());
        let ours = TlsNetwork::new(&credentials).unwrap();
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        let older = TlsNetwork { connector, acceptor, ..TlsNetwork::new(&credentials).unwrap() };
        for (caller, called) in [(&ours, &older), (&older, &ours)] {
            let listener = called.listen("127.0.0.1:0").unwrap();
            let refusal = caller.connect(&listener.addr()).await.err().unwrap();
            assert_eq!(refusal.to_string(), no_common_format().to_string());
            assert_eq!(caller.about(&listener.addr(), Role::Namenode).await.unwrap().known, formats::known());
        }
    }
}
