//! The encoding of messages, and of the catalog's commands and snapshots: CBOR, with each field and variant under its name.
//!
//! A reader skips fields that it doesn't know. So a type may gain a variant, or a field that is an `Option` or has
//! `#[serde(default)]`. A released name never changes, and a tuple never grows. Types that come by the thousand rename
//! their fields to one letter. The alternatives are in `journal/tagged-wire.md`.

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Result};

/// Encodes a message.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_after(Vec::new(), value)
}

/// Appends a message to `head`.
pub fn encode_after<T: Serialize + ?Sized>(mut head: Vec<u8>, value: &T) -> Vec<u8> {
    value.serialize(&mut minicbor_serde::Serializer::new(&mut head)).expect("our types have an encoding");
    head
}

/// Decodes what [`encode`] made, in this release or another. `what` names the thing in the error.
///
/// Sound CBOR that is no `T` gives [`ErrorCode::UnknownMessage`], and anything else [`ErrorCode::MalformedMessage`].
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &str) -> Result<T> {
    minicbor_serde::from_slice(bytes).map_err(|cause| {
        // The cause may quote the peer's text at any length, and lists every variant that there is.
        let cause: String = cause.to_string().chars().take(MAX_CAUSE_CHARS).collect();
        let mut decoder = minicbor::Decoder::new(bytes);
        if decoder.skip().is_err() || decoder.position() != bytes.len() {
            return Error::invalid(format!("cannot decode {what}: {cause:?}"))
                .with_code(ErrorCode::MalformedMessage);
        }
        let release = env!("CARGO_PKG_VERSION");
        Error::invalid(format!(
            "reshard {release} doesn't understand {what}, which may need a later release: {cause:?}"
        ))
        .with_code(ErrorCode::UnknownMessage)
    })
}

const MAX_CAUSE_CHARS: usize = 100;

/// For `#[serde(default, skip_serializing_if)]`, on the fields that frequent messages rarely use.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// [`decode`], but a field that `T` lacks gives [`ErrorCode::UnknownMessage`]. It is for what every reader must understand alike.
pub fn decode_whole<'a, T: Deserialize<'a> + Serialize>(bytes: &'a [u8], what: &str) -> Result<T> {
    let value = decode(bytes, what)?;
    let again = encode(&value);
    if again != bytes && count_values(&again) < count_values(bytes) {
        let release = env!("CARGO_PKG_VERSION");
        let message = format!("{what} has a field that reshard {release} doesn't know; run a later release");
        return Err(Error::invalid(message).with_code(ErrorCode::UnknownMessage));
    }
    Ok(value)
}

/// How many keys and values some CBOR has, at any depth.
fn count_values(bytes: &[u8]) -> usize {
    use minicbor::data::Type;
    let mut decoder = minicbor::Decoder::new(bytes);
    let enter = || match decoder.datatype().ok()? {
        Type::Array => decoder.array().ok().map(drop),
        Type::Map => decoder.map().ok().map(drop),
        _ => decoder.skip().ok(),
    };
    std::iter::from_fn(enter).count()
}

/// For `#[serde(with)]`: carries a value as one string of bytes, in the frozen encoding of [`crate::encode`].
///
/// It is for values that are hashed or signed, whose form can't change anyway.
pub mod frozen {
    use std::{fmt, marker::PhantomData};

    use serde::{
        Deserializer, Serialize, Serializer,
        de::{DeserializeOwned, Error, Visitor},
    };

    /// Writes the bytes.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&crate::encode(value))
    }

    /// Reads them.
    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        from.deserialize_newtype_struct("Frozen", Frozen(PhantomData))
    }

    struct Frozen<T>(PhantomData<T>);

    impl<'de, T: DeserializeOwned> Visitor<'de> for Frozen<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("bytes")
        }

        fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
            from.deserialize_bytes(self)
        }

        fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<T, E> {
            crate::decode(bytes, "a field").map_err(E::custom)
        }

        /// No encoding calls this. The maker of golden samples does, since it can't guess the bytes of a `T`.
        fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
            T::deserialize(from)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Put { len: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Get,
        Put {
            #[serde(default)]
            racks: Vec<(String, u64)>,
            len: u32,
            site: Option<String>,
        },
    }

    #[test]
    fn unknown_fields_are_skipped_and_absent_ones_have_defaults() {
        let later = Later::Put { racks: vec![("a".into(), 1)], len: 7, site: Some("far".into()) };
        assert_eq!(decode(&encode(&later), "it"), Ok(Earlier::Put { len: 7 }));
        let read = decode(&encode(&Earlier::Put { len: 7 }), "it");
        assert_eq!(read, Ok(Later::Put { racks: Vec::new(), len: 7, site: None }));
    }

    #[test]
    fn an_unknown_variant_and_damage_have_codes_of_their_own() {
        let code = |bytes: &[u8]| decode::<Earlier>(bytes, "it").unwrap_err().code;
        let bytes = encode(&Later::Get);
        assert_eq!(code(&bytes), ErrorCode::UnknownMessage);
        assert_eq!(code(&bytes[..bytes.len() - 1]), ErrorCode::MalformedMessage);
    }

    #[test]
    fn an_error_with_a_later_code_keeps_its_kind() {
        let later = std::collections::BTreeMap::from([("kind", "Full"), ("code", "new"), ("message", "m")]);
        let error: Error = decode(&encode(&later), "it").unwrap();
        assert_eq!((error.kind, error.code_name()), (ErrorKind::Full, "full"));
    }
}
