//! Voters on real sockets and files, through the public interface.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use reshard_base::{Era, ErrorKind, NodeId, Sighting, checksum, random_u64};
use reshard_net::{Address, Endpoint, Lane, Listener, Role, Url};
use reshard_raft::{Force, Leadership, Machine, Voter, VoterConfig, force_majority, found};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{sync::watch, task::JoinSet, time::Instant};

/// The checksums of the commands, in order.
#[derive(Default, Serialize, Deserialize)]
struct Sums(Vec<u64>);

impl Machine for Sums {
    type Command = Bytes;
    type Outcome = usize;

    fn apply(&mut self, command: Bytes) -> usize {
        self.0.push(checksum(&command));
        self.0.len()
    }
}

struct Host {
    address: String,
    dir: PathBuf,
    id: NodeId,
    /// The port stays bound between runs, so that no other test takes it.
    running: watch::Sender<Option<Voter<Sums>>>,
}

struct Cluster {
    url: Url,
    hosts: Vec<Host>,
    root: TempDir,
    servers: JoinSet<()>,
}

async fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(Instant::now() < deadline, "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

async fn accept(listener: Listener, running: watch::Receiver<Option<Voter<Sums>>>) {
    while let Ok(incoming) = listener.accept().await {
        let Some(voter) = running.borrow().clone() else { continue };
        tokio::spawn(async move {
            if let Ok(connection) = async { incoming.greet().await?.establish().await }.await {
                voter.serve(connection).await;
            }
        });
    }
}

impl Cluster {
    async fn new(size: usize) -> Self {
        let url = Url::create(vec!["127.0.0.1:1".into()], false);
        let mut cluster =
            Self { url, hosts: Vec::new(), root: TempDir::new().unwrap(), servers: JoinSet::new() };
        for _ in 0..size {
            cluster.add_host().await;
        }
        cluster.url =
            cluster.url.with_addresses(cluster.hosts.iter().map(|host| host.address.clone()).collect());
        found(&cluster.hosts[0].dir).unwrap();
        for host in 0..size {
            cluster.start(host).await;
        }
        cluster.settled(size).await;
        cluster
    }

    async fn add_host(&mut self) -> usize {
        let any_port = Address::Tcp("127.0.0.1:0".into());
        let listener = Endpoint::new(&self.url).unwrap().listen(&any_port).await.unwrap();
        let Address::Tcp(address) = listener.address() else { unreachable!() };
        let (running, watched) = watch::channel(None);
        self.servers.spawn(accept(listener, watched));
        let dir = self.root.path().join(self.hosts.len().to_string());
        self.hosts.push(Host { address, dir, id: NodeId(random_u64()), running });
        self.hosts.len() - 1
    }

    fn config(&self, host: usize) -> VoterConfig {
        let Host { address, dir, id, .. } = &self.hosts[host];
        let endpoint = Endpoint::new(&self.url.issue(Role::Node).unwrap()).unwrap();
        VoterConfig {
            trusts_log: false,
            dir: dir.clone(),
            id: *id,
            address: address.clone(),
            endpoint,
            is_accepted: Arc::new(|_| true),
            own_sighting: Arc::new(Sighting::default),
        }
    }

    async fn start(&self, host: usize) {
        self.hosts[host].running.send_replace(Some(Voter::start(self.config(host)).await.unwrap()));
    }

    async fn stop(&self, host: usize) {
        self.voter(host).shutdown().await;
        self.hosts[host].running.send_replace(None);
    }

    fn wipe(&mut self, host: usize) {
        fs::remove_dir_all(&self.hosts[host].dir).unwrap();
        self.hosts[host].id = NodeId(random_u64());
    }

    fn voter(&self, host: usize) -> Voter<Sums> {
        self.hosts[host].running.borrow().clone().unwrap()
    }

    fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|&host| self.hosts[host].running.borrow().is_some())
    }

    async fn leader(&self) -> usize {
        let leads =
            |&host: &usize| matches!(*self.voter(host).leadership().borrow(), Leadership::Leading { .. });
        eventually("a leader", || self.running().find(leads)).await
    }

    /// Waits until every running voter lists `size` voters, itself among them, and follows or leads.
    async fn settled(&self, size: usize) {
        let agrees = |host: usize| {
            let (voters, Host { id, address, .. }) = (self.voter(host).voters(), &self.hosts[host]);
            voters.len() == size
                && voters.iter().all(|voter| voter.voting)
                && voters.iter().any(|voter| voter.leader)
                && voters.iter().any(|voter| (&voter.id, &voter.address) == (id, address))
        };
        eventually("a settled group", || self.running().all(agrees).then_some(())).await;
        self.leader().await;
    }

    async fn propose(&self, command: &'static str) -> usize {
        self.voter(self.leader().await).propose(command.into()).await.unwrap()
    }

    async fn expect_everywhere(&self, commands: &[&str]) {
        let sums: Vec<_> = commands.iter().map(|command| checksum(command.as_bytes())).collect();
        let has = |host| self.voter(host).read(|state| state.0 == sums);
        eventually("the same state everywhere", || self.running().all(has).then_some(())).await;
    }
}

#[tokio::test]
async fn a_single_voter_keeps_its_state_across_a_restart() {
    let cluster = Cluster::new(1).await;
    assert_eq!(cluster.propose("a").await, 1);
    cluster.stop(0).await;
    cluster.start(0).await;
    assert_eq!(cluster.propose("b").await, 2);
    cluster.voter(0).read_barrier().await.unwrap();
    let last = cluster.voter(0).remove_voter(cluster.hosts[0].id).await;
    assert_eq!(last.unwrap_err().kind, ErrorKind::InvalidArgument);
}

#[tokio::test]
async fn followers_refuse_and_point_at_the_leader() {
    let cluster = Cluster::new(3).await;
    let leader = cluster.leader().await;
    let follower = cluster.voter((leader + 1) % 3);
    let hint = Leadership::Following { leader: Some(cluster.hosts[leader].address.clone()) };
    follower.leadership().wait_for(|now| *now == hint).await.unwrap();
    assert_eq!(follower.propose("a".into()).await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(follower.read_barrier().await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn the_group_outlives_its_leader_and_a_restart_of_all() {
    let cluster = Cluster::new(3).await;
    cluster.propose("a").await;
    let first = cluster.leader().await;
    cluster.stop(first).await;
    cluster.propose("b").await;
    for host in [(first + 1) % 3, (first + 2) % 3] {
        cluster.stop(host).await;
    }
    for host in 0..3 {
        cluster.start(host).await;
    }
    cluster.propose("c").await;
    cluster.expect_everywhere(&["a", "b", "c"]).await;
}

#[tokio::test]
async fn concurrent_proposals_share_entries_and_get_their_own_outcomes() {
    let cluster = Cluster::new(3).await;
    let leader = cluster.voter(cluster.leader().await);
    let command = |number: usize| Bytes::from(number.to_string());
    let places = try_join_all((0..400).map(|number| leader.propose(command(number)))).await.unwrap();
    for (number, place) in places.into_iter().enumerate() {
        assert_eq!(leader.read(|state| state.0[place - 1]), checksum(&command(number)));
    }
    assert!(leader.log_entries() < 100, "{} entries", leader.log_entries());
    assert!((2..400).contains(&leader.traffic().0), "{:?}", leader.traffic());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn huge_entries_are_compacted_and_a_wiped_voter_gets_the_snapshot() {
    let mut cluster = Cluster::new(3).await;
    let huge: &str = "x".repeat(40 << 20).leak();
    cluster.propose(huge).await;
    eventually("compaction", || {
        cluster.running().all(|host| cluster.voter(host).log_entries() == 0).then_some(())
    })
    .await;
    cluster.stop(2).await;
    cluster.wipe(2);
    cluster.start(2).await;
    cluster.settled(3).await;
    cluster.propose("a").await;
    cluster.expect_everywhere(&[huge, "a"]).await;
}

#[tokio::test]
async fn a_voter_that_moves_keeps_its_id() {
    let mut cluster = Cluster::new(3).await;
    cluster.stop(1).await;
    let moved = cluster.add_host().await;
    (cluster.hosts[moved].dir, cluster.hosts[moved].id) = (cluster.hosts[1].dir.clone(), cluster.hosts[1].id);
    cluster.start(moved).await;
    cluster.settled(3).await;
    cluster.propose("a").await;
    cluster.expect_everywhere(&["a"]).await;
}

#[tokio::test]
async fn a_forced_majority_keeps_the_log_and_grows_again() {
    let mut cluster = Cluster::new(3).await;
    cluster.propose("a").await;
    cluster.expect_everywhere(&["a"]).await;
    let Host { dir, id, .. } = &cluster.hosts[1];
    let lost = [0, 2].map(|host| cluster.hosts[host].address.clone());
    let how = Force::Majority { lost: &lost };
    assert_eq!(force_majority::<Sums>(dir, *id, Era::default(), how).unwrap_err().kind, ErrorKind::Conflict);
    for host in 0..3 {
        cluster.stop(host).await;
    }
    assert_eq!(
        force_majority::<Sums>(dir, NodeId(7), Era::default(), how).unwrap_err().kind,
        ErrorKind::InvalidArgument
    );
    force_majority::<Sums>(dir, *id, Era::default(), how).unwrap();
    cluster.start(1).await;
    assert_eq!(cluster.propose("b").await, 2);
    for host in [0, 2] {
        cluster.wipe(host);
        cluster.start(host).await;
    }
    cluster.settled(3).await;
    cluster.expect_everywhere(&["a", "b"]).await;
}

#[tokio::test]
async fn folders_are_checked() {
    let cluster = Cluster::new(1).await;
    let start = async |config| Voter::<Sums>::start(config).await.err().unwrap();
    assert_eq!(start(cluster.config(0)).await.kind, ErrorKind::Conflict);
    cluster.stop(0).await;
    assert_eq!(found(&cluster.hosts[0].dir).unwrap_err().kind, ErrorKind::Conflict);
    let stranger = start(VoterConfig { id: NodeId(7), ..cluster.config(0) }).await;
    assert!(stranger.message.contains("belongs to voter"), "{stranger}");
    let how = Force::Majority { lost: &[] };
    let nowhere = force_majority::<Sums>(&cluster.root.path().join("none"), NodeId(7), Era::default(), how);
    assert_eq!(nowhere.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn a_writer_credential_cannot_speak_raft() {
    let cluster = Cluster::new(1).await;
    let writer = Endpoint::new(&cluster.url.issue(Role::Writer).unwrap()).unwrap();
    let refusal = async {
        let address = Address::Tcp(cluster.hosts[0].address.clone());
        let mut connection = writer.connect(&address, Lane::Raft, Duration::from_secs(60)).await?;
        let mut reply = vec![0; connection.recv().await?];
        connection.read_payload(&mut reply).await?;
        reshard_base::wire::decode::<reshard_base::Result<()>>(&reply, "a reply")?
    };
    assert_eq!(refusal.await.unwrap_err().kind, ErrorKind::Denied);
}
