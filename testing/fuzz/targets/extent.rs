//! A file of an extent or of a delta, as a store finds it on its disk beside a good base.

#![no_main]

use std::{fs, sync::LazyLock};

use reshard_base::checksum;
use reshard_fuzz::seed;
use reshard_plan::{Lanes, changes};
use reshard_session::Environment;
use reshard_store::{Audit, Folder};
use reshard_wire::{
    ExtentId, PublishId, Seal,
    chain::{Link, State},
};

const HEADER_BYTES: usize = 4096;
const OLD: &[u8] = b"the extent's bytes, as they were";
const NEW: &[u8] = b"the extent's bytes, as they werE";

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir_in("/dev/shm").unwrap());

/// The audit starts no task, but its environment must belong to a runtime.
static RUNTIME: LazyLock<tokio::runtime::Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_current_thread().build().unwrap());

fn seal(sequence: u64, bytes: &[u8]) -> Seal {
    Seal::of(ExtentId { publish: PublishId { group: 1, sequence }, index: 3 }, bytes)
}

/// With the right checksum, or nothing else would be looked at.
fn file(fields: &[u8], body: &[u8]) -> Vec<u8> {
    let mut header = fields.to_vec();
    header.resize(HEADER_BYTES - 8, 0);
    [&checksum(&header).to_le_bytes(), &header[..], body].concat()
}

fn whole_fields(sequence: u64, bytes: &[u8]) -> Vec<u8> {
    [&b"RSHDEXT\x01"[..], &seal(sequence, bytes).record()].concat()
}

/// The header's fields and the body of a file that has any bytes as its delta.
fn delta_file(delta: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let (len, sum) = (delta.len() as u32, checksum(delta));
    let link = Link { seal: seal(1, NEW), parent: State::of(&seal(0, OLD)), count: 1, len, sum }.record();
    let mut body = [&link, delta].concat();
    body.resize(body.len().next_multiple_of(HEADER_BYTES), 0);
    ([&b"RSHDDLT\x01"[..], &link].concat(), body)
}

fn good_delta() -> Vec<u8> {
    changes::encode(&Lanes::uniform(1, OLD.len()), OLD, NEW).unwrap()
}

fn seeds() -> [Vec<u8>; 4] {
    let (fields, body) = delta_file(&good_delta());
    [whole_fields(1, NEW), fields, body, good_delta()]
}

libfuzzer_sys::fuzz_target!(init: seed(seeds()), |data: &[u8]| {
    let (good_body, (fields, body)) = (delta_file(&good_delta()).1, delta_file(data));
    let _runtime = RUNTIME.enter();
    let lost_header = [&[0; HEADER_BYTES][..], data].concat();
    for suspect in [file(data, NEW), file(data, &good_body), file(&fields, &body), lost_header] {
        fs::write(FOLDER.path().join("0.extent"), file(&whole_fields(0, OLD), OLD)).unwrap();
        fs::write(FOLDER.path().join("1.extent"), suspect).unwrap();
        let folder = Box::new(Folder::open(FOLDER.path()).unwrap());
        // A later format is refused. Nothing else may cost the good base.
        if let Ok(audit) = Audit::of(Environment::real(), folder) {
            assert!(audit.intact.contains(&(seal(0, OLD).id, seal(0, OLD).digest())));
        }
    }
});
