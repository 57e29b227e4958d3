//! `reshard restore`: a new cluster from copies of an old one's folders.

use std::{
    fs,
    path::{Path, PathBuf},
};

use reshard_base::{Error, Result};
use reshard_net::{Role, Url};
use reshard_node::Restoration;
use serde_json::json;

use crate::{files, init, output::Format};

/// Beside the URL files, it has the id with which the other folders join.
const ID_FILE: &str = "restore.id";
/// Its name until the founder's folder is ready. While it is there, the same command goes on where it stopped.
const UNFINISHED_FILE: &str = "restore.unfinished";

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("step").required(true)))]
pub struct RestoreArgs {
    /// A stopped node's folder, or a copy of it
    #[arg(long)]
    dir: PathBuf,
    /// First, on the voter with the newest log: found a new cluster, and write its URL files in this folder
    #[arg(long, group = "step", requires = "voters", value_name = "FOLDER")]
    urls: Option<PathBuf>,
    /// The address of every voter of the new cluster, this one included
    #[arg(long, conflicts_with = "join", value_delimiter = ',', value_name = "HOST:PORT,...")]
    voters: Vec<String>,
    /// Use no TLS between hosts; only for a network that you trust
    #[arg(long, conflicts_with = "join")]
    plain: bool,
    /// Then, on every other store and voter: join the new cluster, by the id that the first step printed
    #[arg(long, group = "step", value_name = "ID")]
    join: Option<Restoration>,
    #[command(flatten)]
    few_voters: init::FewVoters,
    #[command(flatten)]
    format: Format,
}

pub fn restore(
    RestoreArgs { dir, urls, voters, plain, join, few_voters, format }: RestoreArgs,
) -> Result<()> {
    if !dir.is_dir() {
        return Err(Error::invalid(format!("{dir:?} is not a node's folder")));
    }
    if let Some(restoration) = join {
        let has_changed = restoration.join(&dir)?;
        return format.announce(json!({ "dir": dir.to_string_lossy(), "changed": has_changed }), || {
            format!("{dir:?} belongs to the new cluster. Start its node with the new node.url.")
        });
    }
    let urls = urls.expect("one of the steps is required");
    let unfinished = urls.join(UNFINISHED_FILE);
    let (restoration, admin) = match unfinished.exists() {
        true => {
            (files::read_text(&unfinished)?.parse()?, files::read_url(&init::url_file(&urls, Role::Admin))?)
        }
        false => {
            few_voters.check(voters.len(), "list three or five")?;
            begin(&dir, &urls, voters, plain)?
        }
    };
    restoration.found(&dir)?;
    fs::rename(&unfinished, urls.join(ID_FILE))
        .map_err(|error| files::path_error("rename", &unfinished, error))?;
    let mut json = init::cluster_json(&urls, &admin);
    json["join"] = json!(restoration.to_string());
    format.announce(json, || {
        format!(
            "{}\nOn the folder of every other store and voter, run\n\n    reshard restore --dir FOLDER --join \
             {restoration}\n\nThen start all nodes and jobs with the new URLs. The old ones don't work here. The archives are \
             stopped: unless this is a trial, give each model its `--archive` again.",
            init::cluster_text(&urls, &admin)
        )
    })
}

/// Writes down the new cluster before any folder is given to it.
fn begin(dir: &Path, urls: &Path, voters: Vec<String>, plain: bool) -> Result<(Restoration, Url)> {
    let admin = init::draw_cluster(urls, voters, plain)?;
    let restoration = Restoration::plan(dir, admin.cluster_id())?;
    files::create_private_dir(urls)?;
    init::write_url_files(urls, &admin)?;
    files::write_private(&urls.join(UNFINISHED_FILE), &restoration.to_string())?;
    Ok((restoration, admin))
}
