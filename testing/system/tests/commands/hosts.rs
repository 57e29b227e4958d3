//! Clusters across network namespaces: what crosses the wire, host names, HTTP from afar, and containers.
//! These need root, and skip without it.

use std::{
    env, fs,
    net::TcpStream,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use crate::common::{
    Home, Process, Ran, WAIT, assert_mentions, eventually,
    http::{self, bearer},
    tensors::{Model, check_fetch, cut, load, publish, random_model, save, small_model},
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use reshard_base::timing::{HOLD_LEASE, HOLD_RENEWAL, HOLD_TAKEN_OVER_WITHIN};
use reshard_client::{ConnectOptions, Selector, Store};
use reshard_kit::{Fabric, Namespace};
use rustix::{
    net::{self, AddressFamily, RecvFlags, SocketType, sockopt},
    process::Signal,
};
use serde_json::Value;

const MODEL: &str = "a-secret-model";
/// Starts each KiB of the captured tensor, so that any packet of it would show. The rest is random, so none is coded.
const MARKER: &[u8; 16] = b"<tensor's bytes>";

/// Hosts, of which the first three vote and store. Each process has the home's `hosts` as its `/etc/hosts`.
struct Site {
    nodes: Vec<Process>,
    fabric: Fabric,
    home: Home,
}

impl Site {
    fn new() -> Option<Self> {
        let fabric = Fabric::new(6, None).map_err(reshard_kit::skip).ok()?;
        let site = Self { nodes: Vec::new(), fabric, home: Home::new() };
        site.name_hosts([0, 1, 2]);
        Some(site)
    }

    /// Points the names `voter-N` at these hosts.
    fn name_hosts(&self, hosts: [usize; 3]) {
        let lines =
            (0..).zip(hosts).map(|(voter, host)| format!("{} voter-{voter}\n", Fabric::address(host)));
        fs::write(self.home.path("hosts"), lines.collect::<String>()).unwrap();
    }

    fn command(&self, host: usize, args: &[&str]) -> Command {
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", "mount --bind hosts /etc/hosts && exec \"$@\"", "sh"]);
        command.arg(env!("CARGO_BIN_EXE_reshard-tested")).args(args).current_dir(self.home.path(""));
        self.fabric
            .host(host)
            .confine(command.env("RESHARD_RUNTIME_DIR", self.home.path(&format!("run-{host}"))));
        command
    }

    /// Runs node `index` on `host`, advertised by `name`.
    fn node(&self, index: usize, host: usize, name: &str, more: &[&str]) -> Process {
        let roles =
            if index < 3 { "--url-file n0/node.url --voter --store" } else { "--url-file n0/stager.url" };
        let args = format!(
            "node --dir n{index} --host-id h{index} --listen 0.0.0.0:7400 --advertise {name}:7400 {roles}"
        );
        let mut command = self.command(host, &args.split(' ').collect::<Vec<_>>());
        Process::start(
            command
                .args(more)
                .args(["--socket", &format!("s{index}/node.sock")])
                .env("RESHARD_LOG", "error,openraft=off"),
        )
    }

    fn start(&mut self, names: &[String], init: &[&str]) {
        let voters = names[..3].iter().map(|name| format!("{name}:7400")).collect::<Vec<_>>().join(",");
        self.home.run(&[&["init", "--few-voters", "--dir", "n0", "--voters", &voters], init].concat()).ok();
        (1..names.len())
            .for_each(|at| crate::common::format(&self.home.path(&format!("n{at}")), &self.url("node")));
        self.nodes = names
            .iter()
            .enumerate()
            .map(|(at, name)| self.node(at, at, name, &["--http", "0.0.0.0:7480"]))
            .collect();
        self.wait_until_healthy();
    }

    fn start_by_address(&mut self, nodes: usize, init: &[&str]) {
        self.start(&(0..nodes).map(|host| Fabric::address(host).to_string()).collect::<Vec<_>>(), init);
    }

    /// A client command on a host that has no node.
    fn run(&self, args: &[&str]) -> Ran {
        Ran::of(self.command(5, args).args(["--url-file", "n0/admin.url", "--timeout", "60"]))
    }

    fn wait_until_healthy(&self) {
        eventually("the cluster is healthy", || {
            let status: Value =
                serde_json::from_str(&self.run(&["status", "--json"]).stdout).unwrap_or_default();
            status["health"] == "healthy" && status["nodes"].as_array().unwrap().len() == self.nodes.len()
        });
    }

    fn url(&self, role: &str) -> String {
        fs::read_to_string(self.home.path(&format!("n0/{role}.url"))).unwrap().trim().to_owned()
    }

    /// Runs a client of the library on a host that has a node.
    fn client<T: Send>(&self, host: usize, role: &str, work: impl AsyncFnOnce(Store) -> T + Send) -> T {
        let socket = Some(self.home.path(&format!("s{host}/node.sock")));
        let options = ConnectOptions { url: Some(self.url(role)), socket, ..Default::default() };
        inside(self.fabric.host(host), || {
            block_on(async { work(Store::connect(options, WAIT).await.unwrap()).await })
        })
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn inside<T: Send>(namespace: &Namespace, work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(|| namespace.enter().map(|()| work()).unwrap()).join().unwrap())
}

/// Every packet that reaches the router, from the cluster's founding through a publish, relayed reads and an
/// export, with the URLs that were used.
fn capture(init: &[&str]) -> Option<(Vec<u8>, Vec<String>)> {
    let mut site = Site::new()?;
    let tap = inside(site.fabric.router(), || {
        net::socket(AddressFamily::PACKET, SocketType::DGRAM, Some(net::eth::ALL)).unwrap()
    });
    sockopt::set_socket_recv_buffer_size_force(&tap, 256 << 20).unwrap();
    sockopt::set_socket_timeout(&tap, sockopt::Timeout::Recv, Some(Duration::from_millis(20))).unwrap();
    let done = Arc::new(AtomicBool::new(false));
    let recorder = thread::spawn({
        let (done, mut packets, mut packet) = (done.clone(), Vec::new(), vec![0; 1 << 19]);
        move || loop {
            match net::recv(&tap, &mut packet[..], RecvFlags::empty()) {
                Ok((len, _)) => packets.extend(&packet[..len]),
                Err(_) if done.load(Relaxed) => return packets,
                Err(_) => {}
            }
        }
    });
    site.start_by_address(5, init);
    let mut model: Model = random_model(1, &[("w", safetensors::Dtype::U8, &[64, 16384])]);
    model.get_mut("w").unwrap().bytes.chunks_mut(1024).for_each(|part| part[..16].copy_from_slice(MARKER));
    site.client(0, "writer", async |store| publish(&store, MODEL, &model).await.unwrap());
    let (whole, both_open) = (cut(&model, &[]), std::sync::Barrier::new(2));
    let read = async |store: Store| {
        let _member = store.reader(MODEL, crate::common::tensors::shards(&whole), WAIT).await.unwrap();
        both_open.wait();
        check_fetch(&store, MODEL, Selector::Latest, &whole).await;
        both_open.wait();
    };
    thread::scope(|scope| {
        drop([3, 4].map(|host| {
            let site = &site;
            scope.spawn(move || site.client(host, "reader", read))
        }))
    });
    site.run(&["export", MODEL, "out.safetensors"]).ok();
    assert_eq!(load(&site.home.path("out.safetensors")).0, model);
    site.nodes.clear();
    done.store(true, Relaxed);
    Some((
        recorder.join().unwrap(),
        ["admin", "node", "stager", "writer", "reader"].map(|role| site.url(role)).into(),
    ))
}

fn contains(packets: &[u8], bytes: &[u8]) -> bool {
    packets.windows(bytes.len()).any(|window| window[0] == bytes[0] && window == bytes)
}

#[test]
fn a_capture_shows_no_tensor_unless_the_cluster_is_plain_and_never_a_secret() {
    for (init, plain) in [(&[][..], false), (&["--plain"], true)] {
        let Some((packets, urls)) = capture(init) else { return };
        assert!(packets.len() > 4 << 20, "a second copy, two hosts' reads and an export should be in it");
        assert_eq!([contains(&packets, MARKER), contains(&packets, MODEL.as_bytes())], [plain; 2]);
        for url in urls {
            let text = url.split_once('@').unwrap().0.trim_start_matches("reshard://");
            // A credential ends with its secret key.
            let key = *BASE64_URL_SAFE_NO_PAD.decode(text).unwrap().last_chunk::<16>().unwrap();
            assert!(!contains(&packets, &key) && !contains(&packets, &text.as_bytes()[text.len() - 20..]));
        }
    }
}

#[test]
fn every_voter_can_move_to_a_new_address_under_its_name() {
    let Some(mut site) = Site::new() else { return };
    let names = [0, 1, 2].map(|voter| format!("voter-{voter}"));
    site.start(&names, &[]);
    save(&small_model(1), &site.home.path("in.safetensors"), None);
    site.run(&["import", "m", "in.safetensors"]).ok();
    for (voter, hosts) in [[3, 1, 2], [3, 4, 2], [3, 4, 0]].into_iter().enumerate() {
        assert_eq!(site.nodes[voter].stop(Signal::TERM).code(), Some(0));
        site.name_hosts(hosts);
        site.nodes[voter] = site.node(voter, hosts[voter], &names[voter], &[]);
        site.wait_until_healthy();
    }
    site.run(&["export", "m", "out.safetensors"]).ok();
    assert_eq!(load(&site.home.path("out.safetensors")).0, small_model(1));
    assert_eq!(site.run(&["import", "m", "in.safetensors", "--json"]).json()["version"], 2);
}

#[test]
#[allow(deprecated, reason = "this provider has no post-quantum key exchange")]
fn another_host_gets_health_in_the_clear_and_the_rest_only_over_https() {
    let Some(mut site) = Site::new() else { return };
    site.start_by_address(3, &[]);
    let token = bearer(site.run(&["credential", "token"]).ok().trim());
    let (own, stager) = (format!("{}:7480", Fabric::address(0)), Fabric::address(3));
    let issued = rcgen::generate_simple_self_signed([stager.to_string()]).unwrap();
    fs::write(site.home.path("cert.pem"), issued.cert.pem()).unwrap();
    fs::write(site.home.path("key.pem"), issued.signing_key.serialize_pem()).unwrap();
    let https = ["--http", "0.0.0.0:7480", "--http-cert", "cert.pem", "--http-key", "key.pem"];
    site.nodes.push(site.node(3, 3, &stager.to_string(), &https));
    site.wait_until_healthy();

    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let config =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = Arc::new(
        config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth(),
    );
    inside(site.fabric.host(5), || {
        assert_eq!([http::get(&own, "/healthz", "").0, http::get(&own, "/readyz", "").0], [200; 2]);
        for path in ["/", "/metrics"] {
            let (code, answer) = http::get(&own, path, &token);
            assert!(
                code == 403 && answer.contains("--http-cert") && !answer.contains("www-authenticate"),
                "{answer}"
            );
            for (headers, code) in [(&token[..], 200), ("", 401)] {
                let tls = rustls::ClientConnection::new(config.clone(), stager.into()).unwrap();
                let stream = rustls::StreamOwned::new(tls, TcpStream::connect((stager, 7480)).unwrap());
                assert_eq!(http::exchange(stream, path, headers).0, code);
            }
        }
    });
    assert_eq!(inside(site.fabric.host(0), || http::get("127.0.0.1:7480", "/metrics", &token).0), 200);
}

/// Tells this test, run again inside a container, what to do there.
const CONTAINED: &str = "RESHARD_TEST_CONTAINED";
/// Leaves the socket's folder at `/mnt`, and hides the rest of the home and all other shared memory.
const CONTAINER: &str = "mount --bind s0 /mnt && mount -t tmpfs none \"$PWD\" && mount -t tmpfs none /dev/shm && cd / && exec \"$@\"";

#[test]
fn a_container_reads_with_only_the_socket_and_publishes_with_a_route() {
    if let Ok(task) = env::var(CONTAINED) {
        assert_eq!(std::process::id(), 1);
        return block_on(async {
            let store = Store::connect(ConnectOptions::default(), WAIT).await.unwrap();
            if task == "publish" {
                return assert_eq!(publish(&store, "m", &small_model(1)).await.unwrap(), 1);
            }
            check_fetch(&store, "m", Selector::After(0), &cut(&small_model(1), &[(1, 2), (0, 3)])).await;
            assert_eq!(store.hold("m", Selector::Latest, WAIT).await.unwrap().version().number, 1);
            assert_eq!(store.traffic().received, 0);
        });
    }
    let Some(mut site) = Site::new() else { return };
    site.start_by_address(3, &[]);
    for (task, role, network) in [("publish", "writer", None), ("read", "reader", Some("--net"))] {
        let mut container = Command::new("unshare");
        container.args(network).args(["--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]);
        container
            .args(["sh", "-c", CONTAINER, "sh"])
            .arg(env::current_exe().unwrap())
            .arg("a_container_reads");
        container
            .env(CONTAINED, task)
            .env("RESHARD_URL", site.url(role))
            .env("RESHARD_SOCKET", "/mnt/node.sock");
        site.fabric.host(5).confine(container.current_dir(site.home.path("")));
        assert_mentions(&Ran::of(&mut container).ok(), &["1 passed"]);
    }
}

#[test]
fn a_reader_with_only_the_socket_goes_on_and_keeps_its_version_when_its_node_restarts() {
    let Some(mut site) = Site::new() else { return };
    site.start_by_address(4, &[]);
    let (elsewhere, expected) = (Namespace::isolated().unwrap(), cut(&small_model(1), &[]));
    site.client(0, "writer", async |store| publish(&store, MODEL, &small_model(1)).await.unwrap());
    site.run(&["configure", MODEL, "--retain", "1"]).ok();
    let socket = Some(site.home.path("s3/node.sock"));
    let options = ConnectOptions { url: Some(site.url("reader")), socket, ..Default::default() };
    let runtime = inside(&elsewhere, || tokio::runtime::Runtime::new().unwrap());
    let connect = async { Store::connect(options, WAIT).await.unwrap() };
    let store = inside(&elsewhere, || runtime.block_on(connect));
    let held = inside(&elsewhere, || runtime.block_on(store.hold(MODEL, Selector::Latest, WAIT)));
    site.client(0, "writer", async |store| publish(&store, MODEL, &small_model(2)).await.unwrap());

    drop(site.nodes.pop());
    // Both calls begin while there is no node.
    let (waiter, second) = (store.clone(), cut(&small_model(2), &[]));
    let calls = runtime.spawn(async move {
        let hold = waiter.hold(MODEL, Selector::Latest, WAIT);
        let (number, held) = tokio::join!(check_fetch(&waiter, MODEL, Selector::After(1), &second), hold);
        (number, held.unwrap().version().number)
    });
    // Past the end of its lease.
    thread::sleep(HOLD_LEASE + 2 * HOLD_RENEWAL);
    site.nodes.push(site.node(3, 3, &Fabric::address(3).to_string(), &[]));
    site.wait_until_healthy();
    assert_eq!(runtime.block_on(calls).unwrap(), (2, 2));
    // Past the time in which a restarted node's readers must take over.
    thread::sleep(HOLD_TAKEN_OVER_WITHIN + 2 * HOLD_RENEWAL);
    inside(&elsewhere, || runtime.block_on(check_fetch(&store, MODEL, Selector::Number(1), &expected)));
    assert_eq!(store.traffic().received, 0);

    drop(held.unwrap());
    let versions = || site.client(0, "reader", async |store| store.versions(MODEL, WAIT).await.unwrap());
    eventually("the released version goes", || versions() == [2]);
}
