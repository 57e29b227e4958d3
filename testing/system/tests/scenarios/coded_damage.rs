//! Coded extent files that are damaged, beside a coded copy or a plain one of an earlier release.

use std::{fs, path::PathBuf};

use reshard_base::checksum;
use reshard_client::{ErrorKind::NotFound, Selector};

use crate::{
    common::{WAIT, assert_error, tensors::Model},
    damage::{BLOCK_BYTES, damage_found, extent_files, spoil_parity},
    rig::*,
};

const STORES: [usize; 2] = [1, 2];
const CHUNK_BYTES: usize = MIB as usize;
/// Two chunks, of which the last is short.
const EXTENT_BYTES: usize = 2 * CHUNK_BYTES - BLOCK_BYTES;
/// The distance of the chunks in these coded files, which is also the length of each one's slot.
const STRIDE: usize = 42 << 14;
const SLOT_BLOCKS: usize = STRIDE / BLOCK_BYTES;

#[derive(Clone, Copy, Debug)]
enum Harm {
    /// Makes it the file that release 0.6 has for the same extent. It comes first.
    Plain,
    /// Flips a bit of this byte of the body.
    Bit(usize),
    /// Zeroes so many blocks of the body, from this one on.
    Zero(usize, usize),
    /// Fills them with noise.
    Garble(usize, usize),
    /// Zeroes the parity, and leaves the blocks' checksums.
    NoParity,
    /// Zeroes both.
    NoTail,
    NoHeader,
    /// Zeroes the header and its copy.
    Nameless,
    /// Leaves this many bytes of the body.
    Cut(usize),
    Deleted,
}
use Harm::*;

/// What happens to each copy. A coded block takes about ten blocks of the file, the first eight for its mantissas.
const SURVIVABLE: &[[&[Harm]; 2]] = &[
    // A file's own parity.
    [&[Garble(0, 1), NoHeader], &[Deleted]],
    [&[Garble(SLOT_BLOCKS - 5, 10), NoHeader], &[Cut(0)]],
    [&[Garble(9, 1), Nameless], &[Cut(0)]],
    [&[Nameless], &[Deleted]],
    [&[Zero(9, 1)], &[Zero(9, 1)]],
    // Each block is right in one.
    [&[Garble(0, 9), NoParity], &[Garble(9, 300), NoParity]],
    [&[Cut(STRIDE + 9000)], &[Garble(0, SLOT_BLOCKS + 2)]],
    [&[Nameless, Garble(0, 100)], &[Garble(100, 200)]],
    [&[Nameless, Garble(0, 100)], &[Nameless, Garble(SLOT_BLOCKS, 100)]],
    [&[NoHeader, Zero(0, 1), Cut(STRIDE + 50_000)], &[Garble(1, SLOT_BLOCKS + 5)]],
    [
        &[Nameless, Zero(0, 1), Zero(SLOT_BLOCKS - 1, 2), Zero(2 * SLOT_BLOCKS - 1, 1), NoParity],
        &[Garble(200, 50)],
    ],
    // The blocks' checksums are lost too.
    [&[Bit(20), Bit(35_000), NoTail], &[Bit(1000), Bit(40_000), Zero(50, 40), NoTail]],
    // Two files of release 0.6.
    [&[Plain], &[Deleted]],
    [&[Plain], &[Plain, Garble(0, 300)]],
    [&[Plain, Garble(0, 9), NoParity], &[Plain, Garble(9, 300), NoParity]],
    [&[Plain, Nameless, Garble(0, 100)], &[Plain, Garble(100, 200)]],
    // A plain file and a coded one.
    [&[Plain, Garble(0, 256)], &[Garble(SLOT_BLOCKS, 100)]],
    [&[Plain, Garble(64, 100)], &[Garble(0, 35), Garble(130, 100)]],
    [&[Garble(0, 35), Nameless], &[Plain, Garble(64, 100)]],
    [&[Garble(0, 35)], &[Plain, Garble(64, 100), Nameless]],
    [&[Plain, Zero(3, 1), NoParity], &[Bit(100), NoParity]],
    [&[Plain, Bit(100), Bit(300_000), NoTail], &[Bit(80_000), Bit(100_000), Bit(600_000), NoTail]],
    [&[Plain, Nameless, Bit(9), NoTail], &[Nameless, Bit(STRIDE + 9000), NoTail]],
];

/// bf16, of which each exponent is half as common as the next.
fn model(version: u64) -> Model {
    let (mut model, mut random) = (sized(version, EXTENT_BYTES as u64), fastrand::Rng::with_seed(!version));
    for element in model.get_mut("w").unwrap().bytes.as_chunks_mut().0 {
        let exponent = 120 - random.u16(..).trailing_zeros() as u16;
        *element = (u16::from_le_bytes(*element) & 0x807f | exponent << 7).to_le_bytes();
    }
    model
}

/// The file of format 2 for the extent of a coded one, as `crates/FORMATS.md` describes it.
fn plain_file(coded: &[u8], body: &[u8]) -> Vec<u8> {
    let mut header = coded[..HEADER_BYTES].to_vec();
    let stride_end = header.iter().rposition(|byte| *byte != 0).unwrap();
    header[stride_end - 2..].fill(0);
    header[15] = 2;
    let sum = checksum(&header[8..]);
    header[..8].copy_from_slice(&sum.to_le_bytes());
    let (blocks, columns) = (body.len() / BLOCK_BYTES, (body.len() / BLOCK_BYTES).div_ceil(32));
    let mut parity = vec![0; columns * BLOCK_BYTES];
    for (number, block) in body.chunks(BLOCK_BYTES).enumerate() {
        let column = &mut parity[(number + columns - blocks % columns) % columns * BLOCK_BYTES..];
        column.iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
    }
    let mut sums = Vec::from_iter(body.chunks(BLOCK_BYTES).flat_map(|block| checksum(block).to_le_bytes()));
    sums.resize((sums.len() + 512).next_multiple_of(BLOCK_BYTES) - 512, 0);
    [&header, body, &parity, &sums, &header[..512]].concat()
}

fn harm(path: &PathBuf, version: u64, harms: &[Harm]) {
    let (mut file, mut body_len) = (fs::read(path).unwrap(), 2 * STRIDE);
    let blocks = |first: usize, count| (1 + first) * BLOCK_BYTES..(1 + first + count) * BLOCK_BYTES;
    for harm in harms {
        match *harm {
            Plain => (file, body_len) = (plain_file(&file, &model(version)["w"].bytes), EXTENT_BYTES),
            Bit(at) => file[HEADER_BYTES + at] ^= 1,
            Zero(first, count) => file[blocks(first, count)].fill(0),
            Garble(first, count) => {
                fastrand::Rng::with_seed(first as u64).fill(&mut file[blocks(first, count)])
            }
            NoParity => file[blocks(body_len / BLOCK_BYTES, (body_len / BLOCK_BYTES).div_ceil(32))].fill(0),
            NoTail => {
                spoil_parity(&mut file, body_len);
                file.iter_mut().rev().take(BLOCK_BYTES).skip(512).for_each(|byte| *byte = 0);
            }
            NoHeader => file[..HEADER_BYTES].fill(0),
            Nameless => {
                file[..HEADER_BYTES].fill(0);
                file.iter_mut().rev().take(512).for_each(|byte| *byte = 0);
            }
            Cut(len) => file.truncate(HEADER_BYTES + len),
            Deleted => return fs::remove_file(path).unwrap(),
        }
    }
    fs::write(path, file).unwrap();
}

/// Publishes a version for each case, harms its copies, and restarts the stores. It gives each version's sound file.
async fn with_harmed(cases: &[[&[Harm]; 2]]) -> (Rig, Vec<Vec<u8>>) {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    rig.configure(cases.len() as u32, Default::default()).await;
    let mut ranks = [Rank::open(&rig.store, &model(1), 0, 1).await];
    for version in 1..=cases.len() as u64 {
        assert_eq!(commit(&mut ranks, &model(version)).await, version);
    }
    let [rank] = ranks;
    rank.writer.close(WAIT).await.unwrap();
    until_files(&rig, cases.len()).await;
    STORES.into_iter().for_each(|host| rig.kill(host));

    // The first byte in which two headers differ, after their checksums, is the publish's sequence number.
    let [first, second] = STORES.map(|host| {
        let mut files =
            Vec::from_iter(extent_files(&rig, host).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
        files.sort_by(|(one, _), (other, _)| one[8..].cmp(&other[8..]));
        files
    });
    for (version, (harms, copies)) in (1..).zip(cases.iter().zip(first.iter().zip(&second))) {
        let stride = u32::from_le_bytes(*copies.0.0[HEADER_BYTES + 4..].first_chunk().unwrap());
        assert!(copies.0.0 == copies.1.0 && copies.0.0[15] == 3 && stride as usize == STRIDE, "{stride}");
        harm(&copies.0.1, version, harms[0]);
        harm(&copies.1.1, version, harms[1]);
    }
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    (rig, first.into_iter().map(|(file, _)| file).collect())
}

async fn until_files(rig: &Rig, count: usize) {
    let are_left = async || STORES.map(|host| extent_files(rig, host).len()) == [count; 2];
    until("each store has one file for each version", are_left).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn coded_and_mixed_pairs_mend_themselves_and_each_other() {
    let (rig, originals) = with_harmed(SURVIVABLE).await;
    // Half are read at once, and the rest are left to the scrub.
    for version in (1..=SURVIVABLE.len() as u64).step_by(2) {
        rig.check(version, &model(version)).await;
    }
    for ((version, original), harms) in (1..).zip(&originals).zip(SURVIVABLE) {
        // The new files take the form of the old ones that still tell theirs, and are coded if those differ.
        let named = harms.iter().filter(|it| !it.iter().any(|it| matches!(it, Nameless | Deleted | Cut(0))));
        let is_plain = named.map(|it| matches!(it, [Plain, ..])).min() == Some(true);
        let plain = plain_file(original, &model(version)["w"].bytes);
        let right = if is_plain { &plain } else { original };
        let has_it =
            |host| extent_files(&rig, host).iter().any(|path| fs::read(path).is_ok_and(|it| it == *right));
        until(&format!("{harms:?} is mended"), async || STORES.into_iter().all(has_it)).await;
        rig.check(version, &model(version)).await;
    }
    until_files(&rig, SURVIVABLE.len()).await;
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_lost_in_both_is_refused_and_a_sound_plain_file_stays() {
    // The flips are in one mantissa, so each coded file still decodes.
    let (rig, _) = with_harmed(&[
        [&[Bit(1040), NoParity], &[Bit(1040), NoParity]],
        [&[Plain, Garble(0, 20)], &[Bit(1040), NoParity]],
        [&[Plain], &[Garble(0, 300)]],
    ])
    .await;
    for version in [1, 2] {
        let read = rig.store.get(MODEL, "w", Selector::Number(version), None, WAIT).await;
        assert_error(read, NotFound, &[&format!("version {version}"), "lost"]);
    }
    rig.check(3, &model(3)).await;
    until("all damage is found", async || damage_found(&rig, STORES[1]).await == 3).await;
    assert_eq!(damage_found(&rig, STORES[0]).await, 2);
}
