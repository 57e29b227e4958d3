//! One watch for a node's many waits.

use reshard_leader::{Call, Event};
use reshard_wire::{
    PublishOptions,
    message::{Bookmark, CatalogRequest, CatalogResponse, Enlistment, Wait},
};

use crate::rig::*;

const WATCHER: u64 = 9;

/// The watch's name, and the ids of the waits that have ended.
type News = (Option<Bookmark>, Vec<u64>);

fn news(rig: &mut Rig, call: Call) -> Option<News> {
    let Ok(CatalogResponse::Watched { name, ended }) = rig.reply(call)? else { panic!("no news") };
    Some((name, ended.iter().map(|it| it.id).collect()))
}

fn enlist(rig: &mut Rig, id: u64, model: &str) -> News {
    let wait = Wait::Version { after: 0, seen: None };
    let enlistment = Enlistment { watcher: WATCHER, id, model: model.into(), wait, by_hash: false };
    let call = rig.send(CatalogRequest::Enlist { enlistment, done: [].into() });
    news(rig, call).expect("it is answered at once")
}

fn listen(rig: &mut Rig, name: Bookmark, done: &[u64], is_spare: bool) -> Call {
    rig.send(CatalogRequest::Listen {
        watcher: WATCHER,
        name,
        done: done.iter().copied().collect(),
        is_spare,
    })
}

fn commit(rig: &mut Rig) {
    rig.send(closing(FIRST, 0, [1, 2], PublishOptions::default()));
    rig.confirm_all();
}

#[test]
fn an_ended_wait_is_told_until_its_watcher_is_done_with_it() {
    let mut rig = Rig::with_group(1);
    let [name, ..] =
        [(1, MODEL), (1, MODEL), (2, "other"), (3, MODEL)].map(|(id, it)| enlist(&mut rig, id, it).0);
    let calls = [true, false].map(|is_spare| listen(&mut rig, name.unwrap(), &[3], is_spare));
    commit(&mut rig);
    assert_eq!(calls.map(|call| news(&mut rig, call)), [None, Some((name, vec![1]))]);
    let calls = [&[][..], &[1]].map(|done| listen(&mut rig, name.unwrap(), done, false));
    assert_eq!(calls.map(|call| news(&mut rig, call)), [Some((name, vec![1])), None]);
    assert_eq!(enlist(&mut rig, 4, MODEL), (name, vec![4]));
}

#[test]
fn a_spare_is_told_at_once_while_the_main_listener_is_away() {
    let mut rig = Rig::with_group(1);
    let (name, _) = enlist(&mut rig, 1, MODEL);
    let calls = [true; 2].map(|is_spare| listen(&mut rig, name.unwrap(), &[], is_spare));
    commit(&mut rig);
    assert_eq!(calls.map(|call| news(&mut rig, call)), [Some((name, vec![1])), None]);
}

#[test]
fn a_listener_is_told_that_its_watch_has_gone_though_the_watcher_has_another() {
    let endings: [fn(&mut Rig); 2] = [Rig::change_leader, |rig| rig.pass(11, &[])];
    for end in endings {
        let mut rig = Rig::with_group(1);
        let name = enlist(&mut rig, 1, MODEL).0.unwrap();
        let call = listen(&mut rig, name, &[], false);
        rig.pass(60, &[]);
        assert_eq!(enlist(&mut rig, 2, MODEL).0, Some(name));
        rig.handle(Event::Hangup(call));
        end(&mut rig);
        let later = enlist(&mut rig, 3, MODEL).0;
        let calls = [name, later.unwrap()].map(|name| listen(&mut rig, name, &[], false));
        commit(&mut rig);
        assert_eq!(calls.map(|call| news(&mut rig, call)), [Some((None, vec![])), Some((later, vec![3]))]);
    }
}
