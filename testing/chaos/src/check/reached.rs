//! Which of the product's ways a record shows to have been taken. A clean verdict says nothing about the others.

use std::collections::BTreeSet;

use reshard_client::Selector;

use crate::{
    record::{Call, Entry, Event, Way},
    report::Reached,
};

pub fn count(entries: &[Entry]) -> Reached {
    let (mut reached, mut compacted, mut unsaved) = (Reached::default(), BTreeSet::new(), BTreeSet::new());
    for entry in entries {
        match &entry.event {
            Event::Listing { node, chains, loose, .. } => {
                reached.loose_deltas += loose.len() as u64;
                reached.longest_chain = reached.longest_chain.max(chains.longest);
                reached.chains_across_launches += u64::from(chains.spans_launches);
                compacted.extend(chains.compacted.iter().map(|base| (node, base)));
            }
            Event::Compacting => reached.faults_in_compaction += 1,
            Event::InWindow(kind) => *reached.faults_in_window.entry(*kind).or_default() += 1,
            Event::Call(model, Call::Unsaved(version)) => _ = unsaved.insert((model, version)),
            Event::Relaying => reached.faults_in_relay += 1,
            Event::Transferring => reached.pauses_in_transfer += 1,
            Event::Call(_, Call::Reverted { result: Ok(_), .. }) => reached.reverts += 1,
            Event::Call(_, Call::Resolve { selector: Selector::Changed(..), result: Ok(_) }) => {
                reached.moves_followed += 1
            }
            Event::Call(_, Call::Came(way)) => match way {
                Way::Whole => {}
                Way::Spilled => reached.spills += 1,
                Way::Patched => reached.patches += 1,
                Way::Mended => reached.patches_of_changed_arrays += 1,
                Way::Shared => reached.patches_of_shared_memory += 1,
                Way::Polled => reached.patches_by_polling += 1,
                Way::Bridged => reached.patches_into_new_layouts += 1,
                Way::Assumed => reached.patches_after_assuming += 1,
                Way::Misassumed => reached.patches_after_assuming_wrongly += 1,
                Way::Mirrored => reached.patches_of_mirrors += 1,
            },
            _ => {}
        }
    }
    Reached { compactions: compacted.len() as u64, unsaved_versions: unsaved.len() as u64, ..reached }
}
