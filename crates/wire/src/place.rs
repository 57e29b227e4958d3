//! Where a node is.

use std::sync::Arc;

use reshard_base::Result;
use serde::{Deserialize, Serialize};

use crate::limits::check_name;

/// A node's site and rack, as its operator has named them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Nodes with the same site, or with none, are joined by a fast network.
    pub site: Option<Arc<str>>,
    /// Nodes with the same site and rack may fail together.
    pub rack: Option<Arc<str>>,
}

impl Place {
    /// An empty name counts as none, since that is what a template makes of a missing label.
    pub fn new(site: Option<&str>, rack: Option<&str>) -> Result<Self> {
        let checked = |what, name: Option<&str>| {
            name.filter(|name| !name.is_empty())
                .map(|name| check_name(what, name).map(|()| name.into()))
                .transpose()
        };
        Ok(Self { site: checked("site", site)?, rack: checked("rack", rack)? })
    }

    /// The place of a host whose stores name these. One that names no site or no rack has that of the others, and two
    /// names for either give `None`.
    pub fn of_host<'a>(stores: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        let join = |one: Option<Arc<str>>, other: &Option<Arc<str>>| match (one, other) {
            (Some(one), Some(other)) if one != *other => None,
            (one, other) => Some(one.or_else(|| other.clone())),
        };
        stores.into_iter().try_fold(Self::default(), |host, store| {
            Some(Self { site: join(host.site, &store.site)?, rack: join(host.rack, &store.rack)? })
        })
    }

    /// Whether bytes between the two cross a link between sites.
    pub fn is_far_from(&self, other: &Self) -> bool {
        self.site != other.site
    }

    /// Whether it names neither.
    pub fn is_unnamed(&self) -> bool {
        self.site.is_none() && self.rack.is_none()
    }
}
