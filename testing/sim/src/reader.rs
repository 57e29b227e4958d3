//! A reader host: it resolves and holds versions, pulls ahead, stages, and applies.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
    time::Duration,
};

use reshard_base::{Error, Hash, Result};
use reshard_plan::{ApplyPlan, Demand, Destinations, Layout, View};
use reshard_proto::{
    ExtentId, HoldId, PublishId, Selector,
    limits::{HOLD_LEASE, HOLD_RENEWAL},
    message::{CatalogRequest, CatalogResponse, Cohort, Cursor, Resolved},
    pull::LossCheck,
};
use tokio::{
    task::AbortHandle,
    time::{sleep, timeout},
};

use crate::{
    judge,
    process::Process,
    staging::{Staging, Want},
    tensor::{Part, ROWS},
    voter::ask,
    world::{below, mishap, note, random, sleep_ms, world},
};

/// The deadline of each of a reader's calls.
const DEADLINE: Duration = Duration::from_secs(20);

pub struct Stager {
    pub process: Rc<Process>,
    pub model: &'static str,
    pub demand: Demand,
    pub cohort: RefCell<Option<Cohort>>,
    /// Each with the task that pulls it.
    pub stagings: RefCell<BTreeMap<PublishId, (Rc<Staging>, AbortHandle)>>,
    view: Part,
    holds: RefCell<BTreeSet<HoldId>>,
}

pub async fn layout(process: &Process, hash: Hash) -> Result<Layout> {
    match ask(process, &CatalogRequest::Layout(hash)).await? {
        CatalogResponse::Layout(bytes) => Layout::decode(&bytes),
        other => panic!("{other:?} isn't a layout"),
    }
}

/// Runs a reader that follows the newest version, one that looks at others, and their renewals.
pub async fn run(stager: &Rc<Stager>) {
    let follow = async {
        let mut newest = 0;
        while !world().closing.get() {
            newest = stager.read(Selector::After(newest)).await.unwrap_or(newest);
            sleep_ms(1..100).await;
        }
    };
    let browse = async {
        while !world().closing.get() {
            sleep_ms(500..5000).await;
            let recent = judge::order::newest_seen(stager.model).saturating_sub(below(6) as u64) + 1;
            let choices = [Selector::Latest, Selector::Number(recent), Selector::Pin("best".into())];
            stager.read(choices[below(choices.len())].clone()).await;
        }
    };
    let renew = async {
        loop {
            sleep(HOLD_RENEWAL).await;
            let renewal = CatalogRequest::Renew(stager.holds.borrow().iter().copied().collect());
            _ = timeout(HOLD_LEASE / 3, ask(&stager.process, &renewal)).await;
        }
    };
    futures::join!(follow, browse, renew);
}

impl Stager {
    pub fn new(process: Rc<Process>, model: &'static str, columns: Range<u64>) -> Rc<Self> {
        let view = Part { rows: 0..ROWS, columns };
        let demand = Demand::of(&view.shards()).expect("the view is valid");
        let (cohort, stagings, holds) = Default::default();
        Rc::new(Self { process, model, demand, cohort, stagings, view, holds })
    }

    /// Gives the version, if it was read.
    async fn read(self: &Rc<Self>, selector: Selector) -> Option<u64> {
        let _pulling_ahead = match selector {
            Selector::After(after) => timeout(DEADLINE, self.wait_for_newer(after)).await.ok()?,
            _ => None,
        };
        let hold = HoldId(random(|random| random.u64(..)));
        self.holds.borrow_mut().insert(hold);
        let version = self.read_held(hold, selector).await;
        self.holds.borrow_mut().remove(&hold);
        judge::deletion::hold_dropped(hold);
        let process = self.process.clone();
        self.process.spawn(async move {
            _ = timeout(HOLD_LEASE, ask(&process, &CatalogRequest::Release(hold))).await;
        });
        version
    }

    async fn read_held(self: &Rc<Self>, hold: HoldId, selector: Selector) -> Option<u64> {
        let question = judge::Question::new(self.model);
        let resolved = timeout(DEADLINE, self.resolve(selector.clone(), hold)).await.ok()?;
        question.resolved(&selector, &resolved);
        let resolved = resolved.ok()?;
        judge::deletion::hold_taken(hold, &resolved.version);
        if mishap(0.1) {
            note("reader lags", (self.process.machine, resolved.version.number));
            sleep_ms(0..45_000).await;
        }
        match timeout(DEADLINE, self.fetch(hold, &resolved)).await.ok()? {
            Ok(bytes) => judge::reading::read(self.model, &resolved.version, &self.view, &bytes),
            Err(error) => {
                judge::refusals::read_failed(hold, &resolved.version, &error);
                return None;
            }
        }
        judge::progress::read(self.process.machine, resolved.version.number);
        Some(resolved.version.number)
    }

    async fn resolve(&self, selector: Selector, hold: HoldId) -> Result<Resolved> {
        let request = CatalogRequest::Resolve { model: self.model.into(), selector, hold, by_node: true };
        match ask(&self.process, &request).await? {
            CatalogResponse::Resolved(resolved) => Ok(resolved),
            other => panic!("{other:?} doesn't resolve a version"),
        }
    }

    async fn wait_for_newer(self: &Rc<Self>, after: u64) -> Option<Want> {
        let (mut seen, mut want) = (Cursor::default(), None);
        loop {
            let watch = CatalogRequest::Watch { model: self.model.into(), after, seen: Some(seen) };
            let Ok(CatalogResponse::Announced(news)) = ask(&self.process, &watch).await else { return want };
            seen = news.cursor;
            note("pulling ahead", (self.process.machine, seen.publish));
            let staging = self.staging(seen.publish, news.layout).await;
            want = staging.ok().map(|staging| staging.want(&news.manifest));
        }
    }

    /// The staging of a publish, begun if need be. Beginning one evicts those that nothing uses.
    pub async fn staging(self: &Rc<Self>, publish: PublishId, hash: Hash) -> Result<Rc<Staging>> {
        let known = self
            .stagings
            .borrow()
            .values()
            .find_map(|(staging, _)| Some(staging.layout.clone()).filter(|layout| layout.hash() == hash));
        let layout = match known {
            Some(layout) => layout,
            None => Rc::new(layout(&self.process, hash).await?),
        };
        let mut stagings = self.stagings.borrow_mut();
        if let Some((staging, _)) = stagings.get(&publish) {
            return Ok(staging.clone());
        }
        let mut bases = stagings.values().map(|(staging, _)| staging);
        let base = bases.rfind(|staging| staging.is_complete() && staging.layout.hash() == hash).cloned();
        let staging = Staging::new(publish, layout, &self.demand);
        let unused = |_: &_, (staging, _): &mut (Rc<Staging>, _)| Rc::strong_count(staging) <= 2;
        stagings.extract_if(.., unused).for_each(|(_, (_, puller))| puller.abort());
        let puller = self.process.spawn(staging.clone().pull(self.clone(), base));
        stagings.insert(publish, (staging.clone(), puller));
        Ok(staging)
    }

    async fn fetch(self: &Rc<Self>, hold: HoldId, resolved: &Resolved) -> Result<Vec<u8>> {
        let staging = self.staging(resolved.version.publish, resolved.version.layout).await?;
        let _want = staging.want(&resolved.manifest);
        tokio::select! {
            biased;
            () = staging.completion() => {}
            Err(error) = self.follow_repairs(&staging, hold, resolved) => return Err(error),
        }
        let (staged, shards) = (staging.bytes(&resolved.manifest)?, self.view.shards());
        let apply = ApplyPlan::new(&staging.layout, &staging.plan, &View::bind(&staging.layout, &shards)?)?;
        let mut array = vec![0xA5; shards[0].bytes() as usize];
        apply.run(&staged, &mut Destinations::contiguous([&mut array[..]]))?;
        Ok(array)
    }

    /// Whenever a parcel is stuck, asks where the extents are now.
    async fn follow_repairs(&self, staging: &Staging, hold: HoldId, resolved: &Resolved) -> Result<()> {
        let mut loss = LossCheck::new(resolved.manifest.clone());
        loop {
            let lacking = staging.next_stuck().await;
            let current = self.resolve(Selector::Number(resolved.version.number), hold).await?.manifest;
            let keeps_lacking = loss.next_round(&current, lacking.is_some());
            if let Some(index) = lacking.filter(|_| keeps_lacking) {
                let question = CatalogRequest::IsLost(ExtentId { publish: resolved.version.publish, index });
                if ask(&self.process, &question).await? == CatalogResponse::Lost(true) {
                    return Err(Error::not_found("the version is lost"));
                }
            }
            staging.locate(&current);
            sleep_ms(500..501).await;
        }
    }
}
