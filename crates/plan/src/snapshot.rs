//! The writer's copy: from its arrays to its snapshot.

mod flat;
mod packer;
mod pass;
mod screen;
mod stretch;
mod update;

pub use self::{
    flat::Load,
    screen::{NonFinite, Screen},
    update::{Update, Updated},
};
use reshard_base::{Error, Hash, Result};

use crate::{
    Layout, PlanId, Shard, Sources,
    codec::OrderedMap,
    kernel::Forms,
    layout::Slot,
    region::Dims,
    replicas::{ReplicaSums, Replicas, Shared},
    shard,
    transfer::{self, Batch, Bundle, Member},
};

/// How one rank's arrays become its snapshot: the bytes of its extents, end to end.
#[derive(Debug)]
pub struct SnapshotPlan {
    id: PlanId,
    layout: Hash,
    rank: u32,
    forms: Forms,
    bundles: Vec<Bundle>,
    stretches: Vec<stretch::Stretch>,
    /// The runs of floats of one format.
    floats: Vec<(std::ops::Range<u64>, screen::Format)>,
    replicas: Replicas,
    bytes: u64,
}

/// A shard that is not empty, found in the layout.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Located {
    class: u32,
    cell: usize,
    member: u32,
    shard: u32,
}

impl SnapshotPlan {
    /// `shards` must have the boxes that the rank declared, in any order.
    pub fn new(layout: &Layout, rank: u32, shards: &[Shard]) -> Result<Self> {
        let Some(snapshot) = layout.snapshots.get(rank as usize) else {
            return Err(Error::invalid(format!("rank {rank} is outside world size {}", layout.world_size())));
        };
        let (mut blocks, mut replicas, mut bytes) =
            (OrderedMap::<_, Vec<Member>>::default(), Replicas::default(), 0);
        for Located { class: number, cell, member, shard } in locate_all(layout, rank, shards)? {
            let class = layout.class(number);
            let part = class.part_of(member);
            let block = class.block(cell, part);
            let position = member - class.members_of(part).start;
            let owned = class.owners[block] == rank;
            if let Some(replica) = class.replica(cell) {
                let packed =
                    owned.then(|| class.offsets[block] + u64::from(position) * class.cell_bytes(cell));
                replicas.push(number, replica, rank, Shared { shard, stored_dtype: class.dtype, packed });
            }
            if owned {
                let key = (number, cell, part, shards[shard as usize].dtype);
                blocks.entry(key).or_default().push(Member { position, shard });
                bytes += class.cell_bytes(cell);
            }
        }
        if bytes != snapshot.bytes {
            return Err(Error::invalid(format!("rank {rank} lacks some of the shards that it declared")));
        }
        let bundle = |((class, cell, part, _), members): (_, Vec<Member>)| {
            let class = layout.class(class);
            let size = &shards[members[0].shard as usize].size;
            let skipped = u64::from(members[0].position) * class.cell_bytes(cell);
            let packed = class.offsets[class.block(cell, part)] + skipped;
            let batch =
                Batch::dense(members.len(), &Dims::from_elem(0, size.len()), size, class.dtype, packed);
            Bundle { stored_dtype: class.dtype, members, batches: vec![batch] }
        };
        let bundles: Vec<_> = blocks.into_iter().map(bundle).collect();
        let stretches = stretch::stretches(&bundles);
        let floats = screen::floats(&bundles, &stretches);
        Ok(Self {
            id: PlanId::default(),
            layout: layout.hash(),
            rank,
            forms: Forms::of(shards),
            bundles,
            stretches,
            floats,
            replicas,
            bytes,
        })
    }

    /// The size of the snapshot.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The index of each shard that the rank owns, with where its bytes are in the snapshot, in the snapshot's order.
    pub fn places(&self) -> impl Iterator<Item = (usize, std::ops::Range<u64>)> {
        self.stretches.iter().map(|stretch| (self.source_of(stretch).0 as usize, stretch.bytes.clone()))
    }

    /// Copies the boxes that this rank owns to the start of `snapshot`. On an error it writes nothing.
    pub fn run(&self, sources: &Sources<'_>, snapshot: &mut [u8]) -> Result<()> {
        if (snapshot.len() as u64) < self.bytes {
            let len = snapshot.len();
            return Err(Error::invalid(format!("a snapshot of {} bytes doesn't fit in {len}", self.bytes)));
        }
        self.forms.check(&sources.0)?;
        for (bundle, batch) in transfer::batches(&self.bundles) {
            bundle.pack(batch, sources.held(&self.forms), snapshot);
        }
        Ok(())
    }

    /// Checksums the boxes that other ranks hold too. `snapshot` is what [`Self::run`], or
    /// [`Self::update`] of every extent, made of `sources`, in parts of one length, of which the last may be shorter.
    pub fn replica_sums(&self, sources: &Sources<'_>, snapshot: &[&[u8]]) -> Result<ReplicaSums> {
        self.replicas.sums(&self.forms, sources, snapshot)
    }
}

fn locate_all(layout: &Layout, rank: u32, shards: &[Shard]) -> Result<Vec<Located>> {
    shard::check_count(shards)?;
    let (mut find, mut located) = (layout.names.finder(), Vec::with_capacity(shards.len()));
    for (shard, number) in shards.iter().zip(0..) {
        let slot = find(&shard.name).map(|index| layout.slots[index]);
        if let Some((Slot { class, member }, cell)) = shard.checked(|| locate(layout, rank, shard, slot))? {
            located.push(Located { class, cell, member, shard: number });
        }
    }
    located.sort_unstable();
    let key = |one: &Located| (one.class, one.cell, one.member);
    if let Some(pair) = located.windows(2).find(|pair| key(&pair[0]) == key(&pair[1])) {
        let name = &shards[pair[0].shard as usize].name;
        return Err(Error::invalid(format!("tensor {name:?}: rank {rank} gives a box twice")));
    }
    Ok(located)
}

/// A shard's tensor and cell, unless it is empty.
fn locate(layout: &Layout, rank: u32, shard: &Shard, slot: Option<Slot>) -> Result<Option<(Slot, usize)>> {
    let region = shard.region()?;
    let undeclared = || {
        let dtype = shard.stored_dtype();
        Error::invalid(format!("rank {rank} did not declare the box {region:?} with dtype {dtype}"))
    };
    let slot = slot.ok_or_else(undeclared)?;
    let class = layout.class(slot.class);
    shard.dtype.check_cast(shard.stored_dtype())?;
    shard.check_inside(&region, &class.shape)?;
    if region.is_empty() {
        return Ok(None);
    }
    let cell = class.tiling.overlapping(&region)[0];
    let held = match class.replica(cell) {
        Some(replica) => replica.ranks.binary_search(&rank).is_ok(),
        None => class.owners[class.block(cell, 0)] == rank,
    };
    if !held || class.dtype != shard.stored_dtype() || class.tiling.cell(cell) != region {
        return Err(undeclared());
    }
    Ok(Some((slot, cell)))
}
