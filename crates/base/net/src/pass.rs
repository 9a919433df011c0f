//! Self-signed bearer tokens, called passes, by which a browser that can show no certificate proves who it is.
//!
//! A pass is someone's certificate and an expiry, signed with that certificate's key. So its holder makes one without
//! asking anybody, every node can check it, and no node keeps anything. It opens only what nodes serve over HTTP,
//! none of which changes anything. That is why it may lean on the clock.

use std::time::Duration;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pactfs_types::{Identity, wire};
use rcgen::{KeyPair, SigningKey};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::credentials::{BadCredentials, Credentials, identity_in};
use crate::revoked::now_s;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPass {
    #[error("this pass is incomplete, or is not from this cluster, or its key has been revoked")]
    Forged,
    #[error("this pass has expired")]
    Expired,
}

#[derive(Serialize, Deserialize)]
struct SignedPass {
    certificate: Vec<u8>,
    expires_s: u64,
    signature: Vec<u8>,
}

impl Credentials {
    /// A pass with this identity, fit for a URL.
    pub fn make_pass(&self, lasts: Duration) -> Result<String, BadCredentials> {
        let expires_s = now_s().saturating_add(lasts.as_secs());
        let signature = KeyPair::from_pem(&self.key).and_then(|key| key.sign(&signed_text(expires_s)));
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes()).map_err(BadCredentials::from)?;
        let pass = SignedPass {
            certificate: certificate.to_vec(),
            expires_s,
            signature: signature.map_err(BadCredentials::from)?,
        };
        Ok(BASE64_URL_SAFE_NO_PAD.encode(wire::encode(&pass)))
    }

    /// Whose `pass` is, if that is someone of this same cluster.
    pub fn check_pass(&self, pass: &str) -> Result<Identity, BadPass> {
        let genuine = || {
            let pass: SignedPass = wire::decode(&BASE64_URL_SAFE_NO_PAD.decode(pass).ok()?).ok()?;
            let authority = CertificateDer::from_pem_slice(self.authority.as_bytes()).ok()?;
            let (_, authority) = X509Certificate::from_der(&authority).ok()?;
            let (_, holder) = X509Certificate::from_der(&pass.certificate).ok()?;
            // The authority signs every certificate itself, so a chain has this one link.
            let issued = has_signed(&authority, holder.tbs_certificate.as_ref(), &holder.signature_value.data);
            (issued && has_signed(&holder, &signed_text(pass.expires_s), &pass.signature)).then_some(())?;
            Some((identity_in(&pass.certificate, &self.revoked).ok()?, pass.expires_s))
        };
        let (identity, expires_s) = genuine().ok_or(BadPass::Forged)?;
        if now_s() < expires_s { Ok(identity) } else { Err(BadPass::Expired) }
    }
}

/// The same key signs TLS handshakes, whose texts begin with 64 spaces, so neither can stand in for the other.
fn signed_text(expires_s: u64) -> Vec<u8> {
    format!("pactfs pass 1, until {expires_s}").into_bytes()
}

fn has_signed(signer: &X509Certificate, text: &[u8], signature: &[u8]) -> bool {
    let key = UnparsedPublicKey::new(&ED25519, &signer.public_key().subject_public_key.data);
    key.verify(text, signature).is_ok()
}

#[cfg(test)]
mod tests {
    use pactfs_types::Role;

    use super::*;
    use crate::Authority;

    #[test]
    fn only_a_fresh_pass_by_the_certificates_own_holder_is_good() {
        const HOUR: Duration = Duration::from_secs(3600);
        let (ours, ada) = (Authority::generate().unwrap(), Identity::new(Role::User, "ada"));
        let [node, user, admin] = [&Identity::new(Role::Scheduler, "s"), &ada, &Identity::new(Role::Admin, "admin")]
            .map(|identity| ours.issue(identity).unwrap());
        assert_eq!(
            node.check_pass(&user.make_pass(HOUR).unwrap()),
            Ok(Identity { list_generation: Some(0), ..ada.clone() })
        );

        let expired = user.make_pass(Duration::ZERO).unwrap();
        assert_eq!(node.check_pass(&expired), Err(BadPass::Expired));
        let pass: SignedPass = wire::decode(&BASE64_URL_SAFE_NO_PAD.decode(&expired).unwrap()).unwrap();
        let prolonged = BASE64_URL_SAFE_NO_PAD.encode(wire::encode(&SignedPass { expires_s: u64::MAX, ..pass }));
        let borrowed = Credentials { certificate: admin.certificate, ..user }.make_pass(HOUR).unwrap();
        let foreign = Authority::generate().unwrap().issue(&ada).unwrap().make_pass(HOUR).unwrap();
        for forged in [&prolonged, &borrowed, &foreign, &expired[..100], ""] {
            assert_eq!(node.check_pass(forged), Err(BadPass::Forged));
        }
    }
}
