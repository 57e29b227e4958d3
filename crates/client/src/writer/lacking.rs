//! What a rank has yet to store, and asking the leader for the room.

use std::collections::BTreeMap;

use reshard_base::{ErrorKind, FeatureLevel};
use reshard_wire::{
    Durability,
    message::{CatalogRequest, CatalogResponse, Lack, Unstored},
};

use super::{rank::Rank, waiting::Prospect};

#[derive(Default)]
pub(super) struct Lacking {
    /// By index, the extents of the open publish that lack copies.
    pub extents: BTreeMap<u32, Unstored>,
    /// Whether more of the rank's extents are to come.
    pub is_packing: bool,
    /// Whether all ranks share it, and have listed their extents beforehand.
    pub is_of_group: bool,
}

impl Rank {
    /// Tells the leader all that the rank lacks, for the sake of the extent with this index.
    pub async fn ask_for_room(&self, index: u32, durability: Durability, silent: Vec<String>) -> Prospect {
        let (lack, own) = {
            let Lacking { extents, is_packing, is_of_group } = &*self.lacking.lock();
            if *is_packing && !is_of_group {
                return Prospect::AwaitsRanks;
            }
            let (own, extents) = (extents.get(&index).cloned(), extents.values().cloned().collect());
            (Lack { rank: self.rank, durability, extents, is_of_group: *is_of_group, silent }, own)
        };
        let ask = async |lack| self.session.call(&CatalogRequest::MakeRoom { group: self.group, lack }).await;
        let may_be_old = *self.session.feature_level().borrow() < FeatureLevel::SECOND;
        let response = match ask(lack.clone()).await {
            // A leader of release 0.5 takes no long request.
            Err(error) if may_be_old && error.kind == ErrorKind::InvalidArgument => {
                ask(Lack { extents: Vec::from_iter(own), ..lack }).await
            }
            response => response,
        };
        match response {
            Ok(CatalogResponse::RanksAwaited) => Prospect::AwaitsRanks,
            Ok(CatalogResponse::RoomMayCome(true)) => Prospect::MayCome,
            _ => Prospect::NoRoom,
        }
    }
}
