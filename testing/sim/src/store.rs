//! A store and its disk.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use reshard_base::{Error, Hash, NodeId, Result};
use reshard_plan::Gather;
use reshard_proto::{
    Discard, Durability, ExtentId, Generation, Inventory, Ledger, PublishId, Seal,
    message::{Base, ParcelName},
    salvage::RepairOrder,
};

use crate::{
    judge,
    network::{Payload, call},
    node::Node,
    process::Process,
    world::{note, random, sleep_ms, world},
};

#[derive(Clone)]
pub struct Copy {
    pub seal: Seal,
    pub digest: Hash,
    pub bytes: Vec<u8>,
    pub durability: Durability,
    /// Whether this process has written or verified it.
    pub checked: bool,
}

impl Copy {
    pub fn is_intact(&self) -> bool {
        self.seal.matches(0, &self.bytes)
    }
}

/// All that a machine keeps. A crash drops the copies that were only in memory.
#[derive(Clone)]
pub struct Disk {
    pub id: NodeId,
    pub copies: BTreeMap<ExtentId, Copy>,
    /// The copies in which damage was found. An extent here has one chunk, so they have nothing left to give.
    pub quarantine: BTreeMap<ExtentId, Copy>,
    /// The copies whose headers are damaged. Only repair can tell which extents they are.
    pub nameless: Vec<Copy>,
    pub snapshot: Option<Vec<u8>>,
    pub full: bool,
}

impl Disk {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            copies: BTreeMap::new(),
            quarantine: BTreeMap::new(),
            nameless: Vec::new(),
            snapshot: None,
            full: false,
        }
    }
}

pub struct Store {
    process: Rc<Process>,
    ledger: RefCell<Ledger>,
}

impl Store {
    pub fn new(process: Rc<Process>) -> Self {
        Self { process, ledger: RefCell::new(Ledger::new(random(|random| random.u64(..)))) }
    }

    /// The node's store, if it is the one that the caller means. A wiped node has a new id.
    pub fn meant(node: &Node, id: NodeId) -> Result<&Self> {
        let store = node.store.as_ref().filter(|_| node.id == id);
        store.ok_or_else(|| Error::unavailable("this isn't the store that it was"))
    }

    fn disk<T>(&self, work: impl FnOnce(&mut Disk) -> T) -> T {
        work(&mut world().machines[self.process.machine].disk.borrow_mut())
    }

    fn edit<T>(&self, work: impl FnOnce(&mut Disk) -> T) -> T {
        self.ledger.borrow_mut().note_change();
        self.disk(work)
    }

    pub fn inventory_since(&self, known: Option<Generation>) -> Option<Inventory> {
        let generation = self.ledger.borrow().generation();
        (known != Some(generation)).then(|| {
            self.disk(|disk| Inventory {
                generation,
                sound: disk.copies.keys().copied().collect(),
                damaged: disk.quarantine.keys().copied().collect(),
                nameless: !disk.nameless.is_empty(),
            })
        })
    }

    pub fn free(&self, publishes: &[PublishId], surplus: Discard) {
        for publish in publishes {
            note("publish freed", (self.process.machine, publish));
            judge::deletion::freed(*publish);
            self.edit(|disk| {
                disk.copies.retain(|id, _| id.publish != *publish);
                disk.quarantine.retain(|id, _| id.publish != *publish);
            });
        }
        let ordered = surplus.extents.len();
        let surplus = self.ledger.borrow().admit(surplus);
        if surplus.extents.len() < ordered {
            note("late discard refused", self.process.machine);
        }
        for id in surplus.extents {
            note("surplus freed", (self.process.machine, id));
            judge::saving::discarded(self.disk(|disk| disk.id), id);
            self.edit(|disk| (disk.copies.remove(&id), disk.quarantine.remove(&id)));
        }
        if surplus.nameless {
            note("nameless files freed", self.process.machine);
            self.edit(|disk| disk.nameless.clear());
        }
    }

    /// Verifies what it reads, and puts a copy that is damaged in quarantine.
    fn read(&self, id: ExtentId, digest: Hash) -> Result<Copy> {
        let lacking = || Error::not_found(format!("this store doesn't have {id}"));
        let copy = self.disk(|disk| {
            let copy = disk.copies.get_mut(&id).filter(|copy| copy.digest == digest)?;
            copy.checked = true;
            Some(copy.clone())
        });
        let copy = copy.ok_or_else(lacking)?;
        if !copy.is_intact() {
            note("damage found", (self.process.machine, id));
            judge::saving::copy_lost(self.process.machine, &copy);
            self.edit(|disk| {
                disk.copies.remove(&id);
                disk.quarantine.insert(id, copy);
            });
            return Err(lacking());
        }
        Ok(copy)
    }

    fn has(&self, id: ExtentId, digest: Hash, durability: Durability) -> bool {
        self.read(id, digest).is_ok_and(|copy| copy.durability >= durability)
    }

    fn base(&self, index: u32, base: Option<Base>) -> Option<Vec<u8>> {
        let Base { publish, digest } = base?;
        Some(self.read(ExtentId { publish, index }, digest).ok()?.bytes)
    }

    /// Takes an extent, as a delta if it has the writer's `base` too.
    pub async fn put(
        &self,
        seal: Seal,
        durability: Durability,
        bytes: &[u8],
        base: Option<(Base, Vec<u8>)>,
    ) -> Result<()> {
        if self.has(seal.id, seal.digest(), durability) {
            return Ok(());
        }
        let (base, writers_base) = base.unzip();
        let own_base = self.base(seal.id.index, base);
        let payload = Payload::of(bytes, own_base.as_ref().and(writers_base.as_deref()));
        let was_delta = matches!(payload, Payload::Delta(_));
        let bytes = payload.receive(own_base.as_deref());
        if was_delta && !seal.matches(0, &bytes) {
            return Err(Error::invalid("the delta gave the wrong bytes"));
        }
        self.save(seal, bytes, durability).await
    }

    async fn save(&self, seal: Seal, bytes: Vec<u8>, durability: Durability) -> Result<()> {
        let copy = Copy { digest: seal.digest(), seal, bytes, durability, checked: true };
        if !copy.is_intact() {
            return Err(Error::unavailable("the extent was damaged on its way"));
        }
        sleep_ms(1..40).await;
        self.edit(|disk| match disk.copies.get(&copy.seal.id) {
            _ if disk.full => Err(Error::full("the store is full")),
            Some(first) if first.digest != copy.digest => Err(Error::conflict("the store has other bytes")),
            Some(_) if durability == Durability::Memory => Ok(()),
            _ => {
                disk.quarantine.remove(&copy.seal.id);
                disk.copies.insert(copy.seal.id, copy);
                Ok(())
            }
        })
    }

    pub fn confirm(&self, publish: PublishId, extents: &[(u32, Hash)], durability: Durability) -> Result<()> {
        let vouches = |disk: &Disk, &(index, digest): &(u32, Hash)| {
            let copy = disk.copies.get(&ExtentId { publish, index });
            copy.is_some_and(|copy| copy.digest == digest && copy.checked && copy.durability >= durability)
        };
        let all = self.disk(|disk| extents.iter().all(|extent| vouches(disk, extent)));
        all.then_some(()).ok_or_else(|| Error::unavailable("the store can't vouch for an extent"))
    }

    pub async fn repair(&self, order: &RepairOrder) -> Result<()> {
        let RepairOrder { id, digest, durability, .. } = *order;
        self.ledger.borrow_mut().note_repair(id);
        if self.has(id, digest, durability) {
            return Ok(());
        }
        let mut failure = Error::not_found("no source has the extent");
        for source in &order.sources {
            let read = async move |node: Rc<Node>| Self::meant(&node, node.id)?.salvage(id, digest);
            match call(&self.process, source, read).await {
                Ok(copy) => {
                    let bytes = Payload::Full(copy.bytes).receive(None);
                    let saved = self.save(copy.seal, bytes, durability).await;
                    return saved.inspect(|()| note("copy repaired", (self.process.machine, id)));
                }
                Err(error) if error.is_transient() => failure = Error::conflict("a source didn't answer"),
                Err(_) => {}
            }
        }
        Err(failure)
    }

    /// The extent, from a sound copy or from a file that has lost only its header.
    fn salvage(&self, id: ExtentId, digest: Hash) -> Result<Copy> {
        self.read(id, digest).or_else(|error| {
            let is_it = |copy: &&Copy| copy.digest == digest && copy.is_intact();
            let found = self.disk(|disk| disk.nameless.iter().find(is_it).cloned());
            found.inspect(|_| note("nameless file recognised", (self.process.machine, id))).ok_or(error)
        })
    }

    /// A parcel and its checksum.
    pub fn cut(
        &self,
        id: ExtentId,
        name: ParcelName,
        gather: &Gather,
        base: Option<Base>,
    ) -> Result<(u64, Payload)> {
        let copy = self.read(id, name.digest)?;
        let len = gather.check(copy.bytes.len() as u64)? as usize;
        let pack = |extent: Vec<u8>| {
            let mut parcel = vec![0; len];
            gather.pack(&extent, 0, &mut parcel);
            parcel
        };
        let (parcel, base) = (pack(copy.bytes), self.base(id.index, base).map(pack));
        Ok((name.checksum(&parcel), Payload::of(&parcel, base.as_deref())))
    }

    pub async fn scrub(&self) {
        loop {
            sleep_ms(1000..15_000).await;
            let all: Vec<_> =
                self.disk(|disk| disk.copies.iter().map(|(id, copy)| (*id, copy.digest)).collect());
            all.into_iter().for_each(|(id, digest)| _ = self.read(id, digest));
        }
    }
}
