//! A real S3 server for one test: SeaweedFS, behind a proxy that injects faults.

use std::{
    env,
    fs::File,
    net::TcpListener,
    process::{Command, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshard_base::{Context, Result};

use crate::{
    Namespace, POLL, Process, Scratch,
    proxy::{Fault, Proxy, Request},
    skip,
};

/// Starts the server. Benchmarks and the tests in Python use the same script.
const SCRIPT: &str = include_str!("../../s3-server");
/// Set in the run of a test that is inside the namespace.
const INNER_RUN: &str = "RESHARD_TEST_HAS_OWN_NETWORK";
/// The namespace is the test's own, so these ports are free.
const SERVER: &str = "127.0.0.1:8333";
const PROXY: &str = "127.0.0.1:8334";
const KEY_ID: &str = "test-key-id";
const SECRET_KEY: &str = "test-secret-key";
const START_TIMEOUT: Duration = Duration::from_secs(180);

/// A server with one empty bucket, `s3://test`. It ends when this is dropped.
pub struct S3Server {
    proxy: Arc<Proxy>,
    _process: Process,
    _folder: Scratch,
}

impl S3Server {
    /// The first line of a test: `let Some(s3) = S3Server::for_this_test() else { return };`.
    ///
    /// Only the run that [`has_own_network`] gets the server. Its `AWS_*` variables lead there.
    pub fn for_this_test() -> Option<Self> {
        let paths = env::var_os("PATH").unwrap_or_default();
        if !env::split_paths(&paths).any(|folder| folder.join("weed").is_file()) {
            skip("SeaweedFS's `weed` is not on PATH; scripts/conda-tools installs it");
            return None;
        }
        has_own_network().then(|| Self::start().unwrap_or_else(|error| panic!("{error}")))
    }

    /// The variables that lead to the server, for a command whose environment is cleared. Other tests get none.
    pub fn variables() -> impl Iterator<Item = (String, String)> {
        let all = env::var_os(INNER_RUN).into_iter().flat_map(|_| env::vars());
        all.filter(|(name, _)| name.starts_with("AWS_"))
    }

    fn start() -> Result<Self> {
        let folder = Scratch::new(&env::temp_dir(), false)?;
        let mut command = Command::new("bash");
        command.args(["-c", SCRIPT, "s3-server"]).arg(folder.path()).stdout(Stdio::null());
        let mut process = Process::spawn("the S3 server".into(), command, &folder.path().join("log"))?;
        let deadline = Instant::now() + START_TIMEOUT;
        // The server takes requests before it can store their bytes.
        for (method, target, body) in [("PUT", "", ""), ("PUT", "/ready", "yes"), ("DELETE", "/ready", "")] {
            while ask(method, target, body)?.is_none() {
                if process.exit_status().is_some() || Instant::now() > deadline {
                    return Err(process.failure("did not start"));
                }
                thread::sleep(4 * POLL);
            }
        }
        let proxy = Proxy::new(SERVER.parse().expect("it is an address"));
        proxy.clone().serve(TcpListener::bind(PROXY)?);
        Ok(Self { proxy, _process: process, _folder: folder })
    }

    /// Lets `rule` decide the fate of each request from now on. It may block, which holds that request back.
    pub fn set_faults(&self, rule: impl Fn(&Request) -> Fault + Send + Sync + 'static) {
        *self.proxy.rule.lock() = Arc::new(rule);
    }

    /// Lets every new request pass.
    pub fn heal(&self) {
        self.set_faults(|_| Fault::None);
    }

    /// Waits until no request is under way. Those of a client that has ended may still be.
    pub fn wait_until_idle(&self) {
        self.proxy.wait_until_idle(PROXY).expect("the proxy runs");
    }

    /// Has the server answer each request that met [`Fault::Late`], and counts them.
    pub fn deliver_late_requests(&self) -> usize {
        self.proxy.deliver_late_requests().expect("the server answers")
    }

    /// The requests so far, in the order of their arrival.
    pub fn requests(&self) -> Vec<Request> {
        self.proxy.requests.lock().clone()
    }

    /// How many multipart uploads are neither finished nor aborted.
    pub fn open_uploads(&self) -> usize {
        let listing = ask("GET", "?uploads=", "").ok().flatten().expect("the server lists its uploads");
        listing.matches("<UploadId>").count()
    }
}

/// The answer to a request about the bucket that goes straight to the server, if that accepts it.
fn ask(method: &str, target: &str, body: &str) -> Result<Option<String>> {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--request", method]);
    curl.args([
        "--user",
        &format!("{KEY_ID}:{SECRET_KEY}"),
        "--header",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
    ]);
    curl.args(["--data", body]).arg(format!("http://{SERVER}/test{target}"));
    let output = curl.output().context(|| "cannot run curl")?;
    Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned()))
}

/// Runs the calling test again, in a process whose network has loopback alone. That run gets `true`, and this one gets
/// `false` once that one has passed.
pub fn has_own_network() -> bool {
    if env::var_os(INNER_RUN).is_some() {
        return true;
    }
    match Namespace::with_loopback() {
        Ok(namespace) => run_again_in(&namespace).unwrap_or_else(|error| panic!("{error}")),
        Err(error) => skip(error),
    }
    false
}

fn run_again_in(namespace: &Namespace) -> Result<()> {
    let name = thread::current().name().expect("a test's thread has its name").to_owned();
    let log = tempfile::NamedTempFile::new()?;
    let mut command = Command::new(env::current_exe()?);
    command.args(["--exact", &name, "--include-ignored", "--nocapture"]);
    for (name, _) in env::vars_os() {
        let upper = name.to_string_lossy().to_uppercase();
        if upper.starts_with("AWS_") || upper.ends_with("_PROXY") {
            command.env_remove(name);
        }
    }
    command.envs([
        (INNER_RUN, "1"),
        ("AWS_ACCESS_KEY_ID", KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ("AWS_ENDPOINT_URL", &format!("http://{PROXY}")),
        ("AWS_EC2_METADATA_DISABLED", "true"),
    ]);
    namespace.confine(command.stdout(File::options().append(true).open(&log)?));
    let mut process = Process::spawn(name, command, log.path())?;
    while process.exit_status().is_none() {
        thread::sleep(POLL);
    }
    let output = String::from_utf8_lossy(&std::fs::read(&log)?).into_owned();
    let has_passed = process.exit_status().is_some_and(|status| status.success());
    // In the panic's message, it would quote the words that a `should_panic` expects.
    print!("{output}");
    assert!(has_passed && output.contains(" 1 passed;"), "the test failed in its own network, as printed");
    Ok(())
}
