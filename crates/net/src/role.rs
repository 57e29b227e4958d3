use std::{fmt, str::FromStr};

use reshard_base::Error;
use serde::{Deserialize, Serialize};

/// What a credential allows. Every role may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Reads.
    Reader,
    /// Reads, publishes and pins.
    Writer,
    /// Reads and relays.
    Stager,
    /// Does what a writer and a stager do, and votes and stores.
    Node,
    /// Does everything, including removing, configuring and revoking.
    Admin,
}

impl Role {
    /// Every role.
    pub const ALL: [Role; 5] = [Role::Reader, Role::Writer, Role::Stager, Role::Node, Role::Admin];

    /// The name that users type and see.
    pub fn name(self) -> &'static str {
        match self {
            Role::Reader => "reader",
            Role::Writer => "writer",
            Role::Stager => "stager",
            Role::Node => "node",
            Role::Admin => "admin",
        }
    }

    /// Whether this role may do all that `needed` may. Writers and stagers don't cover each other.
    pub fn covers(self, needed: Role) -> bool {
        match self {
            Role::Admin => true,
            Role::Node => needed != Role::Admin,
            Role::Reader | Role::Writer | Role::Stager => needed == self || needed == Role::Reader,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Role::ALL.into_iter().find(|role| role.name() == text).ok_or_else(|| {
            let names = Role::ALL.map(Role::name).join(", ");
            Error::invalid(format!("{text:?} is not a role; the roles are {names}"))
        })
    }
}
