//! How every message is encoded, so that one release can read another's.
//!
//! The encoding is CBOR (RFC 8949). A struct is a map from each field's position to its value, and a variant is known
//! by its position too. Names are not sent. So a receiver:
//!
//! - skips a field that it does not know;
//! - gives a missing field its `#[serde(default)]`, or `None` if it is an `Option`;
//! - gets [`DecodeError::Unsupported`] for a variant that it does not know, or a value of another type.
//!
//! CONTRIBUTING.md has the rules for changing a message, and `make test` enforces them. Stored records do
//! not use this encoding.

use std::io;

use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_cbor_2::Serializer;
use serde_cbor_2::ser::IoWrite;

/// Why a message could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are well formed, but are no message that this release knows. A later release may have sent them.
    #[error("a message that this release does not support ({0})")]
    Unsupported(String),
    /// No release sends these bytes.
    #[error("a malformed message ({0})")]
    Malformed(String),
}

impl From<DecodeError> for io::Error {
    fn from(error: DecodeError) -> Self {
        let kind = match error {
            DecodeError::Unsupported(_) => io::ErrorKind::Unsupported,
            DecodeError::Malformed(_) => io::ErrorKind::InvalidData,
        };
        Self::new(kind, error)
    }
}

/// The library's explanation can quote the whole of a peer's string. Only this much of it is kept for the log.
const MAX_REASON_CHARACTERS: usize = 200;

/// Encodes a message.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(message, &mut bytes);
    bytes
}

/// Appends a message's encoding, which is never empty, to `bytes`.
pub fn encode_into(message: &impl Serialize, bytes: &mut Vec<u8>) {
    // `IoWrite` lets each write be inlined. The library's other form for enums sends the names of some variants.
    let mut serializer = Serializer::new(IoWrite::new(bytes)).packed_format().legacy_enums();
    message.serialize(&mut serializer).expect("every message type can be encoded");
}

/// Decodes a message that fills `bytes`. Nesting is limited, and a length in the input reserves at most 1 MiB before
/// its items have been read.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    serde_cbor_2::from_slice(bytes).map_err(|error| classify(bytes, &error))
}

#[cold]
fn classify(bytes: &[u8], error: &serde_cbor_2::Error) -> DecodeError {
    let reason = error.to_string().chars().take(MAX_REASON_CHARACTERS).collect();
    match serde_cbor_2::from_slice(bytes) {
        Ok(IgnoredAny) => DecodeError::Unsupported(reason),
        Err(_) => DecodeError::Malformed(reason),
    }
}
