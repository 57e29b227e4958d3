# `revoke` passes over a node whose own credential is revoked

## Open

**Found by** a tester of the operator's tools (a model).

**How it showed.** A store's own credential was revoked, and it kept running. Then a reader's credential was revoked. The command succeeded and named no node, but that reader's status token still opened the store's `/metrics`, also after the store had restarted.

**Cause.** Such a node can no longer hear of revocations. The leader doesn't count it as lacking them, since nobody talks to it (`lacks_revocations` in `crates/leader/src/status.rs`). But its HTTP server and its listener still go by their old list.

**Proposed fix.** Have a node that is told that its own credential is revoked refuse all tokens and connections, or exit.

**Test.** `test_a_revoked_token_opens_nothing_on_a_store_whose_own_credential_is_revoked` in `python/tests/faults/test_open_bugs.py` is expected to fail. It passes if the store's credential is left alone.
