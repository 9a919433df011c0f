//! A private certificate authority. A cluster has one, and each node and user has a certificate from it that states its
//! role.

use std::fmt;

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::prelude::{BASE64_STANDARD, Engine};
use pactfs_types::accounts::check_account_name;
use pactfs_types::{Identity, KeyGeneration, Reign, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    PKCS_ED25519,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{AttributeTypeAndValue, FromDer, X509Certificate};

use crate::revoked::Revoked;

/// `dnQualifier`, in which a subject states its generation by the [list](Revoked) in its authority's file.
const LIST_GENERATION: [u64; 4] = [2, 5, 4, 46];
/// `generationQualifier`, in which it states its [`KeyGeneration`] by the registry. Either is left out if it is the first.
const REGISTRY_GENERATION: [u64; 4] = [2, 5, 4, 44];

/// The host name in every node's certificate. Callers check a server's role, not its address, which may change.
pub(crate) const NODE_HOST_NAME: &str = "node.pactfs.invalid";

#[derive(Debug, thiserror::Error)]
#[error("unusable credentials: {0}")]
pub struct BadCredentials(String);

impl BadCredentials {
    pub(crate) fn from(cause: impl fmt::Display) -> Self {
        Self(cause.to_string())
    }
}

/// Whoever holds this can make any identity in the cluster. Certificates and keys are PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    certificate: String,
    key: String,
    /// The cluster's id, once that is no longer the fingerprint of its authority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cluster: Option<String>,
    #[serde(default, skip_serializing_if = "Revoked::is_empty")]
    revoked: Revoked,
}

/// Proof of one identity. Certificates and keys are PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub(crate) authority: String,
    pub(crate) certificate: String,
    pub(crate) key: String,
    /// The cluster's id, once that is no longer the fingerprint of its authority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) cluster: Option<String>,
    #[serde(default, skip_serializing_if = "Revoked::is_empty")]
    pub(crate) revoked: Revoked,
}

impl Authority {
    pub fn generate() -> Result<Self, BadCredentials> {
        let key = KeyPair::generate_for(&PKCS_ED25519).map_err(BadCredentials::from)?;
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "pactfs cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let certificate = params.self_signed(&key).map_err(BadCredentials::from)?;
        Ok(Self {
            certificate: certificate.pem(),
            key: key.serialize_pem(),
            cluster: None,
            revoked: Revoked::default(),
        })
    }

    /// A new authority for the same cluster, whose nodes keep their folders. It honours no certificate of this one's.
    pub fn successor(&self) -> Result<Self, BadCredentials> {
        Ok(Self { cluster: Some(self.cluster_id()), ..Self::generate()? })
    }

    /// Credentials that are issued from now on refuse every certificate that this role and name have had so far.
    pub fn revoke(&mut self, identity: &Identity) -> Result<(), BadCredentials> {
        check_account_name(&identity.name).map_err(BadCredentials::from)?;
        self.revoked.add(identity);
        Ok(())
    }

    pub fn issue(&self, identity: &Identity) -> Result<Credentials, BadCredentials> {
        let mut names = identity.groups.iter().chain([&identity.name]);
        names.try_for_each(|name| check_account_name(name)).map_err(BadCredentials::from)?;
        let issue = || {
            let serves = identity.role.serves();
            let mut params = CertificateParams::new(Vec::from_iter(serves.then(|| NODE_HOST_NAME.to_owned())))?;
            params.distinguished_name = subject_of(identity, self.revoked.generation_of(identity));
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
            params.extended_key_usages.extend(serves.then_some(ExtendedKeyUsagePurpose::ServerAuth));
            let issuer = Issuer::from_ca_cert_pem(&self.certificate, KeyPair::from_pem(&self.key)?)?;
            let key = KeyPair::generate_for(&PKCS_ED25519)?;
            let certificate = params.signed_by(&key, &issuer)?.pem();
            let Self { certificate: authority, cluster, revoked, .. } = self.clone();
            Ok(Credentials { authority, certificate, key: key.serialize_pem(), cluster, revoked })
        };
        issue().map_err(|error: rcgen::Error| BadCredentials::from(error))
    }

    /// A short name that no other cluster has.
    pub fn cluster_id(&self) -> String {
        self.cluster.clone().unwrap_or_else(|| fingerprint(&self.certificate))
    }
}

impl Credentials {
    pub fn identity(&self) -> Result<Identity, BadCredentials> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes()).map_err(BadCredentials::from)?;
        identity_in(&certificate, &self.revoked)
    }

    /// The authority's certificate, this identity's, and its key, for other programs that speak TLS.
    pub fn pem(&self) -> Result<[String; 3], BadCredentials> {
        // rcgen writes version 2 of PKCS#8, which OpenSSL 3.0 cannot read.
        let key = KeyPair::from_pem(&self.key).map_err(BadCredentials::from)?;
        let key = Ed25519KeyPair::from_pkcs8(key.serialized_der()).map_err(BadCredentials::from)?;
        let key = BASE64_STANDARD.encode(key.to_pkcs8v1().map_err(BadCredentials::from)?);
        let key = format!("-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n");
        Ok([self.authority.clone(), self.certificate.clone(), key])
    }

    /// The same as its authority's.
    pub fn cluster_id(&self) -> String {
        self.cluster.clone().unwrap_or_else(|| fingerprint(&self.authority))
    }
}

impl fmt::Debug for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Authority({})", self.cluster_id())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credentials({:?})", self.identity().ok())
    }
}

fn fingerprint(certificate_pem: &str) -> String {
    let lines: String = certificate_pem.split_whitespace().collect();
    blake3::hash(lines.as_bytes()).to_hex()[..16].to_owned()
}

fn subject_of(identity: &Identity, list_generation: u64) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::CommonName, &identity.name);
    subject.push(DnType::OrganizationName, identity.role.name());
    if !identity.groups.is_empty() {
        subject.push(DnType::OrganizationalUnitName, identity.groups.join(","));
    }
    if list_generation > 0 {
        subject.push(DnType::from_oid(&LIST_GENERATION), list_generation.to_string());
    }
    if identity.generation != KeyGeneration::default() {
        let KeyGeneration { reign, number } = identity.generation;
        subject.push(DnType::from_oid(&REGISTRY_GENERATION), format!("{reign}.{number}"));
    }
    subject
}

/// Reads back what [`subject_of`] wrote, unless it is revoked. It does not check who signed the certificate.
pub(crate) fn identity_in(certificate: &[u8], revoked: &Revoked) -> Result<Identity, BadCredentials> {
    fn first<'a>(mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>) -> Option<&'a str> {
        values.next()?.as_str().ok()
    }
    let (_, certificate) = X509Certificate::from_der(certificate).map_err(BadCredentials::from)?;
    let subject = certificate.subject();
    let role = first(subject.iter_organization()).and_then(|name| Role::ALL.into_iter().find(|r| r.name() == name));
    let groups = first(subject.iter_organizational_unit()).into_iter().flat_map(|groups| groups.split(','));
    let (Some(role), Some(name)) = (role, first(subject.iter_common_name())) else {
        return Err(BadCredentials::from("the certificate names no pactfs role"));
    };
    let attribute = |oid: [u64; 4]| {
        first(subject.iter_attributes().filter(|it| it.attr_type().iter().is_some_and(|arcs| arcs.eq(oid))))
    };
    let generation = attribute(REGISTRY_GENERATION).and_then(|text| {
        let (reign, number) = text.split_once('.')?;
        Some(KeyGeneration { reign: Reign(reign.parse().ok()?), number: number.parse().ok()? })
    });
    let identity = Identity {
        role,
        name: name.to_owned(),
        groups: groups.map(str::to_owned).collect(),
        generation: generation.unwrap_or_default(),
        list_generation: Some(attribute(LIST_GENERATION).and_then(|text| text.parse().ok()).unwrap_or(0)),
    };
    if revoked.has(&identity) {
        return Err(BadCredentials(format!("this key of {} {name} has been revoked", role.name())));
    }
    Ok(identity)
}
