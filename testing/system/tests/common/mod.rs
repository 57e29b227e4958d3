//! What the tests share: the real binary in a private home, local clusters, and tensors to check.

#![allow(dead_code, reason = "each test program uses a part")]

pub mod http;
pub mod raw;
pub mod tensors;

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshard_client::{ConnectOptions, Error, ErrorKind, Result, Store};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

/// The limit on every wait. It only ends a test that would hang.
pub const WAIT: Duration = Duration::from_secs(90);

/// A folder that stands in for a user's home, so that tests see neither the user's clusters nor each other's.
#[derive(Clone)]
pub struct Home(Arc<TempDir>);

impl Home {
    pub fn new() -> Self {
        let private = fs::Permissions::from_mode(0o700);
        Self(Arc::new(tempfile::Builder::new().permissions(private).tempdir().unwrap()))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// The binary, to be run in this folder.
    pub fn command(&self, args: &[&str]) -> Command {
        self.command_of(env!("CARGO_BIN_EXE_reshard-tested"), args)
    }

    /// `reshard-chaos`, to be run in this folder.
    pub fn chaos(&self, args: &[&str]) -> Command {
        self.command_of(env!("CARGO_BIN_EXE_chaos-tested"), args)
    }

    pub fn run_chaos(&self, args: &[&str]) -> Ran {
        Ran::of(&mut self.chaos(args))
    }

    fn command_of(&self, program: &str, args: &[&str]) -> Command {
        let mut command = Command::new(program);
        command.args(args).current_dir(self.0.path()).stdin(Stdio::null()).env_clear();
        command.env("HOME", self.0.path()).env("RESHARD_RUNTIME_DIR", self.0.path());
        command
            .env("RESHARD_FEW_VOTERS", "1")
            .envs(["PATH", "RESHARD_LOG"].iter().filter_map(|name| Some((name, std::env::var_os(name)?))));
        command.env("AWS_EC2_METADATA_DISABLED", "true").envs(reshard_kit::S3Server::variables());
        command
    }

    pub fn run(&self, args: &[&str]) -> Ran {
        Ran::of(&mut self.command(args))
    }
}

/// Makes `dir` a store's or a voter's in the cluster of `url`.
pub fn format(dir: &Path, url: &str) {
    let cluster = url.trim().parse::<reshard_client::Url>().unwrap().cluster_id();
    reshard_node::format(dir, cluster, &Default::default()).unwrap();
}

/// The extent files in a node's folder.
pub fn extent_files(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    let files = fs::read_dir(dir.join("extents")).into_iter().flatten().flatten();
    files.filter(|file| file.path().extension().is_some_and(|suffix| suffix == "extent"))
}

/// What a finished command left.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }

    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }

    /// Checks the exit code that the docs give for the kind, and that the message has all the words.
    #[track_caller]
    pub fn fails(self, kind: ErrorKind, words: &[&str]) -> String {
        use ErrorKind::*;
        let kinds = [InvalidArgument, NotFound, Conflict, Unavailable, Timeout, Denied, Full, Lost];
        let code = (2..).zip(kinds).find(|&(_, listed)| listed == kind).unwrap().0;
        assert_eq!((self.code, self.stdout.as_str()), (Some(code), ""), "{self:?}");
        assert_mentions(&self.stderr, words);
        self.stderr
    }
}

#[track_caller]
pub fn assert_mentions(text: &str, words: &[&str]) {
    for word in words {
        assert!(text.contains(word), "{word:?} is not in: {text}");
    }
}

/// Checks that a call of the client failed with this kind and all these words.
#[track_caller]
pub fn assert_error<T>(outcome: Result<T>, kind: ErrorKind, words: &[&str]) {
    let error: Error = outcome.err().expect("the call should fail");
    assert_eq!(error.kind, kind, "{error}");
    assert_mentions(&error.message, words);
}

/// Waits for something that happens in the background.
#[track_caller]
pub fn eventually(what: &str, mut happened: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT;
    while !happened() {
        assert!(Instant::now() < deadline, "this never happened: {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Ports below the kernel's own range. Each stays bound, without listening, so that no other test is given it.
pub fn free_addresses<const N: usize>() -> [String; N] {
    let drawn = std::iter::repeat_with(|| format!("127.0.0.1:{}", fastrand::u16(5000..10_000)));
    let mut free = drawn.filter_map(|address| Some((bind_unused(&address).ok()?, address)));
    [(); N].map(|()| free.next().unwrap()).map(|(socket, address)| {
        socket.set_reuseaddr(true).unwrap();
        std::mem::forget(socket);
        address
    })
}

/// Fails if any socket has the address, even one that doesn't listen.
fn bind_unused(address: &str) -> std::io::Result<tokio::net::TcpSocket> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind(address.parse().unwrap())?;
    Ok(socket)
}

/// Whether this user may mount in namespaces of their own. If not, the calling test is reported as skipped.
#[track_caller]
pub fn can_unshare() -> bool {
    let ran = Ran::of(Command::new("unshare").args(["--map-root-user", "--mount", "true"]));
    if ran.code != Some(0) {
        reshard_kit::skip(&ran.stderr);
    }
    ran.code == Some(0)
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Whether a process exists and has more left than its exit status.
pub fn is_running(pid: u32) -> bool {
    // Listing the threads while they exit can skip some, so this reads their count.
    fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// A process that is killed when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        signal(self.0.id(), with);
        eventually("the process ends", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A node, as `up --json` describes it.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub pid: u32,
    pub dir: PathBuf,
    pub command: Vec<String>,
    pub address: String,
    pub socket: PathBuf,
    pub log: PathBuf,
}

impl Node {
    pub fn kill(&self) {
        signal(self.pid, Signal::KILL);
        eventually("the node ends", || !is_running(self.pid));
    }
}

/// The node at an address, in what `status --json` printed.
pub fn member<'a>(status: &'a Value, address: &str) -> &'a Value {
    status["nodes"].as_array().unwrap().iter().find(|node| node["address"] == address).unwrap()
}

/// A running `reshard up`.
pub struct Cluster {
    pub up: Process,
    pub url: String,
    pub dir: PathBuf,
    pub nodes: Vec<Node>,
    pub home: Home,
}

impl Cluster {
    /// Begins to move the stopped cluster's folder.
    pub fn retire_and_copy(&self, to: &Path) {
        for node in &self.nodes {
            let destination = to.join(node.dir.file_name().unwrap());
            std::fs::create_dir_all(&destination).unwrap();
            Ran::of(self.home.command(&["retire", "--dir"]).arg(&node.dir).arg("--to").arg(destination)).ok();
        }
        assert!(Command::new("cp").arg("-aT").args([&self.dir, to]).status().unwrap().success());
    }

    /// Three nodes in a home of their own.
    pub fn start() -> Self {
        Self::start_in(&Home::new(), &[])
    }

    pub fn start_in(home: &Home, args: &[&str]) -> Self {
        #[derive(Deserialize)]
        struct Ready {
            url: String,
            dir: PathBuf,
            nodes: Vec<Node>,
        }
        let mut up = Process::start(home.command(&["up", "--json"]).args(args).stdout(Stdio::piped()));
        let mut line = String::new();
        BufReader::new(up.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let Ready { url, dir, nodes } =
            serde_json::from_str(&line).expect("`up` should print one line of JSON");
        Self { up, url, dir, nodes, home: home.clone() }
    }

    /// Signals `up`, and waits until it and its nodes are gone.
    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        let status = self.up.stop(with);
        eventually("the nodes end", || !self.nodes.iter().any(|node| is_running(node.pid)));
        status
    }

    /// Runs the `command` of a node that has ended.
    pub fn restart_node(&mut self, index: usize) -> Process {
        let node = &mut self.nodes[index];
        assert_eq!(
            fs::canonicalize(&node.command[0]).ok(),
            fs::canonicalize(env!("CARGO_BIN_EXE_reshard-tested")).ok()
        );
        let log = fs::File::options().append(true).open(&node.log).unwrap();
        let process = Process::start(self.home.command(&[]).args(&node.command[1..]).stderr(log));
        node.pid = process.0.id();
        process
    }

    /// The URL that `up` made for a role.
    pub fn url_of(&self, role: &str) -> String {
        fs::read_to_string(self.dir.join(format!("{role}.url"))).unwrap().trim().to_owned()
    }

    /// Runs a client command as the admin.
    pub fn run(&self, args: &[&str]) -> Ran {
        self.run_as(&self.url, args)
    }

    pub fn run_as(&self, url: &str, args: &[&str]) -> Ran {
        Ran::of(self.home.command(args).env("RESHARD_URL", url))
    }

    /// Runs a client command with `--json`. It must succeed.
    #[track_caller]
    pub fn json(&self, args: &[&str]) -> Value {
        self.run(&[args, &["--json", "--timeout", "90"]].concat()).json()
    }

    /// A model's versions, as `ls` lists them.
    pub fn versions(&self, model: &str) -> Vec<u64> {
        let listed = self.json(&["ls", model]);
        listed["versions"]
            .as_array()
            .unwrap()
            .iter()
            .map(|version| version["version"].as_u64().unwrap())
            .collect()
    }

    /// Waits until every node is back, and every extent has two copies.
    pub fn wait_until_healthy(&self) {
        eventually("the cluster is healthy", || {
            let Ok(status) = serde_json::from_str::<Value>(&self.run(&["status", "--json"]).stdout) else {
                return false;
            };
            let counts = ["nodes", "voters"].map(|list| status[list].as_array().unwrap().len());
            status["health"] == "healthy" && counts == [self.nodes.len(), self.nodes.len().min(3)]
        });
    }

    /// The admin's client on the first node's host.
    pub async fn store(&self) -> Store {
        self.connect(&self.url, Some(0)).await.unwrap()
    }

    /// A client on a node's host, or on a host without a node.
    pub async fn connect(&self, url: &str, node: Option<usize>) -> Result<Store> {
        let socket = node.map(|node| self.nodes[node].socket.clone());
        let options =
            ConnectOptions { url: Some(url.into()), no_node: node.is_none(), socket, ..Default::default() };
        Store::connect(options, WAIT).await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The nodes must be gone before their folder is removed, or they could write to it again.
        let _ = self.up.0.kill();
        let _ = self.up.0.wait();
        let deadline = Instant::now() + Duration::from_secs(2);
        while self.nodes.iter().any(|node| is_running(node.pid)) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        for node in self.nodes.iter().filter(|_| thread::panicking()) {
            let log = fs::read_to_string(&node.log).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            eprintln!("--- {:?}\n{}", node.log, lines[lines.len().saturating_sub(30)..].join("\n"));
        }
    }
}
