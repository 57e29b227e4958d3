//! A deserializer that reads nothing, and makes up a value of whatever type it is asked for.
//!
//! Every option is present and every collection has one item, so that no type is left out.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use reshard_base::encode;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor, value::Error,
};

type Names = &'static [&'static str];

/// What the samples so far have met.
#[derive(Default)]
pub(crate) struct Sampling {
    /// The names of each struct's fields, and of each enum's variants.
    pub fields: BTreeSet<String>,
    /// The enums whose variants have their samples, or are waiting for them.
    enums: BTreeSet<&'static str>,
    pub bytes_by_field: BTreeMap<&'static str, Vec<u8>>,
}

pub(crate) struct Sample<T> {
    /// The variant that it is there for.
    pub variant: String,
    pub value: T,
    /// The bytes from which [`reshard_base::decode`] would have made it.
    pub positional: Vec<u8>,
}

impl Sampling {
    /// One sample, and another for each further variant of each enum that no earlier sample has met.
    pub fn samples<T: DeserializeOwned>(&mut self) -> Vec<Sample<T>> {
        let (mut waiting, mut samples) = (VecDeque::from([Vec::new()]), Vec::new());
        while let Some(choices) = waiting.pop_front() {
            let mut sampler = Sampler::new(self, choices);
            let value = T::deserialize(&mut sampler)
                .unwrap_or_else(|error| panic!("cannot make a sample of {}: {error}", type_name::<T>()));
            waiting.extend(sampler.others);
            samples.push(Sample { variant: sampler.variant, value, positional: sampler.positional });
        }
        samples
    }
}

/// Makes one sample.
struct Sampler<'a> {
    sampling: &'a mut Sampling,
    /// The variant to take of each enum, in the order in which they are met. Later enums take their first.
    choices: Vec<u32>,
    enums_met: usize,
    /// The field that is being made.
    field: &'static str,
    /// The variant that this sample is there for.
    variant: String,
    positional: Vec<u8>,
    /// The choices that lead to the other variants of the enums that this sample was the first to meet.
    others: Vec<Vec<u32>>,
}

impl<'a> Sampler<'a> {
    fn new(sampling: &'a mut Sampling, choices: Vec<u32>) -> Self {
        Self {
            sampling,
            choices,
            enums_met: 0,
            field: "",
            variant: "-".into(),
            positional: Vec::new(),
            others: Vec::new(),
        }
    }

    /// Chooses a variant of the next enum. `full_name` tells the instances of a generic one apart.
    fn choose(&mut self, full_name: &'static str, name: &str, variants: Names) -> u32 {
        let place = self.enums_met;
        self.enums_met += 1;
        if let Some(&choice) = self.choices.get(place) {
            self.variant = format!("{name}::{}", variants[choice as usize]);
            return choice;
        }
        let is_new = self.sampling.enums.insert(full_name);
        if is_new {
            self.note(&format!("enum {name}"), variants);
            // See `reshard_base::pretend`.
            let real = (1..variants.len() as u32).filter(|at| !variants[*at as usize].starts_with("Pretend"));
            self.others.extend(real.map(|other| [&self.choices[..], &[other]].concat()));
        }
        self.choices.push(0);
        0
    }

    fn note(&mut self, name: &str, parts: Names) {
        self.sampling.fields.insert(format!("{name} {{ {} }}", parts.join(", ")));
    }

    fn items(&mut self, left: usize, fields: Names) -> Items<'_, 'a> {
        Items { sampler: self, left, fields }
    }
}

/// Each type has a value of its own, so that a change of width changes the bytes.
macro_rules! constants {
    ($($method:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            $(self.positional.extend(encode(&$value));)?
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler<'_> {
    type Error = Error;

    constants! {
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(8_u8),
        deserialize_u16 => visit_u16(1600_u16),
        deserialize_u32 => visit_u32(320_000_u32),
        deserialize_u64 => visit_u64(64_000_000_u64),
        deserialize_i8 => visit_i8(-8_i8),
        deserialize_i16 => visit_i16(-1600_i16),
        deserialize_i32 => visit_i32(-320_000_i32),
        deserialize_i64 => visit_i64(-64_000_000_i64),
        deserialize_f32 => visit_f32(3.25_f32),
        deserialize_f64 => visit_f64(6.5_f64),
        deserialize_char => visit_char('c'),
        deserialize_str => visit_str("t"),
        deserialize_string => visit_str("t"),
        deserialize_unit => visit_unit(),
        deserialize_ignored_any => visit_unit(),
    }

    serde::forward_to_deserialize_any!(identifier);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("a positional encoding can't carry this type"))
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let bytes = self.sampling.bytes_by_field.get(self.field).map_or(&b"b"[..], Vec::as_slice);
        self.positional.extend(encode(bytes));
        visitor.visit_bytes(bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.positional.push(1);
        visitor.visit_some(self)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        match name {
            "Hash" => visitor.visit_newtype_struct(b"sixteen bytes..."[..].into_deserializer()),
            // See `reshard_base::wire::frozen`.
            "Frozen" => visitor.visit_some(self),
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.positional.push(1);
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(len, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.positional.push(1);
        visitor.visit_map(self.items(1, &[]))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note(name, fields);
        visitor.visit_seq(self.items(fields.len(), fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.choose(type_name::<V::Value>(), name, variants);
        self.positional.extend(encode(&index));
        visitor.visit_enum(Variant {
            sampler: self,
            index,
            name: format!("{name}::{}", variants[index as usize]),
        })
    }
}

/// The items of a collection, a tuple or a struct.
struct Items<'s, 'a> {
    sampler: &'s mut Sampler<'a>,
    left: usize,
    /// The names of those that are left, in a struct.
    fields: Names,
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        if let Some(field) = self.fields.split_off_first() {
            self.sampler.field = field;
        }
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

/// The variant that was chosen.
struct Variant<'s, 'a> {
    sampler: &'s mut Sampler<'a>,
    index: u32,
    name: String,
}

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.sampler.note(&self.name, fields);
        visitor.visit_seq(self.sampler.items(fields.len(), fields))
    }
}
