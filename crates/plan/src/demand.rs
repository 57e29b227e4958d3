//! What a reader or a host wants, whatever the layout.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use reshard_base::{Hash, Result};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;

use crate::{
    Layout, MAX_DIMS, MAX_SHARDS, Shard,
    codec::{self, Interner, OrderedMap},
    names::{self, FrontCoded, Names},
    outline::{outline, outline_or_columns},
    region::{Region, Span},
    shard,
    sweep::Sweep,
};

const WHAT: &str = "a demand";
/// The most boxes in a received demand, counting once those that tensors have in common.
const MAX_BOXES: usize = 2 * MAX_SHARDS;

/// A set of tensor elements. Equal sets have equal hashes, however they were cut into boxes, except
/// in [`Demand::of_host`].
///
/// A tensor whose boxes would need more than about 260,000 disjoint pieces is wanted by its bounding box.
#[derive(Clone)]
pub struct Demand(Arc<Inner>);

struct Inner {
    names: Names,
    /// For each name, an index into `outlines`.
    numbers: Vec<u32>,
    outlines: Vec<Vec<Region>>,
    hash: Hash,
    packed: OnceLock<Result<Vec<u8>>>,
}

/// Outlines as they are sent. In this form their boxes can be counted before they take up memory.
#[derive(Serialize, Deserialize)]
struct FlatOutlines {
    box_counts: Vec<u32>,
    dims: Vec<u8>,
    spans: Vec<Span>,
}

impl FlatOutlines {
    fn encode(outlines: &[Vec<Region>]) -> Self {
        Self {
            box_counts: outlines.iter().map(|boxes| boxes.len() as u32).collect(),
            dims: outlines.iter().flatten().map(|region| region.dims() as u8).collect(),
            spans: outlines.iter().flatten().flat_map(|region| region.0.iter().copied()).collect(),
        }
    }

    fn decode(&self) -> Option<Vec<Vec<Region>>> {
        let (mut dims, mut spans) = (&self.dims[..MAX_BOXES.min(self.dims.len())], &self.spans[..]);
        let mut next_box = |&dims: &u8| {
            let region = Region(spans.split_off(..usize::from(dims))?.into());
            (region.dims() <= MAX_DIMS && !region.is_empty()).then_some(region)
        };
        let next_outline = |&count: &u32| {
            dims.split_off(..count as usize).filter(|_| count > 0)?.iter().map(&mut next_box).collect()
        };
        self.box_counts.iter().map(next_outline).collect()
    }
}

/// Takes names in order.
#[derive(Default)]
struct Builder {
    names: Names,
    numbers: Vec<u32>,
    outlines: Interner<Vec<Region>>,
}

impl Builder {
    /// `boxes` are disjoint and sorted.
    fn intern(&mut self, boxes: Vec<Region>) -> u32 {
        self.outlines.insert_full(boxes).0 as u32
    }

    fn push(&mut self, name: &str, number: u32) {
        self.names.push(name);
        self.numbers.push(number);
    }

    fn finish(self) -> Demand {
        let (names, numbers, outlines) = (self.names, self.numbers, self.outlines.into_iter().collect());
        let mut inner = Inner { names, numbers, outlines, hash: Hash::default(), packed: OnceLock::new() };
        inner.hash = Hash::of(&inner.encode());
        Demand(Arc::new(inner))
    }
}

impl Inner {
    fn encode(&self) -> Vec<u8> {
        reshard_base::encode(&(self.names.encode(), &self.numbers, FlatOutlines::encode(&self.outlines)))
    }
}

impl Demand {
    /// Checks a reader's shards, and joins their boxes.
    pub fn of(shards: &[Shard]) -> Result<Self> {
        shard::check_count(shards)?;
        let mut sorted: Vec<&Shard> = shards.iter().collect();
        sorted.sort_by(|a, b| names::compare(&a.name, &b.name));
        let mut builder = Builder::default();
        for shards in sorted.chunk_by(|a, b| a.name == b.name) {
            let regions = shards.iter().map(|shard| shard.checked(|| shard.region()));
            let mut boxes = regions.collect::<Result<Vec<_>>>()?;
            boxes.retain(|region| !region.is_empty());
            if !boxes.is_empty() {
                let number = builder.intern(outline(boxes));
                builder.push(&shards[0].name, number);
            }
        }
        builder.names.check_limits()?;
        Ok(builder.finish())
    }

    /// Everything that any of `demands` wants.
    pub fn union<'a>(demands: impl IntoIterator<Item = &'a Demand>) -> Self {
        Self::join(demands, outline)
    }

    /// The elements of [`Demand::union`], in the staging order that these views copy from fastest.
    pub fn of_host<'a>(views: impl IntoIterator<Item = &'a Demand>) -> Self {
        Self::join(views, outline_or_columns)
    }

    fn join<'a>(
        demands: impl IntoIterator<Item = &'a Demand>,
        arrange: fn(Vec<Region>) -> Vec<Region>,
    ) -> Self {
        let demands: OrderedMap<Hash, &Demand> = demands.into_iter().map(|one| (one.hash(), one)).collect();
        if demands.len() == 1 {
            return demands[0].clone();
        }
        let mut entries = Vec::new();
        for (source, demand) in demands.values().enumerate() {
            entries.extend(demand.entries().map(|(name, number)| (name, (source as u32, number))));
        }
        entries.sort_by(|a, b| names::compare(a.0, b.0));
        let (mut builder, mut joined) = (Builder::default(), OrderedMap::default());
        for same in entries.chunk_by(|a, b| a.0 == b.0) {
            let sources: SmallVec<[(u32, u32); 8]> = same.iter().map(|&(_, source)| source).collect();
            let number = *joined.entry(sources).or_insert_with_key(|sources| {
                let boxes =
                    sources.iter().flat_map(|&(source, number)| demands[source as usize].boxes(number));
                builder.intern(arrange(boxes.cloned().collect()))
            });
            builder.push(same[0].0, number);
        }
        builder.finish()
    }

    /// This, and the rest of each of its tensors. That is the demand with the smallest plan that covers it.
    pub fn widened(&self, layout: &Layout) -> Self {
        let (mut builder, mut widened, mut find) =
            (Builder::default(), OrderedMap::default(), layout.names.finder());
        for (name, number) in self.entries() {
            let class = find(name).map(|index| layout.slots[index].class);
            let number = *widened.entry((class, number)).or_insert_with(|| {
                let whole = class.map(|class| Region::whole(&layout.class(class).shape));
                let whole = whole.into_iter().filter(|whole| !whole.is_empty());
                builder.intern(outline(whole.chain(self.boxes(number).iter().cloned()).collect()))
            });
            builder.push(name, number);
        }
        builder.finish()
    }

    /// Names this set of elements.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// Whether this wants every element that `other` does.
    pub fn covers(&self, other: &Demand) -> bool {
        let (mut find, mut checked) = (self.0.names.finder(), Interner::default());
        let covered = |(name, theirs)| {
            let Some(index) = find(name) else { return false };
            let ours = self.0.numbers[index];
            !checked.insert((ours, theirs)) || contains(self.boxes(ours), other.boxes(theirs))
        };
        self.hash() == other.hash() || other.entries().all(covered)
    }

    /// Each tensor's name, in order, with the number of its outline.
    pub(crate) fn entries(&self) -> impl Iterator<Item = (&str, u32)> {
        self.0.names.iter().zip(self.0.numbers.iter().copied())
    }

    pub(crate) fn boxes(&self, outline: u32) -> &[Region] {
        &self.0.outlines[outline as usize]
    }

    fn unpack(bytes: &[u8]) -> Result<Self> {
        let (names, numbers, outlines): (FrontCoded, Vec<u32>, FlatOutlines) = codec::unpack(bytes, WHAT)?;
        let names = Names::decode(&names)?;
        let outlines =
            outlines.decode().ok_or_else(|| codec::damaged(WHAT, "its boxes are wrong or too many"))?;
        let sound =
            names.len() == numbers.len() && numbers.iter().all(|&number| (number as usize) < outlines.len());
        codec::ensure(sound, WHAT, "a tensor has no boxes")?;
        // Building it again makes the boxes disjoint and the hash true, whatever the sender did.
        let (mut builder, mut renumbered) =
            (Builder { names, ..Builder::default() }, vec![None; outlines.len()]);
        for number in numbers.into_iter().map(|number| number as usize) {
            let number = *renumbered[number]
                .get_or_insert_with(|| builder.intern(outline_or_columns(outlines[number].clone())));
            builder.numbers.push(number);
        }
        Ok(builder.finish())
    }
}

fn contains(outer: &[Region], inner: &[Region]) -> bool {
    inner.chunk_by(|a, b| a.dims() == b.dims()).all(|inner| {
        let sweep =
            Sweep::new(outer.iter().filter(|outer| outer.dims() == inner[0].dims()).cloned().collect());
        inner.iter().all(|region| sweep.volume_in(region) == region.volume())
    })
}

impl Default for Demand {
    /// The demand for nothing.
    fn default() -> Self {
        Builder::default().finish()
    }
}

impl PartialEq for Demand {
    fn eq(&self, other: &Self) -> bool {
        self.hash() == other.hash()
    }
}

impl Eq for Demand {}

impl fmt::Debug for Demand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Demand({}, {} tensors)", self.hash(), self.0.names.len())
    }
}

impl Serialize for Demand {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let packed = self.0.packed.get_or_init(|| codec::compress(&self.0.encode(), WHAT));
        serializer.serialize_bytes(packed.as_ref().map_err(ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Demand {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::unpack(&ByteBuf::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
