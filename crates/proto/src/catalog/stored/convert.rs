//! Declaring a stored type together with its conversions to and from the type that it stores.
//!
//! Both directions name every field and variant. So a change to the type in memory doesn't compile until someone
//! has decided what it means on the disk.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;

/// The stored form of `Live`.
pub(super) trait Stores<Live> {
    fn store(live: &Live) -> Self;
    fn load(self) -> Live;
}

/// Declares a struct that stores another with fields of the same names. The order here is the order on the disk.
macro_rules! stored_struct {
    ($name:ident for $($live:ident)::+ { $($field:ident: $type:ty),* $(,)? }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub(super) struct $name {
            $(pub $field: $type),*
        }

        impl Stores<$($live)::+> for $name {
            fn store($($live)::+ { $($field),* }: &$($live)::+) -> Self {
                Self { $($field: Stores::store($field)),* }
            }

            fn load(self) -> $($live)::+ {
                $($live)::+ { $($field: Stores::load(self.$field)),* }
            }
        }
    };
}

/// Declares an enum that stores another with variants of the same names. A variant is stored as its position here.
/// The fields of a tuple variant are given names too, which are not stored.
macro_rules! stored_enum {
    ($name:ident for $live:ty {$(
        $variant:ident $({ $($field:ident: $type:ty),* })? $(( $($item:ident: $item_type:ty),* ))?,
    )*}) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub(super) enum $name {
            $($variant $({ $($field: $type),* })? $(( $($item_type),* ))?),*
        }

        impl Stores<$live> for $name {
            fn store(live: &$live) -> Self {
                type Live = $live;
                match live {$(
                    Live::$variant $({ $($field),* })? $(( $($item),* ))? => {
                        Self::$variant $({ $($field: Stores::store($field)),* })? $(( $(Stores::store($item)),* ))?
                    }
                )*}
            }

            fn load(self) -> $live {
                type Live = $live;
                match self {$(
                    Self::$variant $({ $($field),* })? $(( $($item),* ))? => {
                        Live::$variant $({ $($field: Stores::load($field)),* })? $(( $(Stores::load($item)),* ))?
                    }
                )*}
            }
        }
    };
}

/// Lists types that are their own stored form.
macro_rules! stored_as_they_are {
    ($($type:ty),*) => {$(
        impl Stores<$type> for $type {
            fn store(live: &Self) -> Self {
                Clone::clone(live)
            }

            fn load(self) -> Self {
                self
            }
        }
    )*};
}

pub(super) use {stored_as_they_are, stored_enum, stored_struct};

stored_as_they_are!(bool, u32, u64, i64, String, Bytes, Range<u32>, BTreeSet<u64>);

impl<Live, Stored: Stores<Live>> Stores<Option<Live>> for Option<Stored> {
    fn store(live: &Option<Live>) -> Self {
        live.as_ref().map(Stored::store)
    }

    fn load(self) -> Option<Live> {
        self.map(Stored::load)
    }
}

impl<Live, Stored: Stores<Live>> Stores<Vec<Live>> for Vec<Stored> {
    fn store(live: &Vec<Live>) -> Self {
        live.iter().map(Stored::store).collect()
    }

    fn load(self) -> Vec<Live> {
        self.into_iter().map(Stored::load).collect()
    }
}

impl<Live, Stored: Stores<Live>> Stores<Arc<[Live]>> for Vec<Stored> {
    fn store(live: &Arc<[Live]>) -> Self {
        live.iter().map(Stored::store).collect()
    }

    fn load(self) -> Arc<[Live]> {
        self.into_iter().map(Stored::load).collect()
    }
}

impl<Live, Stored: Stores<Live>> Stores<VecDeque<Live>> for VecDeque<Stored> {
    fn store(live: &VecDeque<Live>) -> Self {
        live.iter().map(Stored::store).collect()
    }

    fn load(self) -> VecDeque<Live> {
        self.into_iter().map(Stored::load).collect()
    }
}

/// A key is its own stored form, which keeps the order of the entries.
impl<Key, Live, Stored> Stores<BTreeMap<Key, Live>> for BTreeMap<Key, Stored>
where
    Key: Ord + Stores<Key>,
    Stored: Stores<Live>,
{
    fn store(live: &BTreeMap<Key, Live>) -> Self {
        live.iter().map(|(key, value)| (Key::store(key), Stored::store(value))).collect()
    }

    fn load(self) -> BTreeMap<Key, Live> {
        self.into_iter().map(|(key, value)| (key, value.load())).collect()
    }
}

impl<A, B, StoredA: Stores<A>, StoredB: Stores<B>> Stores<(A, B)> for (StoredA, StoredB) {
    fn store((a, b): &(A, B)) -> Self {
        (StoredA::store(a), StoredB::store(b))
    }

    fn load(self) -> (A, B) {
        (self.0.load(), self.1.load())
    }
}

impl<T, E, StoredT: Stores<T>, StoredE: Stores<E>> Stores<Result<T, E>> for Result<StoredT, StoredE> {
    fn store(live: &Result<T, E>) -> Self {
        live.as_ref().map(StoredT::store).map_err(StoredE::store)
    }

    fn load(self) -> Result<T, E> {
        self.map(StoredT::load).map_err(StoredE::load)
    }
}
