//! A rank's boxes in compact form: one entry for a whole series of tensors that are cut alike.

use reshard_plan::{DType, Shard};
use serde::{Deserialize, Serialize};

use super::Element;

/// The same box of the tensors whose `{i}` is `first`, `first + step`, ... (`count` of them).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    /// The place of the tensors' entry in the workload's `tensors`. It seeds their data, together with `{i}`.
    pub entry: u64,
    pub first: u64,
    pub step: u64,
    pub count: u64,
    pub dtype: Element,
    pub shape: Vec<u64>,
    pub offset: Vec<u64>,
    pub size: Vec<u64>,
}

impl Part {
    pub fn indices(&self) -> impl Iterator<Item = u64> + use<> {
        let Self { first, step, count, .. } = *self;
        (0..count).map(move |place| first + place * step)
    }

    pub fn box_bytes(&self) -> u64 {
        self.size.iter().product::<u64>() * self.dtype.bytes()
    }

    pub fn bytes(&self) -> u64 {
        self.box_bytes() * self.count
    }
}

pub fn tensor_name(pattern: &str, index: u64) -> String {
    pattern.replace("{i}", &index.to_string())
}

/// Spells `parts` out as the client wants them.
pub fn shards(parts: &[Part]) -> Vec<Shard> {
    let mut shards = Vec::with_capacity(parts.iter().map(|part| part.count as usize).sum());
    for part in parts {
        let dtype = dtype(part.dtype);
        let shard = |name| Shard::part(name, dtype, &part.shape, &part.offset, &part.size);
        shards.extend(part.indices().map(|index| shard(tensor_name(&part.name, index))));
    }
    shards
}

fn dtype(element: Element) -> DType {
    let name = serde_json::to_value(element).ok();
    name.and_then(|name| name.as_str()?.parse().ok()).expect("the planner knows every workload dtype")
}
