use std::fmt;

use reshard_base::{Error, Result, Scope};

use crate::Role;

/// What a credential allows: a role, over the whole cluster or over some of its models.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    /// What it may do.
    pub role: Role,
    /// To which models.
    pub scope: Scope,
    /// Names the credential, for revoking it. It is not secret.
    pub credential_id: u64,
}

impl Access {
    /// Whether it may act as a process of this role. A node or an admin has every model in its hands, so a
    /// credential for some models is never one.
    pub fn covers(&self, needed: Role) -> bool {
        self.role.covers(needed) && !(self.scope.is_limited() && needed.covers(Role::Node))
    }

    /// The error for a call that takes the `needed` role.
    pub fn too_weak_for(&self, needed: Role) -> Error {
        Error::denied(format!("this takes a {needed} credential, and the URL has a {self}"))
    }

    /// Gives that error unless the role is enough, whatever the scope.
    pub fn require_role(&self, needed: Role) -> Result<()> {
        self.role.covers(needed).then_some(()).ok_or_else(|| self.too_weak_for(needed))
    }

    /// [`Self::covers`], with that error.
    pub fn require(&self, needed: Role) -> Result<()> {
        self.covers(needed).then_some(()).ok_or_else(|| self.too_weak_for(needed))
    }
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.scope.is_limited() {
            true => write!(formatter, "{} credential for {}", self.role, self.scope),
            false => write!(formatter, "{} credential", self.role),
        }
    }
}
