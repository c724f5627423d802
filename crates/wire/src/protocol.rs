//! Protocol versions, and which of them work together.

use std::io;

use crate::error::malformed;

/// Raised by one in each release that changes a message, the framing, or what a message means.
pub const PROTOCOL_VERSION: u16 = 12;
/// The oldest version that this release talks to: the one before its own.
pub const OLDEST_PROTOCOL_VERSION: u16 = PROTOCOL_VERSION - 1;

/// Fails, with advice for the operator, unless a peer's version is this release's, the one before or the one after.
pub fn check_protocol_version(version: u16) -> io::Result<()> {
    if (OLDEST_PROTOCOL_VERSION..=PROTOCOL_VERSION + 1).contains(&version) {
        return Ok(());
    }
    Err(malformed(format!(
        "it speaks protocol version {version} and this build speaks {PROTOCOL_VERSION}, which are too far apart; \
         install the same release on both, or upgrade one release at a time"
    )))
}
