//! Coded files on one store: their form, their proof, their reuse and their compaction.

use std::{fs, os::unix::fs::FileExt, path::PathBuf};

use reshard_base::{ErrorKind, checksum};
use reshard_plan::{CHUNK_BYTES, Lanes, changes};
use reshard_wire::{
    Durability, Seal,
    chain::{Link, State},
};
use tempfile::TempDir;

use super::{
    file::Wanted,
    header::{DeltaFrame, HEADER_BYTES, Header},
    *,
};

const LEN: usize = 2 * CHUNK_BYTES + 70_002;

fn noise(len: usize) -> Vec<u8> {
    let word = |at: u32| reshard_base::Hash::of(&at.to_le_bytes()).0;
    (0..).flat_map(word).take(len).collect()
}

/// bf16, of which each exponent is half as common as the next. Every `odd`th from `from` on has any exponent.
fn weights(from: usize, odd: usize) -> Vec<u8> {
    let element = |(at, random): (usize, &[u8; 4])| {
        let random = u32::from_le_bytes(*random);
        let exponent = 120 - (random >> 16).trailing_zeros() as u16;
        let is_odd = 2 * at >= from && at % odd == 0;
        if is_odd { random as u16 } else { random as u16 & 0x807f | exponent << 7 }.to_le_bytes()
    };
    noise(2 * LEN).as_chunks().0.iter().enumerate().flat_map(element).collect()
}

fn seal(sequence: u64, bytes: &[u8]) -> Seal {
    Seal::of(ExtentId { publish: PublishId { group: 1, sequence }, index: 0 }, bytes)
}

fn open(dir: &TempDir, disk_bytes: u64) -> Arc<Store> {
    let (disk, budget) = (Box::new(Folder::open(dir.path()).unwrap()), Budget::new("its disk", disk_bytes));
    let chains = Chains::open(Environment::real(), disk, NodeId(1), budget).unwrap();
    Store::idle(chains, Budget::new("its memory", u64::MAX), false)
}

async fn put(store: &Store, seal: &Seal, bytes: &[u8]) -> Result<()> {
    let mut arrival = store.cache.buffer_for(seal).await?;
    arrival.buffer.copy_from_slice(bytes);
    store.ingest.save(seal.clone(), arrival, Durability::Disk).await
}

async fn put_delta(store: &Store, (parent, old): (&Seal, &[u8]), (seal, new): (&Seal, &[u8])) {
    let delta = changes::encode(&Lanes::uniform(2, LEN), old, new).unwrap();
    let (len, sum) = (delta.len() as u32, checksum(&delta));
    let count = seal.id.publish.sequence as u32;
    let link = Link { seal: seal.clone(), parent: State::of(parent), count, len, sum };
    let mut arrival = store.cache.buffer_for_delta(&link).await.unwrap();
    arrival.buffer[DeltaFrame::of(&link).delta()].copy_from_slice(&delta);
    store.ingest.save_delta(link, arrival, Durability::Disk).await.unwrap();
}

/// Its bytes, which are the same through the page cache and past it.
fn read(store: &Store, seal: &Seal) -> Vec<u8> {
    let copy = store.chains.find_readable(seal.id, seal.digest()).unwrap();
    let [once, again] = [Wanted::Once, Wanted::Again].map(|wanted| {
        let mut bytes = vec![0; seal.len as usize];
        store.chains.rebuild(&copy, wanted, |rebuilder| rebuilder.fill(0, &mut bytes)).unwrap();
        bytes
    });
    assert!(once == again);
    once
}

fn paths(dir: &TempDir) -> Vec<PathBuf> {
    fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path()).collect()
}

#[tokio::test]
async fn an_extent_is_coded_if_all_its_chunks_shrink_and_its_file_keeps_its_bytes() {
    let with_noise = |from: usize, to: usize| {
        let mut bytes = weights(LEN, 1);
        bytes[from..to].copy_from_slice(&noise(to - from));
        bytes
    };
    let mut found = Vec::new();
    for bytes in [
        weights(LEN, 1),
        weights(CHUNK_BYTES, 20),
        with_noise(2 * CHUNK_BYTES, LEN),
        weights(LEN, 1)[..CHUNK_BYTES].to_vec(),
        weights(LEN, 1)[..CHUNK_BYTES + 1].to_vec(),
        weights(LEN, 1)[..CHUNK_BYTES - 1].to_vec(),
        with_noise(CHUNK_BYTES + 70_000, 2 * CHUNK_BYTES),
        noise(LEN),
    ] {
        let (dir, seal) = (tempfile::tempdir().unwrap(), seal(0, &bytes));
        put(&open(&dir, u64::MAX), &seal, &bytes).await.unwrap();
        let (store, file) = (open(&dir, u64::MAX), fs::read(&paths(&dir)[0]).unwrap());
        store.verifier.verify(&store.chains.copies()[0]).unwrap();
        assert!(read(&store, &seal) == bytes && store.usage().1 == file.len().next_multiple_of(4096) as u64);
        found.push((file[15], 100 * store.usage().1 / file_bytes(bytes.len()), checksum(&file)));
    }
    let stored = [
        (3, 66, 7570733695724107513),
        (3, 69, 3135761067654588773),
        (3, 66, 5002131301441077098),
        (3, 66, 15516245761118143327),
        (3, 65, 5269539901288560049),
        (2, 100, 16777458849943056852),
        (2, 100, 1908830369457482194),
        (2, 100, 5727249301771299983),
    ];
    assert_eq!(found, stored);
}

#[tokio::test]
async fn bytes_that_go_wrong_after_their_arrival_get_no_receipt() {
    let (dir, mut bytes) = (tempfile::tempdir().unwrap(), weights(LEN, 1));
    let (store, seal) = (open(&dir, u64::MAX), seal(0, &bytes));
    bytes[LEN - 1] ^= 1;
    assert_eq!(put(&store, &seal, &bytes).await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(store.ingest.has(State::of(&seal), Durability::Disk).await, Ok(false));
}

#[tokio::test]
async fn any_block_of_a_coded_file_may_be_lost_with_its_header_and_any_flip_is_found() {
    let (dir, bytes) = (tempfile::tempdir().unwrap(), weights(LEN, 1));
    let seal = seal(0, &bytes);
    put(&open(&dir, u64::MAX), &seal, &bytes).await.unwrap();
    let path = &paths(&dir)[0];
    let (right, file) = (fs::read(path).unwrap(), fs::File::options().write(true).open(path).unwrap());
    let stride = open(&dir, u64::MAX).chains.copies()[0].file.get().unwrap().form().unwrap().stride as usize;
    // A mark, a block's head, its ranks, a mantissa, the padding, the last mark, the next slot, the last, and the parity.
    for at in [0, 20, 30, 9000, stride - 20, stride - 1, stride, 2 * stride + 30, 2 * stride + 80_000] {
        let at = HEADER_BYTES + at;
        file.write_all_at(&[right[at] ^ 4], at as u64).unwrap();
        let store = open(&dir, u64::MAX);
        assert!(matches!(store.verifier.verify(&store.chains.copies()[0]), Err(Fault::Damaged(_))), "{at}");
        [0, at / 4096 * 4096].iter().for_each(|at| file.write_all_at(&[0; 4096], *at as u64).unwrap());
        assert!(read(&open(&dir, u64::MAX), &seal) == bytes, "{at}");
        file.write_all_at(&right, 0).unwrap();
    }
}

#[tokio::test]
async fn the_next_publish_takes_over_a_freed_coded_file() {
    let (dir, mut bytes) = (tempfile::tempdir().unwrap(), weights(LEN, 1));
    let store = open(&dir, u64::MAX);
    put(&store, &seal(0, &bytes), &bytes).await.unwrap();
    let before = paths(&dir);
    store.follow(vec![seal(0, &bytes).id.publish], Discard::default(), [1].into());
    bytes.rotate_left(2002);
    put(&store, &seal(1, &bytes), &bytes).await.unwrap();
    assert!(paths(&dir) == before && read(&open(&dir, u64::MAX), &seal(1, &bytes)) == bytes);
}

/// The old base and the deltas take less than a plain base would, and only the headroom is free.
#[tokio::test]
async fn a_full_store_folds_a_plain_or_a_coded_chain_into_a_coded_base() {
    for is_plain in [true, false] {
        let (dir, mut bytes) = (tempfile::tempdir().unwrap(), weights(LEN, 1));
        let (store, mut seals) = (open(&dir, u64::MAX), vec![seal(0, &bytes)]);
        match is_plain {
            true => drop(store.chains.files.write(&Header::of_extent(&seals[0]), &bytes, 0).unwrap()),
            false => put(&store, &seals[0], &bytes).await.unwrap(),
        }
        let store = open(&dir, u64::MAX);
        for sequence in 1..=3 {
            let old = bytes.clone();
            bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
            seals.push(seal(sequence, &bytes));
            put_delta(&store, (&seals[seals.len() - 2], &old), (&seals[seals.len() - 1], &bytes)).await;
        }
        let limit = store.usage().1 + file_bytes(LEN);
        let store = open(&dir, limit);
        assert!(read(&store, &seals[3]) == bytes);
        store.note_last_plain_group(0);
        store.note_lacking(Vec::new());
        store.follow(seals[..3].iter().map(|seal| seal.id.publish).collect(), Discard::default(), [].into());
        let other =
            Seal::of(ExtentId { publish: PublishId { group: 2, sequence: 0 }, index: 0 }, b"needs room");
        put(&store, &other, b"needs room").await.unwrap();
        store.chains.files.keep_spares(|_, _| false);
        assert!(store.usage().1 < file_bytes(LEN) * 3 / 4 && read(&open(&dir, limit), &seals[3]) == bytes);
    }
}

/// The other holder may have folded the same chain before the upgrade.
#[tokio::test]
async fn a_new_base_is_coded_only_if_its_group_is_known_to_be_from_after_the_upgrade() {
    let (mut found, mut bytes) = (Vec::new(), weights(LEN, 1));
    for last_plain_group in [None, Some(1), Some(0)] {
        let (dir, mut seals) = (tempfile::tempdir().unwrap(), vec![seal(0, &bytes)]);
        open(&dir, u64::MAX).chains.files.write(&Header::of_extent(&seals[0]), &bytes, 0).unwrap();
        let store = open(&dir, u64::MAX);
        last_plain_group.inspect(|group| store.note_last_plain_group(*group));
        for sequence in 1..=u64::from(chain::CHAIN_LENGTH) + 1 {
            let old = bytes.clone();
            bytes.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
            seals.push(seal(sequence, &bytes));
            put_delta(&store, (&seals[seals.len() - 2], &old), (&seals[seals.len() - 1], &bytes)).await;
        }
        let [deleted @ .., base, head] = &seals[..] else { unreachable!() };
        store.follow(deleted.iter().map(|seal| seal.id.publish).collect(), Discard::default(), [].into());
        let is_folded = store.compactor.compact(State::of(head)).await.is_ok();
        assert!(read(&store, head) == bytes);
        found.push((is_folded, store.chains.index.lock().ancestor(State::of(base)).is_coded));
    }
    assert_eq!(found, [(false, None), (true, Some(false)), (true, Some(true))]);
}

#[tokio::test]
async fn a_refusal_tells_how_short_the_file_was_and_a_copy_is_admitted_by_that_length() {
    let (dir, bytes) = (tempfile::tempdir().unwrap(), weights(LEN, 1));
    let (store, first) = (open(&dir, 1 << 20), seal(0, &bytes));
    assert_eq!(put(&store, &first, &bytes).await.unwrap_err().kind, ErrorKind::Full);
    assert_eq!(store.standing().shrinkage[&1].scale(100), 67);

    // A live chain, the headroom for its compaction, and four fifths of a plain file.
    let (store, mut next) = (open(&dir, u64::MAX), bytes.clone());
    next[0] ^= 1;
    put(&store, &first, &bytes).await.unwrap();
    put_delta(&store, (&first, &bytes), (&seal(1, &next), &next)).await;
    let store = open(&dir, store.usage().1 + file_bytes(LEN) * 9 / 5);
    store.chains.open_groups.send_replace([1].into());
    let other = Seal::of(ExtentId { index: 1, ..first.id }, &bytes);
    let mut arrival = store.cache.buffer_for(&other).await.unwrap();
    arrival.buffer.copy_from_slice(&bytes);
    assert_eq!(
        store.compactor.save_copied(&copy::ExtentCopy::of_whole(other, arrival.buffer), 0, false),
        Ok(())
    );
}

#[tokio::test(start_paused = true)]
async fn a_plain_base_becomes_coded_once_its_twin_is_and_a_crash_on_the_way_loses_nothing() {
    let (dirs, bytes) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), weights(LEN, 1));
    let (stores, seal) = (dirs.each_ref().map(|dir| open(dir, u64::MAX).start()), seal(0, &bytes));
    for (store, last_plain_group) in stores.iter().zip([1, 0]) {
        store.note_last_plain_group(last_plain_group);
        put(store, &seal, &bytes).await.unwrap();
    }
    let files = |dir| Vec::from_iter(paths(dir).into_iter().map(|path| fs::read(path).unwrap()));
    let [plain, coded] = dirs.each_ref().map(|dir| files(dir).remove(0));
    assert!(plain != coded);
    chain_tests::twins::relay([&stores[0], &stores[1]], 5).await;
    stores[0].chains.files.keep_spares(|_, _| false);
    assert!(dirs.iter().all(|dir| files(dir) == [coded.clone()]));

    // The folder may list either file first.
    for (written, names) in
        [4096, coded.len() / 2, coded.len()].into_iter().flat_map(|it| [(it, ["a", "b"]), (it, ["b", "a"])])
    {
        let (dir, mut torn) = (tempfile::tempdir().unwrap(), coded.clone());
        torn[written..].fill(0);
        names
            .iter()
            .zip([&plain, &torn])
            .for_each(|(name, file)| fs::write(dir.path().join(format!("{name}.extent")), file).unwrap());
        let store = open(&dir, u64::MAX).start();
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert!(read(&store, &seal) == bytes);
    }
}
