//! What a caller says about one of its arrays.

use reshard_base::{Context, Error, Result};

use crate::{
    DType, MAX_DIMS, MAX_MODEL_BYTES, MAX_SHARDS,
    fold::Fold,
    names,
    region::{Region, Span},
};

/// One array of a writer or reader, and the box of a tensor that it covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    /// The tensor's name.
    pub name: String,
    /// The dtype of the caller's array.
    pub dtype: DType,
    /// The shape of the caller's array.
    pub size: Vec<u64>,
    /// For a reader whose array splits each of the box's axes into one or more: the box's shape.
    pub box_size: Option<Vec<u64>>,
    /// Where the array starts in the tensor. Without it, the array must be the whole tensor.
    pub offset: Option<Vec<u64>>,
    /// The whole tensor's shape.
    pub shape: Option<Vec<u64>>,
    /// For a reader: whether the stored dtype may be cast to `dtype`.
    pub cast: bool,
    /// For a writer: the dtype to cast to on publish.
    pub store_as: Option<DType>,
}

impl Shard {
    /// An array that is a whole tensor.
    pub fn whole(name: impl Into<String>, dtype: DType, shape: &[u64]) -> Self {
        let (size, shape) = (shape.to_vec(), Some(shape.to_vec()));
        Self {
            name: name.into(),
            dtype,
            size,
            box_size: None,
            offset: None,
            shape,
            cast: false,
            store_as: None,
        }
    }

    /// An array of `size` that starts at `offset` in a tensor of `shape`.
    pub fn part(name: impl Into<String>, dtype: DType, shape: &[u64], offset: &[u64], size: &[u64]) -> Self {
        Self { size: size.to_vec(), offset: Some(offset.to_vec()), ..Self::whole(name, dtype, shape) }
    }

    /// The size of the caller's array.
    pub fn bytes(&self) -> u64 {
        self.size.iter().fold(self.dtype.bytes(), |bytes, &len| bytes.saturating_mul(len))
    }

    fn box_size(&self) -> &[u64] {
        self.box_size.as_ref().unwrap_or(&self.size)
    }

    /// It needs a shard whose [region](Self::region) is sound.
    pub(crate) fn fold(&self) -> Result<Fold> {
        Fold::between(self.box_size(), &self.size)
    }

    pub(crate) fn stored_dtype(&self) -> DType {
        self.store_as.unwrap_or(self.dtype)
    }

    /// Runs a check on this shard, and names the tensor if it fails.
    pub(crate) fn checked<T>(&self, check: impl FnOnce() -> Result<T>) -> Result<T> {
        names::check(&self.name)?;
        check().context(|| format!("tensor {:?}", self.name))
    }

    /// The shard's box, after every check that needs no layout.
    pub(crate) fn region(&self) -> Result<Region> {
        check_shape(&self.size, self.dtype)?;
        let size = self.box_size();
        if self.box_size.is_some() {
            check_shape(size, self.dtype).and_then(|()| self.fold())?;
        }
        let region = match &self.offset {
            None => Region::whole(size),
            Some(offset) if offset.len() != size.len() => {
                return Err(Error::invalid(format!(
                    "the offset {offset:?} and the array's shape {size:?} differ in their number of dimensions"
                )));
            }
            Some(offset) if offset.iter().any(|&start| start > MAX_MODEL_BYTES) => {
                return Err(Error::invalid(format!("the offset {offset:?} is out of range")));
            }
            Some(offset) => {
                offset.iter().zip(size).map(|(&start, len)| Span { start, end: start + len }).collect()
            }
        };
        if let Some(shape) = &self.shape {
            check_shape(shape, self.dtype)?;
            self.check_inside(&region, shape)?;
        }
        Ok(region)
    }

    /// Checks the shard's `region` against its tensor's shape.
    pub(crate) fn check_inside(&self, region: &Region, shape: &[u64]) -> Result<()> {
        if self.offset.is_none() && self.box_size() != shape {
            return Err(Error::invalid(format!(
                "a shard without an offset must be the whole tensor, but the array has shape {:?} and the \
                 tensor {shape:?}",
                self.box_size()
            )));
        }
        if region.dims() != shape.len() {
            return Err(Error::invalid(format!(
                "the array's shape {:?} and the tensor's shape {shape:?} differ in their number of dimensions",
                self.box_size()
            )));
        }
        // An empty axis may start anywhere: `rank * rows` passes the end for the last ranks of an uneven cut.
        if region.0.iter().zip(shape).any(|(span, &len)| span.len() > 0 && span.end > len) {
            return Err(Error::invalid(format!("the box {region:?} is out of range for shape {shape:?}")));
        }
        Ok(())
    }
}

/// Refuses shapes that are over the limits. No product of what it accepts can overflow.
pub(crate) fn check_shape(shape: &[u64], dtype: DType) -> Result<()> {
    if shape.len() > MAX_DIMS {
        return Err(Error::invalid(format!("{} dimensions are over the limit of {MAX_DIMS}", shape.len())));
    }
    if shape.iter().fold(dtype.bytes(), |bytes, &len| bytes.saturating_mul(len.max(1))) > MAX_MODEL_BYTES {
        return Err(Error::invalid(format!("shape {shape:?} is over the limit of {MAX_MODEL_BYTES} bytes")));
    }
    Ok(())
}

pub(crate) fn check_count(shards: &[Shard]) -> Result<()> {
    if shards.len() > MAX_SHARDS {
        return Err(Error::invalid(format!("{} shards are over the limit of {MAX_SHARDS}", shards.len())));
    }
    Ok(())
}
