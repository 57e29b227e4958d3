//! What one writer rank tells the catalog.

use std::{fmt, sync::Arc};

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;

use crate::{
    DType, Layout, MAX_RANKS, MAX_TENSORS, Shard,
    codec::{self, Interner},
    names::{self, FrontCoded, Names},
    region::{Dims, Region},
    shard,
};

const WHAT: &str = "a rank's declaration";

/// One writer rank's boxes, compressed. [`Layout::seal`](crate::Layout::seal) checks a decoded one.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    world_size: u32,
    /// A [`SchemaRecord`]. It has no coordinates, so most ranks have the same bytes here.
    schema: Arc<ByteBuf>,
    /// A list of encoded [`Holding`]s.
    holdings: Arc<ByteBuf>,
    /// In the place of those two, rank 0 may give the whole group's encoded layout.
    #[serde(default)]
    layout: Option<Arc<ByteBuf>>,
}

/// What a rank holds of a tensor.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub dtype: DType,
    pub shape: Dims,
    pub boxes: SmallVec<[Region; 1]>,
}

/// A rank's tensors, the number of each one's [`Holding`], and its aliases.
pub(crate) struct Schema {
    pub names: Names,
    pub holdings: Vec<u32>,
    pub aliases: Vec<(String, String)>,
}

type SchemaRecord = (FrontCoded, Vec<u32>, Vec<(String, String)>);

/// A rank's holdings. They stay encoded until asked for, since all ranks' are in memory at once.
pub(crate) struct Holdings {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Declaration {
    /// Checks a rank's shards, and describes them. Each alias is a pair of its name and its target's.
    pub fn new(shards: &[Shard], aliases: &[(String, String)], world_size: u32) -> Result<Self> {
        check_world_size(world_size as usize)?;
        shard::check_count(shards)?;
        check_aliases(aliases)?;
        let mut sorted: Vec<&Shard> = shards.iter().collect();
        sorted.sort_by(|a, b| names::compare(&a.name, &b.name));
        let (mut names, mut numbers, mut holdings) = (Names::default(), Vec::new(), Interner::default());
        for shards in sorted.chunk_by(|a, b| a.name == b.name) {
            let holding = shards[0].checked(|| Holding::of(shards, world_size))?;
            names.push(&shards[0].name);
            numbers.push(holdings.insert_full(holding).0 as u32);
        }
        names.check_limits()?;
        let mut aliases = aliases.to_vec();
        aliases.sort();
        let schema: SchemaRecord = (names.encode(), numbers, aliases);
        let encoded: Vec<_> = holdings.iter().map(reshard_base::encode).collect();
        let lengths: Vec<_> = encoded.iter().map(|bytes| bytes.len() as u32).collect();
        Ok(Self {
            world_size,
            schema: Arc::new(codec::pack(&schema, WHAT)?.into()),
            holdings: Arc::new(codec::pack(&(lengths, ByteBuf::from(encoded.concat())), WHAT)?.into()),
            layout: None,
        })
    }

    /// Declares one rank of a group that is to have exactly this layout, as when an archived version is restored.
    pub fn of_layout(layout: &Layout, rank: u32) -> Self {
        let (schema, holdings) = Default::default();
        Self {
            world_size: layout.world_size(),
            schema,
            holdings,
            layout: (rank == 0).then(|| Arc::new(layout.encode().into())),
        }
    }

    /// The layout that it gives for a group of so many ranks, if it gives one.
    pub(crate) fn layout(&self, ranks: usize) -> Option<Result<Layout>> {
        Some(Layout::decode(self.layout.as_ref()?).and_then(|layout| {
            codec::ensure(layout.world_size() as usize == ranks, WHAT, "its layout has another world size")
                .map(|()| layout)
        }))
    }

    /// The number of ranks in the group, according to this one.
    pub fn world_size(&self) -> u32 {
        self.world_size
    }

    /// About how many bytes it takes in memory or in a message.
    pub fn encoded_len(&self) -> usize {
        self.schema.len() + self.holdings.len()
    }

    pub(crate) fn schema_bytes(&self) -> &[u8] {
        &self.schema
    }

    pub(crate) fn schema(&self) -> Result<Schema> {
        let (names, holdings, aliases): SchemaRecord = codec::unpack(&self.schema, WHAT)?;
        let names = Names::decode(&names)?;
        codec::ensure(names.len() == holdings.len(), WHAT, "a tensor has no boxes")?;
        check_aliases(&aliases)?;
        Ok(Schema { names, holdings, aliases })
    }

    pub(crate) fn holdings(&self) -> Result<Holdings> {
        let (mut ends, bytes): (Vec<u32>, ByteBuf) = codec::unpack(&self.holdings, WHAT)?;
        for at in 1..ends.len() {
            ends[at] = ends[at].saturating_add(ends[at - 1]);
        }
        Ok(Holdings { bytes: bytes.into_vec(), ends })
    }
}

impl fmt::Debug for Declaration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Declaration({} bytes, world size {})", self.encoded_len(), self.world_size)
    }
}

impl Holding {
    /// Joins one tensor's shards.
    fn of(shards: &[&Shard], world_size: u32) -> Result<Self> {
        let (dtype, shape) = (shards[0].stored_dtype(), declared_shape(shards[0], world_size)?);
        let mut boxes = SmallVec::<[Region; 1]>::new();
        for shard in shards {
            let region = shard.region()?;
            let (other_dtype, other_shape) = (shard.stored_dtype(), declared_shape(shard, world_size)?);
            shard.dtype.check_cast(other_dtype)?;
            if (other_dtype, other_shape) != (dtype, shape) {
                return Err(Error::invalid(format!(
                    "one shard says it is {dtype} with shape {shape:?}, and another {other_dtype} with shape \
                     {other_shape:?}"
                )));
            }
            boxes.extend((!region.is_empty()).then_some(region));
        }
        shard::check_shape(shape, dtype)?;
        boxes.sort_unstable();
        if let Some(pair) = boxes.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Error::invalid(format!("one rank gives the box {:?} twice", pair[0])));
        }
        Ok(Self { dtype, shape: Dims::from_slice(shape), boxes })
    }
}

impl Holdings {
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    pub fn get(&self, number: u32) -> Result<Holding> {
        let end = |number: u32| self.ends.get(number as usize).map(|&end| end as usize);
        let range = number.checked_sub(1).map_or(Some(0), end).zip(end(number));
        let bytes = range.and_then(|(start, end)| self.bytes.get(start..end));
        let bytes = bytes.ok_or_else(|| codec::damaged(WHAT, "a tensor has no boxes"))?;
        let holding: Holding = reshard_base::decode(bytes, WHAT)?;
        shard::check_shape(&holding.shape, holding.dtype)?;
        let sound = holding.boxes.is_sorted_by(|a, b| a < b)
            && holding.boxes.iter().all(|region| region.fits(&holding.shape));
        codec::ensure(sound, WHAT, "a box is repeated or out of range")?;
        Ok(holding)
    }
}

fn declared_shape(shard: &Shard, world_size: u32) -> Result<&[u64]> {
    match &shard.shape {
        _ if shard.box_size.is_some() => Err(Error::invalid("only a reader's shard may give a size")),
        Some(shape) => Ok(shape),
        None if world_size > 1 => {
            Err(Error::invalid("with several ranks, every shard must give the whole tensor's shape"))
        }
        None if shard.offset.is_some() => {
            Err(Error::invalid("a writer's shard with an offset must give the whole tensor's shape"))
        }
        None => Ok(&shard.size),
    }
}

pub(crate) fn check_world_size(world_size: usize) -> Result<()> {
    if !(1..=MAX_RANKS as usize).contains(&world_size) {
        return Err(Error::invalid(format!("the world size is {world_size}, but must be 1 to {MAX_RANKS}")));
    }
    Ok(())
}

fn check_aliases(aliases: &[(String, String)]) -> Result<()> {
    if aliases.len() > MAX_TENSORS {
        return Err(Error::invalid(format!("{} aliases are over the limit of {MAX_TENSORS}", aliases.len())));
    }
    aliases.iter().try_for_each(|(alias, target)| names::check(alias).and(names::check(target)))
}
