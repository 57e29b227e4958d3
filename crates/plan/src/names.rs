//! Sorted lists of tensor names.

use std::cmp::Ordering;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{MAX_NAME_BYTES, MAX_NAMES_BYTES, MAX_TENSORS, codec};

pub(crate) fn check(name: &str) -> Result<()> {
    if name.is_empty() {
        return Err(Error::invalid("a tensor's name is empty"));
    }
    if name.len() > MAX_NAME_BYTES {
        let start = &name[..name.floor_char_boundary(64)];
        return Err(Error::invalid(format!(
            "the tensor name that starts with {start:?} is over the limit of {MAX_NAME_BYTES} bytes"
        )));
    }
    Ok(())
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).take_while(|(a, b)| a == b).count();
    let at = words * 8;
    at + a[at..].iter().zip(&b[at..]).take_while(|(a, b)| a == b).count()
}

/// Orders names with their numbers by value, so that "every fourth expert" is a constant stride.
pub(crate) fn compare(a: &str, b: &str) -> Ordering {
    compare_bytes(a.as_bytes(), b.as_bytes())
}

fn compare_bytes(a: &[u8], b: &[u8]) -> Ordering {
    let at = common_prefix(a, b);
    let digits = |name: &[u8]| name[at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (digits_a, digits_b) = (digits(a), digits(b));
    let in_number = at > 0 && a[at - 1].is_ascii_digit() || digits_a > 0 && digits_b > 0;
    let by_length = if in_number { digits_a.cmp(&digits_b) } else { Ordering::Equal };
    by_length.then(a.get(at).cmp(&b.get(at)))
}

/// Distinct names in the order of [`compare`], in one allocation.
#[derive(Clone, Debug, Default)]
pub(crate) struct Names {
    text: String,
    ends: Vec<usize>,
}

/// Each name as the length that it shares with the one before, and the rest.
#[derive(Serialize, Deserialize)]
pub(crate) struct FrontCoded {
    shared: Vec<u16>,
    added: Vec<u16>,
    #[serde(with = "serde_bytes")]
    text: Vec<u8>,
}

impl Names {
    /// Adds a name that sorts after all the others.
    pub fn push(&mut self, name: &str) {
        self.text.push_str(name);
        self.ends.push(self.text.len());
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.text[start..self.ends[index]]
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn find(&self, name: &str) -> Option<usize> {
        self.search(name, 0, self.len())
    }

    /// A lookup that is quickest when each name comes soon after the last one found.
    pub fn finder(&self) -> impl FnMut(&str) -> Option<usize> {
        let mut next = 0;
        move |name| {
            let (mut low, mut reach) = (next, 1);
            while low + reach <= self.len() && compare(self.get(low + reach - 1), name).is_lt() {
                low += reach;
                reach *= 2;
            }
            let found = self.search(name, low, self.len().min(low + reach)).or_else(|| self.find(name))?;
            next = found + 1;
            Some(found)
        }
    }

    fn search(&self, name: &str, mut low: usize, mut high: usize) -> Option<usize> {
        while low < high {
            let middle = low.midpoint(high);
            match compare(self.get(middle), name) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Some(middle),
                Ordering::Greater => high = middle,
            }
        }
        None
    }

    pub fn check_limits(&self) -> Result<()> {
        if self.len() > MAX_TENSORS || self.text.len() > MAX_NAMES_BYTES {
            return Err(Error::invalid(format!(
                "{} tensors with {} bytes of names are over the limit of {MAX_TENSORS} tensors and \
                 {MAX_NAMES_BYTES} bytes",
                self.len(),
                self.text.len()
            )));
        }
        Ok(())
    }

    pub fn encode(&self) -> FrontCoded {
        let mut coded = FrontCoded { shared: Vec::new(), added: Vec::new(), text: Vec::new() };
        let mut before = &[][..];
        for name in self.iter().map(str::as_bytes) {
            let shared = common_prefix(before, name);
            coded.shared.push(shared as u16);
            coded.added.push((name.len() - shared) as u16);
            coded.text.extend_from_slice(&name[shared..]);
            before = name;
        }
        coded
    }

    pub fn decode(coded: &FrontCoded) -> Result<Self> {
        let ensure = |sound, flaw| codec::ensure(sound, "tensor names", flaw);
        let count = coded.shared.len();
        ensure(count == coded.added.len() && count <= MAX_TENSORS, "their count is wrong")?;
        let total: usize = coded.shared.iter().chain(&coded.added).map(|&len| usize::from(len)).sum();
        ensure(total <= MAX_NAMES_BYTES, "they are too long")?;
        let (mut text, mut ends) = (Vec::with_capacity(total), Vec::with_capacity(count));
        let (mut before, mut rest) = (0, &coded.text[..]);
        for (&shared, &added) in coded.shared.iter().zip(&coded.added) {
            let (shared, added, start) = (usize::from(shared), usize::from(added), text.len());
            let sound = before + shared <= start && added <= rest.len() && shared + added <= MAX_NAME_BYTES;
            ensure(sound, "a length is wrong")?;
            text.extend_from_within(before..before + shared);
            text.extend_from_slice(&rest[..added]);
            ensure(compare_bytes(&text[before..start], &text[start..]).is_lt(), "they are out of order")?;
            ends.push(text.len());
            (before, rest) = (start, &rest[added..]);
        }
        let text = String::from_utf8(text).ok();
        let text = text.filter(|text| ends.iter().all(|&end| text.is_char_boundary(end)));
        Ok(Self { text: text.ok_or_else(|| codec::damaged("tensor names", "one is not UTF-8"))?, ends })
    }
}
