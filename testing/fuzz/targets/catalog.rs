//! A series of catalog requests, decoded and then carried out by the real leader and catalog.

#![no_main]

use std::{collections::VecDeque, time::Duration};

use reshard_base::{
    Hash, NodeId,
    wire::{decode, encode},
};
use reshard_catalog::{Catalog, Command};
use reshard_fuzz::{declarations, seed};
use reshard_leader::{Action, Call, Clock, Event, Leader};
use reshard_plan::Layout;
use reshard_wire::{
    Condition, HoldId, Peer, Placed, PublishId, Selector,
    change::Change,
    message::{CatalogRequest as Request, CatalogResponse, Closing, Heartbeat, Opening, Receipt},
};
use serde::Deserialize;

/// A request is rarely followed by more than a few events. This many means that the leader spins.
const MAX_EVENTS: usize = 100_000;

/// Each request comes after a pause, in tenths of a second.
fn conversation(group: u64) -> Vec<u8> {
    let model = || "m".to_owned();
    let mut requests = Vec::new();
    for id in 1..=3 {
        let (peer, host) = (Peer { id: NodeId(id), address: format!("a:{id}") }, id.to_string());
        let (inventory, readings) = (Some(Default::default()), [Default::default()].into());
        let staging = (PublishId { group, sequence: 0 }, 0, Default::default());
        let (usage, condition) =
            (Default::default(), Condition { stagings: vec![staging], ..Default::default() });
        requests.push(Request::Heartbeat(Heartbeat {
            peer,
            host,
            place: Default::default(),
            store: true,
            inventory,
            standing: Default::default(),
            keeping: Default::default(),
            sequel: None,
            repeats: Vec::new(),
            readings,
            usage,
            condition,
        }));
    }
    for (rank, declaration) in (0..).zip(declarations()) {
        let (run, host, token) = ("r".into(), "1".into(), u64::from(rank));
        requests.push(Request::Open(Opening {
            model: model(),
            run,
            rank,
            world_size: 2,
            token,
            host,
            declaration,
            launch: reshard_wire::launch::LaunchId::draw(|| 1),
            process: token,
            has_opened: false,
            has_heard_of: None,
            is_standby: false,
            claim: None,
            unanswered: None,
        }));
    }
    requests.push(Request::Watch { model: model(), after: 0, seen: Some(Default::default()) });
    let layout = Layout::seal(&declarations()).unwrap();
    for rank in 0..2 {
        let placed = Placed {
            digest: Hash::of(&[]),
            holders: [NodeId(1), NodeId(2)].into(),
            is_delta: false,
            stand_in: None,
        };
        let closing = Closing::default();
        let extents = layout.extents_of(rank).map(|index| (index, placed)).collect();
        let publish = PublishId { group, sequence: 0 };
        requests.push(Request::Attend { group, rank, stores: Hash::of(&[]), own_store: None, site: None });
        requests.push(Request::Align {
            publish,
            rank,
            first_step: 0,
            step: 1,
            beginning: Default::default(),
        });
        requests.push(Request::Receipt(Receipt { publish, rank, extents, closing: Some(closing) }));
    }
    let changes = [
        Change::Pin { model: model(), version: 1, name: "p".into() },
        Change::Configure { model: model(), retain: Some(1), durability: None, copies: None, archive: None },
        Change::Drain { node: NodeId(1), draining: true },
        Change::Remove { model: model(), version: Some(1) },
    ];
    requests.push(Request::Resolve {
        model: model(),
        selector: Selector::Latest,
        hold: HoldId(1),
        by_node: true,
        heard: None,
    });
    requests.extend(
        (0u64..).zip(changes).map(|(request, change)| Request::Change { request: request.into(), change }),
    );
    requests.extend([
        requests[0].clone(),
        Request::Timeline { detail: None },
        Request::Trace(reshard_wire::message::TraceQuery::Summaries),
        Request::ByHash(encode(&Request::Layout(layout.hash())).into()),
        Request::Answer(layout.hash()),
        Request::Status,
        Request::Models,
        Request::Release(HoldId(1)),
    ]);
    requests.iter().flat_map(|request| encode(&(1u8, request))).collect()
}

fn carry_out(action: Action, catalog: &mut Catalog) -> Option<Event> {
    Some(match action {
        Action::Reply(..) => return None,
        Action::Propose(ticket, command) => Event::Applied(ticket, catalog.apply(command)),
        Action::Barrier(ticket) => Event::Passed(ticket),
        Action::Seal(ticket, job) => Event::Sealed(ticket, job.run()),
        Action::ReadBack { ticket, .. } => Event::ReadBack(ticket, Ok(Vec::new())),
        Action::Forecast { ticket, deletions, .. } => {
            Event::Forecast(ticket, Ok(vec![u64::MAX; deletions.rounds.len()]))
        }
        Action::Confirm { ticket, .. } | Action::Repair { ticket, .. } => Event::Answered(ticket, Ok(())),
        Action::Archive { ticket, .. } => Event::Uploaded(ticket, Ok(Default::default())),
    })
}

libfuzzer_sys::fuzz_target!(init: seed([conversation(0), conversation(1)]), |data: &[u8]| {
    _ = decode::<CatalogResponse>(data, "an answer");
    _ = Command::from_stored(data);
    let (mut catalog, mut leader) = (Catalog::default(), Leader::new(1, Duration::ZERO));
    let (mut clock, mut rest) = (Clock { now: Duration::ZERO, unix_ms: 0 }, minicbor_serde::Deserializer::new(data));
    while let Ok((pause, request)) = <(u8, Request)>::deserialize(&mut rest) {
        clock.now += Duration::from_millis(100) * pause.into();
        let mut events = VecDeque::from([Event::Request(Call(rest.decoder().position() as u64), request, reshard_base::Scope::ALL), Event::Tick]);
        for count in 0.. {
            assert!(count < MAX_EVENTS, "the leader doesn't come to rest");
            let Some(event) = events.pop_front() else { break };
            let actions = leader.handle(clock, &catalog, event);
            events.extend(actions.into_iter().filter_map(|action| carry_out(action, &mut catalog)));
        }
    }
});
