//! The delta that does what several do in a row. It needs no state, since steps add up.

use reshard_base::Result;

use super::{Changes, Delta, Encoder, ensure};
use crate::{CHUNK_BYTES, Sum};

impl Delta<'_> {
    /// One delta for consecutive `deltas` of an extent, unless that would save too little over the extent. No digest can
    /// show whether it is right, so its value is compared with the sum of theirs.
    pub fn merged(deltas: &[Delta<'_>]) -> Result<Option<crate::Summed>> {
        let Some(lanes) = deltas.first().map(Delta::lanes) else { return Ok(None) };
        ensure(deltas.iter().all(|delta| delta.lanes() == lanes), "it has other lanes than the one before")?;
        let mut chunks =
            Vec::from_iter(deltas.iter().map(|it| it.changed_chunks().zip(it.by_chunk()).peekable()));
        let (mut encoder, mut changes) = (Encoder::new(lanes), Changes::default());
        // By byte offset in the chunk. All are zero between chunks.
        let mut steps = vec![0; CHUNK_BYTES.min(lanes.bytes())];
        while let Some(start) = chunks.iter_mut().filter_map(|rest| Some(rest.peek()?.0.start)).min() {
            for (_, chunk) in
                chunks.iter_mut().filter_map(|rest| rest.next_if(|(bytes, _)| bytes.start == start))
            {
                chunk.decode(&mut changes)?;
                for (at, step) in changes.indices.iter().zip(&changes.steps) {
                    steps[*at as usize - start] += step;
                }
            }
            changes.clear();
            for (at, step) in steps.iter_mut().enumerate().filter(|(_, step)| **step != 0) {
                changes.push((start + at) as u32, std::mem::take(step));
            }
            if encoder.add_changes(start..start + CHUNK_BYTES, &changes).is_none() {
                return Ok(None);
            }
        }
        let Some(merged) = encoder.finish() else { return Ok(None) };
        let value = deltas.iter().map(Delta::value).sum::<Result<Sum>>()?;
        ensure(
            Delta::parse(&merged.bytes)?.value()? == value,
            "it differs from the deltas that were merged",
        )?;
        Ok(Some(merged))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changes::{Lanes, encode};

    #[test]
    fn merged_deltas_lead_to_the_last_state_and_name_each_lane_once() {
        let lanes = Lanes::from_runs([(4, CHUNK_BYTES + 40), (2, CHUNK_BYTES), (1, 1001)]);
        let (mut first, mut random) = (vec![0; lanes.bytes()], fastrand::Rng::with_seed(1));
        random.fill(&mut first);
        for one_in in [usize::MAX, 1_000_000, 500, 20] {
            let (mut state, mut deltas) = (first.clone(), Vec::new());
            for _ in 0..4 {
                let old = state.clone();
                (0..old.len() / one_in)
                    .for_each(|_| state[random.usize(..old.len()) / 7 * 7] ^= random.u8(1..4));
                deltas.push(encode(&lanes, &old, &state).unwrap());
            }
            let parsed = Vec::from_iter(deltas.iter().map(|delta| Delta::parse(delta).unwrap()));
            let merged = Delta::merged(&parsed).unwrap().map(|merged| merged.bytes);
            assert!(merged.is_some() && merged == encode(&lanes, &first, &state), "one in {one_in}");
        }
    }
}
