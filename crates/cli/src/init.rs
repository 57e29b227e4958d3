//! `reshard init`: a new cluster, and its credentials.

use std::{
    fs,
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, Result};
use reshard_net::{Role, Url};
use reshard_wire::risk_of_few_voters;
use serde_json::{Map, Value, json};

use crate::{
    files,
    output::{self, Format},
};

const ROLES: [(Role, &str); 5] = [
    (Role::Admin, "everything; keep it safe, since it makes new credentials"),
    (Role::Node, "voters and stores"),
    (Role::Stager, "nodes on inference hosts"),
    (Role::Writer, "trainers"),
    (Role::Reader, "inference workers"),
];

#[derive(clap::Args)]
pub struct InitArgs {
    /// The first voter's folder, which also gets the URL files
    #[arg(long, env = "RESHARD_DIR")]
    dir: PathBuf,
    /// The address of every voter, this one included
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    voters: Vec<String>,
    /// Use no TLS between hosts; only for a network that you trust
    #[arg(long)]
    plain: bool,
    #[command(flatten)]
    few_voters: FewVoters,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct FewVoters {
    /// Allow one or two voters, though the loss of one then stops the cluster, or loses all its versions
    #[arg(long, env = "RESHARD_FEW_VOTERS", value_parser = clap::builder::BoolishValueParser::new())]
    pub few_voters: bool,
}

impl FewVoters {
    /// Refuses to found a cluster with too few voters. The `remedy` says how to have more.
    pub fn check(&self, voters: usize, remedy: &str) -> Result<()> {
        risk_of_few_voters(voters).filter(|_| !self.few_voters).map_or(Ok(()), |risk| {
            Err(Error::invalid(format!(
                "{risk}; {remedy}, or accept that with --few-voters or RESHARD_FEW_VOTERS=1"
            )))
        })
    }
}

pub fn init(args: InitArgs) -> Result<()> {
    check_voters(&args.voters)?;
    args.few_voters.check(args.voters.len(), "list three or five")?;
    let admin = create_cluster(&args.dir, &args.dir, args.voters, args.plain)?;
    args.format.announce(cluster_json(&args.dir, &admin), || {
        format!(
            "{}\nStart this folder's voter with `reshard node --dir {:?} --voter --store \
             --listen ADDRESS`,\nand the others with a copy of node.url, after `reshard format` on each folder.\n\
             The cluster opens once all {} are up.",
            cluster_text(&args.dir, &admin),
            args.dir,
            admin.addresses().len()
        )
    })
}

/// Describes a new cluster, whose URL files are in `dir`.
pub fn cluster_json(dir: &Path, admin: &Url) -> Value {
    let path = |&(role, _): &(Role, _)| (role.to_string(), json!(url_file(dir, role).to_string_lossy()));
    let paths: Map<_, _> = ROLES.iter().map(path).collect();
    json!({ "cluster": output::id(admin.cluster_id()), "voters": admin.addresses(), "url_files": paths })
}

/// The same for people.
pub fn cluster_text(dir: &Path, admin: &Url) -> String {
    let rows = ROLES.map(|(role, use_)| [url_file(dir, role).display().to_string(), use_.into()]);
    format!(
        "Created cluster {}.\n\n{}",
        output::id(admin.cluster_id()),
        output::headed(["URL FILE", "FOR"], rows)
    )
}

/// Where a cluster's folder keeps the URL for a role.
pub fn url_file(dir: &Path, role: Role) -> PathBuf {
    dir.join(format!("{role}.url"))
}

/// Deletes the URL files in `dir`.
pub fn remove_url_files(dir: &Path) -> Result<()> {
    let mut present = ROLES.iter().map(|&(role, _)| url_file(dir, role)).filter(|path| path.exists());
    present.try_for_each(|path| fs::remove_file(&path).map_err(|it| files::path_error("delete", &path, it)))
}

/// Makes `founder` the founding voter's folder, writes the URL files in `dir`, and returns the admin's URL.
pub fn create_cluster(dir: &Path, founder: &Path, voters: Vec<String>, plain: bool) -> Result<Url> {
    let admin = draw_cluster(dir, voters, plain)?;
    files::create_private_dir(founder)?;
    reshard_node::init(founder, admin.cluster_id())?;
    write_url_files(dir, &admin).map(|()| admin)
}

/// The admin's URL of a new cluster, whose URL files are to go in `dir`. It writes nothing.
pub fn draw_cluster(dir: &Path, voters: Vec<String>, plain: bool) -> Result<Url> {
    check_voters(&voters)?;
    if let Some(used) = ROLES.iter().map(|&(role, _)| url_file(dir, role)).find(|path| path.exists()) {
        return Err(Error::conflict(format!(
            "{used:?} exists, so this folder has a cluster; choose another"
        )));
    }
    Ok(Url::create(voters, plain))
}

/// Writes a URL for each role in `dir`.
pub fn write_url_files(dir: &Path, admin: &Url) -> Result<()> {
    for (role, _) in ROLES {
        let url = if role == Role::Admin { admin.clone() } else { admin.issue(role)? };
        files::write_url(&url_file(dir, role), &url)?;
    }
    Ok(())
}

pub fn check_voters(voters: &[String]) -> Result<()> {
    let (count, most) = (voters.len(), reshard_node::MAX_VOTERS);
    if count > most {
        return Err(Error::invalid(format!("a cluster has at most {most} voters, not {count}")));
    }
    check_addresses("voter", voters)
}

/// Checks that others can reach each address, and that no two are the same.
pub fn check_addresses(what: &str, addresses: &[String]) -> Result<()> {
    for (index, address) in addresses.iter().enumerate() {
        Url::check_address(address).context(|| format!("{what} {address:?}"))?;
        if address.starts_with("0.0.0.0:") || address.starts_with("[::]:") || address.ends_with(":0") {
            return Err(Error::invalid(format!(
                "{what} {address:?} is not an address that others can reach"
            )));
        }
        if addresses[..index].contains(address) {
            return Err(Error::invalid(format!("{what} {address:?} is listed twice")));
        }
    }
    Ok(())
}
