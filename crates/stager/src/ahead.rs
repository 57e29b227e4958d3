//! What a host does while its readers wait for a version: it readies a buffer, and pulls extents as they are
//! stored.

use std::sync::{Arc, Weak};

use reshard_base::{ErrorKind, Result};
use reshard_plan::{Demand, Layout};
use reshard_session::{Lease, expect};
use reshard_wire::{
    Manifest, PublishId, Selector,
    message::{Announcement, Basis, CatalogResponse, Cursor, Heard, Wait, Waiter},
};

use super::{
    Need, Stagings, Want,
    patches::{Patching, Target},
};

/// The readers that one process stages a model for. They may change while it waits.
pub trait Audience: Sync {
    /// Those that wait for the version. It is `None` if there is no reader at all.
    fn waiters(&self) -> Option<Vec<Waiter>>;

    /// The views that will be patched together with the waiter's, and that one.
    fn patched_with(&self, waiter: Waiter) -> Vec<Demand>;

    /// What is staged if the waiter takes the version whole. If it `is_dense`, so do those with other bases.
    fn whole_with(&self, waiter: Waiter, publish: PublishId, is_dense: bool) -> Option<Demand>;

    /// The views by which a spill file is sorted.
    fn views(&self) -> Vec<Demand> {
        Vec::new()
    }

    /// Hears that patches of an open publish are on their way.
    fn note_patches_ahead(&self, _: PublishId) {}
}

/// The audience of one reader, whose base may move.
pub struct LoneReader<'a, F>(pub &'a Demand, pub F);

impl<F: Fn() -> Option<Basis> + Sync> Audience for LoneReader<'_, F> {
    fn waiters(&self) -> Option<Vec<Waiter>> {
        Some(vec![Waiter { view: self.0.hash(), basis: self.1() }])
    }

    fn patched_with(&self, _: Waiter) -> Vec<Demand> {
        vec![self.0.clone()]
    }

    fn whole_with(&self, _: Waiter, _: PublishId, _: bool) -> Option<Demand> {
        Some(self.0.clone())
    }
}

/// No reader, so nothing is pulled ahead.
impl Audience for () {
    fn waiters(&self) -> Option<Vec<Waiter>> {
        None
    }

    fn patched_with(&self, _: Waiter) -> Vec<Demand> {
        Vec::new()
    }

    fn whole_with(&self, _: Waiter, _: PublishId, _: bool) -> Option<Demand> {
        None
    }
}

/// What is being pulled of an open publish.
#[derive(Default)]
struct Ahead {
    /// The publish, and how many extents it has.
    of: Option<(PublishId, u32)>,
    batches: Vec<Manifest>,
    /// Each patching with the number of batches that it has been given.
    patchings: Vec<(Weak<Patching>, usize)>,
    want: Option<Want>,
}

impl Ahead {
    fn feed(&mut self, patching: &Arc<Patching>) {
        let known = self.patchings.iter().position(|(known, _)| known.as_ptr() == Arc::as_ptr(patching));
        let given = known.map_or(0, |place| self.patchings.swap_remove(place).1);
        self.batches[given..].iter().for_each(|batch| patching.locate(batch));
        self.patchings.push((Arc::downgrade(patching), self.batches.len()));
    }
}

impl Stagings {
    /// Takes a hold on the version that `selector` means. While it waits for a newer one, it pulls ahead
    /// for the audience, and it goes on doing so while the [`Want`] lives.
    ///
    /// `begin` is called just before each step that resolves the version is sent.
    pub async fn resolve(
        &self,
        selector: &Selector,
        audience: &impl Audience,
        mut begin: impl FnMut(),
    ) -> Result<(Lease, Option<Want>)> {
        loop {
            let ahead = match selector {
                Selector::After(after) => self.wait_for_newer(*after, audience).await?,
                Selector::Changed(pin, from) => self
                    .session
                    .wait(&self.model, Wait::Pin { pin: pin.clone(), from: *from })
                    .await
                    .map(|_| Ahead::default())?,
                _ => Ahead::default(),
            };
            let heard = ahead.of.and_then(|(publish, count)| Heard::of(publish, count, &ahead.batches));
            let announced = heard.map(|heard| (heard, &ahead.batches[..]));
            begin();
            match Lease::take_announced(&self.session, &self.model, selector.clone(), announced).await {
                // The newer version was removed as soon as it came, or the pin was moved back.
                Err(error) if error.kind == ErrorKind::NotFound && selector.waits() => {}
                lease => return Ok((lease?, ahead.want)),
            }
        }
    }

    async fn wait_for_newer(&self, after: u64, audience: &impl Audience) -> Result<Ahead> {
        let (mut seen, mut ahead) = (audience.waiters().map(|_| Cursor::default()), Ahead::default());
        loop {
            let news = self.session.wait(&self.model, Wait::Version { after, seen }).await?;
            let CatalogResponse::Announced(announcement) = news else {
                return Ok(ahead);
            };
            if seen
                .replace(announcement.cursor)
                .is_some_and(|seen| seen.publish != announcement.cursor.publish)
            {
                ahead = Ahead::default();
            }
            // Whatever keeps it from pulling ahead, the reader is told when it stages.
            _ = self.pull_ahead(&mut ahead, announcement, audience).await;
        }
    }

    async fn pull_ahead(
        &self,
        ahead: &mut Ahead,
        announcement: Announcement,
        audience: &impl Audience,
    ) -> Result<()> {
        let (publish, layout) = (announcement.cursor.publish, self.layout(announcement.layout).await?);
        self.await_keepers(&announcement.manifest).await;
        ahead.of = Some((publish, layout.extent_count()));
        ahead.batches.push(announcement.manifest);
        let (mut waiters, mut patchings, mut whole) =
            (audience.waiters().unwrap_or_default(), Vec::new(), None);
        let manifests = Vec::from_iter(&ahead.batches);
        while let Some(waiter) = waiters.pop() {
            let (target, views) =
                (Target { publish, layout: &layout, manifests: &manifests }, audience.patched_with(waiter));
            // Readers with the same base get the same answer.
            waiters.retain(|other| {
                other.basis != waiter.basis || views.iter().all(|view| view.hash() != other.view)
            });
            match self.patching_for(waiter.view, waiter.basis, views, target).await {
                Ok(patching) => patchings.push(patching),
                Err(reason) => whole = Some((waiter, target.is_dense(reason))),
            }
        }
        patchings.iter().for_each(|patching| ahead.feed(patching));
        if !patchings.is_empty() {
            audience.note_patches_ahead(publish);
        }
        let Some((waiter, is_dense)) = whole else {
            ahead.want = None;
            return Ok(());
        };
        if is_dense {
            self.note_joined();
        }
        // A demand that has changed since the first batch gets no second buffer before a reader asks for it.
        let staging = match self.find(|staging| staging.publish() == publish) {
            Some(staging) => staging,
            None => {
                let Some(demand) = audience.whole_with(waiter, publish, is_dense) else { return Ok(()) };
                self.open_for(publish, &layout, (&demand, &audience.views()), Need::Speculative)?
            }
        };
        let first_new = if ahead.want.is_some() { ahead.batches.len() - 1 } else { 0 };
        ahead.batches[first_new..].iter().for_each(|batch| ahead.want = Some(staging.want(batch)));
        Ok(())
    }

    /// Waits until the model has a layout, then readies the buffer that `demand` will need.
    pub async fn prepare(&self, demand: impl Fn() -> Option<Demand>) -> Result<()> {
        let response = self.session.wait(&self.model, Wait::Group).await?;
        let layout: Arc<Layout> =
            self.layout(expect!(response, CatalogResponse::Upcoming(layout) => layout)?).await?;
        if let Some(demand) = demand() {
            self.prepare_first(&layout, &demand);
        }
        Ok(())
    }
}
