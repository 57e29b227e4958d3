//! All machines of a run, addressed as one. Times that cross here are put on the coordinator's clock.

use std::{
    cell::Cell,
    collections::{BTreeMap, HashMap},
    time::Instant,
};

use reshard_base::Result;

use super::saving::Savings;
use crate::{
    clock::now_ns,
    job::Job,
    rank::protocol::{Order, Reply},
    share::{
        Share, all,
        remote::Follower,
        step::{Counters, Outcome, Step},
    },
    topology::Team,
};

const CLOCK_ROUND_TRIPS: usize = 8;

pub struct Crew<'a> {
    pub job: &'a Job,
    pub own: Share<'a>,
    pub savings: Savings,
    /// By machine, each with how far its clock is ahead, modulo 2^64.
    followers: HashMap<usize, (Follower, Cell<u64>)>,
}

impl<'a> Crew<'a> {
    pub fn new(job: &'a Job, own: Share<'a>, followers: Vec<(usize, Follower)>) -> Self {
        let followers = followers.into_iter().map(|(machine, follower)| (machine, (follower, Cell::new(0))));
        Self { job, own, savings: Savings::default(), followers: followers.collect() }
    }

    pub fn machines(&self) -> usize {
        1 + self.followers.len()
    }

    async fn take(&self, machine: usize, mut step: Step) -> Result<Outcome> {
        let Some((follower, ahead_ns)) = self.followers.get(&machine) else {
            return self.own.take(step).await;
        };
        if let Step::Tell { order: Order::Publish { at_ns }, .. } = &mut step {
            *at_ns = at_ns.wrapping_add(ahead_ns.get());
        }
        let mut outcome = follower.take(step).await?;
        for (_, reply) in &mut outcome.replies {
            reply.times().into_iter().for_each(|time_ns| *time_ns = time_ns.wrapping_sub(ahead_ns.get()));
        }
        Ok(outcome)
    }

    async fn take_each(&self, steps: impl IntoIterator<Item = (usize, Step)>) -> Result<Outcome> {
        let mut sum = Outcome::default();
        let outcomes = all(steps.into_iter().map(|(machine, step)| self.take(machine, step))).await?;
        outcomes.into_iter().for_each(|outcome| sum.absorb(outcome));
        Ok(sum)
    }

    pub async fn everywhere(&self, step: Step) -> Result<Outcome> {
        self.take_each((0..self.machines()).map(|machine| (machine, step.clone()))).await
    }

    pub async fn on_host(&self, host: usize, step: Step) -> Result<Outcome> {
        self.take(self.job.network.machine_of(host), step).await
    }

    pub async fn tell(&self, team: Team, order: Order) -> Result<()> {
        self.everywhere(Step::Tell { team, order }).await.map(drop)
    }

    /// One reply from each rank of the team, with the rank's host.
    pub async fn hear(&self, team: Team) -> Result<Vec<(usize, Reply)>> {
        Ok(self.everywhere(Step::Hear { team }).await?.replies)
    }

    pub async fn ask(&self, team: Team, order: Order) -> Result<Vec<(usize, Reply)>> {
        self.tell(team, order).await?;
        self.hear(team).await
    }

    /// Returns the seconds that it took.
    pub async fn open_writers(&self) -> Result<f64> {
        let opening = Instant::now();
        self.ask(Team::Writers, Order::Open).await?;
        Ok(opening.elapsed().as_secs_f64())
    }

    /// The counters of those of `hosts` that have a node.
    pub async fn count(&self, hosts: impl IntoIterator<Item = usize>) -> Result<BTreeMap<usize, Counters>> {
        let mut by_machine = BTreeMap::<_, Vec<_>>::new();
        for host in hosts.into_iter().filter(|&host| self.job.topology.hosts[host].node.is_some()) {
            by_machine.entry(self.job.network.machine_of(host)).or_default().push(host);
        }
        let steps = by_machine.into_iter().map(|(machine, hosts)| (machine, Step::Count { hosts }));
        Ok(self.take_each(steps).await?.counters)
    }

    /// Estimates each follower's clock from its quickest round trip. Returns the largest possible error, in
    /// seconds.
    pub async fn align_clocks(&self) -> Result<f64> {
        let align = async |(follower, ahead_ns): &(Follower, Cell<u64>)| {
            let mut quickest_ns = u64::MAX;
            for _ in 0..CLOCK_ROUND_TRIPS {
                let sent_ns = now_ns();
                let theirs_ns = follower.take(Step::Clock).await?.clock_ns;
                let trip_ns = now_ns() - sent_ns;
                if trip_ns < quickest_ns {
                    quickest_ns = trip_ns;
                    ahead_ns.set(theirs_ns.wrapping_sub(sent_ns + trip_ns / 2));
                }
            }
            Ok(quickest_ns as f64 / 2e9)
        };
        Ok(all(self.followers.values().map(align)).await?.into_iter().fold(0.0, f64::max))
    }
}
