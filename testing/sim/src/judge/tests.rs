//! The judges of the window, on a real cluster's disks and with entries that the product would never log.

use std::sync::Arc;

use reshard_base::Error;
use reshard_catalog::{Catalog, Command, Version};
use reshard_wire::{
    VersionState::{self, *},
    change::Change,
};

use super::{Promise, copies, pins, progress::launch_succeeds, racks, refusals, saving, window};
use crate::{
    disk::Kind,
    drills::MODEL,
    faults, operator,
    process::Process,
    trainer::Launch,
    world::{sleep_ms, world},
};

const NEWEST: u64 = 3;

/// Three sparse versions, of which two are retained. Every node has stopped, so nothing is repaired.
struct Scene {
    catalog: Catalog,
}

impl Scene {
    /// The catalog as if the newest version were in this state.
    fn with(&self, state: VersionState) -> Catalog {
        let mut catalog = self.catalog.clone();
        set(&mut catalog, NEWEST, state);
        catalog
    }

    fn unsaved(&self) -> Version {
        self.with(Committed).models[MODEL].versions[&NEWEST].clone()
    }

    /// The machines that have the first extent's chain.
    fn holders(&self) -> [usize; 2] {
        [0, 1].map(|at| saving::machine_of(self.unsaved().extents[0].holders[at]).unwrap())
    }

    /// Moves a holder's deltas to a third host, as if it had been away for them.
    fn stand_in(&self) -> usize {
        let (world, holders) = (world(), self.holders());
        let is_apart =
            |it: &usize| holders.iter().all(|at| world.machines[*at].host != world.machines[*it].host);
        let third = (0..world.store_count()).find(is_apart).unwrap();
        let [mut from, mut to] = [holders[1], third].map(|it| world.machines[it].disk.borrow_mut());
        from.hand_over(Kind::Deltas, &mut to);
        third
    }
}

fn set(catalog: &mut Catalog, number: u64, state: VersionState) {
    let version = catalog.models.get_mut(MODEL).unwrap().versions.get_mut(&number).unwrap();
    Arc::make_mut(&mut version.info).state = state;
}

fn log(before: &Catalog, after: &Catalog) {
    super::applied(before, &Command::Obsolete {}, &Err(Error::invalid("made up")), after);
}

/// Takes files away behind the judges' backs, as if the store had never had them.
fn lacks(machine: usize, kind: Kind) {
    world().machines[machine].disk.borrow_mut().lose_files(kind, 1.0);
}

fn loses(machine: usize, kind: Kind) {
    saving::count_losses(machine, || lacks(machine, kind));
}

/// Makes the judges forget that the newest version was saved.
fn unsave() {
    let world = world();
    world.judge.history.borrow_mut().get_mut(&(MODEL.into(), NEWEST)).unwrap().info.state = Committed;
    set(&mut world.log.borrow_mut().catalog, NEWEST, Committed);
}

#[track_caller]
fn expect(verdict: Option<(Promise, &str)>, act: fn(Scene)) {
    let story = async move || {
        crate::start(true);
        let retention = Change::Configure {
            model: MODEL.into(),
            retain: Some(2),
            durability: None,
            copies: None,
            archive: None,
        };
        operator::change(&Process::new(0).session(None), retention).await.unwrap();
        launch_succeeds(Launch::sparse(MODEL, 1, NEWEST)).await;
        sleep_ms(2000..2001).await;
        (0..world().store_count()).for_each(|store| faults::crash(store, false));
        assert_eq!(*world().violation.borrow(), None);
        let catalog = world().log.borrow().catalog.clone();
        act(Scene { catalog });
    };
    match (crate::run_on_a_thread(1, false, story).violation, verdict) {
        (None, None) => {}
        (Some(found), Some((promise, words)))
            if found.promise == promise && found.evidence.contains(words) => {}
        (found, _) => panic!("the verdict is {found:?}, and not {verdict:?}"),
    }
}

#[test]
fn a_commit_needs_its_new_bytes_on_two_hosts_and_all_that_they_rest_on() {
    expect(None, |scene| window::committed(&scene.unsaved()));
    expect(Some((Promise::Saving, "its new bytes")), |scene| {
        lacks(scene.holders()[0], Kind::Deltas);
        window::committed(&scene.unsaved());
    });
    expect(Some((Promise::Saving, "would be lost with one host")), |scene| {
        lacks(scene.holders()[0], Kind::Wholes);
        window::committed(&scene.unsaved());
    });
}

#[test]
fn a_stand_ins_delta_joins_another_stores_base_but_is_no_saved_copy() {
    expect(None, |scene| {
        let (id, stand_in) = (window::extents_of(&scene.unsaved()).next().unwrap(), scene.stand_in());
        assert!(copies::parts(stand_in).contains_key(&id) && !copies::replicas(stand_in).contains_key(&id));
        assert!(super::joining::redundant().contains(&id));
        loses(scene.holders()[0], Kind::Any);
        assert!(super::joining::joined(None).contains(&id) && !super::joining::redundant().contains(&id));
    });
    expect(None, |scene| log(&scene.with(Committed), &scene.catalog));
    expect(Some((Promise::Saving, "was saved with copies on")), |scene| {
        scene.stand_in();
        log(&scene.with(Committed), &scene.catalog);
    });
}

#[test]
fn one_fault_may_strike_in_the_window_and_must_lose_nothing() {
    expect(None, |scene| {
        unsave();
        assert!(saving::allow_loss(false));
        loses(scene.holders()[0], Kind::Wholes);
        assert!(!saving::allow_loss(false));
        saving::check_survival();
    });
    expect(Some((Promise::Saving, "is lost after one fault")), |scene| {
        lacks(scene.holders()[1], Kind::Deltas);
        loses(scene.holders()[0], Kind::Any);
        window::check_survival(&scene.unsaved());
    });
    expect(Some((Promise::Saving, "is logged as lost")), |scene| {
        loses(scene.holders()[0], Kind::Any);
        log(&scene.with(Committed), &scene.with(Lost));
    });
    expect(Some((Promise::Saving, "is logged as lost")), |scene| {
        let of_another_model = (99, 0, 0).into();
        scene.holders().into_iter().for_each(|holder| window::harm(holder, of_another_model));
        log(&scene.with(Committed), &scene.with(Lost));
    });
    expect(None, |scene| {
        scene.holders().into_iter().for_each(|holder| loses(holder, Kind::Any));
        log(&scene.with(Committed), &scene.with(Lost));
    });
}

#[test]
fn damage_that_other_files_hide_counts_only_if_it_is_what_costs_the_copy() {
    /// One holder loses a spare of each file of a kind, and then its chain to no fault. The other loses all.
    fn lose(scene: Scene, spoiled: Kind, is_written_again: bool) {
        let (world, [first, second]) = (world(), scene.holders());
        let disk = &world.machines[first].disk;
        let plain = disk.borrow().clone();
        disk.borrow_mut().duplicate(spoiled);
        saving::count_losses(first, || {
            disk.replace(plain);
            copies::forget(first);
        });
        is_written_again.then(|| disk.borrow_mut().duplicate(spoiled));
        window::heal();
        lacks(first, Kind::Any);
        loses(second, Kind::Any);
        log(&scene.with(Committed), &scene.with(Lost));
    }
    expect(None, |scene| lose(scene, Kind::Wholes, false));
    expect(Some((Promise::Saving, "is logged as lost")), |scene| lose(scene, Kind::Wholes, true));
    expect(Some((Promise::Saving, "is logged as lost")), |scene| lose(scene, Kind::Deltas, false));
}

#[test]
fn a_version_that_waits_for_a_rack_is_lost_only_to_two_faults() {
    fn give_up(scene: &Scene) {
        racks::make_wait(MODEL, NEWEST);
        racks::lost(&scene.catalog, scene.unsaved().info.publish);
    }
    expect(Some((Promise::Saving, "with all its files there")), |scene| give_up(&scene));
    expect(Some((Promise::Saving, "after one fault at most")), |scene| {
        lacks(scene.holders()[0], Kind::Any);
        loses(scene.holders()[1], Kind::Any);
        give_up(&scene);
    });
    expect(None, |scene| {
        scene.holders().into_iter().for_each(|holder| loses(holder, Kind::Any));
        saving::note_split();
        give_up(&scene);
    });
}

#[test]
fn saving_is_final_and_must_come() {
    expect(Some((Promise::Saving, "was Saved, and is Lost")), |scene| log(&scene.catalog, &scene.with(Lost)));
    expect(None, |mut scene| {
        assert!(window::unsettled(&scene.with(Committed)).is_some());
        assert_eq!(window::unsettled(&scene.with(Lost)), None);
        set(&mut scene.catalog, NEWEST - 1, Committed);
        assert!(window::unsettled(&scene.catalog).is_some());
        scene.holders().into_iter().for_each(|holder| loses(holder, Kind::Any));
        assert_eq!(window::unsettled(&scene.catalog), None);
    });
}

#[test]
fn a_writer_is_told_the_truth_about_saving() {
    expect(Some((Promise::Saving, "was acknowledged")), |_| {
        unsave();
        super::told_of_saving(MODEL, NEWEST, &Ok(()));
    });
    expect(Some((Promise::Refusals, "is saved, but")), |_| {
        refusals::saving_failed(MODEL, NEWEST, &Error::lost("made up"));
    });
}

#[test]
fn the_newest_saved_version_stays_under_an_unsaved_one() {
    fn delete_the_older(scene: &Scene) {
        let mut after = scene.catalog.clone();
        let model = after.models.get_mut(MODEL).unwrap();
        model.settings.retain = 1;
        model.versions.remove(&(NEWEST - 1));
        log(&scene.catalog, &after);
    }
    expect(None, |scene| delete_the_older(&scene));
    expect(Some((Promise::Deletion, "before a newer one was saved")), |scene| {
        unsave();
        delete_the_older(&scene);
    });
}

#[test]
fn a_pin_names_only_a_saved_version() {
    fn pin(mut scene: Scene, state: VersionState) {
        let change = Change::Pin { model: MODEL.into(), version: NEWEST, name: "best".into() };
        let request = 1.into();
        scene.catalog.apply(Command::Change { request, change }).unwrap();
        pins::set(MODEL, "best", Some(NEWEST));
        log(&scene.with(state), &scene.with(state));
    }
    expect(None, |scene| pin(scene, Saved));
    expect(Some((Promise::Saving, "has a pin")), |scene| pin(scene, Committed));
}

#[test]
fn a_version_that_waits_for_a_pin_goes_only_if_it_and_a_later_bidder_wait_for_a_rack() {
    fn delete(crowded: &[u64]) {
        crowded.iter().for_each(|number| racks::make_wait(MODEL, *number));
        [NEWEST - 1, NEWEST].into_iter().for_each(|number| pins::promise(MODEL, "best", number, false));
        pins::deleted(MODEL, NEWEST - 1);
    }
    expect(None, |_| delete(&[NEWEST - 1, NEWEST]));
    expect(Some((Promise::Deletion, "moved to it")), |_| delete(&[NEWEST - 1]));
    expect(Some((Promise::Deletion, "moved to it")), |_| delete(&[NEWEST]));
}
