# A node whose socket was deleted could no longer reach itself

A node calls its own store and voter through its Unix socket. Once that file was deleted, a leader's own store stayed "not ready". With one of three nodes lost as well, a publish failed after 100 s with
"the catalog's leader can't reach the stores that this rank can". No data was lost.

Three nodes of a job shared one machine, and the end of one deleted the default socket, which another had taken. That happened in 7 of 24 runs. A cleaner of `/tmp` would do the same to a job that runs for weeks.

**Fix.** A node looks for its socket's file every second, and makes the socket again. `reshard job node` also deletes only a socket on which nobody listens.

**Test.** `a_node_makes_its_socket_again_when_a_cleaner_has_deleted_it`, in `crates/cli/tests/deploy.rs`.
