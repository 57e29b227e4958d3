//! The delta that undoes another. It needs neither state, since a step's inverse is its negative.

use reshard_base::Result;

use super::{Changes, Delta, Encoder, ensure};

impl Delta<'_> {
    /// The delta from this one's new state to its old one, unless that would save too little. It is decoded again
    /// and compared, because no digest can show whether it is right.
    pub fn inverse(&self) -> Result<Option<Vec<u8>>> {
        let (mut encoder, mut changes) = (Encoder::new(self.lanes()), Changes::default());
        for (bytes, chunk) in self.changed_chunks().zip(self.by_chunk()) {
            chunk.decode(&mut changes)?;
            changes.steps.iter_mut().for_each(|step| *step = -*step);
            if encoder.add_changes(bytes, &changes).is_none() {
                return Ok(None);
            }
        }
        let Some(inverse) = encoder.finish() else { return Ok(None) };
        self.check_inverse(&Delta::parse(&inverse.bytes)?)?;
        Ok(Some(inverse.bytes))
    }

    fn check_inverse(&self, inverse: &Delta<'_>) -> Result<()> {
        ensure(inverse.changes() == self.changes(), "its inverse has another number of changes")?;
        let (mut forwards, mut backwards) = (Changes::default(), Changes::default());
        for (chunk, inverse) in self.by_chunk().zip(inverse.by_chunk()) {
            chunk.decode(&mut forwards)?;
            inverse.decode(&mut backwards)?;
            backwards.steps.iter_mut().for_each(|step| *step = -*step);
            ensure(forwards == backwards, "its inverse has other changes")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        CHUNK_BYTES,
        changes::{Lanes, encode},
    };

    #[test]
    fn an_inverse_leads_back_at_any_density_and_width() {
        let lanes = Lanes::from_runs([(4, CHUNK_BYTES + 40), (2, 2 * CHUNK_BYTES), (1, 1001)]);
        let (mut old, mut random) = (vec![0; lanes.bytes()], fastrand::Rng::with_seed(1));
        random.fill(&mut old);
        for one_in in [usize::MAX, 1_000_000, 500, 20, 3] {
            let mut new = old.clone();
            (0..old.len() / one_in).for_each(|_| new[random.usize(..old.len())] ^= random.u8(1..4));
            let delta = encode(&lanes, &old, &new).unwrap();
            let inverse = Delta::parse(&delta).unwrap().inverse().unwrap().unwrap();
            Delta::parse(&inverse).unwrap().patch(0, &mut new).unwrap();
            assert!(new == old && inverse.len() <= delta.len() * 11 / 10, "one in {one_in}");
        }
    }
}
