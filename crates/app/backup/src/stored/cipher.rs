//! How bytes are stored: compressed by zstd, and under a key encrypted by AES-256-GCM.
//!
//! Nonces are random. So that no key meets too many, HKDF-SHA256 derives one for each *scope*: an object's name, or the
//! folder of one run's packs.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

const KEY_BYTES_MIN: usize = 32;
const ZSTD_LEVEL: i32 = 1;
const PLAIN_BYTES_MAX: u64 = 1 << 28;

/// The content of a key file. Since format 4.
#[derive(Clone, Serialize, Deserialize)]
pub struct BackupKey(Vec<u8>);

impl BackupKey {
    pub fn load(file: &Path) -> Result<Self> {
        let content = std::fs::read(file).with_context(|| format!("cannot read the key {}", file.display()))?;
        ensure!(
            content.len() >= KEY_BYTES_MIN && !content.trim_ascii_end().is_empty(),
            "{} is too short for a key; make one with `head -c 32 /dev/urandom | base64`",
            file.display()
        );
        Ok(Self(content.trim_ascii_end().to_vec()))
    }
}

pub struct Cipher {
    pub key: Option<BackupKey>,
    pub salt: String,
}

impl Cipher {
    pub fn seal(&self, scope: &str, plain: &[u8]) -> Bytes {
        let mut stored = zstd::bulk::compress(plain, ZSTD_LEVEL).expect("the buffer is large enough");
        if let Some(key) = self.key_for(scope) {
            let nonce = key.seal_in_place_append_tag(Aad::empty(), &mut stored).expect("it is not too long");
            stored.extend(nonce.as_ref());
        }
        stored.into()
    }

    pub fn open(&self, scope: &str, mut stored: Bytes) -> Option<Bytes> {
        if let Some(key) = self.key_for(scope) {
            let mut buffer = Vec::from(stored);
            let (sealed, nonce) = buffer.split_last_chunk_mut::<NONCE_LEN>()?;
            let bytes = key.open_in_place(Nonce::from(&*nonce), Aad::empty(), sealed).ok()?.len();
            stored = Bytes::from(buffer).slice(..bytes);
        }
        let bytes = zstd::zstd_safe::get_frame_content_size(&stored).ok()?.filter(|&it| it <= PLAIN_BYTES_MAX)?;
        zstd::bulk::decompress(&stored, bytes as usize).ok().map(Bytes::from)
    }

    fn key_for(&self, scope: &str) -> Option<RandomizedNonceKey> {
        let (secret, mut key) = (Salt::new(HKDF_SHA256, self.salt.as_bytes()).extract(&self.key.as_ref()?.0), [0; 32]);
        secret.expand(&[scope.as_bytes()], &AES_256_GCM).and_then(|it| it.fill(&mut key)).expect("a key has 32 bytes");
        Some(RandomizedNonceKey::new(&AES_256_GCM, &key).expect("a key has 32 bytes"))
    }
}
