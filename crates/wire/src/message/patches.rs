//! What brings a reader's arrays from one version to a later one.

use bytes::Bytes;
use reshard_base::Hash;
use reshard_plan::{Loom, Stencil, Sum};
use serde::{Deserialize, Serialize};

use crate::PublishId;

/// The state that a reader's arrays are believed to hold, and can be patched from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Basis {
    /// The publish that made it.
    pub publish: PublishId,
    /// The hash of its layout.
    pub layout: Hash,
}

impl Basis {
    /// The publish that patches to `target`, which has this `layout`, would start from.
    pub fn base_for(self, target: PublishId, layout: Hash) -> PublishId {
        if self.layout == layout { self.publish } else { PublishId::origin(target.group, self.publish) }
    }
}

/// Tells whether some bytes are a piece, wherever they have come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// The hash of the packed piece.
    pub hash: Hash,
    /// Its linear sum.
    pub sum: Sum,
}

impl Fingerprint {
    /// `packed` must have the stencil's length.
    pub fn of(stencil: &Stencil, packed: &[u8]) -> Self {
        Self { hash: Hash::of(packed), sum: stencil.sum(packed) }
    }

    /// The bytes that travel.
    pub fn encode(self) -> Bytes {
        join(self.hash, self.sum)
    }

    /// Reads those.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        split(bytes).map(|(hash, sum)| Self { hash, sum })
    }
}

fn join(hash: Hash, sum: Sum) -> Bytes {
    [&hash.0[..], &u64::from(sum).to_le_bytes()].concat().into()
}

fn split(bytes: &[u8]) -> Option<(Hash, Sum)> {
    let (hash, sum) = bytes.split_first_chunk()?;
    Some((Hash(*hash), u64::from_le_bytes(sum.try_into().ok()?).into()))
}

/// What a reader needs beside the cuts from an [origin](PublishId::origin), of which it knows neither digests nor sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bridge {
    /// The digest of the origin's extent.
    pub from: Hash,
    /// The piece's sum after the cuts, which a store has taken from the committed bytes.
    pub sum: Sum,
}

impl Bridge {
    /// It travels as one more part of its patch, after the cuts.
    pub fn attach(self, patch: &mut Patch) {
        if let Patch::Cuts(cuts) = patch {
            cuts.push(join(self.from, self.sum));
        }
    }

    /// Takes it off again.
    pub fn detach(patch: &mut Patch) -> Option<Self> {
        let Patch::Cuts(cuts) = patch else { return None };
        split(&cuts.pop()?).map(|(from, sum)| Self { from, sum })
    }
}

/// What brings one view's piece of one extent from a basis to a later publish.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Patch {
    /// Cuts of the deltas on the way, oldest first.
    Cuts(Vec<Bytes>),
    /// The piece itself, packed, because no deltas lead there or they would be longer.
    Whole(Bytes),
}

impl Patch {
    /// A view's patch from `base`, made of those of all strands, unless they don't fit together.
    pub fn weave(loom: &Loom, strands: &[Self], base: Option<PublishId>) -> Option<Self> {
        let mut own =
            loom.strands().map(|strand| strands.get(strand).cloned()).collect::<Option<Vec<_>>>()?;
        let is_whole = |patch: &Self| matches!(patch, Self::Whole(_));
        if own.iter().all(is_whole) {
            let parts = Vec::from_iter(own.iter().map(|patch| &patch.parts()[0][..]));
            return Some(Self::Whole(loom.piece(&parts)?.into()));
        }
        let bridge = match base.is_some_and(PublishId::is_origin) {
            true => own.iter_mut().map(Bridge::detach).reduce(|sum, next| {
                sum.zip(next).map(|(sum, next)| Bridge { sum: sum.sum + next.sum, ..sum })
            })?,
            false => None,
        };
        let cuts = own.iter().map(|patch| match patch {
            Self::Cuts(cuts) if cuts.len() == 1 => Some(&cuts[0][..]),
            _ => None,
        });
        let mut woven = Self::Cuts(vec![loom.cut(&cuts.collect::<Option<Vec<_>>>()?).into()]);
        bridge.inspect(|bridge| bridge.attach(&mut woven));
        Some(woven)
    }

    /// The bytes that it carries.
    pub fn bytes(&self) -> u64 {
        self.parts().iter().map(|part| part.len() as u64).sum()
    }

    /// Those bytes, in order.
    pub fn parts(&self) -> &[Bytes] {
        match self {
            Self::Cuts(cuts) => cuts,
            Self::Whole(bytes) => std::slice::from_ref(bytes),
        }
    }
}

/// The lengths of one patch's parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Shape {
    Cuts(Vec<u32>),
    Whole(u32),
}

/// Describes patches that follow a message raw, end to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shapes(Vec<Shape>);

impl Shapes {
    /// Describes patches.
    pub fn of(patches: &[Patch]) -> Self {
        let shape = |patch: &Patch| match patch {
            Patch::Cuts(cuts) => Shape::Cuts(cuts.iter().map(|cut| cut.len() as u32).collect()),
            Patch::Whole(bytes) => Shape::Whole(bytes.len() as u32),
        };
        Self(patches.iter().map(shape).collect())
    }

    /// Lays patches end to end, and describes them. A single part isn't copied.
    pub fn join(patches: &[Patch]) -> (Self, Bytes) {
        let body = match Vec::from_iter(patches.iter().flat_map(Patch::parts)).as_slice() {
            [only] => (*only).clone(),
            parts => Vec::from_iter(parts.iter().map(|part| &part[..])).concat().into(),
        };
        (Self::of(patches), body)
    }

    /// How many bytes the patches have.
    pub fn bytes(&self) -> u64 {
        let lens = self.0.iter().flat_map(|shape| match shape {
            Shape::Cuts(lens) => &lens[..],
            Shape::Whole(len) => std::slice::from_ref(len),
        });
        lens.copied().map(u64::from).sum()
    }

    /// The patches in `body`, unless that has another length.
    pub fn split(&self, body: &Bytes) -> Option<Vec<Patch>> {
        let mut rest = body.clone();
        let patch = |shape: &Shape| match shape {
            Shape::Cuts(lens) => Patch::Cuts(lens.iter().map(|len| rest.split_to(*len as usize)).collect()),
            Shape::Whole(len) => Patch::Whole(rest.split_to(*len as usize)),
        };
        (body.len() as u64 == self.bytes()).then(|| self.0.iter().map(patch).collect())
    }
}
