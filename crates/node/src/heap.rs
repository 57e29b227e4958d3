//! Giving the heap back once versions have been deleted.
//!
//! Cutting, sending and compacting leave freed memory in the allocator's lists, tens of megabytes for each thread. A
//! node that goes on working reuses it, so it is only given back when what the node keeps has shrunk by half.

use std::{sync::Arc, time::Duration};

use reshard_base::timing::CUTS_LAST;
use tokio::{task::spawn_blocking, time::sleep};

use crate::Node;

/// A trim comes this long after the fall was seen, so that the cuts and cutters of what has gone are freed by then.
const LOOK_EVERY: Duration = CUTS_LAST.saturating_mul(2);

pub(crate) async fn keep_trimming(node: Arc<Node>) {
    let (mut most_bytes, mut has_fallen) = (0, false);
    loop {
        sleep(LOOK_EVERY).await;
        if has_fallen {
            _ = spawn_blocking(reshard_memory::trim_heap).await;
        }
        let usage = node.usage();
        let kept_bytes =
            usage.disk_bytes + usage.store_memory_bytes + usage.stage_memory_bytes + usage.keep_memory_bytes;
        has_fallen = 2 * kept_bytes < most_bytes;
        most_bytes = if has_fallen { kept_bytes } else { most_bytes.max(kept_bytes) };
    }
}
