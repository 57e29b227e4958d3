//! A reader's shards, checked against a layout.

use std::sync::Arc;

use reshard_base::{Error, Hash, Result};

use crate::{
    DType, Destinations, Layout, Shard, class::Class, codec::Interner, fold::Fold, kernel::Forms,
    layout::Slot, region::Region, shard,
};

/// The boxes that one reader wants, known to exist in one layout.
#[derive(Clone, Debug)]
pub struct View {
    pub(crate) layout: Hash,
    pub(crate) forms: Arc<Forms>,
    /// The distinct boxes, each with its destination's dtype and axes.
    pub(crate) boxes: Interner<(Region, DType, Fold)>,
    /// The shards that are not empty.
    pub(crate) wants: Vec<Want>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Want {
    pub shard: u32,
    pub slot: Slot,
    pub wanted_box: u32,
}

impl View {
    /// Checks that these are arrays for its shards.
    pub fn check(&self, destinations: &Destinations<'_>) -> Result<()> {
        self.forms.check(&destinations.0)
    }

    /// The bytes of each shard's array.
    pub fn array_bytes(&self) -> impl Iterator<Item = usize> {
        self.forms.iter().map(|form| form.bytes() as usize)
    }

    /// The checksum of these arrays' elements, as if they were row-major and followed each other.
    pub fn checksum(&self, destinations: &Destinations<'_>) -> Result<u64> {
        self.check(destinations).map(|()| destinations.held(&self.forms).checksum())
    }

    /// Refuses an unknown tensor, a box out of range, and a shape or dtype that differs from the stored one.
    pub fn bind(layout: &Layout, shards: &[Shard]) -> Result<Self> {
        shard::check_count(shards)?;
        let (mut find, mut boxes, mut wants) = (layout.names.finder(), Interner::default(), Vec::new());
        for (shard, number) in shards.iter().zip(0..) {
            let (slot, region) = shard.checked(|| {
                let index =
                    find(&shard.name).ok_or_else(|| Error::not_found("this version has no such tensor"))?;
                let slot = layout.slots[index];
                Ok((slot, check(shard, layout.class(slot.class))?))
            })?;
            if !region.is_empty() {
                let wanted_box = boxes.insert_full((region, shard.dtype, shard.fold()?)).0 as u32;
                wants.push(Want { shard: number, slot, wanted_box });
            }
        }
        Ok(Self { layout: layout.hash(), forms: Arc::new(Forms::of(shards)), boxes, wants })
    }
}

fn check(shard: &Shard, class: &Class) -> Result<Region> {
    if let Some(shape) = shard.shape.as_ref().filter(|shape| shape[..] != class.shape[..]) {
        return Err(Error::invalid(format!(
            "it has shape {:?}, but the reader expects {shape:?}",
            class.shape
        )));
    }
    let region = shard.region()?;
    shard.check_inside(&region, &class.shape)?;
    if shard.dtype != class.dtype && !shard.cast {
        let advice = match class.dtype.check_cast(shard.dtype) {
            // Nearly every f32 weight changes in each step, so casting in the reader makes every version go whole.
            Ok(()) if shard.dtype.size() < class.dtype.size() => {
                "; publish with `store_as`, which keeps versions and deltas small, or else set `cast` to convert it"
            }
            Ok(()) => "; set `cast` to convert it",
            Err(_) => "",
        };
        return Err(Error::invalid(format!(
            "it has dtype {}, but the destination has {}{advice}",
            class.dtype, shard.dtype
        )));
    }
    class.dtype.check_cast(shard.dtype)?;
    Ok(region)
}
