//! Forking and running out of files. Both affect a whole process, so they run in turn, in one of their own.

use std::{fs::File, io::Read, iter, time::Duration};

use reshard_memory::Memory;
use reshard_net::{Address, Connection, Endpoint, Lane, Listener, Url};
use rustix::{
    mm::{MsyncFlags, msync},
    process::{Pid, Resource, Rlimit, WaitOptions, getrlimit, setrlimit, waitpid},
};
use tokio::time::timeout;

const LONG: Duration = Duration::from_secs(60);

#[tokio::test]
async fn connections_survive_forks_and_a_shortage_of_files() {
    let endpoint = Endpoint::new(&Url::create(vec![], false)).unwrap();
    let listener = endpoint.listen(&Address::Tcp("127.0.0.1:0".into())).await.unwrap();
    a_child_neither_keeps_nor_breaks_what_its_parent_has(&endpoint, &listener).await;
    a_child_does_not_hide_its_parents_death(&endpoint, &listener).await;
    accepting_resumes_when_files_are_closed(&listener).await;
}

async fn pair(endpoint: &Endpoint, listener: &Listener) -> (Connection, Connection) {
    let (address, accept) =
        (listener.address(), async { listener.accept().await?.greet().await?.establish().await });
    tokio::try_join!(endpoint.connect(&address, Lane::Data, LONG), accept).unwrap()
}

async fn a_child_neither_keeps_nor_breaks_what_its_parent_has(endpoint: &Endpoint, listener: &Listener) {
    let (mut dropped_by_child, mut its_server) = pair(endpoint, listener).await;
    let (dropped_by_parent, mut other_server) = pair(endpoint, listener).await;
    let memory = Memory::shared(4096).unwrap();
    let (mut parent_done, done) = std::io::pipe().unwrap();
    let (mut child_ready, ready) = std::io::pipe().unwrap();
    // SAFETY: the only other thread is the test harness's, which is waiting and holds no lock.
    let child = unsafe { libc::fork() };
    if child == 0 {
        // SAFETY: syncing changes nothing, and fails if the range isn't mapped.
        let inherited = unsafe { msync(memory.as_ptr().cast(), 4096, MsyncFlags::ASYNC) }.is_ok();
        drop((dropped_by_child, memory, done, ready));
        let _ = parent_done.read(&mut [0]);
        // SAFETY: it ends the child without running the parent's exit handlers.
        unsafe { libc::_exit(inherited.into()) };
    }
    drop((ready, dropped_by_parent));
    assert_eq!(child_ready.read(&mut [0]).unwrap(), 0);
    timeout(LONG, other_server.closed()).await.unwrap();
    let (answer, sent) = tokio::join!(biased; dropped_by_child.call(&1u8), its_server.send(&2u8));
    assert_eq!((answer, sent, its_server.recv().await), (Ok(2u8), Ok(()), Ok(1u8)));
    drop(done);
    let (_, status) = waitpid(Pid::from_raw(child), WaitOptions::empty()).unwrap().unwrap();
    assert_eq!(status.exit_status(), Some(0), "the child had the memory mapped");
}

async fn a_child_does_not_hide_its_parents_death(endpoint: &Endpoint, listener: &Listener) {
    let (mut test_done, done) = std::io::pipe().unwrap();
    let (url, address) = (endpoint.url().clone(), listener.address());
    // SAFETY: the only other thread is the test harness's, which is waiting and holds no lock.
    let parent = unsafe { libc::fork() };
    if parent == 0 {
        drop(done);
        let connect_fork_and_die = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            let endpoint = Endpoint::new(&url).unwrap();
            let _connection = runtime.block_on(endpoint.connect(&address, Lane::Data, LONG)).unwrap();
            // SAFETY: the child only waits, and both end without running any destructor or exit handler.
            unsafe {
                if libc::fork() == 0 {
                    let _ = test_done.read(&mut [0]);
                }
                libc::_exit(0)
            }
        };
        // This thread is inside the test's runtime.
        let _ = std::thread::spawn(connect_fork_and_die).join();
        std::process::abort();
    }
    let mut server = listener.accept().await.unwrap().greet().await.unwrap().establish().await.unwrap();
    waitpid(Pid::from_raw(parent), WaitOptions::empty()).unwrap();
    timeout(LONG, server.closed()).await.expect("the child keeps the connection open");
}

async fn accepting_resumes_when_files_are_closed(listener: &Listener) {
    let _client = std::net::TcpStream::connect(listener.address().to_string()).unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let files: Vec<File> = iter::from_fn(|| File::open("/dev/null").ok()).collect();
    let mut accept = std::pin::pin!(listener.accept());
    assert!(timeout(Duration::from_millis(100), &mut accept).await.is_err());
    drop(files);
    assert!(timeout(LONG, accept).await.unwrap().is_ok());
}
