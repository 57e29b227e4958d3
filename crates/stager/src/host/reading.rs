//! What this host tells the leader about a model that it reads, so that other hosts can plan with it.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::Hash;
use reshard_plan::Profile;
use reshard_wire::message::{Interest, Reading};
use tokio::sync::Notify;

use super::Model;
use crate::patches::key_of;

/// The host's profile, which takes too long to make in a heartbeat.
#[derive(Default)]
pub(super) struct OwnProfile {
    /// The hashes of the layout and the demand that the newest one is made for, or is being made for.
    made_for: Option<(Hash, Hash)>,
    encoded: Option<(Hash, Bytes)>,
}

impl Model {
    /// It is `None` if the host has no reader, or doesn't relay. `news` is told once a new profile is ready.
    pub fn reading(self: &Arc<Self>, news: &Arc<Notify>) -> Option<Reading> {
        let (peers, mut views) = (self.stages.peers.as_ref()?, self.views.lock());
        let (demand, mut profile) = (views.demand()?, self.profile.lock());
        if let Some(layout) = self.stages.last_layout().filter(|_| views.unsettled_for().is_none())
            && let made_for = Some((layout.hash(), demand.hash()))
            && std::mem::replace(&mut profile.made_for, made_for) != made_for
        {
            let (model, demand, news) = (self.clone(), demand.clone(), news.clone());
            let make = move || {
                let encoded = Profile::of(&layout, &model.stages.plan(&layout, &demand).1).encode();
                let mut profile = model.profile.lock();
                if profile.made_for == made_for {
                    profile.encoded = Some((layout.hash(), encoded.into()));
                    news.notify_one();
                }
            };
            let environment = self.stages.session.environment.clone();
            environment.clone().spawn(async move { environment.blocking(make).await });
        }
        let roster = peers.roster.borrow();
        Some(Reading {
            interest: Interest {
                demand: demand.hash(),
                views: key_of(views.all()),
                profile: profile.encoded.clone(),
                is_joining: !self.stages.has_joined(),
            },
            last_pull: peers.last_pull(),
            epoch: (!roster.members.is_empty()).then_some(roster.epoch),
        })
    }
}
