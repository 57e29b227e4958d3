//! An extent file, as a store finds it on its disk.

#![no_main]

use std::sync::LazyLock;

use reshard_base::{checksum, encode};
use reshard_fuzz::seed;
use reshard_memory::Budget;
use reshard_proto::{ExtentId, Seal};

// The store's own code, which its crate doesn't export.
#[allow(dead_code, reason = "only `file` uses it")]
#[path = "../../../crates/store/src/direct.rs"]
mod direct;
#[allow(dead_code, reason = "nothing is written here")]
#[path = "../../../crates/store/src/disk.rs"]
mod disk;
#[allow(dead_code, reason = "nothing is written here")]
#[path = "../../../crates/store/src/fault.rs"]
mod fault;
#[allow(dead_code, reason = "nothing is written here")]
#[path = "../../../crates/store/src/file.rs"]
mod file;
#[allow(dead_code, reason = "nothing is written here")]
#[path = "../../../crates/store/src/header.rs"]
mod header;

const HEADER_BYTES: usize = 4096;
const BODY: &[u8] = b"the extent's bytes";

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir_in("/dev/shm").unwrap());

fn header() -> Vec<u8> {
    [&b"RSHDEXT\x01"[..], &encode(&Seal::of(ExtentId { publish: Default::default(), index: 3 }, BODY))]
        .concat()
}

libfuzzer_sys::fuzz_target!(init: seed([header()]), |data: &[u8]| {
    // With the right checksum, or nothing else would be looked at.
    let mut header = data.to_vec();
    header.resize(HEADER_BYTES - 8, 0);
    std::fs::write(FOLDER.path().join("0.extent"), [&checksum(&header).to_le_bytes(), &header[..], BODY].concat()).unwrap();
    let Ok((_files, found)) = file::Files::open(FOLDER.path(), Budget::new("the disk", 1 << 30)) else { return };
    for found in found {
        let (file::Found::Extent { seal, file: extent }
        | file::Found::Truncated { seal, file: extent }
        | file::Found::Nameless { claim: Some(seal), file: extent, .. }) = found
        else {
            continue;
        };
        if let Some(bytes) = vec![0; BODY.len() + 1].get_mut(..seal.len as usize)
            && extent.read(&seal, 0, bytes).is_ok()
        {
            assert!(BODY.starts_with(bytes));
        }
    }
});
