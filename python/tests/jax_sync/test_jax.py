import socket
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.fixture
def start_job(cluster, model, monkeypatch):
    """The coordinator's port stays bound, without listening, so that no other test gets it."""
    monkeypatch.setenv("JAX_PLATFORMS", "cpu")
    processes = []

    def start(script, *arguments):
        command = [sys.executable, Path(__file__).with_name(script), cluster.url, model, str(port)]
        for process in "01":
            processes.append(
                subprocess.Popen([*command, process, *arguments], stdout=subprocess.PIPE, text=True)
            )
        return processes

    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port = reserved.getsockname()[1]
        yield start
    for process in processes:
        process.kill()
        process.wait()


def has_passed(process):
    return process.communicate(timeout=300)[0].endswith("passed\n")


def test_two_processes_publish_rows_and_fetch_blocks(store, model, start_job):
    assert all(map(has_passed, start_job("job.py")))
    assert store.latest(model) == 3


def test_a_fetch_fails_in_both_processes_if_one_is_interrupted_late_or_paused(start_job):
    assert all(map(has_passed, start_job("stranded.py")))


def test_two_processes_that_poll_out_of_step_keep_what_they_have_staged(start_job):
    assert all(map(has_passed, start_job("polling.py")))


INTERRUPTED = """
import itertools, sys, time
from reshard import _jax_votes

def interrupt(frame, event, argument):
    # Python runs a signal's handler when a built-in function has returned.
    if event == "c_return" and next(returns) == chosen:
        raise KeyboardInterrupt

def ask():
    return _jax_votes._ask(lambda _: time.sleep(0.01) or "answer", time.monotonic() + 20)

for chosen in itertools.count():
    assert ask() == "answer"
    returns = itertools.count()
    try:
        sys.setprofile(interrupt)
        ask()
        sys.setprofile(None)
        break
    except KeyboardInterrupt:
        pass
assert chosen > 3
"""


def test_the_coordinator_is_still_asked_wherever_ctrl_c_has_ended_a_question():
    subprocess.run([sys.executable, "-c", INTERRUPTED], check=True, timeout=300)
