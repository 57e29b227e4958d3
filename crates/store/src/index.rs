//! Which copies a store has, and which of them are in quarantine.
//!
//! A file in quarantine stays where it is, untouched, so a restart finds it again. It counts for nothing, but gives
//! its good chunks to readers and to repair. It is freed once a synced copy has replaced it, or on the leader's word.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result};
use reshard_memory::Buffer;
use reshard_proto::{
    Discard, Durability, ExtentId, Generation, Inventory, Ledger, PublishId, Seal, salvage::Outline,
};

use super::{
    file::{ExtentFile, Found},
    read::Reads,
    scrub::Schedule,
};

/// This store's copy of one extent.
pub(super) struct ExtentCopy {
    pub seal: Seal,
    pub digest: Hash,
    pub memory: Mutex<Option<Arc<Buffer>>>,
    pub file: OnceLock<ExtentFile>,
    /// Whether this process has written or verified it. Only then does it count towards a commit.
    pub checked: AtomicBool,
    pub quarantined: AtomicBool,
    pub scrub: Mutex<Schedule>,
    pub reads: tokio::sync::Mutex<Reads>,
}

impl ExtentCopy {
    pub fn new(seal: Seal, memory: Option<Arc<Buffer>>, file: Option<ExtentFile>) -> Arc<Self> {
        Arc::new(Self {
            digest: seal.digest(),
            seal,
            checked: memory.is_some().into(),
            quarantined: false.into(),
            scrub: Mutex::new(Schedule::new(memory.is_some())),
            reads: Default::default(),
            memory: Mutex::new(memory),
            file: file.map_or_else(OnceLock::new, OnceLock::from),
        })
    }

    pub fn is_as_durable_as(&self, durability: Durability) -> bool {
        durability == Durability::Memory || self.file.get().is_some()
    }

    /// Lets go of the memory, if the disk has the extent too.
    pub fn uncache(&self) -> bool {
        self.file.get().is_some() && self.memory.lock().take().is_some()
    }

    fn free(&self) {
        self.file.get().inspect(|file| file.free());
    }
}

/// A file in quarantine whose header doesn't say which extent it holds.
pub(super) struct Nameless {
    pub file: ExtentFile,
    /// What stands in the seal's place.
    pub claim: Option<Seal>,
    outline: Mutex<Option<Outline>>,
}

impl Nameless {
    /// Reads the whole file the first time.
    pub fn outline(&self) -> Result<Outline> {
        let mut kept = self.outline.lock();
        match &*kept {
            Some(outline) => Ok(outline.clone()),
            None => Ok(kept.insert(self.file.outline()?).clone()),
        }
    }
}

pub(super) struct Index {
    sound: BTreeMap<ExtentId, Arc<ExtentCopy>>,
    damaged: BTreeMap<ExtentId, Vec<Arc<ExtentCopy>>>,
    nameless: Vec<Arc<Nameless>>,
    ledger: Ledger,
    damage_found: u64,
}

impl Index {
    /// Lists the files that were on the disk at the start. `process` is random, and names this start.
    pub fn new(files: Vec<Found>, process: u64) -> Self {
        let (sound, damaged, nameless, damage_found) = Default::default();
        let mut index = Self { sound, damaged, nameless, ledger: Ledger::new(process), damage_found };
        for found in files {
            match found {
                // A crash can leave an extent twice, and either may be the torn or damaged one.
                Found::Extent { seal, file } if index.sound.contains_key(&seal.id) => {
                    index.set_aside(ExtentCopy::new(seal, None, Some(file)));
                }
                Found::Extent { seal, file } => {
                    index.sound.insert(seal.id, ExtentCopy::new(seal, None, Some(file)));
                }
                Found::Truncated { seal, file } => {
                    index.report_damage(&seal.id.to_string(), &format!("{:?} is too short", file.path()));
                    index.set_aside(ExtentCopy::new(seal, None, Some(file)));
                }
                Found::Nameless { claim, file, why } => {
                    index.report_damage("an extent file", &why);
                    file.distrust();
                    index.nameless.push(Arc::new(Nameless { file, claim, outline: Mutex::default() }));
                }
            }
        }
        index
    }

    /// How many damaged files this process has found.
    pub fn damage_found(&self) -> u64 {
        self.damage_found
    }

    /// The inventory, unless its generation is `known`.
    pub fn inventory_since(&self, known: Option<Generation>) -> Option<Inventory> {
        let generation = self.ledger.generation();
        (known != Some(generation)).then(|| Inventory {
            generation,
            sound: self.sound.keys().copied().collect(),
            damaged: self.damaged.keys().copied().collect(),
            nameless: !self.nameless.is_empty(),
        })
    }

    pub fn sound(&self, id: ExtentId) -> Option<&Arc<ExtentCopy>> {
        self.sound.get(&id)
    }

    pub fn all_sound(&self) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        self.sound.values()
    }

    /// The copies with this digest, those in quarantine included, best first.
    pub fn candidates(&self, id: ExtentId, digest: Hash) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        let damaged = self.damaged.get(&id).into_iter().flatten().rev();
        self.sound.get(&id).into_iter().chain(damaged).filter(move |copy| copy.digest == digest)
    }

    pub fn nameless(&self) -> Vec<Arc<Nameless>> {
        self.nameless.clone()
    }

    /// The bytes of the files in quarantine.
    pub fn quarantined_bytes(&self) -> u64 {
        let named = self.damaged.values().flatten().filter_map(|copy| copy.file.get());
        named.chain(self.nameless.iter().map(|nameless| &nameless.file)).map(ExtentFile::bytes).sum()
    }

    /// Lets go of one copy's memory, if any can be spared. What a damaged file lacks goes last.
    pub fn evict_one(&self) -> bool {
        self.sound.values().any(|copy| copy.uncache())
            || self.damaged.values().flatten().any(|copy| copy.memory.lock().take().is_some())
    }

    /// Adds a copy, unless one that is as good came first. A copy that was acknowledged is never replaced by
    /// other bytes, or by a less durable one.
    pub fn insert(&mut self, copy: Arc<ExtentCopy>) -> Result<()> {
        if let Some(first) = self.sound.get(&copy.seal.id) {
            if first.digest != copy.digest {
                copy.free();
                return Err(Error::conflict(format!("this store has other bytes as {}", copy.seal.id)));
            }
            if copy.file.get().is_none() {
                return Ok(());
            }
        }
        self.ledger.note_change();
        self.sound.insert(copy.seal.id, copy.clone()).inspect(|replaced| replaced.free());
        self.free_replaced_by(&copy);
        Ok(())
    }

    /// Frees the extent's files in quarantine, if this copy, which was just written or verified, is on the disk.
    pub fn free_replaced_by(&mut self, copy: &Arc<ExtentCopy>) {
        if copy.file.get().is_some()
            && self.is_listed(copy)
            && let Some(replaced) = self.damaged.remove(&copy.seal.id)
        {
            replaced.iter().for_each(|replaced| replaced.free());
            self.ledger.note_change();
        }
    }

    /// Takes a copy in which damage was found out of the count, so that it is repaired.
    pub fn quarantine(&mut self, copy: &Arc<ExtentCopy>, why: &str) {
        copy.file.get().inspect(|file| file.distrust());
        if self.is_listed(copy) {
            self.report_damage(&copy.seal.id.to_string(), why);
            self.sound.remove(&copy.seal.id);
            self.set_aside(copy.clone());
        }
    }

    /// Keeps a copy that mustn't be counted on, for the bytes that it may still give.
    pub fn set_aside(&mut self, copy: Arc<ExtentCopy>) {
        copy.quarantined.store(true, Relaxed);
        copy.file.get().inspect(|file| file.distrust());
        let others = self.damaged.entry(copy.seal.id).or_default();
        others.retain(|other| other.file.get().is_some());
        others.push(copy);
        self.ledger.note_change();
    }

    /// Notes that a leader may come to rely on this store's copy.
    pub fn note_repair(&mut self, id: ExtentId) {
        self.ledger.note_repair(id);
    }

    pub fn free_publish(&mut self, publish: PublishId) {
        self.free(ExtentId { publish, index: 0 }..=ExtentId { publish, index: u32::MAX });
    }

    /// Carries out the part of the leader's order that no repair has overtaken.
    pub fn discard(&mut self, order: Discard) {
        let order = self.ledger.admit(order);
        for id in order.extents {
            self.free(id..=id);
        }
        if order.nameless {
            self.nameless.drain(..).for_each(|nameless| nameless.file.free());
            self.ledger.note_change();
        }
    }

    fn free(&mut self, extents: RangeInclusive<ExtentId>) {
        self.sound.extract_if(extents.clone(), |_, _| true).for_each(|(_, copy)| copy.free());
        self.damaged
            .extract_if(extents, |_, _| true)
            .flat_map(|(_, copies)| copies)
            .for_each(|copy| copy.free());
        self.ledger.note_change();
    }

    fn is_listed(&self, copy: &Arc<ExtentCopy>) -> bool {
        self.sound.get(&copy.seal.id).is_some_and(|listed| Arc::ptr_eq(listed, copy))
    }

    fn report_damage(&mut self, what: &str, why: &str) {
        tracing::warn!(why, "{what} is damaged, and is in quarantine until it is repaired");
        self.damage_found += 1;
    }
}
