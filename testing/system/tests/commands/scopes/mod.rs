//! Credentials for some models only: a team does all its own work, and gets nothing of another's.

mod every_request;
mod teams;

use crate::common::Cluster;

/// The two teams' models. Every text that team A is sent is searched for `SECRET`.
const OWN: &str = "team-a/policy";
const OTHER: &str = "team-b/secret";
const SECRET: &str = "secret";

/// A new URL with this role, for the models that fit the patterns.
fn issue(cluster: &Cluster, role: &str, models: &str) -> String {
    cluster.json(&["credential", "issue", role, "--models", models])["url"].as_str().unwrap().to_owned()
}
