//! What a spill file holds. For each parcel, it has a checksum of each page, and then the bytes, sorted by view.
//! So a reader reads and checks only the pages that have bytes of its own. See `journal/sorted-spills.md`.

use std::{
    fs::File,
    ops::Range,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::Arc,
};

use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, checksum};
use reshard_plan::{MAX_PARCEL_BYTES, Plan, Seams, Sorting};
use reshard_wire::message::ParcelName;

/// This many bytes of a sorted parcel have one checksum.
const PAGE_BYTES: usize = 8 << 10;
/// A reader checksums each this many bytes while they are in its core's cache.
const READ_BYTES: usize = 32 * PAGE_BYTES;
/// The most buffers that one file keeps for later.
const MAX_SPARES: usize = 8;

type PageSum = [u8; 8];

/// Buffers for a parcel. Fresh pages would cost more than all else that is done to it.
#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<Vec<u8>>>);

impl Spares {
    /// It has [`MAX_PARCEL_BYTES`], with any values.
    pub fn take(&self) -> Vec<u8> {
        let spare = self.0.lock().pop();
        spare.unwrap_or_else(|| vec![0; MAX_PARCEL_BYTES])
    }

    pub fn give_back(&self, buffer: Vec<u8>) {
        let mut spares = self.0.lock();
        if spares.len() < MAX_SPARES {
            spares.push(buffer);
        }
    }

    fn with(&self, work: impl FnOnce(&mut [u8]) -> Result<()>) -> Result<()> {
        let mut buffer = self.take();
        work(&mut buffer).map(|()| self.give_back(buffer))
    }
}

/// Where a parcel's record starts, if so many bytes and parcels come before it.
fn record_start(bytes: u64, parcels: u32) -> u64 {
    bytes + (bytes / PAGE_BYTES as u64 + u64::from(parcels)) * size_of::<PageSum>() as u64
}

pub(crate) fn file_len(plan: &Plan) -> u64 {
    record_start(plan.bytes(), plan.parcel_count())
}

/// One parcel's part of the file.
pub(crate) struct Record<'a> {
    start: u64,
    sums_len: usize,
    parcel_len: usize,
    sorting: Sorting<'a>,
    /// It is in every page's checksum, so that right bytes in the wrong place fail too.
    key: u64,
}

impl<'a> Record<'a> {
    pub fn new(plan: &'a Plan, seams: &Seams, name: ParcelName) -> Self {
        let (parcel, sorting) = (plan.parcel(name.index), Sorting::new(plan, seams, name.index));
        Self {
            start: record_start(parcel.offset, name.index),
            sums_len: (parcel.len as usize).div_ceil(PAGE_BYTES) * size_of::<PageSum>(),
            parcel_len: parcel.len as usize,
            key: name.checksum(&sorting.order().to_le_bytes()),
            sorting,
        }
    }

    fn sum(&self, page: usize, bytes: &[u8]) -> PageSum {
        (checksum(bytes) ^ self.key.wrapping_add(page as u64)).to_le_bytes()
    }

    /// Writes the parcel with `write_at`, which takes an offset in the file.
    pub fn write(
        &self,
        spares: &Spares,
        parcel: &[u8],
        write_at: impl Fn(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let write = |sorted: &[u8]| {
            let sums = sorted.chunks(PAGE_BYTES).enumerate().flat_map(|(page, bytes)| self.sum(page, bytes));
            write_at(self.start, &Vec::from_iter(sums))?;
            write_at(self.start + self.sums_len as u64, sorted)
        };
        if self.sorting.is_in_order() {
            return write(parcel);
        }
        spares.with(|sorted| {
            self.sorting.sort(parcel, sorted);
            write(&sorted[..self.parcel_len])
        })
    }

    /// The parcel as it came. Whoever gets it next checks it, by the checksum that it was cut with.
    pub fn read_back(
        &self,
        spares: &Spares,
        read_at: impl Fn(u64, &mut [u8]) -> Result<()>,
    ) -> Result<Vec<u8>> {
        let mut parcel = vec![0; self.parcel_len];
        spares.with(|sorted| {
            let read = read_at(self.start + self.sums_len as u64, &mut sorted[..self.parcel_len]);
            read.map(|()| self.sorting.unsort(sorted, &mut parcel))
        })?;
        Ok(parcel)
    }

    /// The runs of whole pages that have the sorting's cells.
    fn runs(&self) -> Vec<Range<usize>> {
        let mut runs = Vec::<Range<usize>>::new();
        for Range { start, end } in self.sorting.ranges() {
            let (start, end) =
                (start - start % PAGE_BYTES, end.next_multiple_of(PAGE_BYTES).min(self.parcel_len));
            match runs.last_mut() {
                Some(last) if start <= last.end => last.end = end,
                _ => runs.push(start..end),
            }
        }
        runs
    }

    /// Reads and checks those pages. `place` says where in the buffer each part of the sorted parcel goes.
    fn read(&self, file: &File, buffer: &mut [u8], place: fn(usize) -> usize) -> Result<()> {
        let (runs, mut sums) = (self.runs(), vec![0; self.sums_len]);
        if !runs.is_empty() {
            file.read_exact_at(&mut sums, self.start)?;
        }
        for run in runs {
            for start in run.clone().step_by(READ_BYTES) {
                let part = &mut buffer[place(start)..][..READ_BYTES.min(run.end - start)];
                let offset = self.start + (self.sums_len + start) as u64;
                file.read_exact_at(part, offset)?;
                let is_sound = |(page, bytes)| sums.as_chunks().0.get(page) == Some(&self.sum(page, bytes));
                if !(start / PAGE_BYTES..).zip(part.chunks(PAGE_BYTES)).all(is_sound) {
                    return Err(Error::unavailable(format!("it is damaged near byte {offset}")));
                }
            }
        }
        Ok(())
    }
}

/// A reader's side of one spill file.
pub struct Spilled {
    file: File,
    seams: Seams,
    demand: Hash,
    digests: Vec<Hash>,
    plan: Arc<Plan>,
    spares: Spares,
}

impl Spilled {
    /// Takes what the node said of the file. `digests` are those of all the version's extents.
    pub fn new(file: OwnedFd, seams: Seams, demand: Hash, digests: Vec<Hash>, plan: Arc<Plan>) -> Self {
        Self { file: file.into(), seams, demand, digests, plan, spares: Spares::default() }
    }

    /// Gives each of an extent's parcels its part of `buffer`, which must have exactly their length.
    pub fn parcels<'a>(
        &self,
        extent: u32,
        mut buffer: &'a mut [u8],
    ) -> impl Iterator<Item = (u32, &'a mut [u8])> {
        self.plan.parcels_of(extent).map(move |index| {
            let len = self.plan.parcel(index).len as usize;
            (index, buffer.split_off_mut(..len).expect("the parcels make up the buffer"))
        })
    }

    /// Checks what a view with this plan takes of one extent, and keeps none of it.
    pub fn check(&self, extent: u32, view: &Plan) -> Result<()> {
        self.spares.with(|scratch| {
            let check = |index| self.record(index, view)?.read(&self.file, scratch, |_| 0);
            self.plan.parcels_of(extent).try_for_each(check)
        })
    }

    /// Reads and checks what a view takes of a parcel. Bytes that the view doesn't take may be left as they are.
    pub fn read(&self, index: u32, view: &Plan, parcel: &mut [u8]) -> Result<()> {
        let record = self.record(index, view)?;
        if record.sorting.is_in_order() {
            return record.read(&self.file, parcel, |start| start);
        }
        self.spares.with(|sorted| {
            record.read(&self.file, sorted, |start| start).map(|()| record.sorting.unsort(sorted, parcel))
        })
    }

    fn record(&self, index: u32, view: &Plan) -> Result<Record<'_>> {
        let digest = self.digests.get(self.plan.parcel(index).extent as usize);
        let digest = *digest.ok_or_else(|| Error::unavailable(format!("parcel {index} has no digest")))?;
        let name = ParcelName { digest, demand: self.demand, order: self.plan.order(), index };
        let mut record = Record::new(&self.plan, &self.seams, name);
        record.sorting.narrow_to(view);
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use reshard_memory::Budget;
    use reshard_plan::{DType, Declaration, Demand, Layout, Shard};

    use super::*;
    use crate::SpillFolder;

    #[tokio::test]
    async fn a_relay_gets_the_parcel_back_and_damage_fails_only_the_reader_whose_page_it_is() {
        let shape = [64, 1024];
        let declaration = Declaration::new(&[Shard::whole("w", DType::U8, &shape)], &[], 1).unwrap();
        let layout = Layout::seal(&[declaration]).unwrap();
        let half =
            |start| Demand::of(&[Shard::part("w", DType::U8, &shape, &[0, start], &[64, 512])]).unwrap();
        let views = [0, 512].map(half);
        let (demand, seams) = (Demand::of_host(&views), Seams::of(&layout, &views));
        let (plan, own) =
            (Arc::new(Plan::new(&layout, &demand)), views.map(|view| Plan::new(&layout, &view)));
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(SpillFolder::open(dir.path().into(), Budget::new("the disk", u64::MAX)));
        let file = folder.claim(&plan, seams.clone(), 1, Error::full("no memory")).unwrap();

        let name =
            ParcelName { digest: Hash::of(b"one"), demand: demand.hash(), order: plan.order(), index: 0 };
        let (record, parcel) =
            (Record::new(&plan, &seams, name), Vec::from_iter((0..251).cycle().take(64 << 10)));
        file.write_parcel(&record, &parcel).unwrap();
        assert!(file.read_parcel(&record).unwrap() == parcel);

        let are_sound = |digest| {
            let fd = file.fd().try_clone_to_owned().unwrap();
            let spilled = Spilled::new(fd, seams.clone(), name.demand, vec![digest], plan.clone());
            own.each_ref().map(|own| spilled.check(0, own).is_ok())
        };
        assert_eq!((are_sound(name.digest), are_sound(Hash::of(b"another"))), ([true; 2], [false; 2]));
        file.write(60 << 10, &[255]).unwrap();
        assert_eq!(are_sound(name.digest), [true, false]);
    }
}
