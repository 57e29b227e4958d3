//! The status page, the metrics, health and readiness, and what `show` and `status` say about readers.

use std::{fs, os::unix::fs::PermissionsExt, process::Command, time::Duration};

use crate::common::{
    Cluster, Home, Process, WAIT, assert_error, assert_mentions, eventually, free_addresses,
    http::{bearer, get, metric},
    tensors::{check_fetch, cut, publish, shards, small_model},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use reshard_client::{Among, ErrorKind::*, Listing, ListingOptions, Selector};
use rustix::process::Signal;
use serde_json::Value;

/// A name that would show if it were ever taken for markup.
const NAME: &str = "<script>document.title='ran'</script><img src=x>\"&";

/// That name, as the metrics' label.
const MODEL_LABEL: &str = r#"model="<script>document.title='ran'</script><img src=x>\"&""#;

fn start() -> (Cluster, String, String) {
    let [address] = free_addresses();
    let port = address.rsplit_once(':').unwrap().1;
    let cluster = Cluster::start_in(&Home::new(), &["--http", port]);
    let token = cluster.run_as(&cluster.url_of("reader"), &["credential", "token"]).ok().trim().to_owned();
    (cluster, address, token)
}

/// Publishes a version, reads it on two hosts, and returns what `show` then says of its sync.
async fn sync(cluster: &Cluster) -> Value {
    publish(&cluster.store().await, NAME, &small_model(1)).await.unwrap();
    for node in [0, 2] {
        let store = cluster.connect(&cluster.url, Some(node)).await.unwrap();
        check_fetch(&store, NAME, Selector::Latest, &cut(&small_model(1), &[])).await;
    }
    wait_for_sync(cluster, NAME, |hosts| {
        hosts.iter().filter(|host| host["staging"]["state"] == "done").count() == 2
    })
}

fn wait_for_sync(cluster: &Cluster, model: &str, reported: impl Fn(&[Value]) -> bool) -> Value {
    let sync = || cluster.json(&["show", model])["sync"].take();
    eventually("the hosts report", || sync()["slowest"].as_array().is_some_and(|hosts| reported(hosts)));
    sync()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_site_shows_in_the_status_the_page_and_the_metrics() {
    let (mut cluster, address, token) = start();
    let shown = |cluster: &Cluster| {
        [
            cluster.run(&["status"]).ok(),
            get(&address, "/", &bearer(&token)).1,
            get(&address, "/metrics", &bearer(&token)).1,
        ]
    };
    let marks = ["AT SITE", "<h2>Sites</h2>", "reshard_cluster_site_"];
    sync(&cluster).await;
    assert!(shown(&cluster).iter().zip(marks).all(|(text, mark)| !text.contains(mark)));
    assert!(cluster.json(&["status"]).get("sites").is_none());

    cluster.nodes[2].kill();
    cluster.nodes[2].command.extend(["--site".into(), "<far\"".into()]);
    let _far = cluster.restart_node(2);
    eventually("it is back", || cluster.run(&["status"]).stdout.contains("<far"));
    let store = cluster.connect(&cluster.url, Some(2)).await.unwrap();
    check_fetch(&store, NAME, Selector::Latest, &cut(&small_model(1), &[])).await;
    let sites = || cluster.json(&["status"])["sites"].take();
    eventually("the host reports", || sites()[0]["version"] == 1);
    publish(&cluster.store().await, NAME, &small_model(2)).await.unwrap();
    assert_eq!(sites()[0]["behind"], 1);
    let [status, page, scrape] = shown(&cluster);
    assert_mentions(&status, &[marks[0]]);
    assert_mentions(&page, &[marks[1], "<td>&lt;far&quot;</td>"]);
    assert_eq!(
        metric(&scrape, &format!(r#"reshard_cluster_site_versions_behind{{site="<far\"",{MODEL_LABEL}}}"#)),
        1.0
    );
}

#[test]
fn every_node_shows_its_version() {
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    let (cluster, address, token) = start();
    let nodes = cluster.nodes.len();
    let status = cluster.json(&["status"]);
    let versions: Vec<_> = status["nodes"].as_array().unwrap().iter().map(|node| &node["version"]).collect();
    assert_eq!(versions, vec![VERSION; nodes]);
    let text = cluster.run(&["status"]).ok();
    assert_eq!(text.lines().filter(|line| line.trim_end().ends_with(VERSION)).count(), nodes, "{text}");
    let (_, page) = get(&address, "/", &bearer(&token));
    assert_eq!(page.matches(&format!("<td>{VERSION}</td>")).count(), nodes, "{page}");
    let (_, scrape) = get(&address, "/metrics", &bearer(&token));
    assert_eq!(metric(&scrape, &format!("reshard_build_info{{version=\"{VERSION}\"}}")), 1.0);
}

#[test]
fn only_a_live_status_token_opens_the_page_and_the_metrics() {
    let (cluster, address, token) = start();
    let addresses = cluster.url.split_once('@').unwrap().1;
    let stranger = reshard_net::Url::create(vec![addresses.into()], false).status_token();
    cluster.json(&["credential", "issue", "reader", "--out", "gone.url"]);
    let revoked = cluster.home.run(&["credential", "token", "--url-file", "gone.url"]).ok().trim().to_owned();
    assert_eq!(get(&address, "/metrics", &bearer(&revoked)).0, 200);
    cluster.json(&["credential", "revoke", "gone.url"]);
    eventually("the token is refused", || get(&address, "/metrics", &bearer(&revoked)).0 == 401);

    let basic = format!("Authorization: Basic {}\r\n", BASE64_STANDARD.encode(format!("anyone:{token}")));
    for path in ["/", "/metrics", "/?sync=1.0", "/?sync=x"] {
        for headers in
            [String::new(), bearer(&stranger), bearer(&revoked), bearer(&cluster.url), bearer(&token[1..])]
        {
            let (code, answer) = get(&address, path, &headers);
            assert!(code == 401 && !answer.contains("up-0") && !answer.contains("reshard_"), "{answer}");
        }
        assert_eq!([get(&address, path, &bearer(&token)).0, get(&address, path, &basic).0], [200; 2]);
    }
    eventually("it is ready", || get(&address, "/readyz", "").1.ends_with("\r\n\r\nready\n"));
    assert!(get(&address, "/healthz", "").1.ends_with("\r\n\r\nok\n"));
    assert_eq!(get(&address, "/../node.json", &bearer(&token)).0, 404);
    assert_eq!(get(&address, "/", &bearer(&"x".repeat(40_000))).0, 431);
    cluster
        .run_as(&format!("reshard://{token}@{addresses}"), &["ls"])
        .fails(InvalidArgument, &["credential"]);

    let log = fs::read_to_string(&cluster.nodes[0].log).unwrap();
    for secret in [&token, &revoked, &stranger, &cluster.url, &cluster.url_of("node")] {
        assert!(!log.contains(&secret[150..180]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_shows_in_the_metrics_and_the_commands() {
    let (cluster, address, token) = start();
    let (sync, bytes) =
        (sync(&cluster).await, small_model(1).values().map(|tensor| tensor.bytes.len() as u64).sum::<u64>());
    assert!(sync["publishing"]["last_rank"].as_u64().unwrap() < 2);
    for host in sync["slowest"].as_array().unwrap() {
        let (staging, sources) = (&host["staging"], host["staging"]["sources"].as_array().unwrap());
        assert_eq!((&staging["needed_bytes"], &staging["staged_bytes"]), (&bytes.into(), &bytes.into()));
        assert_eq!(sources.iter().map(|source| source["bytes"].as_u64().unwrap()).sum::<u64>(), bytes);
        assert!(sources.iter().all(|source| source["host"].as_str().unwrap().starts_with("up-")));
    }
    assert_mentions(&cluster.run(&["show", NAME]).ok(), &["SLOWEST HOST", "came last", "reader hosts  2"]);

    assert_eq!(cluster.json(&["status"])["direct_reads"], serde_json::json!([]));
    let alone = cluster.connect(&cluster.url, None).await.unwrap();
    check_fetch(&alone, NAME, Selector::Latest, &cut(&small_model(1), &[])).await;
    let direct = &cluster.json(&["status"])["direct_reads"][0];
    assert_eq!(
        (&direct["from"], &direct["model"], &direct["reads"]),
        (&"127.0.0.1".into(), &NAME.into(), &1.into())
    );
    assert_mentions(&cluster.run(&["status"]).ok(), &["READ WITHOUT A NODE FROM"]);

    let scrape = get(&address, "/metrics", &bearer(&token)).1;
    for (series, value) in [
        ("reshard_staged_bytes_total", bytes),
        ("reshard_stage_wait_seconds_count", 1),
        ("reshard_cluster_extents{copies=\"2\"}", 2),
        ("reshard_cluster_nodes{role=\"store\",state=\"up\"}", 3),
        ("reshard_cluster_direct_readers", 1),
    ] {
        assert_eq!(metric(&scrape, series), value as f64, "{series}");
    }
    let unlabelled = scrape.replace(MODEL_LABEL, "");
    assert!(!unlabelled.contains("script") && !scrape.contains("embed") && scrape.ends_with("# EOF\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_and_the_metrics_say_who_has_what_with_names_as_text() {
    let (cluster, address, token) = start();
    let store = cluster.connect(&cluster.url, Some(2)).await.unwrap();
    for seed in [1, 2] {
        publish(&store, NAME, &small_model(seed)).await.unwrap();
    }
    let mut listings = Vec::new();
    for (name, version) in [("<b>\\\"} 1\nreshard_forged 1", 1), ("fresh", 2)] {
        let options = ListingOptions { name: Some(name.into()), ..Default::default() };
        let listing = store.listing(NAME, options, WAIT).await.unwrap();
        listing.set(Some(version));
        store.wait_applied(NAME, version, Among::count(1), WAIT).await.unwrap();
        listings.push(listing);
    }

    // No version is due, so no store reaches for the bucket.
    cluster.run(&["configure", NAME, "--archive", "s3://bucket"]).ok();
    let behind = r#"reader="<b>\\\"} 1\nreshard_forged 1",host="up-2",state="behind""#;
    let series = [
        format!("reshard_cluster_newest_version{{{MODEL_LABEL}}} 2\n"),
        format!("reshard_cluster_archive_waiting_seconds{{{MODEL_LABEL}}} 0\n"),
        format!("reshard_cluster_archive_skipped_versions_total{{{MODEL_LABEL}}} 0\n"),
        format!("reshard_cluster_commit_age_seconds{{{MODEL_LABEL}}} "),
        format!("reshard_cluster_readers{{{MODEL_LABEL},state=\"behind\"}} 1\n"),
        format!("reshard_cluster_readers{{{MODEL_LABEL},state=\"current\"}} 1\n"),
        format!("reshard_cluster_reader_version{{{MODEL_LABEL},{behind}}} 1\n"),
    ];
    eventually("the metrics have both readers", || {
        let scrape = get(&address, "/metrics", &bearer(&token)).1;
        assert!(!scrape.contains("\nreshard_forged"), "{scrape}");
        series.iter().all(|line| scrape.contains(line))
    });
    let row = "<td>&lt;b&gt;\\&quot;} 1\nreshard_forged 1</td><td>up-2</td><td>1</td><td>1</td>";
    eventually("the page has both readers", || {
        let page = get(&address, "/", &bearer(&token)).1;
        page.contains(row) && page.contains("1 behind, 1 current; the newest is 2, last commit ")
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_is_stuck_is_named_before_it_gives_up() {
    let cluster = Cluster::start_in(&Home::new(), &["--nodes", "5"]);
    // With the voters drained, the catalog goes on when both holders are paused.
    for voter in ["up-0", "up-1", "up-2"] {
        cluster.json(&["drain", voter]);
    }
    let store = cluster.store().await;
    publish(&store, "m", &small_model(1)).await.unwrap();
    cluster.nodes[3..].iter().for_each(|node| crate::common::signal(node.pid, Signal::STOP));
    let reader = store.reader("m", shards(&cut(&small_model(1), &[])), WAIT).await.unwrap();
    let staging = tokio::spawn(async move { reader.stage(Selector::Latest, WAIT).await });

    let is = |state: &'static str| {
        move |hosts: &[Value]| hosts.iter().any(|host| host["staging"]["state"] == state)
    };
    assert_eq!(wait_for_sync(&cluster, "m", is("waiting"))["slowest"][0]["host"], "up-0");
    assert_mentions(&cluster.run(&["show", "m"]).ok(), &["still waiting, at 0%"]);
    eventually("status names the version", || {
        cluster.run(&["status"]).ok().contains("version 1 of model \"m\" can't be read")
    });
    staging.abort();
    wait_for_sync(&cluster, "m", is("abandoned"));

    cluster.nodes[3..].iter().for_each(|node| crate::common::signal(node.pid, Signal::CONT));
    check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await;
    wait_for_sync(&cluster, "m", is("done"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_browser_shows_the_page_with_names_as_text() {
    let (cluster, address, token) = start();
    sync(&cluster).await;
    let (_, page) = get(&address, "/", &bearer(&token));
    assert_mentions(&page, &["default-src 'none'", "&lt;script&gt;", "id=\"timeline\"", "id=\"traffic\""]);
    assert!(!["<script", "<img", "//"].iter().any(|outside| page.contains(outside)), "{page}");

    let show = |path: &str| {
        let mut browser = Command::new("chromium");
        browser.args(["--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking"]);
        browser.args(["--disable-component-update", "--disable-sync", "--dump-dom"]);
        browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        browser.arg(format!("--user-data-dir={}", cluster.home.path("browser").display()));
        let output = browser.arg(format!("http://anyone:{token}@{address}{path}")).output().ok()?;
        Some(String::from_utf8_lossy(&output.stdout).into_owned())
    };
    let Some(dom) = show("/") else {
        return reshard_kit::skip("there is no `chromium` on the PATH to show the page");
    };
    let name = ">&lt;script&gt;document.title='ran'&lt;/script&gt;&lt;img src=x&gt;\"&amp;</";
    assert_mentions(&dom, &["<title>reshard: healthy</title>", name, "Slowest hosts", " to up-2: "]);

    let _listing = serve_next_version(&cluster).await;
    let link = dom.split('"').find(|it| it.starts_with("/?model=")).expect("a link to the model's view");
    let dom = show(link).unwrap();
    assert_mentions(
        &dom,
        &["<title>reshard: &lt;script&gt;", "Serving: 1 of 1 replicas", "The slowest is <bdi>&lt;script"],
    );
    assert!(!dom.contains("<script") && !dom.contains("<img"), "{dom}");
}

/// Has one replica, which is named like the model, wait for version 2 and serve it.
async fn serve_next_version(cluster: &Cluster) -> Listing {
    let store = cluster.connect(&cluster.url, Some(2)).await.unwrap();
    let options = ListingOptions { name: Some(NAME.into()), ..Default::default() };
    let listing = store.listing(NAME, options, WAIT).await.unwrap();
    listing.set(Some(1));
    store.wait_applied(NAME, 1, Among::names([NAME]), WAIT).await.unwrap();
    publish(&store, NAME, &small_model(2)).await.unwrap();
    listing.set(Some(2));
    store.wait_applied(NAME, 2, Among::names([NAME]), WAIT).await.unwrap();
    listing
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeline_shows_in_the_metrics_and_the_commands_and_a_wrong_name_is_refused() {
    let (cluster, address, token) = start();
    publish(&cluster.store().await, NAME, &small_model(1)).await.unwrap();
    let _listing = serve_next_version(&cluster).await;
    let traced = cluster.json(&["trace", NAME]);
    let file = traced["file"].as_str().unwrap();
    assert_eq!(file, "script-document-title--ran---script--img-src-x-2.trace.json");
    let document: Value = serde_json::from_slice(&fs::read(cluster.home.path(file)).unwrap()).unwrap();
    assert_eq!(document["traceEvents"][0]["args"]["name"], format!("{NAME} version 2, step 0  #"));
    let most_ms =
        traced["trainer"]["lead_ms"].as_u64().unwrap() + traced["serving"]["most_ms"].as_u64().unwrap();

    let scrape = get(&address, "/metrics", &bearer(&token)).1;
    let value = |name: &str, labels: &str| {
        metric(&scrape, &format!("reshard_cluster_{name}{{{MODEL_LABEL}{labels}}}"))
    };
    assert_eq!([value("sync_version", ""), value("newest_replicas", ",state=\"serving\"")], [2.0, 1.0]);
    // A later report can only correct the time downwards.
    assert!(value("sync_seconds", ",until=\"95%\"") <= most_ms as f64 / 1000.0);
    assert_mentions(
        &cluster.run(&["show", NAME]).ok(),
        &["blocked for", "1 of 1 replicas", "SLOWEST REPLICA"],
    );

    cluster.run(&["trace", "absent"]).fails(NotFound, &["absent"]);
    cluster.run(&["trace", NAME, "3"]).fails(NotFound, &["no version 3 yet"]);
    cluster.run(&["trace", NAME, "--out", "no/folder/t.json"]).fails(InvalidArgument, &["no/folder"]);
    for (query, code) in [("model=absent", 404), ("model=", 400), ("model=m&version=%3Cb%3E", 400)] {
        let (found, page) = get(&address, &format!("/?{query}"), &bearer(&token));
        assert!(found == code && !page.contains("<b>"), "{page}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_quorum_a_node_lives_but_is_not_ready() {
    let (cluster, address, token) = start();
    let store = cluster.store().await;
    eventually("it is ready", || get(&address, "/readyz", "").0 == 200);
    cluster.nodes[1..].iter().for_each(crate::common::Node::kill);
    let (page, scrape) = std::thread::scope(|scope| {
        let page = scope.spawn(|| get(&address, "/", &bearer(&token)));
        let scrape = get(&address, "/metrics", &bearer(&token));
        (page.join().unwrap(), scrape)
    });
    assert!(page.0 == 503 && page.1.contains("no leader"), "{page:?}");
    assert_eq!((scrape.0, metric(&scrape.1, "reshard_cluster_up")), (200, 0.0));
    eventually("it is not ready", || get(&address, "/readyz", "").0 == 503);
    assert_eq!(get(&address, "/healthz", "").0, 200);
    assert_error(store.latest("m", Duration::from_millis(200)).await, Timeout, &[]);
}

#[test]
fn sigterm_ends_a_node_cleanly_and_the_cluster_knows_at_once() {
    let (cluster, address, _) = start();
    let [listen] = free_addresses();
    let url = cluster.dir.join("node.url");
    let node = [
        "node",
        "--dir",
        "d",
        "--store",
        "--listen",
        &listen,
        "--socket",
        "d.sock",
        "--url-file",
        url.to_str().unwrap(),
    ];
    let with = |more: &[&str]| cluster.home.run(&[&node[..], more].concat());
    with(&["--http", &address]).fails(Conflict, &["HTTP", &address]);
    with(&["--http", "0", "--http-cert", "c.pem"]).fails(InvalidArgument, &["--http-key"]);
    with(&["--http", "0", "--http-cert", "c.pem", "--http-key", "k.pem"]).fails(InvalidArgument, &["c.pem"]);
    with(&["--socket-mode", "rw"]).fails(InvalidArgument, &["--socket-mode"]);
    with(&["--advertise", "no port"]).fails(InvalidArgument, &["no port"]);

    crate::common::format(&cluster.home.path("d"), &cluster.url);
    let mut process = Process::start(cluster.home.command(&node).args(["--socket-mode", "660"]));
    eventually("it joins", || cluster.json(&["status"])["nodes"].as_array().unwrap().len() == 4);
    eventually("all are ready", || cluster.run(&["status", "--check"]).code == Some(0));
    assert_eq!(fs::metadata(cluster.home.path("d.sock")).unwrap().permissions().mode() & 0o777, 0o660);
    assert_eq!(process.stop(Signal::TERM).code(), Some(0));
    assert!(!cluster.home.path("d.sock").exists());
    let status = cluster.run(&["status", "--check"]);
    assert!(status.code == Some(5) && status.stderr.contains(&listen), "{status:?}");
}
