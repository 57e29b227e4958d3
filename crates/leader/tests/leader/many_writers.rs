//! How the leader's work grows with the numbers of writers and of models.

use reshard_base::Hash;
use reshard_base::metered::entries_scanned;
use reshard_leader::{Call, Event};
use reshard_wire::{
    PublishId, Selector,
    message::{CatalogRequest, CatalogResponse, Opening, SaveQuery},
};

use crate::rig::*;

const RANKS_PER_STORE: u32 = 8;

/// Trainers that all publish at once. Model N has group N + 1.
struct Jobs {
    rig: Rig,
    models: Vec<String>,
    ranks: u32,
    stores: u64,
}

impl Jobs {
    fn open(models: u32, ranks: u32) -> Self {
        let (mut rig, stores) = (Rig::new(), u64::from(ranks / RANKS_PER_STORE).max(3));
        (4..=stores).for_each(|store| drop(rig.catalog.apply(register(store, store))));
        let models = Vec::from_iter((0..models).map(|model| format!("m{model}")));
        for (token, (model, rank)) in
            (0..).zip(models.iter().flat_map(|it| (0..ranks).map(move |rank| (it, rank))))
        {
            let CatalogRequest::Open(opening) = opening(model, rank, ranks, token) else { unreachable!() };
            rig.send(CatalogRequest::Open(Opening { model: model.clone(), ..opening }));
        }
        Self { rig, models, ranks, stores }
    }

    fn each_rank(&mut self, sequence: u64, request: impl Fn(PublishId, u32) -> CatalogRequest) -> Vec<Call> {
        let publishes = (1..=self.models.len() as u64).map(|group| PublishId { group, sequence });
        let ranks = publishes.flat_map(|publish| (0..self.ranks).map(move |rank| (publish, rank)));
        ranks.map(|(publish, rank)| self.rig.send(request(publish, rank))).collect()
    }

    fn each_model(&mut self, request: impl Fn(u64, String) -> CatalogRequest) -> Vec<Call> {
        (0..).zip(&self.models).map(|(at, model)| self.rig.send(request(at, model.clone()))).collect()
    }

    /// Takes a version of each model from its first call to its release. No answer may have to wait for a tick.
    fn sync(&mut self, sequence: u64) {
        use CatalogRequest::*;
        let (version, stores, hold) = (sequence + 1, self.stores, reshard_wire::HoldId);
        self.each_rank(sequence, |PublishId { group, .. }, rank| Attend {
            group,
            rank,
            stores: Hash::default(),
            own_store: None,
            site: None,
        });
        self.rig.tick(1);
        (1..=stores).for_each(|store| _ = self.rig.send(heartbeat(store, store, None)));
        self.rig.take_replies();

        let mut calls = self.each_model(|_, model| Watch { model, after: sequence, seen: None });
        let step = sequence as i64;
        calls.extend(self.each_rank(sequence, |publish, rank| Align {
            publish,
            rank,
            first_step: 0,
            step,
            beginning: Default::default(),
        }));
        calls.extend(self.each_rank(sequence, |publish, rank| {
            let holders = [0, 1].map(|copy| (u64::from(rank / RANKS_PER_STORE) + copy) % stores + 1);
            closing(publish, rank, holders, Default::default())
        }));
        for (_, ticket) in std::mem::take(&mut self.rig.asked) {
            self.rig.handle(Event::Unproven(ticket));
        }
        calls.extend(self.each_model(|_, model| AwaitSaved(SaveQuery::new(model, version, None))));
        calls.extend(self.each_model(|at, model| Resolve {
            model,
            selector: Selector::Number(version),
            hold: hold(at),
            by_node: true,
            heard: None,
        }));
        for (_, ticket, _) in std::mem::take(&mut self.rig.passes) {
            self.rig.handle(Event::ReadBack(ticket, Ok(Vec::new())));
        }
        calls.extend(self.each_model(|at, _| Release(hold(at))));

        let mut replies = self.rig.take_replies();
        replies.sort_by_key(|(call, _)| *call);
        assert_eq!(Vec::from_iter(replies.iter().map(|(call, _)| *call)), calls);
        let commits = replies.into_iter().map(|(_, reply)| reply.unwrap());
        let commits = commits.filter(|it| matches!(it, CatalogResponse::Committed { .. }));
        assert_eq!(commits.count(), self.models.len() * self.ranks as usize);
    }
}

/// The entries that the leader scans for the second version of each model.
fn work(models: u32, ranks: u32) -> u64 {
    let mut jobs = Jobs::open(models, ranks);
    jobs.sync(0);
    let before = entries_scanned();
    jobs.sync(1);
    entries_scanned() - before
}

#[track_caller]
fn assert_linear(sizes: [u32; 3], work: impl Fn(u32) -> u64) {
    let counts = sizes.map(work);
    println!("{sizes:?} take {counts:?}");
    let each = [0, 1, 2].map(|at| counts[at] as f64 / f64::from(sizes[at]));
    assert!(each[0] >= 1.0 && each.iter().all(|it| *it <= 1.1 * each[0]), "{sizes:?} take {counts:?}");
}

#[test]
fn the_work_for_a_version_is_linear_in_its_writers() {
    assert_linear([256, 1024, 4096], |ranks| work(1, ranks));
}

#[test]
fn the_work_for_a_commit_is_the_same_however_many_models_commit_beside_it() {
    assert_linear([50, 200, 1000], |models| work(models, 1));
}
