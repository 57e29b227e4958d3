//! Host memory that can be lent to the kernel for sending.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use reshard_base::Result;
use reshard_memory::Memory;
use reshard_session::PeerCall;
use reshard_wire::message::Body;

/// One extent's bytes on the host. They never change while an upload has them.
pub struct Pages {
    memory: Memory,
    /// The sends that have begun and not ended well. The kernel may still read the pages for them.
    loans: AtomicUsize,
}

impl Pages {
    /// Takes the memory that has, or will get, the extent.
    pub fn new(memory: Memory) -> Arc<Self> {
        Arc::new(Self { memory, loans: AtomicUsize::new(0) })
    }

    /// Its bytes.
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// The memory for another use, unless anything may still read it.
    pub(crate) fn into_memory(pages: Arc<Self>) -> Option<Memory> {
        Arc::into_inner(pages).filter(|pages| pages.loans.load(Relaxed) == 0).map(|pages| pages.memory)
    }

    /// Sends the whole extent.
    pub(crate) async fn send(&self, call: &mut PeerCall) -> Result<()> {
        self.loans.fetch_add(1, Relaxed);
        call.lend(&Body::Full, &self.memory).await?;
        self.loans.fetch_sub(1, Relaxed);
        Ok(())
    }

    /// Gives the bytes for writing. If anything may still read them, it leaves them to that and gives a copy.
    pub(super) fn make_mut(pages: &mut Arc<Self>) -> Result<&mut [u8]> {
        if Arc::get_mut(pages).is_none_or(|pages| *pages.loans.get_mut() > 0) {
            let mut copy = Memory::private(pages.memory.len())?;
            copy.copy_from_slice(&pages.memory);
            *pages = Self::new(copy);
        }
        Ok(&mut Arc::get_mut(pages).expect("nothing else has these pages").memory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes the one byte, and gives its address.
    fn write(pages: &mut Arc<Pages>, value: u8) -> *mut u8 {
        Pages::make_mut(pages).unwrap()[0] = value;
        pages.memory.as_ptr()
    }

    fn pages() -> Arc<Pages> {
        Pages::new(Memory::private(1).unwrap())
    }

    #[test]
    fn one_buffer_serves_every_publish() {
        let mut pages = pages();
        assert_eq!(pages.memory.as_ptr(), write(&mut pages, 1));
        assert_eq!(pages.memory.as_ptr(), write(&mut pages, 2));
    }

    #[test]
    fn pages_that_an_upload_still_has_are_left_alone() {
        let mut pages = pages();
        write(&mut pages, 1);
        let uploading = pages.clone();
        assert_eq!(Pages::make_mut(&mut pages).unwrap(), [1]);
        write(&mut pages, 2);
        assert_eq!((uploading.memory[0], pages.memory[0]), (1, 2));
    }

    #[test]
    fn pages_that_a_cancelled_send_has_lent_are_left_alone() {
        let mut pages = pages();
        let lent = write(&mut pages, 1);
        pages.loans.fetch_add(1, Relaxed);
        assert_eq!(Pages::make_mut(&mut pages).unwrap(), [1]);
        assert_ne!(pages.memory.as_ptr(), lent);
    }
}
