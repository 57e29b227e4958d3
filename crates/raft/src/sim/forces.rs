//! What a force asks of the operator, and what it does with the entries that it has doubts about.

use reshard_base::{ErrorKind, NodeId};
use tokio::time::{sleep, timeout};

use super::{
    forks::{assert_none_leads, each_seed},
    ms,
    operator::Site,
};
use crate::Force;

/// Stops every host, and restores the first `count` from copies of their files.
async fn restore_copies(site: &Site, count: usize) {
    site.register_stores().await;
    site.settle().await;
    site.all().for_each(|host| site.crash(host));
    (0..count).for_each(|host| site.restore_files(host, &site.copy(host)));
}

#[test]
fn a_force_names_every_other_voter_and_never_its_own() {
    each_seed(3, async |site| {
        let force = |lost: &[&str]| {
            let lost = Vec::from_iter(lost.iter().map(|name| name.to_string()));
            site.try_to_force(0, Force::Majority { lost: &lost }).map(drop)
        };
        let log = (site.crash(0), site.backup(0)).1;
        for lost in [&[][..], &["host1"], &["host1", "host9"]] {
            let refusal = force(lost).unwrap_err();
            assert!(refusal.message.contains("`--lost host1,host2`"), "{refusal}");
        }
        assert_eq!(force(&["host0", "host1", "host2"]).unwrap_err().kind, ErrorKind::InvalidArgument);
        assert!(site.backup(0) == log);
        force(&["host1", &NodeId(site.id(2)).to_string()]).unwrap();
    });
}

#[test]
fn a_forced_voter_waits_while_a_voter_that_was_called_lost_answers() {
    each_seed(3, async |site| {
        site.crash(2);
        site.force(0, site.history.shown());
        site.start(0);
        assert_none_leads(site, &[0, 1]).await;
        site.crash(1);
        site.converge().await;
    });
}

#[test]
fn an_entry_that_the_lost_voters_went_past_is_parked() {
    each_seed(3, async |site| {
        let (old, shown) = (site.leader().await, site.history.shown());
        site.isolate(&[old]);
        assert!(timeout(ms(100), site.voter(old).unwrap().propose(u32::MAX.into())).await.is_err());
        let others = Vec::from_iter((0..3).filter(|&host| host != old));
        assert!(site.write(site.leader_among(&others).await).await);
        others.iter().for_each(|&host| site.crash(host));
        let forced = site.force(old, shown);
        assert_eq!((forced.values.len(), forced.parked), (shown, vec![u32::MAX.into()]));
        site.start(old);
        site.converge().await;
    });
}

#[test]
fn a_forced_copy_leads_only_once_it_reaches_an_original_folder() {
    for forces in [1, 2] {
        each_seed(3, async |site| {
            restore_copies(site, 6).await;
            (0..forces).for_each(|_| drop(site.force(0, 0)));
            (0..6).for_each(|host| site.start(host));
            assert_none_leads(site, &[0, 1, 2]).await;
            site.start(6);
            assert!(site.write(site.leader_among(&[0]).await).await);
        });
    }
}

#[test]
fn a_restore_needs_no_original_folder() {
    each_seed(3, async |site| {
        restore_copies(site, 7).await;
        let (from, to, restored) = site.try_to_force(0, Force::Restore).unwrap();
        site.history.force(from, to, site.history.shown(), &restored);
        site.start(0);
        site.converge().await;
    });
}

#[test]
fn a_forced_copy_that_comes_within_reach_stops_no_majority_that_lacks_a_voter() {
    for pause_ms in [0, 2500, 4990] {
        each_seed(3, async |site| {
            site.register_stores().await;
            site.isolate(&[3]);
            site.restore_files(3, &site.copy(0));
            site.hosts[3].lock().votes = true;
            site.history.disown("host3".into());
            site.force_unjudged(3);
            site.start(3);
            assert_none_leads(site, &[3]).await;
            site.crash(0);
            let leader = site.leader_among(&[1, 2]).await;
            sleep(ms(pause_ms)).await;
            site.heal();
            for _ in 0..3 {
                assert_none_leads(site, &[3]).await;
                assert!(site.write(leader).await);
            }
        });
    }
}
