//! The process of one node of a local cluster.

use std::{
    ffi::{OsStr, OsString},
    fs::{File, OpenOptions},
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    process::Stdio,
};

use reshard_base::{Context, Error, Result};
use reshard_net::{Role, default_socket};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal};
use serde::Serialize;
use tokio::process::{Child, Command};

use super::{
    folder::{Folder, MAX_VOTERS, node_dir},
    ports::address,
};
use crate::{
    files::{PRIVATE, path_error},
    init::url_file,
    node::http_address,
};

const LOG_TAIL_BYTES: u64 = 4096;

/// A running node. It serialises as `up --json` prints it.
#[derive(Serialize)]
pub struct Node {
    pub pid: u32,
    pub dir: String,
    pub command: Vec<String>,
    pub address: String,
    pub socket: String,
    pub voter: bool,
    pub http: Option<String>,
    pub log: PathBuf,
    #[serde(skip)]
    child: Child,
}

impl Node {
    /// The node dies with the calling thread, which must therefore last as long as the command.
    pub fn start(folder: &Folder, index: usize, program: &[OsString], http: Option<&str>) -> Result<Self> {
        let text = |path: PathBuf| path.to_string_lossy().into_owned();
        let (dir, address) = (text(node_dir(&folder.path, index)), address(folder.ports[index]));
        let default = default_socket(&folder.admin)?;
        let socket = text(if index == 0 { default } else { default.with_extension(format!("{index}.sock")) });
        let voter = index < MAX_VOTERS;

        let mut command: Vec<String> = program.iter().map(|word| text(word.into())).collect();
        let url_file = text(url_file(&folder.path, Role::Node));
        command
            .extend(["node", "--dir", &dir, "--url-file", &url_file, "--listen", &address].map(String::from));
        command
            .extend(["--host-id", &format!("up-{index}"), "--socket", &socket, "--store"].map(String::from));
        command.extend(voter.then(|| "--voter".into()));
        let http = http.map(http_address);
        command.extend(http.iter().flat_map(|address| ["--http".into(), address.clone()]));

        let log = folder.path.join(format!("node-{index}.log"));
        let log_file = OpenOptions::new().create(true).append(true).mode(PRIVATE).open(&log);
        let log_file = log_file.map_err(|error| path_error("write", &log, error))?;
        let child = spawn(&command, log_file).context(|| format!("cannot start {:?}", command[0]))?;
        let pid = child.id().expect("nobody has waited for it yet");
        Ok(Self { pid, dir, command, address, socket, voter, http, log, child })
    }

    /// How the node ended, if it has.
    pub fn exit(&mut self) -> Option<Error> {
        let status = self.child.try_wait().ok()??;
        let last_words = self.last_error().map(|line| format!(": {line}")).unwrap_or_default();
        Some(Error::unavailable(format!(
            "the node at {} ended ({status}){last_words}; its log is {:?}",
            self.address, self.log
        )))
    }

    fn last_error(&self) -> Option<String> {
        let (mut log, mut tail) = (File::open(&self.log).ok()?, Vec::new());
        log.seek(SeekFrom::Start(log.metadata().ok()?.len().saturating_sub(LOG_TAIL_BYTES))).ok()?;
        log.take(LOG_TAIL_BYTES).read_to_end(&mut tail).ok()?;
        Some(String::from_utf8_lossy(&tail).lines().last()?.strip_prefix("error: ")?.to_owned())
    }

    /// Asks the node to stop, and waits until it has.
    pub async fn stop(&mut self) {
        // There is no id once the process is reaped, so no other process can get these signals.
        if let Some(pid) = self.child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, Signal::TERM);
            let _ = kill_process(pid, Signal::CONT);
        }
        let _ = self.child.wait().await;
    }

    /// Kills the node, unless it has ended.
    pub async fn kill(&mut self) {
        let _ = self.child.kill().await;
    }
}

fn spawn(words: &[String], log: File) -> io::Result<Child> {
    child_node(words).stdout(log.try_clone()?).stderr(log).env_remove("RESHARD_HTTP").spawn()
}

/// The command of one of several nodes. It dies with the thread that starts it.
pub fn child_node(words: &[impl AsRef<OsStr>]) -> Command {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).stdin(Stdio::null()).kill_on_drop(true);
    // Budgets and log settings are inherited, but these would give every node the same identity.
    for name in ["RESHARD_ADVERTISE", "RESHARD_CONFIG", "RESHARD_VOTER", "RESHARD_SCRATCH"] {
        command.env_remove(name);
    }
    let parent = getpid();
    let die_with_parent = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(die_with_parent) };
    command
}
