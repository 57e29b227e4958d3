//! What all stores had on their disks at about one time, alone and with their files joined.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::{
    extents::{Extent, Loose, Publish},
    record::{Entry, Event, Time},
};

pub struct Survey<'a> {
    pub name: &'a str,
    pub from: Time,
    pub to: Time,
    /// By the tally of all of a publish's extents. A step that changes nothing has that of the one before.
    pub copies: HashMap<u64, Vec<Copies>>,
    /// The last harm that may still have been unrepaired.
    harmed: Option<Time>,
}

/// How safe the least safe extent of a publish is.
pub struct Copies {
    pub publish: Publish,
    /// The fewest nodes that have a whole chain.
    pub intact: usize,
    /// The fewest nodes that have the new bytes, with or without what they rest on.
    pub new: usize,
    /// Whether the other nodes' files, joined, would give it after the loss of any one node.
    is_redundant: bool,
}

/// The nodes that have an extent's own bytes. Each has the whole chain, or else only a delta on this parent.
type Nodes<'a> = BTreeMap<&'a str, Option<Publish>>;

/// Only extents that the nodes' files give are listed, so each can at least be joined.
#[derive(Default)]
struct Holders<'a>(BTreeMap<Extent, Nodes<'a>>);

impl Holders<'_> {
    fn gives_without(&self, lost: &str, publish: Publish, index: u64) -> bool {
        let (mut pending, mut tried) = (vec![publish], BTreeSet::new());
        while let Some(publish) = pending.pop() {
            let [first, last] = [0, u64::MAX].map(|tally| Extent { publish, index, tally });
            let nodes = self.0.range(first..=last).flat_map(|(_, nodes)| nodes);
            for (_, parent) in nodes.filter(|(node, _)| **node != lost) {
                let Some(parent) = parent else { return true };
                pending.extend(tried.insert(*parent).then_some(*parent));
            }
        }
        false
    }

    fn by_tally(&self) -> HashMap<u64, Vec<Copies>> {
        let mut copies = HashMap::<_, Vec<_>>::new();
        let all = BTreeSet::from_iter(self.0.values().flat_map(|nodes| nodes.keys()));
        let is_redundant =
            |it: &Extent| all.iter().all(|lost| self.gives_without(lost, it.publish, it.index));
        for extents in Vec::from_iter(&self.0).chunk_by(|(a, _), (b, _)| a.publish == b.publish) {
            let fewest = |count: fn(&Nodes) -> usize| extents.iter().map(|it| count(it.1)).min().unwrap_or(0);
            let total = extents.iter().map(|(extent, _)| extent.tally).fold(0, u64::wrapping_add);
            copies.entry(total).or_default().push(Copies {
                publish: extents[0].0.publish,
                intact: fewest(|nodes| nodes.values().filter(|parent| parent.is_none()).count()),
                new: fewest(|nodes| nodes.len()),
                is_redundant: extents.iter().all(|(extent, _)| is_redundant(extent)),
            });
        }
        copies
    }
}

pub fn surveys(entries: &[Entry]) -> Vec<Survey<'_>> {
    let mut gathered = BTreeMap::<&str, (Survey, Holders)>::new();
    let mut harmed = None;
    for entry in entries {
        match &entry.event {
            Event::Harm => harmed = Some(entry.to),
            Event::Repaired => harmed = None,
            Event::Listing { survey: name, node, extents, loose, .. } => {
                let new = Survey { name, from: entry.from, to: entry.to, copies: HashMap::new(), harmed };
                let (survey, holders) = gathered.entry(name).or_insert((new, Holders::default()));
                (survey.from, survey.to) = (survey.from.min(entry.from), entry.to);
                let loose = loose.iter().map(|Loose { extent, parent }| (extent, Some(*parent)));
                for (extent, parent) in loose.chain(extents.iter().map(|extent| (extent, None))) {
                    holders.0.entry(*extent).or_default().insert(node, parent);
                }
            }
            _ => {}
        }
    }
    gathered.into_values().map(|(survey, holders)| Survey { copies: holders.by_tally(), ..survey }).collect()
}

impl Survey<'_> {
    /// Whether these copies are enough for a saved version whose first bytes were stored at this time.
    pub fn accepts(&self, copies: &Copies, stored_from: Option<Time>, wanted: usize) -> bool {
        match self.harmed {
            Some(at) if Some(at) >= stored_from => copies.intact >= wanted - 1,
            _ => copies.intact >= wanted,
        }
    }

    /// The same for a version that may be only committed. An earlier harm may have hit what it rests on.
    pub fn accepts_unsaved(&self, copies: &Copies, stored_from: Option<Time>) -> bool {
        match self.harmed {
            Some(at) if Some(at) >= stored_from => copies.new >= 1,
            Some(_) => copies.new >= 2,
            None => copies.is_redundant,
        }
    }
}
