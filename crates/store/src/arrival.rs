//! An extent or a delta on its way in, from a writer or from another store, and the checks of its bytes.

use reshard_base::{Error, ErrorCode, Result, checksum};
use reshard_memory::Buffer;
use reshard_net::Connection;
use reshard_plan::{CHUNK_BYTES, Checksums, Delta};
use reshard_wire::{Durability, Seal, chain::Link, message::Witness};
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{coded::may_be_coded, parity::Tail};

/// An extent that a writer offers.
pub struct Offer {
    /// Orders the extents that wait.
    pub turn: u32,
    /// Whether the writer has no other store left, and so waits for a slow disk.
    pub insists: bool,
    /// What its bytes must be.
    pub seal: Seal,
    /// How it must be kept.
    pub durability: Durability,
}

/// The memory of an extent that isn't saved yet.
pub(super) struct Arrival {
    pub buffer: Buffer,
    /// Counts it among the arrivals whose memory others wait for.
    pub counted: TaskTrackerToken,
    /// The tail of its file, if it is a whole extent that goes to the disk.
    pub tail: Option<Tail>,
}

/// Fills the buffer, and adds each chunk to the checksums and to the tail while it is still in the cache.
pub(super) async fn read_chunks(connection: &mut Connection, arrival: &mut Arrival) -> Result<Vec<u64>> {
    let mut sums = Vec::new();
    for chunk in arrival.buffer.chunks_mut(CHUNK_BYTES) {
        connection.read_payload(chunk).await?;
        // A coded file has another tail.
        arrival.tail.take_if(|_| sums.is_empty() && may_be_coded(chunk));
        if let Some(tail) = &mut arrival.tail {
            tail.add(sums.len() * CHUNK_BYTES, chunk);
        }
        sums.push(checksum(chunk));
    }
    Ok(sums)
}

pub(super) fn check_arrival(seal: &Seal, sums: &[u64]) -> Result<()> {
    match seal.sums == sums {
        true => Ok(()),
        false => Err(damaged(seal, "its bytes don't give its checksums")),
    }
}

fn damaged(seal: &Seal, how: &str) -> Error {
    Error::unavailable(format!("{} was damaged on its way: {how}", seal.id)).with_code(ErrorCode::DamagedPut)
}

/// Checks that a writer's delta leads from its parent's bytes to those that were sealed. It decodes the delta, and needs
/// no base.
pub(super) fn check_new_delta(link: &Link, witness: Witness, delta: &[u8]) -> Result<()> {
    let seal = &link.seal;
    let value = check_delta(link, delta).and_then(|()| Delta::parse(delta)?.value());
    let value = value.map_err(|error| damaged(seal, &error.message))?;
    if seal.linear_sum != Some(witness.parent_sum + value) {
        return Err(damaged(seal, "its delta doesn't lead from its parent's sum to its own"));
    }
    if Checksums::guard_of(&seal.sums) != witness.guard {
        return Err(damaged(seal, "its checksums aren't those that the writer took"));
    }
    Ok(())
}

/// Checks the writer's word for the parent's sum, if the parent's own seal has one.
pub(super) fn check_parent(link: &Link, witness: Witness, parent: &Seal) -> Result<()> {
    match parent.linear_sum.is_none_or(|sum| sum == witness.parent_sum) {
        true => Ok(()),
        false => Err(damaged(&link.seal, "its parent was stored with another sum")),
    }
}

/// Checks that these bytes are the link's delta.
pub(super) fn check_delta(link: &Link, delta: &[u8]) -> Result<()> {
    if checksum(delta) != link.sum {
        return Err(Error::unavailable(format!("the delta of {} has a wrong checksum", link.seal.id)));
    }
    if Delta::parse(delta)?.extent_len() != link.seal.len as usize {
        return Err(Error::invalid(format!("the delta of {} is for another length", link.seal.id)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use reshard_plan::{Lanes, Sum, changes};
    use reshard_wire::{ExtentId, PublishId, chain::State};

    use super::*;

    #[test]
    fn a_delta_from_other_bytes_is_refused_unless_the_parent_has_no_sum() {
        let seal = |sequence, bytes: &[u8]| Seal {
            linear_sum: Some(Sum::of_bytes(bytes, 0)),
            ..Seal::of(ExtentId { publish: PublishId { group: 1, sequence }, index: 0 }, bytes)
        };
        let [stored, compared, new] = [1, 2, 3].map(|first| [vec![first], vec![0; 399]].concat());
        let delta = changes::encode(&Lanes::uniform(2, new.len()), &compared, &new).unwrap();
        let (parent, len) = (seal(0, &stored), delta.len() as u32);
        let link =
            Link { seal: seal(1, &new), parent: State::of(&parent), count: 1, len, sum: checksum(&delta) };
        let witness = Witness { parent_sum: Sum::of_bytes(&compared, 0), guard: Checksums::of(&new).guard };
        assert_eq!(check_new_delta(&link, witness, &delta), Ok(()));
        assert_eq!(check_parent(&link, witness, &parent).unwrap_err().code, ErrorCode::DamagedPut);
        assert_eq!(check_parent(&link, witness, &seal(0, &compared)), Ok(()));
        assert_eq!(check_parent(&link, witness, &Seal { linear_sum: None, ..parent }), Ok(()));
    }
}
