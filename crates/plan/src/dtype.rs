//! Element types.

use std::{fmt, str::FromStr};

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

macro_rules! dtypes {
    ($($variant:ident $name:literal $size:literal),*) => {
        /// The type of a tensor's elements.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum DType {
            $(#[doc = concat!("`", $name, "`")] #[serde(rename = $name)] $variant),*
        }

        impl DType {
            /// Every dtype.
            pub const ALL: &[DType] = &[$(Self::$variant),*];

            /// The bytes in one element.
            pub const fn size(self) -> usize {
                match self { $(Self::$variant => $size),* }
            }

            /// The name used in workload files and messages.
            pub const fn name(self) -> &'static str {
                match self { $(Self::$variant => $name),* }
            }
        }
    };
}

// Stored layouts number dtypes by their place here, so new ones go last.
// An element of `f4_x2` is a byte with two 4-bit floats, as in torch, so that a box never splits a byte.
dtypes!(F64 "f64" 8, F32 "f32" 4, F16 "f16" 2, BF16 "bf16" 2, F8E4M3 "f8_e4m3" 1, F8E5M2 "f8_e5m2" 1,
    I64 "i64" 8, I32 "i32" 4, I16 "i16" 2, I8 "i8" 1, U8 "u8" 1, Bool "bool" 1,
    U16 "u16" 2, U32 "u32" 4, U64 "u64" 8, C64 "c64" 8, F8E8M0 "f8_e8m0" 1,
    F8E4M3Fnuz "f8_e4m3fnuz" 1, F8E5M2Fnuz "f8_e5m2fnuz" 1, F4X2 "f4_x2" 1);

impl DType {
    pub(crate) const fn bytes(self) -> u64 {
        self.size() as u64
    }

    /// Refuses a pair of different dtypes that can't be cast.
    pub(crate) fn check_cast(self, to: DType) -> Result<()> {
        let castable = |dtype| matches!(dtype, Self::F32 | Self::F16 | Self::BF16);
        if self == to || castable(self) && castable(to) {
            return Ok(());
        }
        Err(Error::invalid(format!("cannot cast {self} to {to}; casts are between f32, bf16 and f16")))
    }
}

impl fmt::Display for DType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl FromStr for DType {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::ALL.iter().copied().find(|dtype| dtype.name() == text).ok_or_else(|| {
            let names: Vec<_> = Self::ALL.iter().map(|dtype| dtype.name()).collect();
            Error::invalid(format!("unknown dtype {text:?}; the dtypes are {}", names.join(", ")))
        })
    }
}
