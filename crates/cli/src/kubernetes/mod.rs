//! `reshard kubernetes`: the two steps of the Helm chart that need the API server.

mod api;
mod founding;
mod place;

use reshard_base::Result;

#[derive(clap::Subcommand)]
pub enum KubernetesCommand {
    /// Found a cluster on waiting pods, unless that was ever done, and keep its URLs in Secrets
    Found(founding::FoundArgs),
    /// Write a node's site and rack, from the labels of its machine
    Place(place::PlaceArgs),
}

pub async fn kubernetes(command: KubernetesCommand) -> Result<()> {
    let api = api::Api::of_this_pod()?;
    match command {
        KubernetesCommand::Found(args) => founding::found(&api, &args).await,
        KubernetesCommand::Place(args) => place::place(&api, args).await,
    }
}
