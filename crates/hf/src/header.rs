//! The header of a safetensors file: a length, then JSON that says where each tensor's bytes are.
//!
//! The `safetensors` crate's reader drops a repeated name silently and doesn't say which tensor is
//! damaged, and its writer wants whole tensors in memory. The tests use it to check this code.

use std::{collections::BTreeMap, fmt, io::Read, marker::PhantomData, ops::Range};

use reshard_base::{Context, Error, Result};
use reshard_client::DType;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, MapAccess, Visitor},
};
use serde_json::{Value, json};

/// The format's own limit.
const MAX_HEADER_BYTES: u64 = 100_000_000;
const LENGTH_BYTES: usize = size_of::<u64>();
const METADATA_KEY: &str = "__metadata__";
/// The format's name for 4-bit floats.
const F4: &str = "F4";

/// A file's free-form notes.
pub type Metadata = BTreeMap<String, String>;

/// One tensor of a file.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub name: String,
    pub dtype: DType,
    pub shape: Vec<u64>,
    /// Where its bytes are, counted from the end of the header.
    pub range: Range<u64>,
}

impl Entry {
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

#[derive(Debug, PartialEq)]
pub struct Header {
    pub metadata: Metadata,
    /// In the order of their bytes, which they cover with no gap.
    pub entries: Vec<Entry>,
}

#[derive(Deserialize)]
struct RawEntry {
    dtype: String,
    shape: Vec<u64>,
    data_offsets: (u64, u64),
}

impl Header {
    /// Reads the header of a file of `file_bytes`, and checks it against that length. It also returns where the
    /// tensors' bytes start.
    pub fn read(mut file: impl Read, file_bytes: u64) -> Result<(Self, u64)> {
        let Some(rest) = file_bytes.checked_sub(LENGTH_BYTES as u64) else {
            return Err(Error::invalid(format!("{file_bytes} bytes are too few for a safetensors file")));
        };
        let mut length = [0; LENGTH_BYTES];
        file.read_exact(&mut length)?;
        let length = u64::from_le_bytes(length);
        if length > MAX_HEADER_BYTES.min(rest) {
            return Err(Error::invalid(format!(
                "it is damaged or not safetensors: it claims a header of {length} bytes, and has {file_bytes} \
                 in all"
            )));
        }
        let mut text = vec![0; length as usize];
        file.read_exact(&mut text)?;
        let Unique::<Value>(mut fields) = serde_json::from_slice(&text)
            .map_err(|error| Error::invalid(format!("its header is damaged: {error}")))?;
        let metadata: Option<Metadata> =
            serde_json::from_value(fields.remove(METADATA_KEY).unwrap_or_default())
                .map_err(|error| Error::invalid(format!("its {METADATA_KEY} is damaged: {error}")))?;
        let mut entries = fields
            .into_iter()
            .map(|(name, value)| parse_entry(&name, value).context(|| format!("tensor {name:?}")))
            .collect::<Result<Vec<_>>>()?;
        entries.sort_by_key(|entry| (entry.range.start, entry.range.end));
        check_coverage(&entries, rest - length)?;
        Ok((Self { metadata: metadata.unwrap_or_default(), entries }, LENGTH_BYTES as u64 + length))
    }

    /// Everything that comes before the tensors' bytes, padded so that those are aligned.
    pub fn encode(&self) -> Result<Vec<u8>> {
        if self.entries.iter().any(|entry| entry.name == METADATA_KEY) {
            return Err(Error::invalid(format!("safetensors can't hold a tensor named {METADATA_KEY:?}")));
        }
        if let Some(Entry { name, .. }) =
            self.entries.iter().find(|entry| entry.dtype == DType::F4X2 && entry.shape.is_empty())
        {
            return Err(Error::invalid(format!(
                "safetensors can't hold tensor {name:?}, an f4_x2 without dimensions; give it the shape [1]"
            )));
        }
        let mut text = serde_json::to_vec(self).expect("a header has only text for keys");
        text.resize(text.len().next_multiple_of(LENGTH_BYTES), b' ');
        if text.len() as u64 > MAX_HEADER_BYTES {
            return Err(Error::invalid("there are too many tensors for one file; export to a folder"));
        }
        Ok([&(text.len() as u64).to_le_bytes()[..], &text].concat())
    }

    pub fn data_bytes(&self) -> u64 {
        self.entries.last().map_or(0, |entry| entry.range.end)
    }
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let metadata = (!self.metadata.is_empty()).then(|| (METADATA_KEY, json!(self.metadata)));
        let entries = self.entries.iter().map(|Entry { name, dtype, shape, range }| {
            let (dtype, shape) = form_in_file(*dtype, shape);
            (
                name.as_str(),
                json!({ "dtype": dtype, "shape": shape, "data_offsets": [range.start, range.end] }),
            )
        });
        serializer.collect_map(metadata.into_iter().chain(entries))
    }
}

/// The format's dtypes are ours in capitals, except that it counts 4-bit floats singly along the last axis.
fn form_in_file(dtype: DType, shape: &[u64]) -> (String, Vec<u64>) {
    match (dtype, shape.split_last()) {
        (DType::F4X2, Some((pairs, rest))) => (F4.to_owned(), [rest, &[pairs.saturating_mul(2)]].concat()),
        _ => (dtype.name().to_uppercase(), shape.to_vec()),
    }
}

/// The inverse of [`form_in_file`].
fn form_in_store(dtype: &str, shape: &[u64]) -> Result<(DType, Vec<u64>)> {
    let splits_bytes = || {
        Error::invalid(format!(
            "{dtype} of shape {shape:?} is not supported: its elements are smaller than a byte, and only \
             {F4} with an even last axis is taken in pairs, so pack it as U8"
        ))
    };
    match (dtype, shape.split_last()) {
        (F4, Some((last, rest))) if last % 2 == 0 => Ok((DType::F4X2, [rest, &[last / 2]].concat())),
        (F4 | "F6_E2M3" | "F6_E3M2", _) => Err(splits_bytes()),
        _ => match dtype.to_lowercase().parse() {
            Ok(DType::F4X2) | Err(_) => Err(Error::invalid(format!("dtype {dtype:?} is not supported"))),
            Ok(known) => Ok((known, shape.to_vec())),
        },
    }
}

fn parse_entry(name: &str, value: Value) -> Result<Entry> {
    let RawEntry { dtype, shape, data_offsets: (start, end) } =
        serde_json::from_value(value).map_err(|error| Error::invalid(error.to_string()))?;
    let (known, lengths) = form_in_store(&dtype, &shape)?;
    let bytes = lengths.iter().try_fold(known.size() as u64, |bytes, &length| bytes.checked_mul(length));
    if bytes.is_none() || bytes != end.checked_sub(start) {
        return Err(Error::invalid(format!("bytes {start} to {end} don't fit {dtype} of shape {shape:?}")));
    }
    Ok(Entry { name: name.to_owned(), dtype: known, shape: lengths, range: start..end })
}

fn check_coverage(entries: &[Entry], data_bytes: u64) -> Result<()> {
    let mut covered = 0;
    for Entry { name, range, .. } in entries {
        if range.start != covered {
            return Err(Error::invalid(format!(
                "tensor {name:?} starts at byte {}, but the one before it ends at {covered}",
                range.start
            )));
        }
        if range.end > data_bytes {
            return Err(Error::invalid(format!(
                "it is cut short: tensor {name:?} ends at byte {} of {data_bytes}",
                range.end
            )));
        }
        covered = range.end;
    }
    if covered < data_bytes {
        return Err(Error::invalid(format!("{} bytes follow its last tensor", data_bytes - covered)));
    }
    Ok(())
}

/// A JSON object in which no key comes twice.
pub struct Unique<T>(pub BTreeMap<String, T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Unique<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(UniqueVisitor(PhantomData))
    }
}

struct UniqueVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for UniqueVisitor<T> {
    type Value = Unique<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object with a key for each tensor")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<Self::Value, A::Error> {
        let mut fields = BTreeMap::new();
        while let Some((name, value)) = access.next_entry::<String, T>()? {
            if fields.contains_key(&name) {
                return Err(de::Error::custom(format_args!("tensor {name:?} comes twice")));
            }
            fields.insert(name, value);
        }
        Ok(Unique(fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(file: &[u8]) -> Result<(Header, u64)> {
        Header::read(file, file.len() as u64)
    }

    fn sample() -> (Header, Vec<u8>) {
        let entry = |name: &str, dtype: &str, shape: &[u64], range| Entry {
            name: name.into(),
            dtype: dtype.parse().unwrap(),
            shape: shape.to_vec(),
            range,
        };
        let header = Header {
            metadata: Metadata::from([("format".into(), "pt".into())]),
            entries: vec![
                entry("z", "f32", &[2, 3], 0..24),
                entry("empty", "bf16", &[0, 4], 24..24),
                entry("a", "f8_e4m3", &[], 24..25),
            ],
        };
        let file = [header.encode().unwrap(), vec![7; 25]].concat();
        (header, file)
    }

    #[test]
    fn a_header_is_read_back_by_us_and_by_the_reference() {
        let (header, file) = sample();
        assert_eq!(parse(&file).unwrap(), (header, file.len() as u64 - 25));
        let reference = safetensors::SafeTensors::deserialize(&file).unwrap();
        assert_eq!(reference.tensor("a").unwrap().dtype(), safetensors::Dtype::F8_E4M3);
    }

    #[test]
    fn every_dtype_is_read_back_by_us_and_by_the_reference() {
        for &dtype in DType::ALL {
            let bytes = 6 * dtype.size();
            let entry = Entry { name: "w".into(), dtype, shape: vec![2, 3], range: 0..bytes as u64 };
            let header = Header { metadata: Metadata::new(), entries: vec![entry] };
            let file = [header.encode().unwrap(), vec![1; bytes]].concat();
            assert_eq!(parse(&file).unwrap().0, header);
            let reference = safetensors::SafeTensors::deserialize(&file).unwrap();
            let columns = if dtype == DType::F4X2 { 6 } else { 3 };
            assert_eq!(reference.tensor("w").unwrap().shape(), [2, columns], "{dtype}");
        }
    }

    #[test]
    fn a_lone_pair_of_4_bit_floats_is_refused() {
        let entry = Entry { name: "w".into(), dtype: DType::F4X2, shape: vec![], range: 0..1 };
        let error = Header { metadata: Metadata::new(), entries: vec![entry] }.encode().unwrap_err();
        assert!(error.to_string().contains("\"w\""), "{error}");
    }

    #[test]
    fn every_truncation_is_refused() {
        let (_, file) = sample();
        for length in 0..file.len() {
            assert!(parse(&file[..length]).is_err(), "{length} bytes were accepted");
        }
    }

    #[test]
    fn no_changed_byte_yields_a_tensor_outside_the_file() {
        let (_, file) = sample();
        for (index, byte) in (0..file.len()).flat_map(|index| (0..=255).map(move |byte| (index, byte))) {
            let mut changed = file.clone();
            changed[index] = byte;
            if let Ok((header, start)) = parse(&changed) {
                assert_eq!(start + header.data_bytes(), file.len() as u64, "byte {index} = {byte}");
            }
        }
    }
}
