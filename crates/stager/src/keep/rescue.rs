//! Reading a version's extents whole from whoever still has them.

use std::sync::Arc;

use reshard_base::{Error, Result};
use reshard_memory::{Budget, Memory, Pool};
use reshard_plan::Layout;
use reshard_session::{Session, expect};
use reshard_transfer::{
    fetch::{Answers, Fetch, Record, Source},
    lateness::Lateness,
};
use reshard_wire::{
    Located,
    message::{Form, Goal, Head, Keepers, Order, Resolved, Tier},
};

use crate::uncut::read_whole;

/// The stores and the keepers that may have one version.
pub struct Survivors {
    session: Arc<Session>,
    goal: Goal,
    layout: Arc<Layout>,
    extents: Vec<Arc<Located>>,
    tables: Vec<Keepers>,
    pool: Arc<Pool>,
    record: Record,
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
                model_bytes: layout.bytes(),
                publish: resolved.version.publish,
                base: None,
            },
            extents: resolved.manifest.located().map(Arc::new).collect(),
            pool: Pool::new(Budget::new("the extents that are being read", u64::MAX), false),
            record: Lateness::lasting().into(),
            session,
            layout,
            tables,
        }
    }

    /// One extent, checked against its committed digest. Stores are trusted more than keepers, so they come first.
    pub async fn extent(&self, index: u32) -> Result<Memory> {
        let extent = &self.extents[index as usize];
        let keepers = self
            .tables
            .iter()
            .flat_map(|it| it.first(index).into_iter().chain(it.spares(index)).chain(it.former(index)));
        let keepers = keepers.map(|keeper| Source::optional(Tier::Keeper, keeper));
        let sources = Vec::from_iter(extent.addresses().map(Source::store).chain(keepers));
        let order = Order { extent: extent.clone(), form: Form::Uncut };
        let mut fetch = Fetch::parcel(&self.session, &self.goal, &order, sources).with_record(&self.record);
        while let Some((source, answer)) = fetch.next().await {
            let Ok(answer) = answer else { continue };
            match self.read(extent, answer).await {
                Ok(memory) => return Ok(memory),
                Err(error) => fetch.note_miss(source, &error),
            }
        }
        Err(Error::not_found(format!("no store or keeper that answers has extent {index}")))
    }

    async fn read(&self, extent: &Located, (head, mut answers): (Head, Answers<'_>)) -> Result<Memory> {
        let seal = expect!(head, Head::Extent(seal) => seal)?;
        let buffer = read_whole(&mut answers.call, (&self.layout, extent), &seal, &self.pool).await?;
        answers.finish(seal.len.into());
        let mut memory = Memory::private(seal.len as usize)?;
        memory.copy_from_slice(&buffer[..seal.len as usize]);
        Ok(memory)
    }
}
