//! How two versions differ, tensor by tensor. See `journal/diff.md`.

mod by_boxes;
mod by_extents;

use std::{collections::BTreeMap, time::Duration};

use futures::future::try_join;
use reshard_base::Result;
use reshard_plan::{DType, Layout, TensorInfo};
use reshard_wire::{Selector, VersionInfo};

use crate::{Held, Store};

/// How many bytes of each version a batch has, and how many batches are under way. So memory stays near 512 MiB.
const BATCH_BYTES: u64 = 64 << 20;
const BATCHES_AT_ONCE: usize = 4;

/// How two versions differ.
#[derive(Clone, Debug)]
pub struct Diff {
    /// The first version that was named.
    pub from: VersionInfo,
    /// The second.
    pub to: VersionInfo,
    /// Those of the second version in its order, and then those that only the first has.
    pub tensors: Vec<TensorDiff>,
}

/// How one name differs between two versions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorDiff {
    /// The name.
    pub name: String,
    /// Its dtype and shape in the first version, if that has it.
    pub from: Option<(DType, Vec<u64>)>,
    /// The same in the second.
    pub to: Option<(DType, Vec<u64>)>,
    /// How many elements have other bits, if both versions give it one dtype and shape.
    pub changed: Option<u64>,
    /// Whether both versions store it under one other name, which a total should count in its place.
    pub is_alias: bool,
}

impl TensorDiff {
    /// Its elements, in the second version if that has it.
    pub fn elements(&self) -> u64 {
        self.to.iter().chain(&self.from).next().map_or(0, |(_, shape)| shape.iter().product())
    }

    /// The share of its elements that differ, if they were compared.
    pub fn changed_fraction(&self) -> Option<f64> {
        Some(self.changed? as f64 / self.elements().max(1) as f64)
    }

    /// One of `same`, `changed`, `added`, `removed`, `reshaped` and `retyped`.
    pub fn status(&self) -> &'static str {
        match (&self.from, &self.to, self.changed) {
            (_, _, Some(0)) => "same",
            (_, _, Some(_)) => "changed",
            (None, ..) => "added",
            (_, None, _) => "removed",
            (Some((_, from)), Some((_, to)), _) if from != to => "reshaped",
            _ => "retyped",
        }
    }
}

impl Store {
    /// Counts the elements of each tensor that differ between two versions, in either order.
    ///
    /// Versions of one layout cost only their deltas, where the stores have those. All else is read in batches.
    pub async fn diff(&self, model: &str, from: Selector, to: Selector, timeout: Duration) -> Result<Diff> {
        let compare = async {
            let hold = |selector| Held::take(self, model, selector, false);
            let (from, to) = try_join(hold(from), hold(to)).await?;
            let names = Vec::from_iter(comparable(from.layout(), to.layout()));
            let counts = match from.layout().hash() == to.layout().hash() {
                true => by_extents::count(self, model, [&from, &to], &names).await?,
                false => by_boxes::count(self, [&from, &to], &names).await?,
            };
            let counts = BTreeMap::from_iter(names.iter().map(|it| it.name).zip(counts));
            let tensors = describe(from.layout(), to.layout(), &counts);
            Ok(Diff { from: from.version().clone(), to: to.version().clone(), tensors })
        };
        let what = || format!("comparing two versions of model {model:?}");
        self.session().within(timeout, what, Box::pin(compare)).await
    }
}

/// The tensors that have one dtype and shape in both, without the names that are the same alias in both.
fn comparable<'a>(from: &'a Layout, to: &'a Layout) -> impl Iterator<Item = TensorInfo<'a>> {
    to.tensors().filter(|new| {
        from.tensor(new.name).is_some_and(|old| {
            (old.dtype, old.shape) == (new.dtype, new.shape)
                && (new.alias_of.is_none() || old.alias_of != new.alias_of)
        })
    })
}

fn describe(from: &Layout, to: &Layout, counts: &BTreeMap<&str, u64>) -> Vec<TensorDiff> {
    let removed = from.tensors().filter(|old| to.tensor(old.name).is_none());
    let describe = |TensorInfo { name, .. }| {
        let (old, new) = (from.tensor(name), to.tensor(name));
        let target =
            old.zip(new).and_then(|(old, new)| old.alias_of.filter(|_| old.alias_of == new.alias_of));
        let form = |tensor: TensorInfo<'_>| (tensor.dtype, tensor.shape.to_vec());
        TensorDiff {
            name: name.to_owned(),
            from: old.map(form),
            to: new.map(form),
            changed: counts.get(target.unwrap_or(name)).copied(),
            is_alias: target.is_some(),
        }
    };
    to.tensors().chain(removed).map(describe).collect()
}

/// Groups items in order, so that a group of several has at most [`BATCH_BYTES`].
fn batches<T>(items: impl Iterator<Item = T>, bytes_of: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut batches, mut bytes) = (Vec::<Vec<T>>::new(), u64::MAX);
    for item in items {
        bytes = bytes.saturating_add(bytes_of(&item));
        if bytes > BATCH_BYTES {
            bytes = bytes_of(&item);
            batches.push(Vec::new());
        }
        batches.last_mut().expect("the first item has begun one").push(item);
    }
    batches
}
