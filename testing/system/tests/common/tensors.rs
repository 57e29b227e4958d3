//! Whole tensors in memory, to publish and to check reads against. No code here comes from the planner.

use std::{
    collections::{BTreeMap, HashMap},
    fmt, fs,
    path::Path,
};

use futures::future::try_join_all;
use reshard_client::{Destinations, PublishOptions, Result, Selector, Shard, Sources, Store, WriterOptions};
use safetensors::{Dtype, SafeTensors, tensor::TensorView};

use super::WAIT;

/// What a destination holds before a read.
pub const POISON: u8 = 0xA5;

#[derive(Clone, PartialEq)]
pub struct Tensor {
    pub dtype: Dtype,
    pub shape: Vec<u64>,
    pub bytes: Vec<u8>,
}

impl fmt::Debug for Tensor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{:?} crc {:x}", self.dtype, self.shape, reshard_base::checksum(&self.bytes))
    }
}

/// Tensors by name.
pub type Model = BTreeMap<String, Tensor>;

/// A box with its bytes.
pub type Piece = (Shard, Vec<u8>);

pub fn random_model(seed: u64, tensors: &[(&str, Dtype, &[u64])]) -> Model {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut make = |&(name, dtype, shape): &(&str, Dtype, &[u64])| {
        let mut bytes = vec![0; shape.iter().product::<u64>() as usize * dtype.bitsize() / 8];
        random.fill(&mut bytes);
        (name.to_owned(), Tensor { dtype, shape: shape.to_vec(), bytes })
    };
    tensors.iter().map(&mut make).collect()
}

/// A few tensors of awkward shapes.
pub fn small_model(seed: u64) -> Model {
    random_model(
        seed,
        &[
            ("embed", Dtype::BF16, &[301, 67]),
            ("layer.bias", Dtype::F32, &[13]),
            ("layer.conv", Dtype::F16, &[3, 5, 7, 2]),
            ("nothing", Dtype::F32, &[0, 4]),
            ("scale", Dtype::F8_E4M3, &[5, 3]),
            ("step", Dtype::I64, &[]),
        ],
    )
}

/// Writes a file with the reference library.
pub fn save(model: &Model, path: &Path, metadata: Option<HashMap<String, String>>) {
    let views = model.iter().map(|(name, tensor)| {
        let shape = tensor.shape.iter().map(|&length| length as usize).collect();
        (name, TensorView::new(tensor.dtype, shape, &tensor.bytes).unwrap())
    });
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    safetensors::serialize_to_file(views, metadata, path).unwrap();
}

/// Reads a file and its metadata with the reference library.
pub fn load(path: &Path) -> (Model, Option<HashMap<String, String>>) {
    let file = fs::read(path).unwrap();
    let convert = |(name, view): (String, TensorView)| {
        let shape = view.shape().iter().map(|&length| length as u64).collect();
        (name, Tensor { dtype: view.dtype(), shape, bytes: view.data().to_vec() })
    };
    let model = SafeTensors::deserialize(&file).unwrap().tensors().into_iter().map(convert).collect();
    (model, SafeTensors::read_metadata(&file).unwrap().1.metadata().clone())
}

/// One rank's piece of every tensor. Each of `cuts` is (this rank's place, the number of places) along
/// one of the leading axes. A tensor with too few axes is whole along the rest.
pub fn cut(model: &Model, cuts: &[(u64, u64)]) -> Vec<Piece> {
    let piece = |(name, tensor): (&String, &Tensor)| {
        let (mut offset, mut size) = (vec![0; tensor.shape.len()], tensor.shape.clone());
        for (axis, (&length, &(place, places))) in tensor.shape.iter().zip(cuts).enumerate() {
            offset[axis] = (place * length.div_ceil(places)).min(length);
            size[axis] = length.div_ceil(places).min(length - offset[axis]);
        }
        let mut bytes = Vec::new();
        if !size.contains(&0) {
            copy_box(&tensor.bytes, &tensor.shape, &offset, &size, &mut bytes);
        }
        let dtype = tensor.dtype.to_string().to_lowercase().parse().unwrap();
        (Shard::part(name, dtype, &tensor.shape, &offset, &size), bytes)
    };
    model.iter().map(piece).collect()
}

fn copy_box(bytes: &[u8], shape: &[u64], offset: &[u64], size: &[u64], out: &mut Vec<u8>) {
    let Some(&length) = shape.first() else { return out.extend(bytes) };
    let step = bytes.len() / length as usize;
    let rows = &bytes[offset[0] as usize * step..][..size[0] as usize * step];
    if shape[1..] == size[1..] {
        return out.extend(rows);
    }
    for row in rows.chunks(step) {
        copy_box(row, &shape[1..], &offset[1..], &size[1..], out);
    }
}

pub fn shards(pieces: &[Piece]) -> Vec<Shard> {
    pieces.iter().map(|(shard, _)| shard.clone()).collect()
}

pub fn sources(pieces: &[Piece]) -> Sources<'_> {
    Sources::contiguous(pieces.iter().map(|(_, bytes)| &bytes[..]))
}

pub fn poisoned(shards: &[Shard]) -> Vec<Vec<u8>> {
    shards.iter().map(|shard| vec![POISON; shard.bytes() as usize]).collect()
}

pub fn destinations(arrays: &mut [Vec<u8>]) -> Destinations<'_> {
    Destinations::contiguous(arrays.iter_mut().map(|array| &mut array[..]))
}

/// Publishes one version from a group with these pieces, by rank. The ranks take turns among the clients.
pub async fn publish_ranks(
    stores: &[Store],
    name: &str,
    ranks: &[Vec<Piece>],
    options: PublishOptions,
) -> Result<u64> {
    let options = PublishOptions { step: options.step.or((ranks.len() > 1).then_some(0)), ..options };
    let group = WriterOptions {
        world_size: ranks.len() as u32,
        launch: Some(stores[0].launch()),
        ..WriterOptions::default()
    };
    let publishes = (0..).zip(ranks).zip(stores.iter().cycle()).map(async |((rank, pieces), store)| {
        let mut writer =
            store.writer(name, shards(pieces), WriterOptions { rank, ..group.clone() }, WAIT).await?;
        let version = writer.publish(&sources(pieces), options.clone(), WAIT).await?.wait(WAIT).await?;
        Result::<_>::Ok((version, writer))
    });
    let (versions, writers): (Vec<u64>, Vec<_>) = try_join_all(publishes).await?.into_iter().unzip();
    assert!(versions.iter().all(|&version| version == versions[0]), "{versions:?}");
    try_join_all(writers.into_iter().map(|writer| writer.close(WAIT))).await?;
    Ok(versions[0])
}

/// Publishes a model from two ranks that cut it by rows.
pub async fn publish(store: &Store, name: &str, model: &Model) -> Result<u64> {
    let ranks = [0, 1].map(|rank| cut(model, &[(rank, 2)]));
    publish_ranks(std::slice::from_ref(store), name, &ranks, PublishOptions::default()).await
}

/// Fetches these boxes, checks every byte, and returns the version.
pub async fn check_fetch(store: &Store, name: &str, selector: Selector, expected: &[Piece]) -> u64 {
    let shards = shards(expected);
    let mut arrays = poisoned(&shards);
    let reader = store.reader(name, shards, WAIT).await.unwrap();
    let version = reader.fetch(selector, &mut destinations(&mut arrays), WAIT).await.unwrap();
    assert_filled(&arrays, expected);
    version
}

#[track_caller]
pub fn assert_filled(arrays: &[Vec<u8>], expected: &[Piece]) {
    for (array, (shard, bytes)) in arrays.iter().zip(expected) {
        assert!(array == bytes, "wrong bytes in {:?} at {:?}", shard.name, shard.offset);
    }
}
