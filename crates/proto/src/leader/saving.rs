//! Callers that wait for a version to be saved.

use std::collections::BTreeMap;

use super::{Call, Step};
use crate::message::{CatalogResponse, SaveQuery};

#[derive(Debug, Default)]
pub(super) struct Saves {
    waiting: BTreeMap<SaveQuery, Vec<Call>>,
}

impl Saves {
    pub fn wait(&mut self, step: &mut Step, call: Call, query: SaveQuery) {
        self.waiting.entry(query).or_default().push(call);
        self.answer(step);
    }

    pub fn answer(&mut self, step: &mut Step) {
        self.waiting.retain(|query, calls| {
            let is_saved = step.catalog.is_saved(&query.model, query.version, query.publish);
            if is_saved != Ok(false) {
                let response = is_saved.map(|_| CatalogResponse::Done);
                calls.drain(..).for_each(|call| step.reply(call, response.clone()));
            }
            !calls.is_empty()
        });
    }

    pub fn hangup(&mut self, call: Call) {
        self.waiting.values_mut().for_each(|calls| calls.retain(|other| *other != call));
    }
}
