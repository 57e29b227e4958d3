//! A [loan](crate::storages) of memory from torch's own host allocator, which makes no Python object.
//!
//! The storage's owner waits in a slot of a table. Meanwhile the storage has a deleter that does nothing, whose argument
//! is the slot's number, so that calls which overlap find the slot and share it.

use std::ffi::c_void;

use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::storage_fields::{Fields, Head};

type Deleter = unsafe extern "C" fn(*mut c_void);

#[derive(Clone, Copy, Default)]
struct Slot {
    head: usize,
    address: usize,
    owner: [usize; 2],
    was_resizable: u8,
    loans: u32,
}

/// The slots, and the numbers of the free ones. It is only locked with the GIL, so a fork never finds it locked.
static TABLE: Mutex<(Vec<Slot>, Vec<usize>)> = Mutex::new((Vec::new(), Vec::new()));
/// A function may have several addresses, and a static has one value.
static LENT: Deleter = free_nothing;

#[inline(never)]
unsafe extern "C" fn free_nothing(_: *mut c_void) {}

/// Dropping the last one of a storage gives the allocation back.
pub struct PlainLoan<'py> {
    _storage: Bound<'py, PyAny>,
    head: *mut Head,
    address: usize,
    slot: usize,
}

impl<'py> PlainLoan<'py> {
    /// It gives `None` if the memory is from elsewhere.
    ///
    /// # Safety
    /// `head` must be that of `storage`.
    pub unsafe fn take(fields: Fields, storage: &Bound<'py, PyAny>, head: *mut Head) -> Option<Self> {
        // SAFETY: the storage is live. torch itself changes these fields with no more than the GIL.
        let (now, (slots, free)) = (unsafe { &mut *head }, &mut *TABLE.lock());
        let ([deleter, mut slot], address) = (now.owner, now.address);
        if deleter == fields.plain_deleter && address != 0 {
            slot = free.pop().unwrap_or(slots.len());
            slots.resize(slots.len().max(slot + 1), Slot::default());
            slots[slot] = Slot {
                head: head.addr(),
                address,
                owner: now.owner,
                was_resizable: now.is_resizable,
                loans: 0,
            };
            (now.owner, now.is_resizable) = ([LENT as usize, slot], 0);
        } else if deleter != LENT as usize
            || (slots[slot].head, slots[slot].address) != (head.addr(), address)
        {
            return None;
        }
        slots[slot].loans += 1;
        Some(Self { _storage: storage.clone(), head, address, slot })
    }

    /// Those of the allocation.
    pub fn addresses(&self) -> std::ops::Range<usize> {
        // SAFETY: this keeps the storage alive.
        let [address, bytes, _] = unsafe { &*self.head }.mark();
        address..address + bytes
    }

    /// Whether the storage has been given other memory since.
    pub fn has_moved(&self) -> bool {
        // SAFETY: this keeps the storage alive.
        let now = unsafe { &*self.head };
        (now.address, now.owner) != (self.address, [LENT as usize, self.slot])
    }
}

impl Drop for PlainLoan<'_> {
    fn drop(&mut self) {
        let (slots, free) = &mut *TABLE.lock();
        slots[self.slot].loans -= 1;
        if slots[self.slot].loans > 0 {
            return;
        }
        let Slot { owner, was_resizable, .. } = std::mem::take(&mut slots[self.slot]);
        free.push(self.slot);
        // SAFETY: the storage is live. The owner is torch's own, and goes back to it or is run, once.
        unsafe {
            if !self.has_moved() {
                ((*self.head).owner, (*self.head).is_resizable) = (owner, was_resizable);
            } else if (*self.head).address != self.address {
                std::mem::transmute::<usize, Deleter>(owner[0])(owner[1] as *mut c_void);
            }
        }
    }
}
