//! The frames of a shared connection. Each begins with eight bytes: its stream as a little-endian `u32`, its kind, and
//! a little-endian value of 24 bits. Its [checksum](crate::checksums) may follow. Only data has a body.

use std::io;

/// The bytes before a frame's body.
pub const HEADER_BYTES: usize = 8;
/// The longest body.
pub(super) const MAX_BODY_BYTES: usize = 1 << 20;
/// The most that one frame can grant.
pub(super) const MAX_CREDIT_BYTES: usize = (1 << 24) - 1;

/// What a header says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Frame {
    /// The client begins a stream. The server may send so many KiB ahead of what is read, and lower ranks go first.
    Open { rank: u8, window_kib: u16 },
    /// So many bytes follow. If it is crowded, other streams wait behind it, so their silence is nobody's fault.
    Data { len: usize, is_crowded: bool },
    /// The receiver may send so many more bytes.
    Credit(usize),
    /// The sender has left the stream, and all that it wrote has come.
    End,
    /// The sender has given the stream up, and what is unread is dropped.
    Cancel,
    /// The client asks for a sign of life.
    Ping,
    /// That sign.
    Pong,
    /// The server wants no further streams on this connection.
    Dismiss,
}

impl Frame {
    /// The header of this frame on a stream.
    pub fn encode(self, stream: u32) -> [u8; HEADER_BYTES] {
        let (kind, value) = match self {
            Self::Open { rank, window_kib } => (1, usize::from(window_kib) << 8 | usize::from(rank)),
            Self::Data { len, is_crowded } => (2 + u64::from(is_crowded), len),
            Self::Credit(bytes) => (4, bytes),
            Self::End => (5, 0),
            Self::Cancel => (6, 0),
            Self::Ping => (7, 0),
            Self::Pong => (8, 0),
            Self::Dismiss => (9, 0),
        };
        assert!(value <= MAX_CREDIT_BYTES);
        (u64::from(stream) | kind << 32 | (value as u64) << 40).to_le_bytes()
    }

    /// The stream and the frame of a header.
    pub fn decode(header: [u8; HEADER_BYTES]) -> io::Result<(u32, Self)> {
        let word = u64::from_le_bytes(header);
        let frame = match (header[4], (word >> 40) as usize) {
            (1, value) => Self::Open { rank: value as u8, window_kib: (value >> 8) as u16 },
            (kind @ (2 | 3), len @ 1..=MAX_BODY_BYTES) => Self::Data { len, is_crowded: kind == 3 },
            (2 | 3, len) => {
                return Err(violation(format!("a frame of {len} bytes; the limit is 1 to {MAX_BODY_BYTES}")));
            }
            (4, bytes) => Self::Credit(bytes),
            (5, 0) => Self::End,
            (6, 0) => Self::Cancel,
            (7, 0) => Self::Ping,
            (8, 0) => Self::Pong,
            (9, 0) => Self::Dismiss,
            (kind, value) => {
                return Err(violation(format!("an unknown frame, of kind {kind} and value {value}")));
            }
        };
        Ok((word as u32, frame))
    }
}

/// The error that ends a connection whose peer has sent `what`.
pub(super) fn violation(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("sent {what}"))
}
