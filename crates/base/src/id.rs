use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Error;

/// A node's identity. It is minted with the node's data folder, so a wiped node is a new node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for NodeId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        u64::from_str_radix(text, 16)
            .map(Self)
            .map_err(|_| Error::invalid(format!("{text:?} is not a node id, which is 16 hexadecimal digits")))
    }
}

/// A number from the kernel's generator, which stays unique across `fork`.
pub fn random_u64() -> u64 {
    getrandom::u64().expect("the kernel has a random number generator")
}
