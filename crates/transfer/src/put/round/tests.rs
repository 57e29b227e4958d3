//! Each test gives a round events, and compares all of their actions. Times are in milliseconds.

use reshard_base::Hash;
use reshard_wire::{Durability, Peer, Place, message::Base, placement::Stores};

use super::{Role::*, *};
use crate::{
    lateness::Usual,
    put::{Parent, WriterHost},
};

/// Stores 0, 1 and so on, in these racks. The writer is on store 0's host, and the chain on stores 0 and 1.
struct Rig {
    outlook: Outlook,
    began: Instant,
}

impl Rig {
    fn new(racks: &[&str]) -> Self {
        let store = |(id, rack): (u64, &&str)| StoreEntry {
            peer: Peer { id: NodeId(id), address: format!("s{id}") },
            host: format!("h{id}"),
            place: Place::new(None, Some(rack)).unwrap(),
            alive: true,
            process: 1,
        };
        let host = WriterHost { name: "h0".into(), place: Place::default(), hosts: 1, spread: 0 };
        let stores = Stores((0..).zip(racks).map(store).collect());
        let mut outlook = Outlook::new(host, stores, Durability::Disk, Copies::TWO, None);
        outlook.pace.note_commit(Some(Usual { took: Duration::from_millis(10), size: 10 }), None);
        Self { outlook, began: Instant::now() }
    }

    fn store(&self, id: u64) -> StoreEntry {
        self.outlook.stores.get(NodeId(id)).unwrap().clone()
    }

    fn kept(&self, id: u64, role: Role, is_delta: bool) -> Event {
        Event::Answered(
            self.store(id),
            role,
            Ok(Kept { is_delta, file_bytes: 1, took: Duration::from_millis(10) }),
        )
    }

    fn failed(&self, id: u64, kind: ErrorKind) -> Event {
        Event::Answered(self.store(id), Holder, Err(Error::new(kind, format!("{kind:?}"))))
    }

    /// Runs one round, of a delta or a whole extent. Each step is a time, an event and its actions.
    #[track_caller]
    fn play<const N: usize>(&mut self, is_delta: bool, steps: [(u64, Event, &str); N]) -> Takers {
        let base = Base { publish: Default::default(), digest: Hash::default() };
        let parent = Parent::new(base, [0, 1].map(|id| self.store(id).peer).into(), None, None);
        let (parent, delta_len) = is_delta.then_some((&parent, 10)).unzip();
        let (load, mut takers) =
            (Load { index: 0, turn: 0, len: 1000, parent, delta_len }, Takers::default());
        let mut round = Round::new(self.began, &self.outlook, load, &mut takers);
        for (ms, event, expected) in steps {
            let actions = round.handle(self.began + Duration::from_millis(ms), &mut self.outlook, event);
            assert_eq!(
                Vec::from_iter(actions.iter().map(|it| self.words(it))).join(", "),
                expected,
                "at {ms}"
            );
        }
        takers
    }

    fn words(&self, action: &Action) -> String {
        match action {
            Action::Offer(store, role) => format!("{role:?} {}", store.peer.id.0),
            Action::OfferOnChain(store, within) => {
                format!("chain {} within {}", store.peer.id.0, within.as_millis())
            }
            Action::NoteFirstCopy(store, _) => format!("first {}", store.0),
            Action::WakeAt(at) => format!("wake {}", (*at - self.began).as_millis()),
            Action::Stored => "stored".into(),
            Action::Failed(shortfall) => {
                format!("failed: {:?} {}", shortfall.holders, shortfall.error().message)
            }
        }
    }
}

/// The holders and the stand-in that a manifest would name.
fn named(takers: &Takers) -> (Vec<u64>, Option<u64>) {
    (takers.of_chain().map(|peer| peer.id.0).collect(), takers.stand_in.as_ref().map(|it| it.store.peer.id.0))
}

const BOTH_HOLDERS: &str = "chain 0 within 300, chain 1 within 300, wake 5000";

#[test]
fn a_whole_extent_goes_to_the_own_store_and_another_rack() {
    let mut rig = Rig::new(&["a", "a", "b"]);
    let steps = [
        (0, Event::Begun, "Holder 0, Holder 2, wake 10000"),
        (10, rig.kept(2, Holder, false), "first 2, wake 10010"),
        (20, rig.kept(0, Holder, false), "stored"),
    ];
    assert_eq!(named(&rig.play(false, steps)), (vec![2, 0], None));
}

#[test]
fn a_slow_store_is_raced_for_a_whole_extent_and_then_tried_last() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    rig.outlook.pace.note_commit(None, Some(Duration::from_millis(500)));
    let steps = [
        (0, Event::Begun, "Holder 0, Holder 1, wake 1500"),
        (10, rig.kept(0, Holder, false), "first 0, wake 1510"),
        (1510, Event::Woken, "Holder 2, wake 4510"),
        (1520, rig.kept(2, Holder, false), "stored"),
    ];
    assert_eq!(named(&rig.play(false, steps)), (vec![0, 2], None));
    rig.play(false, [(1530, Event::Begun, "Holder 0, Holder 2, wake 3030")]);
    rig.play(false, [(11_520, Event::Begun, "Holder 0, Holder 1, wake 13020")]);
}

#[test]
fn a_late_holder_is_waited_for_once_and_keeps_its_place() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (10, rig.kept(0, Holder, true), "first 0, wake 300"),
        (300, Event::Woken, "StandIn 2, wake 5300"),
        (310, rig.kept(2, StandIn, true), "stored"),
    ];
    assert_eq!(named(&rig.play(true, steps)), (vec![0, 1], Some(2)));

    let end_puts = |rig: &mut Rig, in_time: [bool; 2]| {
        (0..).zip(in_time).for_each(|(id, in_time)| rig.outlook.pace.end_put(NodeId(id), 0, in_time))
    };
    end_puts(&mut rig, [true, false]);
    let steps = [
        (0, Event::Begun, "chain 0 within 300, chain 1 within 300, StandIn 2, wake 5000"),
        // A stand-in alone is one copy.
        (5, rig.kept(2, StandIn, true), "wake 5005"),
        (10, rig.kept(0, Holder, true), "first 0, stored"),
    ];
    rig.play(true, steps);
    end_puts(&mut rig, [true, true]);
    rig.play(true, [(0, Event::Begun, BOTH_HOLDERS)]);
}

#[test]
fn a_holder_that_is_busy_with_the_last_delta_gets_a_stand_in_at_once() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    assert!(rig.outlook.pace.begin_put(NodeId(1), 0));
    rig.play(true, [(0, Event::Begun, "chain 0 within 300, StandIn 2, wake 5000")]);
}

#[test]
fn a_full_holder_is_replaced_and_gets_no_stand_in() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (5, rig.failed(1, ErrorKind::Full), "Holder 2, wake 5005"),
        (10, rig.kept(0, Holder, true), "first 0, wake 5010"),
        (20, rig.kept(2, Holder, true), "stored"),
    ];
    assert_eq!(named(&rig.play(true, steps)), (vec![0, 2], None));
    assert!(!rig.outlook.pace.stores.has_failed(rig.began, &NodeId(1)), "it has room for its other chains");
}

#[test]
fn no_stand_in_covers_for_a_holder_if_the_other_had_no_base() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (10, rig.kept(0, Holder, false), "first 0, wake 300"),
        (20, rig.failed(1, ErrorKind::Unavailable), "Holder 2, wake 300"),
        (30, rig.kept(2, Holder, false), "stored"),
    ];
    assert_eq!(named(&rig.play(true, steps)), (vec![0, 2], None));
}

#[test]
fn a_stand_in_in_the_absent_holders_rack_is_raced_in_turn() {
    let mut rig = Rig::new(&["a", "b", "b", "a"]);
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (10, rig.kept(0, Holder, true), "first 0, wake 300"),
        (300, Event::Woken, "StandIn 2, wake 600"),
        (600, Event::Woken, "StandIn 3, wake 5600"),
        (610, rig.kept(3, StandIn, true), "stored"),
    ];
    assert_eq!(named(&rig.play(true, steps)), (vec![0, 1], Some(3)));
}

#[test]
fn a_slow_stand_in_is_raced_by_another_and_no_chain_is_copied() {
    let mut rig = Rig::new(&["a", "b", "c", "d"]);
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (10, rig.kept(0, Holder, true), "first 0, wake 300"),
        (300, Event::Woken, "StandIn 2, wake 5300"),
        (5300, Event::Woken, "StandIn 3, wake 10300"),
        (10_300, Event::Woken, "wake 20300"),
        (20_300, Event::Woken, "wake 40300"),
        (21_000, rig.kept(2, StandIn, true), "stored"),
    ];
    assert_eq!(named(&rig.play(true, steps)), (vec![0, 1], Some(2)));
}

#[test]
fn two_slow_holders_are_waited_for_twice_before_their_chain_is_copied() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (5000, Event::Woken, "wake 15000"),
        (15_000, Event::Woken, "Holder 2, wake 35000"),
    ];
    rig.play(true, steps);
}

#[test]
fn one_copy_is_never_enough() {
    let mut rig = Rig::new(&["a", "b"]);
    let failure = "failed: [\"h0\"] can't store two copies on different hosts: Unavailable";
    let steps = [
        (0, Event::Begun, BOTH_HOLDERS),
        (10, rig.kept(0, Holder, true), "first 0, wake 300"),
        (20, rig.failed(1, ErrorKind::Unavailable), failure),
    ];
    assert!(!rig.play(true, steps).are_enough);
}
