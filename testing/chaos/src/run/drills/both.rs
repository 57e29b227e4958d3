//! The drill that damages both copies of each extent of a version, in different places.

use std::{collections::BTreeMap, fs::File, os::unix::fs::FileExt, thread::sleep};

use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_client::{Selector, VersionInfo};

use super::{Run, Step};
use crate::{
    extents::{HEADER_BYTES, Part, parity_of},
    load::STORES,
    models::Model,
    record::Event,
    run::{faults::FREEZE, recovery::ASK_WITHIN},
};

/// The end of a header is padding, in the extents of this load.
const PADDING_AT: u64 = HEADER_BYTES as u64 - 1;

/// Where the two copies of an extent are damaged.
#[derive(Clone, Copy, Debug)]
enum Pattern {
    TwoChunks,
    BaseAndDelta,
    ChunkAndHeader,
    TwoDeltas,
    OneDelta,
}

impl Pattern {
    /// The extents of a version get these in turn.
    const TURNS: [Self; 6] = [
        Self::TwoChunks,
        Self::BaseAndDelta,
        Self::TwoChunks,
        Self::TwoDeltas,
        Self::ChunkAndHeader,
        Self::OneDelta,
    ];
}

/// A host, with the base and the deltas of its copy.
type Copy = (usize, Vec<Part>);

impl Run<'_> {
    /// The intact copies of each extent of a version.
    fn copies_of(&self, version: &VersionInfo) -> Result<BTreeMap<u64, Vec<Copy>>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (host, found) in self.bed.find_extents()?.into_iter().enumerate() {
            for (extent, parts) in found.intact.into_iter().filter(|(extent, _)| extent.is_of(version)) {
                copies.entry(extent.index).or_default().push((host, parts));
            }
        }
        Ok(copies)
    }

    /// Damages every copy of one version, but no two in the same place. All of its bytes must come back, and so
    /// must those of the other versions that rest on the same files.
    pub(super) fn flip_both_copies(&mut self, random: &mut Rng) -> Step<String> {
        let hold = |store: reshard_client::Store| async move {
            store.hold(Model::Large.name(), Selector::Latest, ASK_WITHIN).await
        };
        let held = self.require(Event::Stall, "with no fault", |run| run.bed.admin(hold))?;
        let (version, cluster) = (held.version(), &self.bed.cluster);

        // The stores are frozen, so that no file is replaced between being found and being damaged.
        (0..STORES).for_each(|host| cluster.pause(host));
        sleep(FREEZE);
        let before = self.copies_of(version)?;
        let (mut hosts, mut patterns) = (Vec::new(), Vec::new());
        let turns = Pattern::TURNS.into_iter().cycle().skip(random.usize(..Pattern::TURNS.len()));
        for (copies, pattern) in before.values().zip(turns) {
            // A third copy is one that lost a race to be stored, and is about to be freed.
            let [(first, these), (second, those)] = &copies[..] else { continue };
            let (pattern, places) = places_in([these, those], pattern, random);
            places.iter().try_for_each(|(part, at)| flip_bit(part, *at))?;
            hosts.extend([*first, *second]);
            patterns.push(pattern);
        }
        (0..STORES).for_each(|host| cluster.resume(host));

        hosts.sort();
        hosts.dedup();
        // A restart empties a store's memory, and starts its scrub.
        hosts.iter().try_for_each(|host| self.stop(*host))?;
        hosts.iter().try_for_each(|host| cluster.start(*host))?;
        let what = format!(
            "version {} of {} had a good copy of each chunk ({patterns:?})",
            version.number,
            Model::Large.name()
        );
        self.require(Event::Loss, &what, |run| {
            let after = run.copies_of(version)?;
            let count = |index| after.get(index).map_or(0, Vec::len);
            match before.keys().find(|index| count(*index) < 2) {
                Some(index) => {
                    Err(Error::not_found(format!("extent {index} is intact on {} nodes", count(index))))
                }
                None => run.check_holders(|run| run.bed.find_extents()),
            }
        })?;
        Ok(format!("hosts {hosts:?}, in {patterns:?}"))
    }
}

/// A file and an offset for each copy, such that every chunk of every state can be rebuilt from the two. Also gives
/// their pattern, which is another than was wanted if the chains are too short for that.
fn places_in<'a>(
    mut copies: [&'a [Part]; 2],
    wanted: Pattern,
    random: &mut Rng,
) -> (Pattern, [(&'a Part, u64); 2]) {
    random.shuffle(&mut copies);
    // The deltas of the shorter chain are the last of the longer, which can also rebuild the shorter's base.
    copies.sort_by_key(|parts| parts.len());
    let [short, long] = copies;
    let partner = |part: &Part| long[1..].iter().find(|other| other.publish == part.publish);
    let mut deltas = Vec::from_iter(short[1..].iter().filter_map(|part| Some((part, partner(part)?))));
    random.shuffle(&mut deltas);
    let mut chunks = Vec::from_iter(0..short[0].chunk_starts.len());
    random.shuffle(&mut chunks);
    let mut within = |part: &'a Part| (part, random.u64(part.body.clone()));
    let in_bases = |first, second| [(&short[0], first), (&long[0], second)];
    match (wanted, &deltas[..], &chunks[..]) {
        (Pattern::TwoDeltas, [first, second, ..], _) => (wanted, [within(first.0), within(second.1)]),
        (Pattern::OneDelta, [(first, second), ..], _) if first.body.end - first.body.start > 200 => {
            (wanted, [(first, first.body.start + 2), (second, second.body.end - 1)])
        }
        (Pattern::TwoDeltas | Pattern::BaseAndDelta, [delta, ..], _) => {
            (Pattern::BaseAndDelta, [within(&short[0]), within(delta.1)])
        }
        (Pattern::ChunkAndHeader, ..) | (_, _, [_]) => {
            (Pattern::ChunkAndHeader, in_bases(short[0].chunk_starts[chunks[0]], PADDING_AT))
        }
        _ => {
            (Pattern::TwoChunks, in_bases(short[0].chunk_starts[chunks[0]], long[0].chunk_starts[chunks[1]]))
        }
    }
}

/// The file's parity goes too, so that only the other copy can mend it.
fn flip_bit(part: &Part, at: u64) -> Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(&part.path)?, [0]);
    file.read_exact_at(&mut byte, at)?;
    file.write_all_at(&[byte[0] ^ 1], at)?;
    let parity = parity_of(part.body.end);
    file.write_all_at(&vec![0; parity.len()], parity.start as u64)?;
    Ok(file.sync_data()?)
}
