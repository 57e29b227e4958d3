//! The network's part in a reader's [reads](super::reads).

use std::sync::Arc;

use parking_lot::Once;
use reshard_base::{ErrorKind, Result};
use reshard_wire::{Relapse, Selector, Tenure};
use tokio::{sync::watch, time::Instant};

use super::{
    base::Standing,
    hold::Hold,
    reads::{Job, Order, Report, Work},
    source::Source,
    stage::Stage,
    supply::{Request, Supply},
};
use crate::{Held, Point, moving_on::MovingOn};

/// A reader that casts is warned if more than this share of a version has changed.
const MOSTLY_CHANGED: f64 = 0.5;

/// What one reader's jobs need.
pub(super) struct Jobs {
    pub source: Arc<Source>,
    pub standing: Arc<Standing>,
    pub moving_on: MovingOn,
    /// Each staged version has a clone.
    stages: Arc<()>,
    has_warned_of_cast: Once,
}

impl Jobs {
    pub fn new(source: Source, standing: Standing) -> Self {
        let (source, standing, (moving_on, stages)) =
            (Arc::new(source), Arc::new(standing), Default::default());
        Self { source, standing, moving_on, stages, has_warned_of_cast: Once::new() }
    }

    /// It calls `on_held` with the version that it has begun to stage.
    pub async fn run(&self, job: Job<Arc<Stage>>, on_held: &(dyn Fn(u64) + Sync)) -> Report<Arc<Stage>> {
        let (store, model) = (&self.source.store, &self.source.wanted.model);
        let report = match job {
            Job::Stage(order) => return self.stage(order, on_held).await,
            Job::Ask(number) => Ok(Report::Exists(store.exists(model, number).await)),
            Job::Raise(stage, tenure) => stage.hold.keeper.keep(tenure).await.map(|()| Report::Raised),
            Job::Resolve(selector) => match Held::take(store, model, selector, true).await {
                Err(error) if error.kind == ErrorKind::NotFound => Ok(Report::Resolved(None)),
                held => held.map(|held| Report::Resolved(Some(held.version().clone().into()))),
            },
        };
        report.unwrap_or_else(|error| Report::Failed(error, None))
    }

    async fn stage(&self, order: Order, on_held: &(dyn Fn(u64) + Sync)) -> Report<Arc<Stage>> {
        let (held, mut news) = watch::channel(None);
        let tracer = self.standing.tracer();
        let pass_on = async {
            while news.changed().await.is_ok() {
                news.borrow_and_update().inspect(|number| {
                    tracer.pass(*number, Point::Asked);
                    on_held(*number)
                });
            }
        };
        let brought = tokio::select! {
            biased;
            brought = Box::pin(self.bring_readable(&order, &held)) => brought,
            () = pass_on => unreachable!("the sender outlives it"),
        };
        let (hold, supply) = match brought {
            Ok(brought) => brought,
            Err(error) => {
                held.borrow().inspect(|number| {
                    tracer.pass(*number, Point::Asked);
                    tracer.remark(*number, &error.message)
                });
                return Report::Failed(error, *held.borrow());
            }
        };
        let stage = self.take_in(hold, supply, order.selector).await;
        stage.meter.add_staging(order.spent);
        tracer.passed(stage.hold.version.number, Point::Asked, stage.hold.since.elapsed());
        stage.meter.trace_to(tracer);
        let (version, keeper) = (stage.hold.version.clone().into(), &stage.hold.keeper);
        let (tenure, is_shared, loan) = (keeper.tenure(), keeper.is_shared(), stage.loan());
        Report::Staged(Work { stage, version, tenure, is_shared, loan, dating: None })
    }

    async fn take_in(&self, hold: Arc<Hold>, supply: Supply, selector: Selector) -> Arc<Stage> {
        let Self { source, standing, .. } = self;
        let is_dense = matches!(&supply, Supply::Whole(whole) if whole.is_dense);
        let is_large = is_dense || hold.version.changed_fraction() > Some(MOSTLY_CHANGED);
        if is_large && standing.notes().last_read.is_some() && hold.bound.narrows {
            self.has_warned_of_cast.call_once(|| warn_of_cast(&source.wanted.model, hold.version.number));
        }
        standing.note_staged(hold.version.publish, is_dense);
        let stage = Arc::new(Stage::new(hold, supply, selector, self.stages.clone()));
        // Then an engine that stages while it sleeps never falls behind. But a mirror that ran ahead of another staged
        // version would cost that one the whole view.
        if standing.notes().wants_mirror && stage.is_alone() {
            let (began, staged, standing) = (Instant::now(), stage.clone(), standing.clone());
            let advance = move || standing.advance_mirror(&staged.hold.bound, &staged.supply);
            source.session().environment.blocking(advance).await;
            stage.meter.add_staging(began.elapsed());
        }
        stage
    }

    /// Brings the first version here that can be read: the preferred one, and then those that the selector means.
    async fn bring_readable(
        &self,
        order: &Order,
        held: &watch::Sender<Option<u64>>,
    ) -> Result<(Arc<Hold>, Supply)> {
        let Self { source, standing, moving_on, .. } = self;
        let Order { ref selector, mut preferred, tenure, whole_for, .. } = *order;
        loop {
            held.send_replace(None);
            if preferred.is_none() {
                moving_on.leave_dead_end(&source.store, &source.wanted.model, selector).await;
            }
            *source.wanted.misfit.lock() = None;
            let request = Request {
                held_as: &preferred.map_or_else(|| selector.clone(), Selector::Number),
                selector,
                is_own: tenure > Tenure::Lease,
                base: &|| standing.base().filter(|_| whole_for.is_none()),
                relapse: (source.session().delta && !standing.keeps_base())
                    .then_some(Relapse::AllDense)
                    .or(whole_for),
                held,
            };
            let error = match self.bring(&request).await {
                Ok(brought) => return Ok(brought),
                Err(error) => error,
            };
            let unread =
                preferred.take().or(*held.borrow()).filter(|_| source.wanted.misfit.lock().is_none());
            if !unread.is_some_and(|number| moving_on.resolves_again(selector, number, &error)) {
                return Err(error);
            }
        }
    }

    async fn bring(&self, request: &Request<'_>) -> Result<(Arc<Hold>, Supply)> {
        let (hold, mut supply) = self.source.stage(request).await?;
        if let (Some(why), Supply::Patches(_)) =
            (self.standing.reason_to_distrust(&hold.version, &supply), &supply)
        {
            supply = Box::pin(self.source.stage_again((&hold, request.selector), None, why)).await?;
        }
        Ok((hold, supply))
    }
}

fn warn_of_cast(model: &str, version: u64) {
    tracing::warn!(
        "most of version {version} of model {model:?} has changed, and this reader casts it to a narrower dtype. Nearly \
         all f32 weights change in every step, and few of their 16-bit forms do: publish with store_as set to that dtype"
    );
}
