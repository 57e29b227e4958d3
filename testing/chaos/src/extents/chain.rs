//! Rebuilding every state that one node's sound files give, alone or joined with the other nodes'.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::PathBuf,
    rc::Rc,
};

use reshard_plan::Delta;
use serde::{Deserialize, Serialize};

use super::{
    Extent, Loose,
    file::{self, CHUNK_BYTES, Header, Publish, State},
};
use crate::models::tally;

/// One of the files from which a state is rebuilt.
#[derive(Clone, Debug)]
pub struct Part {
    pub publish: Publish,
    pub path: PathBuf,
    /// Where the extent or the delta is in it.
    pub body: std::ops::Range<u64>,
    /// Where its chunks begin, if it is a whole extent.
    pub chunk_starts: Vec<u64>,
}

/// What a node's files show besides its intact extents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chains {
    /// The most deltas that any state was rebuilt through.
    pub longest: u64,
    /// The bases that a compaction wrote.
    pub compacted: BTreeSet<(Publish, u64)>,
    /// Whether some delta rests on a state of another writer group.
    pub spans_launches: bool,
}

/// What is on one node's disk.
#[derive(Default)]
pub struct Holdings {
    /// Each intact extent, with its base and then its deltas.
    pub intact: BTreeMap<Extent, Vec<Part>>,
    pub loose: Vec<Loose>,
    pub chains: Chains,
    /// The same extents as in `intact`.
    states: BTreeMap<State, Extent>,
}

impl Holdings {
    /// Whether `head` needs this intact extent: as its base or as one of its deltas.
    pub fn rests_on(&self, head: &Extent, extent: &Extent) -> bool {
        let is_part = |parts: &Vec<Part>| parts.iter().any(|part| part.publish == extent.publish);
        head.index == extent.index && self.intact.get(head).is_some_and(is_part)
    }
}

struct Sound {
    header: Header,
    path: PathBuf,
    bytes: Vec<u8>,
}

/// One node's files whose bytes match their checksums.
#[derive(Default)]
pub struct Files {
    wholes: BTreeMap<State, Rc<Sound>>,
    deltas: BTreeMap<State, Rc<Sound>>,
}

/// The tallies of chunks, by their checksums. Both copies of a chain, and every survey, meet the same chunks.
pub type Tallies = HashMap<u64, u64>;

/// What each of these nodes has.
pub fn holdings(nodes: &[Files], tallies: &mut Tallies) -> Vec<Holdings> {
    let mut all = Vec::from_iter(nodes.iter().map(|files| files.rebuild(tallies)));
    let mut given = BTreeMap::from_iter(all.iter().flat_map(|holdings| holdings.states.clone()));
    let deltas = BTreeMap::from_iter(nodes.iter().flat_map(|files| files.deltas.clone()));
    if deltas.keys().any(|state| !given.contains_key(state)) {
        let wholes = nodes.iter().flat_map(|files| files.wholes.clone()).collect();
        given.extend(Files { wholes, deltas }.rebuild(tallies).states);
    }
    for (holdings, files) in all.iter_mut().zip(nodes) {
        let unbuilt = files.deltas.iter().filter(|(state, _)| !holdings.states.contains_key(state));
        let loose = unbuilt.filter_map(|(state, delta)| {
            Some(Loose { extent: *given.get(state)?, parent: delta.header.link.as_ref()?.parent.publish })
        });
        holdings.loose = loose.collect();
    }
    all
}

impl Files {
    /// Reads a file, unless it is damaged or has been read.
    pub fn add(&mut self, path: PathBuf) {
        let Some((file, header)) = file::open(&path) else { return };
        let files = if header.link.is_some() { &mut self.deltas } else { &mut self.wholes };
        if !files.contains_key(&header.state)
            && let Some(bytes) = header.read_body(file)
        {
            files.insert(header.state, Rc::new(Sound { header, path, bytes }));
        }
    }

    fn rebuild(&self, tallies: &mut Tallies) -> Holdings {
        let (mut holdings, mut children) = (Holdings::default(), BTreeMap::<State, Vec<&Sound>>::new());
        for (state, delta) in &self.deltas {
            let Some(link) = &delta.header.link else { continue };
            if self.wholes.contains_key(state) {
                holdings.chains.compacted.insert((state.publish, state.index));
            } else {
                children.entry(link.parent).or_default().push(delta);
            }
        }
        for base in self.wholes.values() {
            let mut pending = vec![(&**base, base.bytes.clone(), Vec::new())];
            while let Some((file, bytes, mut parts)) = pending.pop() {
                let State { publish, index, .. } = file.header.state;
                parts.push(Part {
                    publish,
                    path: file.path.clone(),
                    body: file.header.body(),
                    chunk_starts: file.header.chunk_starts(),
                });
                for child in children.remove(&file.header.state).unwrap_or_default() {
                    pending.extend(child.applied_to(&bytes).map(|next| (child, next, parts.clone())));
                }
                holdings.chains.note(&file.header, &parts);
                let extent = Extent { publish, index, tally: file.tally(&bytes, tallies) };
                holdings.states.insert(file.header.state, extent);
                holdings.intact.insert(extent, parts);
            }
        }
        holdings
    }
}

impl Sound {
    /// The state that this delta gives, if that is the one which it names.
    fn applied_to(&self, parent: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = parent.to_vec();
        Delta::parse(&self.bytes).and_then(|delta| delta.patch(0, &mut bytes)).ok()?;
        Some(bytes).filter(|bytes| self.header.seals(bytes))
    }

    /// `bytes` are its state's, and match its header.
    fn tally(&self, bytes: &[u8], known: &mut Tallies) -> u64 {
        let chunks = bytes.chunks(CHUNK_BYTES).zip(&self.header.sums);
        chunks
            .map(|(chunk, sum)| *known.entry(*sum).or_insert_with(|| tally(chunk)))
            .fold(0, u64::wrapping_add)
    }
}

impl Chains {
    /// `parts` rebuild the state that has this header.
    fn note(&mut self, header: &Header, parts: &[Part]) {
        let Some(link) = &header.link else { return };
        let depth = parts.len() as u64 - 1;
        self.longest = self.longest.max(depth);
        self.spans_launches |= link.parent.publish.0 != header.state.publish.0;
        if link.count > depth {
            self.compacted.insert((parts[0].publish, header.state.index));
        }
    }
}
