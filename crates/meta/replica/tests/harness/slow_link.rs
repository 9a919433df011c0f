//! A relay that passes bulk on slowly, and heartbeats at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Returns the address to dial in place of `addr`. `bytes` counts what comes back from there.
pub async fn relay(addr: String, bytes_per_s: usize, bytes: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_addr = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (Ok(mut far), bytes) = (TcpStream::connect(&addr).await, bytes.clone()) else { continue };
            tokio::spawn(async move {
                let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
                let back = async {
                    let mut buffer = [0; 16 << 10];
                    while let Ok(read @ 1..) = from_far.read(&mut buffer).await {
                        bytes.fetch_add(read, Ordering::Relaxed);
                        tokio::time::sleep(Duration::from_secs_f64(read as f64 / bytes_per_s as f64)).await;
                        let Ok(()) = to_near.write_all(&buffer[..read]).await else { break };
                    }
                };
                tokio::select! {
                    _ = tokio::io::copy(&mut from_near, &mut to_far) => {}
                    () = back => {}
                }
            });
        }
    });
    own_addr
}
