# The wheel crashed at exit while a daemon thread was in a call

**Found** the first time that all Python tests ran on the wheel and not on `maturin develop`: a test of forks ended with
SIGSEGV. I first suspected the forks, and then the load. 400 runs of a shorter script on a development build all passed.
On the wheel, with no fork at all, 182 of 200 crashed.

**Cause.** Python 3.11 ends a daemon thread that asks for the GIL during an exit with `pthread_exit`. glibc unwinds that
thread with libgcc, which calls Rust's personality routine for our frames. Zig links the wheel, and puts LLVM's unwinder
in libgcc's place. So the routine handed libgcc's context to LLVM's functions. The release's wheel was built in the same way.

**Fix.** `scripts/wheel` links the system's `libgcc_s.so.1`, which manylinux allows. 300 of 300 runs then passed. Parking
such threads before they ask for the GIL would have covered only our own waits, and not Python code that we call.

**Test.** `test_a_process_exits_cleanly_while_daemon_threads_are_in_calls` in `python/tests/test_process.py`. Only the wheel
can fail it, and `scripts/check` tests the wheel.
