//! Reading a version's extents whole from whoever still has them.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result};
use reshard_memory::{Budget, Memory, Pool};
use reshard_plan::Layout;
use reshard_session::{Session, expect};
use reshard_wire::{
    Located,
    message::{Form, Goal, Head, Keepers, Order, Resolved, Tier},
};

use super::ask::Source;
use crate::uncut::read_whole;

/// The stores and the keepers that may have one version.
pub struct Survivors {
    session: Arc<Session>,
    goal: Goal,
    layout: Arc<Layout>,
    extents: Vec<Arc<Located>>,
    tables: Vec<Keepers>,
    pool: Arc<Pool>,
    /// The nodes that have failed once, and are asked last.
    failed: Mutex<BTreeSet<String>>,
}

impl Survivors {
    /// `tables` has the keepers of each site.
    pub fn new(
        session: Arc<Session>,
        model: &str,
        resolved: &Resolved,
        layout: Arc<Layout>,
        tables: Vec<Keepers>,
    ) -> Self {
        Self {
            goal: Goal {
                model: model.into(),
                layout: layout.hash(),
                publish: resolved.version.publish,
                base: None,
            },
            extents: resolved.manifest.located().map(Arc::new).collect(),
            pool: Pool::new(Budget::new("the extents that are being read", u64::MAX), false),
            failed: Mutex::default(),
            session,
            layout,
            tables,
        }
    }

    /// One extent, checked against its committed digest. Stores are trusted more than keepers, so they come first.
    pub async fn extent(&self, index: u32) -> Result<Memory> {
        let extent = &self.extents[index as usize];
        let keepers = self.tables.iter().flat_map(|it| [it.first(index), it.second(index), it.former(index)]);
        let stores = extent.addresses().map(|store| (Tier::Store, store));
        let mut sources =
            Vec::from_iter(stores.chain(keepers.flatten().map(|keeper| (Tier::Keeper, keeper))));
        sources.sort_by_cached_key(|(_, address)| self.failed.lock().contains(*address));
        for (tier, address) in sources {
            match self.read(Source { tier, address, is_optional: tier == Tier::Keeper }, extent).await {
                Ok(memory) => return Ok(memory),
                Err(error) if error.kind == ErrorKind::NotFound => {}
                Err(_) => _ = self.failed.lock().insert(address.to_owned()),
            }
        }
        Err(Error::not_found(format!("no store or keeper that answers has extent {index}")))
    }

    async fn read(&self, source: Source<'_>, extent: &Arc<Located>) -> Result<Memory> {
        let order = Order { extent: extent.clone(), form: Form::Uncut };
        let (head, mut connection) = source.ask(&self.session, &self.goal, order).await?;
        let seal = expect!(head, Head::Extent(seal) => seal)?;
        let buffer = read_whole(&mut connection, (&self.layout, extent), &seal, &self.pool).await?;
        connection.recycle();
        let mut memory = Memory::private(seal.len as usize)?;
        memory.copy_from_slice(&buffer[..seal.len as usize]);
        Ok(memory)
    }
}
