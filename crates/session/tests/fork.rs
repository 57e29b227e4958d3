//! What a forked child shares with its parent.

use std::sync::Mutex;

use reshard_session::Environment;

#[tokio::test]
async fn a_forked_child_finds_none_of_its_parents_globals_locked() {
    let environment = Environment::real();
    let global = environment.global::<Mutex<u8>>();
    let _locked = global.lock().unwrap();
    let is_locked = || environment.global::<Mutex<u8>>().try_lock().is_err();
    let mut status = -1;
    // SAFETY: this file has one test, so no other thread is at work, and the child never returns.
    unsafe {
        match libc::fork() {
            0 => libc::_exit(is_locked().into()),
            child => libc::waitpid(child, &mut status, 0),
        }
    };
    assert_eq!((status, is_locked()), (0, true));
}
