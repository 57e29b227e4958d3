//! Each version is one whole publish of a group that wasn't fenced, or a revert, and the one that its caller asked for.

use reshard_client::Selector;

use super::{History, Judge, forced::has_leapt, history::Publish};
use crate::{
    load::Manner,
    models::{Edition, Model},
    record::{Call, Found, Time},
    report::Rule,
};

/// Also works out which publish each version is.
pub fn check(judge: &mut Judge, history: &mut History) {
    judge.report.checked.launches += history.launches.len() as u64;
    judge.report.checked.versions += history.versions.len() as u64;
    let mut previous = None;
    for number in Vec::from_iter(history.versions.keys().copied()) {
        let version = &history.versions[&number];
        let (editions, began): (Vec<_>, Vec<_>) = origins(history, number).into_iter().unzip();
        let flaw = match (editions.as_slice(), version.claims.len()) {
            ([], _) if version.is_revert => Some("no revert that was asked for can be it".to_owned()),
            ([], _) => Some("no publish that every rank had begun can be it".to_owned()),
            (_, 0) => None,
            ([edition, ..], 1) if version.is_revert => (history.publishes[edition].numbers.contains(&number))
                .then(|| format!("it is both a revert and {edition:?}")),
            ([edition], 1) => flaw(history, number, *edition, previous.replace(*edition))
                .map(|it| format!("it is {edition:?}, {it}")),
            _ => Some(format!("it is several publishes: {:?}", version.claims)),
        };
        if let Some(flaw) = flaw {
            judge.blame(
                Rule::Commits,
                history.model,
                version.first_seen,
                format_args!("saw version {number}, but {flaw}"),
            );
        }
        let version = history.versions.get_mut(&number).expect("listed above");
        (version.began, version.editions) = (began.into_iter().min().unwrap_or(version.began), editions);
    }
    for (entry, call) in &history.calls {
        if let Call::Resolve { selector, result: Ok(found) } = call
            && !is_as_asked(history, selector, found)
        {
            judge.blame(
                Rule::Commits,
                history.model,
                entry,
                format_args!("asked for {selector:?} and got {found:?}"),
            );
        }
    }
}

/// The contents that a version can have, each with the earliest time at which it can have committed with them.
fn origins(history: &History, number: u64) -> Vec<(Edition, Time)> {
    let version = &history.versions[&number];
    let is_as_claimed =
        |(edition, _): &(Edition, Time)| version.claims.is_empty() || version.claims.contains(edition);
    let reverted = history.reverted_contents(number).filter(is_as_claimed);
    if version.is_revert {
        return reverted.collect();
    }
    if !version.claims.is_empty() {
        return version.claims.iter().map(|edition| (*edition, history.publishes[edition].began)).collect();
    }
    let unheard = history.unheard_of(number).filter(|(_, publish)| {
        !history.before(version.first_seen.to, publish.began) && may_have_number(publish, number)
    });
    let published = unheard.chain(history.renumbered_as(number));
    published.map(|(edition, publish)| (edition, publish.began)).chain(reverted).collect()
}

/// A publish gets the number that it asked for.
fn may_have_number(publish: &Publish, number: u64) -> bool {
    publish.wanted.is_none_or(|wanted| wanted == number)
}

fn flaw(history: &History, number: u64, edition: Edition, previous: Option<Edition>) -> Option<String> {
    let publish = &history.publishes[&edition];
    let is_fenced_by = |(newer, launch): (&u64, &super::history::Launch)| {
        history.fences(*newer, edition.launch)
            && launch.opened.is_some_and(|opened| history.before(opened, publish.began))
    };
    let before =
        edition.step.checked_sub(1).and_then(|step| history.publishes.get(&Edition { step, ..edition }));
    // A commit that a forced majority lost may be refused, or made again, for the ranks that hadn't heard of it.
    let first_known = publish.numbers.iter().map(|it| history.versions[it].first_seen.to).min();
    let may_be_lost = first_known.is_some_and(|known| history.may_be_forgotten(publish.began, known));
    // A forced majority skips the numbers that it may have lost.
    let may_skip = publish.wanted.is_some()
        || before
            .is_some_and(|it| history.may_be_forgotten(it.began, history.versions[&number].first_seen.to));
    // Ranks that recover go on after steps that failed.
    let before = before.filter(|it| history.model != Model::Adapter || !it.numbers.is_empty());
    let follows = |before: &Publish| {
        let during = (before.began, history.versions[&number].first_seen.to);
        before.numbers.iter().any(|last| history.are_reverts_between((*last, number), during))
    };
    let mut numbers = publish.numbers.iter().zip(publish.numbers.iter().skip(1));
    let is_renumbered_rightly = numbers.all(|(first, second)| may_be_lost && has_leapt(*first, *second));
    // A number that a later force gave to the step before says nothing about their order.
    let last_number = |before: &Publish| before.numbers.iter().copied().rfind(|it| !has_leapt(number, *it));
    if !history.is_whole(edition) {
        Some(format!("which only ranks {:?} began", publish.ranks))
    } else if history.model == Model::Adapter && Manner::of(edition.launch) == Manner::Plain {
        Some("whose ranks gave no step".into())
    } else if let Some(error) = publish.refusals.values().next().filter(|_| !may_be_lost) {
        Some(format!("and a rank was told that this failed: {:?}", error.message))
    } else if !is_renumbered_rightly || !may_have_number(publish, number) {
        Some(format!("which asked for {:?} and became {:?}", publish.wanted, publish.numbers))
    } else if before.is_some_and(|before| last_number(before).is_none_or(|it| it >= number)) {
        Some("and the step before it is no earlier version".into())
    } else if !may_skip && before.is_some_and(|it| !follows(it)) {
        Some("and a number was skipped that nobody asked to skip".into())
    } else if history.launches.iter().any(is_fenced_by)
        || previous.is_some_and(|previous| history.fences(previous.launch, edition.launch))
    {
        Some("and a newer group had fenced its launch".into())
    } else {
        None
    }
}

fn is_as_asked(history: &History, selector: &Selector, found: &Found) -> bool {
    let is_from_its_run = found.origin.as_ref().is_none_or(|origin| {
        origin
            .edition
            .and_then(|edition| history.launches.get(&edition.launch))
            .is_some_and(|it| it.run == origin.run)
    });
    is_from_its_run
        && match selector {
            Selector::Number(number) => found.version == *number,
            Selector::After(after) => found.version > *after,
            Selector::Changed(_, from) => found.version != *from,
            // These two depend on time, and are judged with the order and with the pins.
            Selector::Latest | Selector::Pin(_) => true,
            Selector::Step(_) => unreachable!("no load names a step"),
        }
}
