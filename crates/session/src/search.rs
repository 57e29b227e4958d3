//! Which voter to ask next, and whether to have it pass requests on.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

/// The most voters' addresses that are remembered.
const MAX_CANDIDATES: usize = 64;
/// How often a leader that is reached through another voter is tried directly.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// How long the leader's list of stores is good for.
const STORES_LAST: Duration = Duration::from_secs(30);
/// How often the stores are asked while every voter is silent.
const ASK_STORES_EVERY: Duration = Duration::from_secs(2);

/// The voters that this process has heard of, and its guess at the leader.
pub(super) struct LeaderSearch {
    /// The URL's addresses. They stay, since they may be the only names that work from this host.
    seeds: Vec<String>,
    /// The one that has gone unasked for longest is first, so a wrong hint keeps no voter from being asked.
    candidates: VecDeque<String>,
    guess: String,
    /// Whether the guess has answered as a leader, and hasn't failed since.
    is_confirmed: bool,
    /// The candidates that didn't answer when they were last asked.
    silent: BTreeSet<String>,
    detour: Option<Detour>,
    /// A few stores, when the leader named them, and when they were last asked for the voters.
    stores: Vec<String>,
    stores_named: Option<Instant>,
    stores_asked: Option<Instant>,
}

/// A leader that is silent towards this process, though other voters hear it.
struct Detour {
    leader: String,
    probed: Option<Instant>,
}

impl LeaderSearch {
    pub fn new(seeds: &[String]) -> Self {
        Self {
            seeds: seeds.to_vec(),
            candidates: seeds.iter().cloned().collect(),
            guess: seeds[0].clone(),
            is_confirmed: false,
            silent: BTreeSet::new(),
            detour: None,
            stores: Vec::new(),
            stores_named: None,
            stores_asked: None,
        }
    }

    /// The voter to ask, and the leader to which it should pass the request on.
    pub fn route(&self) -> (String, Option<String>) {
        let around = self.detour.as_ref().map(|detour| detour.leader.clone());
        (self.guess.clone(), around.filter(|leader| *leader != self.guess))
    }

    pub fn candidate_count(&self) -> usize {
        self.candidates.len()
    }

    /// The leader of the detour, if it is time to try it directly.
    pub fn take_probe(&mut self) -> Option<String> {
        let detour = self.detour.as_mut()?;
        if detour.probed.is_some_and(|probed| probed.elapsed() < PROBE_EVERY) {
            return None;
        }
        detour.probed = Some(Instant::now());
        Some(detour.leader.clone())
    }

    /// Whether the leader should be asked to name some stores.
    pub fn wants_stores(&self) -> bool {
        self.stores_named.is_none_or(|named| named.elapsed() >= STORES_LAST)
    }

    /// Takes the stores that the leader has named, if it has named any.
    pub fn set_stores(&mut self, stores: Vec<String>) {
        if !stores.is_empty() {
            (self.stores, self.stores_named) = (stores, Some(Instant::now()));
        }
    }

    /// The stores, if every voter is silent and it is time to ask them.
    pub fn take_stores_to_ask(&mut self) -> Vec<String> {
        let is_due = self.stores_asked.is_none_or(|asked| asked.elapsed() >= ASK_STORES_EVERY);
        if !is_due || !self.candidates.iter().all(|voter| self.silent.contains(voter)) {
            return Vec::new();
        }
        self.stores_asked = Some(Instant::now());
        self.stores.clone()
    }

    /// Notes that `address` can be reached.
    pub fn heard(&mut self, address: &str) {
        self.silent.remove(address);
        self.detour.take_if(|detour| detour.leader == address);
    }

    /// Notes that the leader at `address` has answered this process directly.
    pub fn reached_leader(&mut self, address: &str) {
        self.detour = None;
        self.is_confirmed |= self.guess == address;
    }

    /// Turns to a voter that has just answered as a leader.
    pub fn follow(&mut self, leader: String) {
        self.heard(&leader);
        (self.guess, self.is_confirmed, self.detour) = (leader, true, None);
    }

    pub fn is_led_by_another(&self, than: &str) -> bool {
        self.is_confirmed && self.guess != than
    }

    /// Draws another candidate, and one that isn't known to be silent if it can.
    pub fn other_than(&self, address: &str, random: u64) -> Option<String> {
        let count = self.candidates.len();
        let all = self.candidates.iter().cycle().skip((random % count.max(1) as u64) as usize).take(count);
        all.filter(|other| *other != address).min_by_key(|other| self.silent.contains(*other)).cloned()
    }

    pub fn note_silence(&mut self, address: &str) {
        self.silent.retain(|silent| self.candidates.contains(silent));
        self.silent.insert(address.to_owned());
    }

    /// Takes the leader's list of the voters in place of all hearsay.
    pub fn set_voters(&mut self, voters: &[String]) {
        self.candidates.retain(|candidate| self.seeds.contains(candidate) || voters.contains(candidate));
        self.add_hints(voters);
    }

    /// Takes addresses where some node believes voters to be. New ones are asked first.
    pub fn add_hints(&mut self, voters: &[String]) {
        for voter in voters.iter().rev() {
            if self.candidates.len() < MAX_CANDIDATES && !self.candidates.contains(voter) {
                self.candidates.push_front(voter.clone());
            }
        }
    }

    /// Moves on from `asked`, unless another call already has. `hint` is the leader that it named.
    pub fn move_on(&mut self, asked: &str, hint: Option<String>) {
        if self.guess != asked {
            return;
        }
        self.is_confirmed = false;
        let hint = hint.filter(|hint| hint != asked);
        if let Some(leader) = hint.as_ref().filter(|hint| self.silent.contains(*hint)) {
            if self.detour.as_ref().is_none_or(|detour| detour.leader != *leader) {
                self.detour = Some(Detour { leader: leader.clone(), probed: None });
            }
            return;
        }
        self.candidates.retain(|candidate| candidate != asked);
        self.candidates.truncate(MAX_CANDIDATES - 1);
        self.candidates.push_back(asked.to_owned());
        self.guess = hint.unwrap_or_else(|| self.candidates[0].clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(names: &[&str]) -> Vec<String> {
        names.iter().map(|&name| name.into()).collect()
    }

    /// The addresses that are asked in turn, if none leads and each gives this hint.
    fn asked(mut search: LeaderSearch, hint: impl Fn(&str) -> Option<&'static str>) -> Vec<String> {
        let ask = |_| {
            let (asked, _) = search.route();
            search.move_on(&asked, hint(&asked).map(String::from));
            asked
        };
        (0..6).map(ask).collect()
    }

    #[test]
    fn a_hint_that_leads_nowhere_keeps_no_voter_from_being_asked() {
        let hint = |asked: &str| (asked != "stale").then_some("stale");
        let search = LeaderSearch::new(&names(&["a", "b", "c"]));
        assert_eq!(asked(search, hint), ["a", "stale", "b", "stale", "c", "stale"]);
    }

    #[test]
    fn the_leaders_list_replaces_former_voters_and_keeps_the_urls() {
        let mut search = LeaderSearch::new(&names(&["a"]));
        search.set_voters(&names(&["a", "b"]));
        search.set_voters(&names(&["c", "d"]));
        assert_eq!(asked(search, |_| None), ["a", "c", "d", "a", "c", "d"]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_stores_are_asked_only_while_every_voter_is_silent_and_then_not_often() {
        let mut search = LeaderSearch::new(&names(&["a", "b"]));
        search.set_stores(names(&["store"]));
        search.note_silence("a");
        assert!(search.take_stores_to_ask().is_empty() && !search.wants_stores());
        search.note_silence("b");
        assert_eq!([search.take_stores_to_ask(), search.take_stores_to_ask()], [names(&["store"]), vec![]]);
        tokio::time::advance(STORES_LAST).await;
        assert!(search.take_stores_to_ask() == ["store"] && search.wants_stores());
    }

    #[test]
    fn a_silent_leader_is_reached_through_the_voter_that_names_it_until_it_answers() {
        let mut search = LeaderSearch::new(&names(&["a", "b"]));
        search.note_silence("a");
        search.move_on("a", None);
        search.move_on("b", Some("a".into()));
        assert_eq!(search.route(), ("b".into(), Some("a".into())));
        assert_eq!((search.take_probe(), search.take_probe()), (Some("a".into()), None));
        search.heard("a");
        search.move_on("b", Some("a".into()));
        assert_eq!(search.route(), ("a".into(), None));
    }
}
