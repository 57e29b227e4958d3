//! Two teams on one cluster, through the command and the client.

use std::fs;

use reshard_client::{ConnectOptions, ErrorKind::*, Selector, Store};
use reshard_net::Address;
use reshard_wire::message::LocalRequest;
use serde_json::json;

use super::{OTHER, OWN, SECRET, issue};
use crate::common::{
    Cluster, Home, Process, WAIT, assert_error, eventually, free_addresses,
    http::{bearer, get},
    raw::{Door, ask_data},
    tensors::{
        assert_filled, check_fetch, cut, destinations, load, poisoned, publish, random_model, save, shards,
        small_model, sources,
    },
};

#[test]
fn a_team_runs_every_command_on_its_own_models_and_none_on_anothers() {
    let cluster = Cluster::start();
    save(&small_model(1), &cluster.home.path("in.safetensors"), None);
    cluster.run(&["import", OTHER, "in.safetensors", "--pin", "first"]).ok();
    let [reader, writer, admin] =
        ["reader", "writer", "admin"].map(|role| issue(&cluster, role, "team-a/*,shared"));
    let commands = |model| -> [(&str, Vec<&str>); 12] {
        [
            (&writer, vec!["configure", model, "--retain", "3"]),
            (&writer, vec!["import", model, "in.safetensors", "--pin", "first"]),
            (&writer, vec!["pin", model, "1", "prod"]),
            (&writer, vec!["revert", model, "1"]),
            (&writer, vec!["unpin", model, "first"]),
            (&reader, vec!["ls", model]),
            (&reader, vec!["show", model]),
            (&reader, vec!["diff", model, "1", "2"]),
            (&reader, vec!["configure", model]),
            (&reader, vec!["export", model, "out.safetensors"]),
            (&admin, vec!["unpin", model, "prod"]),
            (&admin, vec!["rm", model, "1"]),
        ]
    };
    for (url, args) in commands(OWN) {
        cluster.run_as(url, &args).ok();
    }
    assert_eq!(load(&cluster.home.path("out.safetensors")).0, small_model(1));
    for ((url, args), (_, absent)) in commands(OTHER).into_iter().zip(commands("team-b/absent")) {
        let refusal = cluster.run_as(url, &args).fails(Denied, &["team-a/*", OTHER]);
        assert_eq!(cluster.run_as(url, &absent).stderr, refusal.replace(SECRET, "absent"));
    }
    assert_eq!(cluster.versions(OTHER), [1]);
    for args in [&["ls"][..], &["ls", "--json"], &["status"], &["status", "--json"]] {
        let output = cluster.run_as(&reader, args).ok();
        assert!(!output.contains(SECRET) && (args[0] == "status" || output.contains(OWN)), "{output}");
    }

    // A scope adds nothing to a role, but that a writer may configure. One for the whole cluster still may not.
    cluster.run_as(&reader, &["configure", OWN, "--retain", "1"]).fails(Denied, &["writer"]);
    cluster.run_as(&writer, &["rm", OWN]).fails(Denied, &["admin"]);
    cluster.run_as(&cluster.url_of("writer"), &["configure", OWN, "--retain", "1"]).fails(Denied, &["admin"]);
    cluster.run_as(&admin, &["credential", "issue", "reader"]).fails(Denied, &[]);
    cluster.run_as(&admin, &["credential", "revoke", "0123456789abcdef"]).fails(Denied, &["whole cluster"]);
    cluster.run_as(&admin, &["node", "--dir", "n", "--store"]).fails(Denied, &["node credential"]);
}

#[test]
fn issuing_says_what_a_credential_is_for_and_refuses_what_can_not_work() {
    let cluster = Cluster::start();
    let issued = cluster.json(&["credential", "issue", "reader", "--models", "b/*", "--models", "a,*-eval"]);
    assert_eq!(issued["models"], json!(["*-eval", "a", "b/*"]));
    assert_eq!(cluster.json(&["credential", "issue", "reader"])["models"], json!(null));
    for (role, models, words) in
        [("node", "a/*", "every model"), ("reader", "", "empty"), ("reader", &"a".repeat(1024), "1024 bytes")]
    {
        cluster.run(&["credential", "issue", role, "--models", models]).fails(InvalidArgument, &[words]);
    }
}

/// An inference host of one team.
struct Host {
    _node: Process,
    address: String,
    http: String,
    socket: std::path::PathBuf,
}

impl Host {
    fn start(cluster: &Cluster, name: &str, url: &str) -> Self {
        let ([address, http], socket) = (free_addresses(), cluster.home.path(&format!("{name}.sock")));
        let mut command =
            cluster.home.command(&["node", "--dir", name, "--listen", &address, "--http", &http]);
        command.args(["--host-id", name, "--socket", socket.to_str().unwrap()]).env("RESHARD_URL", url);
        let _node = Process::start(
            command.stderr(fs::File::create(cluster.home.path(&format!("{name}.log"))).unwrap()),
        );
        eventually("it joins", || cluster.run(&["status"]).stdout.contains(&address));
        Self { _node, address, http, socket }
    }

    async fn client(&self, url: &str) -> Store {
        let options =
            ConnectOptions { url: Some(url.into()), socket: Some(self.socket.clone()), ..Default::default() };
        Store::connect(options, WAIT).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_teams_own_stagers_relay_its_versions_and_take_no_part_in_anothers() {
    let cluster = Cluster::start();
    let [stager, reader, writer] =
        ["stager", "reader", "writer"].map(|role| issue(&cluster, role, "team-a/*"));
    let hosts = ["a1", "a2", "a3"].map(|name| Host::start(&cluster, name, &stager));
    let theirs = Host::start(&cluster, SECRET, &issue(&cluster, "stager", "team-b/*"));
    let mut pieces = cut(&random_model(1, &[("w", safetensors::Dtype::U8, &[2048, 4096])]), &[]);
    let trainer = cluster.connect(&writer, Some(0)).await.unwrap();
    let mut trainer = trainer.writer(OWN, shards(&pieces), Default::default(), WAIT).await.unwrap();
    let mut readers = Vec::new();
    for host in &hosts {
        let reader = host.client(&reader).await.reader(OWN, shards(&pieces), WAIT).await.unwrap();
        readers.push((reader, poisoned(&shards(&pieces))));
    }
    let admin = cluster.store().await;
    let relayed = async || {
        let addresses = hosts.each_ref().map(|host| Address::Tcp(host.address.clone()));
        let stats =
            futures::future::try_join_all(addresses.iter().map(|it| admin.node_stats(it, WAIT))).await;
        stats.unwrap().iter().any(|stats| stats.relay_sent_bytes > 0)
    };
    // The first version comes whole and the rest as patches. Hosts relay once the leader has told them of each other.
    let began = std::time::Instant::now();
    for step in 0.. {
        pieces[0].1.iter_mut().skip(step % 50).step_by(50).for_each(|byte| *byte = byte.wrapping_add(1));
        trainer.publish(&sources(&pieces), Default::default(), WAIT).await.unwrap().wait(WAIT).await.unwrap();
        let fetches = readers.iter_mut().map(async |(reader, arrays)| {
            reader.fetch(Selector::Latest, &mut destinations(arrays), WAIT).await.unwrap();
            assert_filled(arrays, &pieces);
        });
        futures::future::join_all(fetches).await;
        if step >= 2 && relayed().await {
            break;
        }
        assert!(began.elapsed() < 2 * WAIT, "no host has relayed");
    }

    // A reader on another team's host reads from the stores, and the node learns nothing of it.
    check_fetch(&theirs.client(&reader).await, OWN, Selector::Latest, &pieces).await;
    let door = Address::Unix(theirs.socket.clone());
    assert_eq!(admin.node_stats(&door, WAIT).await.unwrap().staged_bytes, 0);
    let hold =
        LocalRequest::Hold { model: OWN.into(), selector: Selector::Latest, waiter: None, is_own: false };
    let door = Door { address: door, is_shared: false };
    assert_error(ask_data(&reader, &door, &hold).await, Unavailable, &["other models"]);

    eventually("the team sees its own hosts", || {
        let status = cluster.run_as(&reader, &["status", "--json"]).stdout;
        assert!(!status.contains(SECRET), "{status}");
        hosts.iter().all(|host| status.contains(&host.address))
    });
    let token = cluster.run_as(&reader, &["credential", "token"]).ok();
    for path in ["/", "/metrics"] {
        assert_eq!(get(&theirs.http, path, &bearer(token.trim())).0, 403);
        eventually("the team's own node answers", || {
            get(&hosts[0].http, path, &bearer(token.trim())).0 == 200
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_node_shows_a_team_no_page_and_no_metrics() {
    let [address] = free_addresses();
    let cluster = Cluster::start_in(&Home::new(), &["--http", address.rsplit_once(':').unwrap().1]);
    publish(&cluster.store().await, OTHER, &small_model(1)).await.unwrap();
    for models in ["team-a/*", "*"] {
        let token = cluster.run_as(&issue(&cluster, "admin", models), &["credential", "token"]).ok();
        for path in ["/", "/metrics"] {
            let (code, text) = get(&address, path, &bearer(token.trim()));
            assert!(code == 403 && text.contains(models) && !text.contains(SECRET), "{text}");
        }
    }
}
