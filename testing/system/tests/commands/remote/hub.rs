//! Against a mock of the Hugging Face Hub, which sends requests for weights on to a second server, as the Hub does.

use std::{
    fs,
    io::{BufReader, Write},
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use reshard_client::ErrorKind::*;
use reshard_kit::Request;
use serde_json::json;

use super::{add_source, contents};
use crate::common::{Cluster, Ran};

const TOKEN: &str = "hf_hush";
/// The branch has the second from the moment that the first has been given out.
const COMMITS: [&str; 2] = ["aaa1", "bbb2"];

static BRANCH_LOOKUPS: AtomicUsize = AtomicUsize::new(0);
static DOWNLOADS: AtomicUsize = AtomicUsize::new(0);
static TOKENS_AT_STORAGE: AtomicUsize = AtomicUsize::new(0);

fn serve(answer: impl Fn(&Request) -> Vec<u8> + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            _ = Request::read(&mut BufReader::new(&client))
                .and_then(|request| client.write_all(&answer(&request)));
        }
    });
    address
}

fn answer(status: u16, headers: &str, body: impl AsRef<[u8]>) -> Vec<u8> {
    let length = body.as_ref().len();
    let head =
        format!("HTTP/1.1 {status} -\r\n{headers}connection: close\r\ncontent-length: {length}\r\n\r\n");
    [head.as_bytes(), body.as_ref()].concat()
}

fn part_of(path: &Path, request: &Request) -> Vec<u8> {
    let (bytes, span) = (fs::read(path).unwrap(), &request.header("range").unwrap()["bytes=".len()..]);
    let (first, last) = span.split_once('-').unwrap();
    let part = &bytes[first.parse().unwrap()..=last.parse().unwrap()];
    answer(206, &format!("content-range: bytes {span}/{}\r\n", bytes.len()), part)
}

/// Its signatures soon run out, and it cuts one answer short.
fn storage(request: &Request) -> Vec<u8> {
    TOKENS_AT_STORAGE.fetch_add(request.header("authorization").iter().len(), SeqCst);
    let (path, signed_at) = request.target.split_once("?signed=").unwrap();
    let now = DOWNLOADS.load(SeqCst);
    // The headers of two shards take nine requests, with the one that is cut short.
    if now >= 9 && signed_at.parse::<usize>().unwrap() < 9 {
        return answer(403, "", "");
    }
    DOWNLOADS.fetch_add(1, SeqCst);
    let mut whole = part_of(Path::new(path), request);
    whole.truncate(whole.len() - usize::from(now == 3));
    whole
}

/// `commits` has a folder for each commit.
fn hub(request: &Request, commits: &Path, storage: SocketAddr) -> Vec<u8> {
    let given = request.header("authorization").unwrap_or_default();
    if given != format!("Bearer {TOKEN}") {
        return answer(401, &format!("x-error-message: No good: {given}\r\n"), "");
    }
    let target = request.target.replace("%20", " ").replace("%C3%A9", "é");
    if let Some(revision) = target.strip_prefix("/hub/api/models/org/repo/revision/") {
        return match revision {
            "main" => answer(
                200,
                "",
                json!({ "sha": COMMITS[BRANCH_LOOKUPS.fetch_add(1, SeqCst).min(1)] }).to_string(),
            ),
            "refs%2Fpr%2F1" => answer(200, "", json!({ "sha": COMMITS[0] }).to_string()),
            _ => answer(404, "x-error-message: Invalid rev id\r\n", ""),
        };
    }
    if let Some(folder) = target.strip_prefix("/hub/api/models/org/repo/tree/") {
        let (folder, page) = folder.split_once("?page=").unwrap_or((folder, "0"));
        let (names, page) =
            (crate::safetensors::names_in(&commits.join(folder)), page.parse::<usize>().unwrap());
        let entries = names.iter().skip(3 * page).take(3).map(|name| {
            let path = Path::new(folder).join(name);
            let found = commits.join(&path).metadata().unwrap();
            let kind = if found.is_dir() { "directory" } else { "file" };
            json!({ "type": kind, "size": found.len(), "path": PathBuf::from_iter(path.iter().skip(1)) })
        });
        let link =
            (3 * page + 3 < names.len()).then(|| format!("link: <?page={}>; rel=\"next\"\r\n", page + 1));
        return answer(200, &link.unwrap_or_default(), json!(Vec::from_iter(entries)).to_string());
    }
    let path = commits.join(target.strip_prefix("/hub/org/repo/resolve/").unwrap());
    if !target.ends_with(".safetensors") {
        return part_of(&path, request);
    }
    answer(
        302,
        &format!("location: http://{storage}{}?signed={}\r\n", path.display(), DOWNLOADS.load(SeqCst)),
        "",
    )
}

#[test]
fn an_import_from_the_hub_takes_one_commit_and_shows_its_token_only_there() {
    if !reshard_kit::has_own_network() {
        return;
    }
    let cluster = Cluster::start();
    for (version, commit) in (1..).zip(COMMITS) {
        add_source(&cluster, version, 9);
        cluster.json(&["export", "source", &format!("commits/{commit}"), "--shard-size", "50kB"]);
    }
    cluster.json(&["export", "source", &format!("commits/{}/inner", COMMITS[0])]);
    let (commits, storage) = (cluster.home.path("commits"), serve(storage));
    let endpoint = format!("http://{}/hub/", serve(move |request| hub(request, &commits, storage)));
    let import = |url: &str, token: &str| {
        let mut command = cluster.home.command(&["import", "m", url, "--json", "--timeout", "90"]);
        Ran::of(command.envs([
            ("RESHARD_URL", &*cluster.url),
            ("HF_ENDPOINT", &endpoint),
            ("HF_TOKEN", token),
        ]))
    };
    import("hf://org/repo", "").fails(Denied, &["HF_TOKEN"]);
    assert!(
        !import("hf://org/repo", "hf_wrong").fails(Denied, &["No good", "your token"]).contains("hf_wrong")
    );
    import("hf://org/repo@v9", TOKEN).fails(NotFound, &["hf://org/repo@v9", "Invalid rev id"]);

    fs::create_dir_all(cluster.home.path(".cache/huggingface")).unwrap();
    fs::write(cluster.home.path(".cache/huggingface/token"), format!("{TOKEN}\n")).unwrap();
    for (url, commit, version) in
        [("hf://org/repo", 0, 1), ("hf://org/repo", 1, 2), ("hf://org/repo@refs/pr/1/inner", 0, 2)]
    {
        let imported = import(url, "").json();
        assert_eq!(imported["commit"], COMMITS[commit]);
        assert_eq!(contents(&cluster, "m", &imported["version"]), contents(&cluster, "source", version));
    }
    assert!(DOWNLOADS.load(SeqCst) > 10 && TOKENS_AT_STORAGE.load(SeqCst) == 0);
}

#[test]
fn a_request_is_not_repeated_before_the_rate_limit_ends() {
    for header in ["ratelimit: \"api\";r=0;t=2\r\n", "retry-after: 2\r\n"] {
        let refused_at = OnceLock::new();
        let hub = serve(move |_| match refused_at.set(Instant::now()) {
            Ok(()) => answer(429, header, ""),
            Err(_) if refused_at.get().unwrap().elapsed() < Duration::from_secs(2) => answer(403, "", ""),
            Err(_) => answer(404, "x-error-message: Asked in time\r\n", ""),
        });
        let mut import = crate::common::Home::new().command(&["import", "m", "hf://org/repo"]);
        Ran::of(import.current_dir("/").env("HF_ENDPOINT", format!("http://{hub}")))
            .fails(NotFound, &["in time"]);
    }
}
