//! Passing one view's patches from a node to its reader, after `DataResponse::Patched`.

use reshard_base::{Error, Result};
use reshard_net::Connection;
use reshard_proto::message::Patch;

/// A message takes no more patches once it has this many bytes, so that it stays in a core's cache.
const MESSAGE_BYTES: u64 = 256 << 10;

pub(crate) async fn send_patches(connection: &mut Connection, mut patches: &[Patch]) -> Result<()> {
    while !patches.is_empty() {
        let (mut count, mut bytes) = (0, 0);
        while count < patches.len() && bytes < MESSAGE_BYTES {
            bytes += patches[count].bytes();
            count += 1;
        }
        connection.send(&patches[..count]).await?;
        patches = &patches[count..];
    }
    Ok(())
}

/// Receives the `count` patches that the node has announced.
pub async fn receive_patches(connection: &mut Connection, count: usize) -> Result<Vec<Patch>> {
    let mut patches = Vec::new();
    while patches.len() < count {
        let more: Vec<Patch> = connection.recv().await?;
        if more.is_empty() || patches.len() + more.len() > count {
            return Err(Error::unavailable("the node sent other patches than it announced"));
        }
        patches.extend(more);
    }
    Ok(patches)
}
