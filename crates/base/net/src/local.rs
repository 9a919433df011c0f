//! Moving a connection to a Unix socket once TLS has proved who both ends are, if they are on one machine.
//!
//! Bytes that never leave the kernel need no cipher. The steps, of which only the third is not within TLS:
//!
//! 1. The server listens on a socket with a random name.
//! 2. It offers that name and a secret, and says between which addresses it sees the connection.
//! 3. If the caller sees the same, so that nothing relays for it, it connects and sends the secret.
//! 4. It says whether it did, and the server says whether it has found the secret.
//!
//! Anybody on the machine can see the name, but only the caller knows the secret. The server has held the name until its last
//! word, so the caller has reached nobody else. If either says no, the connection stays as it is.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixListener};
use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use pactfs_host::Network;
use pactfs_types::wire;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::redialing::Redialing;
use crate::visitor::ByteStream;

/// The kernel cuts it to its own limit.
const SEND_BUFFER_BYTES: usize = 1 << 20;
/// Each could be a stranger's.
const ARRIVALS_TRIED_MAX: usize = 16;

/// `network`, with every connection that it dials moved to a Unix socket if that can be.
pub fn near(network: &Arc<dyn Network>) -> Arc<dyn Network> {
    Arc::new(Redialing(network.clone(), |network, addr| network.connect_near(addr)))
}

/// The addresses of a TCP connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ends {
    pub caller: SocketAddr,
    pub server: SocketAddr,
}

impl Ends {
    fn are_on_one_machine(self) -> bool {
        self.caller.ip() == self.server.ip() || self.server.ip().is_loopback()
    }

    /// It is the same at both ends, even if one listens for IPv6 too.
    fn spelt(self) -> String {
        [self.caller, self.server].map(|end| SocketAddr::new(end.ip().to_canonical(), end.port()).to_string()).join(" ")
    }
}

/// Since format 3.
#[derive(Serialize, Deserialize)]
struct LocalOffer {
    ends: String,
    name: String,
    secret: [u8; 32],
}

/// The server's half.
pub(crate) async fn offer(tls: &mut impl ByteStream, ends: Ends) -> io::Result<Option<UnixStream>> {
    let name = format!("pactfs-{:032x}", u128::from_le_bytes(random()?));
    let offer = LocalOffer { ends: ends.spelt(), name, secret: random()? };
    let listener = listen(&offer.name).ok();
    let message = wire::encode(&listener.as_ref().map(|_| &offer));
    say(tls, &[&(message.len() as u16).to_le_bytes(), &message[..]].concat()).await?;
    let has_come = tls.read_u8().await? == 1;
    let found = listener.as_ref().filter(|_| has_come).and_then(|listener| find_caller(listener, &offer.secret));
    say(tls, &[found.is_some().into()]).await?;
    found.map(UnixStream::from_std).transpose()
}

/// The caller's half.
pub(crate) async fn take_up(tls: &mut impl ByteStream, ends: Ends) -> io::Result<Option<UnixStream>> {
    let mut message = vec![0; tls.read_u16_le().await?.into()];
    tls.read_exact(&mut message).await?;
    let stream = match wire::decode::<Option<LocalOffer>>(&message).map_err(io::Error::other)? {
        Some(offer) if ends.are_on_one_machine() && offer.ends == ends.spelt() => connect(&offer).await.ok(),
        _ => None,
    };
    say(tls, &[stream.is_some().into()]).await?;
    let is_found = tls.read_u8().await? == 1;
    Ok(stream.filter(|_| is_found))
}

fn random<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).map(|()| bytes).map_err(io::Error::other)
}

async fn say(tls: &mut impl ByteStream, bytes: &[u8]) -> io::Result<()> {
    tls.write_all(bytes).await?;
    tls.flush().await
}

fn listen(name: &str) -> io::Result<UnixListener> {
    let listener = UnixListener::bind_addr(&unix::SocketAddr::from_abstract_name(name)?)?;
    listener.set_nonblocking(true).map(|()| listener)
}

async fn connect(offer: &LocalOffer) -> io::Result<UnixStream> {
    let mut stream = UnixStream::connect(format!("\0{}", offer.name)).await?;
    _ = rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES);
    stream.write_all(&offer.secret).await.map(|()| stream)
}

/// The caller has sent its secret already, so a stranger who sends nothing is not waited for.
fn find_caller(listener: &UnixListener, secret: &[u8; 32]) -> Option<unix::UnixStream> {
    let knows_secret = |mut stream: &unix::UnixStream| {
        let mut shown = [0; 32];
        stream.set_nonblocking(true).and_then(|()| stream.read_exact(&mut shown)).is_ok()
            && verify_slices_are_equal(&shown, secret).is_ok()
    };
    let stream = listener.incoming().take(ARRIVALS_TRIED_MAX).map_while(Result::ok).find(|it| knows_secret(it))?;
    _ = rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES);
    Some(stream)
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};

    use super::*;

    fn ends(caller: &str) -> Ends {
        Ends { caller: caller.parse().unwrap(), server: "127.0.0.1:7".parse().unwrap() }
    }

    async fn read_offer(tls: &mut DuplexStream) -> LocalOffer {
        let mut message = vec![0; tls.read_u16_le().await.unwrap().into()];
        tls.read_exact(&mut message).await.unwrap();
        wire::decode::<Option<_>>(&message).unwrap().unwrap()
    }

    #[tokio::test]
    async fn both_ends_move_unless_something_relays_between_them() {
        for (seen, moves) in [("127.0.0.1:5", true), ("[::ffff:127.0.0.1]:5", true), ("127.0.0.1:6", false)] {
            let (mut a, mut b) = duplex(999);
            let moved = tokio::try_join!(offer(&mut a, ends(seen)), take_up(&mut b, ends("127.0.0.1:5"))).unwrap();
            assert_eq!((moved.0.is_some(), moved.1.is_some()), (moves, moves));
            if let (Some(mut server), Some(mut caller)) = moved {
                server.write_u8(9).await.unwrap();
                assert_eq!(caller.read_u8().await.unwrap(), 9);
            }
        }
    }

    #[tokio::test]
    async fn strangers_who_come_first_are_not_taken_for_the_caller() {
        for does_caller_come in [true, false] {
            let (mut a, mut b) = duplex(999);
            let calling = async {
                let offer = read_offer(&mut b).await;
                let silent = UnixStream::connect(format!("\0{}", offer.name)).await.unwrap();
                let guess = LocalOffer { secret: [0; 32], name: offer.name.clone(), ends: String::new() };
                let mut streams = vec![silent, connect(&guess).await.unwrap()];
                if does_caller_come {
                    streams.push(connect(&offer).await.unwrap());
                    streams[2].write_u8(9).await.unwrap();
                }
                b.write_u8(1).await.unwrap();
                streams
            };
            let (found, _streams) = tokio::join!(offer(&mut a, ends("127.0.0.1:5")), calling);
            match found.unwrap() {
                Some(mut found) => assert!(does_caller_come && found.read_u8().await.unwrap() == 9),
                None => assert!(!does_caller_come),
            }
        }
    }

    #[tokio::test]
    async fn a_caller_does_not_move_to_whoever_has_the_name_of_a_server_that_has_died() {
        let (mut a, mut b) = duplex(999);
        let name = format!("pactfs-test-{}", std::process::id());
        let _squatter = listen(&name).unwrap();
        let message = wire::encode(&Some(LocalOffer { ends: ends("127.0.0.1:5").spelt(), name, secret: [1; 32] }));
        say(&mut a, &[&(message.len() as u16).to_le_bytes(), &message[..]].concat()).await.unwrap();
        a.shutdown().await.unwrap();
        assert_eq!(take_up(&mut b, ends("127.0.0.1:5")).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
