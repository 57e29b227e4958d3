//! The keepers that a reader at a far site asks while its node is away. Its own bytes would otherwise cross the link once more.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::timing::{KEEPER_LINGERS, KEEPERS_LEVEL_EVERY};
use reshard_stager::KnownKeepers;
use tokio::time::Instant;

use crate::Store;

/// What the node has last said of its site's keepers.
#[derive(Default)]
pub(super) struct LastKeepers {
    /// When it was first asked, and when last.
    asked: Mutex<Option<(Instant, Instant)>>,
    known: Arc<Mutex<Option<KnownKeepers>>>,
}

impl LastKeepers {
    pub fn get(&self) -> Option<KnownKeepers> {
        self.known.lock().clone()
    }

    /// Asks the node in the background, if that is due. Tables change most while a site starts, so the gaps double.
    pub fn refresh(&self, store: &Store, model: &str) {
        let (mut asked, now) = (self.asked.lock(), Instant::now());
        let (first, last) = asked.get_or_insert((now, now));
        if now - *last < Duration::min(*last - *first, KEEPERS_LEVEL_EVERY) {
            return;
        }
        *last = now;
        let (environment, store) = (&store.session().environment, store.clone());
        let (model, known) = (model.to_owned(), self.known.clone());
        environment.spawn(async move {
            let node = store.node()?;
            let table = node.keepers(&model).await.filter(|table| table.spares.is_some())?.into();
            let own_node = node.identify().await?.address;
            known.lock().replace(KnownKeepers { table, own_node, until: now + KEEPER_LINGERS })
        });
    }
}
