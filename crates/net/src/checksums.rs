//! What follows each message and each frame's header in a plain cluster, where no TLS would notice a flipped bit.
//!
//! Tensors' bytes have checksums of their own, and get none here. See `journal/bugs/plain-cluster-acts-on-a-flipped-bit.md`.

use std::io;

use reshard_base::checksum;

pub(crate) const CHECKSUM_BYTES: usize = size_of::<u64>();

pub(crate) fn of(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    checksum(bytes).to_le_bytes()
}

pub(crate) fn check(bytes: &[u8], sum: &[u8]) -> io::Result<()> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "its bytes were damaged on the way");
    (of(bytes) == sum).then_some(()).ok_or_else(damaged)
}
