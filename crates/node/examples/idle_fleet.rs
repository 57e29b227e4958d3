//! Loads a leader with idle reader hosts, each with a real session. See `journal/only-changes.md`.
//!
//! `RESHARD_URL=... idle_fleet FOLDER HOSTS MODELS`. It runs until it is killed.

use std::{path::PathBuf, sync::Arc, time::Duration};

use reshard_base::{FeatureLevels, Hash, NodeId, timing::HEARTBEAT};
use reshard_net::Endpoint;
use reshard_session::Session;
use reshard_wire::{
    Condition, Peer,
    message::{
        CatalogRequest, CatalogResponse, Heartbeat, HostModels, Keepers, Keeping, ReaderReport, Roster,
        RosterKey, Wait,
    },
};
use tokio::time::sleep;

#[tokio::main]
async fn main() {
    let [_, folder, hosts, models] = Vec::from_iter(std::env::args()).try_into().expect("three arguments");
    let url = std::env::var("RESHARD_URL").expect("$RESHARD_URL is set");
    for host in 0..hosts.parse().expect("a number of hosts") {
        let peer = Peer { id: NodeId(1 << 40 | host), address: format!("host{host}.invalid:7400") };
        let own = (peer.address.clone(), PathBuf::from(format!("{folder}/{host}.sock")));
        let session = Session::new(Endpoint::new(&url.parse().expect("a URL")).unwrap(), true, Some(own));
        tokio::spawn(run(session, peer, models.parse().expect("a number of models")));
        sleep(Duration::from_millis(5)).await;
    }
    std::future::pending().await
}

async fn run(session: Arc<Session>, peer: Peer, count: u64) {
    let (mut models, mut told) = (HostModels::default(), None);
    session.keep_renewing();
    for number in 0..count {
        let (model, name) = (format!("model-{number}"), peer.address.clone());
        let reading = models.readings.entry(RosterKey { model: model.clone(), lag: 0 }).or_default();
        reading.interest.demand = Hash::of(&[peer.id.0 as u8 % 4]);
        models.keeping.insert(model.clone(), Keeping { has_memory: true, ..Keeping::default() });
        let (id, host) = (peer.id.0 << 16 | number, name.clone());
        session.report_reader(ReaderReport {
            id,
            model: model.clone(),
            name,
            host,
            ranks: 1,
            ..Default::default()
        });
        let session = session.clone();
        tokio::spawn(async move { session.wait(&model, Wait::Version { after: 0, seen: None }).await });
    }
    let mut held = vec![(Roster::default(), Keepers::default()); count as usize];
    let place = |model: &str| model["model-".len()..].parse::<usize>().unwrap();
    loop {
        let (repeats, repeaters) = session.take_repeats();
        let mut beat = heartbeat(&peer);
        beat.repeats = repeats;
        models.tell(told.as_ref(), &mut beat);
        let answer = session.call(&CatalogRequest::Heartbeat(beat)).await;
        let Ok(CatalogResponse::Guidance(guidance)) = answer else { panic!("{answer:?}") };
        session.hear_of_nodes(guidance.nodes);
        repeaters.answer(guidance.repeated);
        told = guidance.bookmark.map(|bookmark| (bookmark, models.clone()));
        for (key, update) in guidance.rosters {
            let (roster, _) = &mut held[place(&key.model)];
            *roster = update.applied_to(roster).expect("the changes fit");
            models.readings.entry(key).or_default().epoch = Some(roster.epoch);
        }
        for (model, update) in guidance.keepers.into_iter().filter_map(|(model, it)| Some((model, it.table?)))
        {
            let (_, table) = &mut held[place(&model)];
            *table = update.applied_to(table).expect("the changes fit");
            models.keeping.entry(model).or_default().epoch = Some(table.epoch);
        }
        sleep(session.pace().heartbeat_gap().max(HEARTBEAT)).await;
    }
}

fn heartbeat(peer: &Peer) -> Heartbeat {
    let (place, store, inventory, standing, readings, keeping, usage, sequel, repeats) = Default::default();
    let condition = Condition { feature_levels: FeatureLevels::own(), ..Default::default() };
    let (peer, host) = (peer.clone(), peer.address.clone());
    Heartbeat {
        peer,
        host,
        place,
        store,
        inventory,
        standing,
        readings,
        keeping,
        usage,
        condition,
        sequel,
        repeats,
    }
}
