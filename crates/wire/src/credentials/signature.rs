//! Lets a server give a client a statement that any server of the cluster can later check.
//!
//! The signature is made with the key of the server's credentials, so checking it depends on no stored state.

use bytes::Bytes;
use rustls::SignatureScheme::ED25519;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use super::{Claims, Credentials, Role, verify_ignoring_expiry};

/// What is signed begins with this, so that it cannot be taken for a TLS handshake's signature, or the reverse.
const PREFIX: &[u8] = b"catena statement\0";

/// A signature, and the certificate of its signer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    certificate: Bytes,
    signature: Bytes,
}

impl Credentials {
    /// Signs `statement` with the current key. `None` if the key is not of the kind that an authority issues.
    pub fn sign(&self, statement: &[u8]) -> Option<Signature> {
        let own = self.keys().own.clone();
        let signature = own.key.choose_scheme(&[ED25519])?.sign(&[PREFIX, statement].concat()).ok()?;
        Some(Signature { certificate: own.cert.first()?.to_vec().into(), signature: signature.into() })
    }

    /// Whether a server of this cluster signed `statement`. Its credentials may since have expired, but must not have
    /// been revoked: whoever has a leaked key can sign anything.
    pub fn is_signed_by_a_server(&self, statement: &[u8], signature: &Signature) -> bool {
        let (certificate, keys) = (CertificateDer::from(&signature.certificate[..]), self.keys());
        let is_signed = |signer: webpki::EndEntityCert<'_>| {
            let message = [PREFIX, statement].concat();
            signer.verify_signature(webpki::ring::ED25519, &message, &signature.signature).is_ok()
        };
        Claims::of(&certificate).is_ok_and(|claims| {
            claims.role == Role::Server
                && !keys.revoked.contains(&claims.id)
                && verify_ignoring_expiry(&*keys.verifier, &certificate, claims.expiry).is_ok()
                && webpki::EndEntityCert::try_from(&certificate).is_ok_and(is_signed)
        })
    }
}
