"""The `reshard` command."""

import signal
import sys

from . import _native


def main() -> int:
    """Run the command with this process's arguments, and return its exit code."""
    # Python's handler only sets a flag, which nothing would look at until the command is over.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    # -P keeps a folder named reshard in the working directory from hiding this package.
    return _native.main(sys.argv[1:], [sys.executable, "-P", "-m", "reshard"])


if __name__ == "__main__":
    sys.exit(main())
