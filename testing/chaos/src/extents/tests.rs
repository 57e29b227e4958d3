//! Only what can be rebuilt from sound files is listed.

use reshard_base::{Hash, checksum, encode};
use reshard_plan::{Lanes, changes};

use super::{
    file::{CHUNK_BYTES, DELTA_MAGIC, WHOLE_MAGIC},
    *,
};
use crate::models::tally;

const LEN: usize = CHUNK_BYTES + 10;
const GROUP: u64 = 300;
const INDEX: u32 = 5;

/// Each state differs from the one before in both chunks.
fn state(sequence: u64) -> Vec<u8> {
    let mut bytes = vec![7; LEN];
    bytes[sequence as usize] = 9;
    bytes[LEN - 1] = sequence as u8;
    bytes
}

fn seal(sequence: u64) -> Vec<u8> {
    let sums = Vec::from_iter(state(sequence).chunks(CHUNK_BYTES).map(checksum));
    encode(&(GROUP, sequence, INDEX, LEN as u32, sums))
}

fn file(magic: &[u8], fields: &[u8], body: &[u8]) -> Vec<u8> {
    let mut header = [magic, fields].concat();
    header.resize(HEADER_BYTES - 8, 0);
    [&checksum(&header).to_le_bytes()[..], &header, body].concat()
}

fn whole(sequence: u64) -> Vec<u8> {
    file(WHOLE_MAGIC, &seal(sequence), &state(sequence))
}

/// The file of a delta that claims to lead to `sequence` from the state before, and leads to `result`.
fn delta_to(sequence: u64, result: u64) -> Vec<u8> {
    let bytes = changes::encode(&Lanes::uniform(2, LEN), &state(sequence - 1), &state(result)).unwrap();
    let parent = (GROUP, sequence - 1, INDEX, Hash::of(&seal(sequence - 1)).0);
    let link = [seal(sequence), encode(&(parent, sequence, bytes.len() as u32, checksum(&bytes)))].concat();
    file(DELTA_MAGIC, &link, &[&link[..], &bytes].concat())
}

fn delta(sequence: u64) -> Vec<u8> {
    delta_to(sequence, sequence)
}

fn flipped(mut file: Vec<u8>, at: usize) -> Vec<u8> {
    file[at] ^= 1;
    file
}

fn folder(files: &[Vec<u8>]) -> tempfile::TempDir {
    let node = tempfile::tempdir().unwrap();
    fs::create_dir(node.path().join("extents")).unwrap();
    for (at, bytes) in files.iter().enumerate() {
        fs::write(node.path().join(format!("extents/{at}.extent")), bytes).unwrap();
    }
    node
}

fn holdings(files: &[Vec<u8>]) -> Holdings {
    find(&[folder(files).path()], &mut Tallies::new()).unwrap().remove(0)
}

/// Gives the states that are intact on a node with these files.
fn survey(files: &[Vec<u8>]) -> (Vec<u64>, Chains) {
    let Holdings { intact, chains, .. } = holdings(files);
    let sequence = |extent: Extent| {
        let sequence = extent.publish.1;
        assert_eq!(extent, Extent { publish: (GROUP, sequence), index: 5, tally: tally(&state(sequence)) });
        sequence
    };
    (intact.into_keys().map(sequence).collect(), chains)
}

#[test]
fn only_intact_files_are_listed() {
    let file = whole(2);
    assert_eq!(survey(std::slice::from_ref(&file)).0, [2]);
    assert_eq!(survey(&[file[..file.len() - 1].to_vec()]).0, [0; 0]);
    for at in [0, 17, HEADER_BYTES, file.len() - 1] {
        assert_eq!(survey(&[flipped(file.clone(), at)]).0, [0; 0], "byte {at}");
    }
}

#[test]
fn a_chain_is_rebuilt_as_far_as_it_is_sound() {
    assert_eq!(
        survey(&[delta(2), whole(0), delta(1)]),
        (vec![0, 1, 2], Chains { longest: 2, ..Default::default() })
    );
    let ends = [0, HEADER_BYTES, delta(2).len() - 1].map(|at| flipped(delta(2), at));
    for second in ends.into_iter().chain([delta_to(2, 7), Vec::new()]) {
        assert_eq!(survey(&[whole(0), delta(1), second, delta(3)]).0, [0, 1]);
    }
    assert_eq!(survey(&[flipped(whole(0), LEN), delta(1)]).0, [0; 0]);
}

#[test]
fn a_head_needs_its_own_base_and_no_older_one() {
    let found = holdings(&[whole(0), delta(1), delta(2), whole(2), delta(3), delta(4)]);
    let states = Vec::from_iter(found.intact.keys());
    let needed = Vec::from_iter(states.iter().map(|state| found.rests_on(states[3], state)));
    assert_eq!(needed, [false, false, true, true, false]);
}

#[test]
fn a_compacted_base_is_recognised() {
    for files in [[delta(2), whole(2)], [whole(2), delta(3)]] {
        assert_eq!(survey(&files).1.compacted, [((GROUP, 2), 5)].into());
    }
}

#[test]
fn a_delta_without_its_base_is_listed_only_if_other_nodes_complete_it() {
    let loose = |base: &[Vec<u8>], deltas: &[Vec<u8>]| {
        let found = find(&[folder(base).path(), folder(deltas).path()], &mut Tallies::new()).unwrap();
        assert!(found[0].loose.is_empty() && found[1].intact.is_empty());
        found[1].loose.clone()
    };
    let joined = [2, 3].map(|sequence| Loose {
        extent: Extent { publish: (GROUP, sequence), index: 5, tally: tally(&state(sequence)) },
        parent: (GROUP, sequence - 1),
    });
    assert_eq!(loose(&[whole(0), delta(1)], &[delta(2), delta(3)]), joined);
    assert_eq!(loose(&[whole(0), delta(1), delta(2)], &[delta(2)]), joined[..1]);
    assert_eq!(loose(&[whole(0), delta(1)], &[delta_to(2, 7), delta(3)]), []);
    assert_eq!(loose(&[whole(0)], &[delta(2), delta(3)]), []);
}
