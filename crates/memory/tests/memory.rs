//! Private and shared mappings.

use std::{fmt::Debug, fs::File, os::unix::fs::FileExt, ptr, thread};

use reshard_base::{
    ErrorKind::{self, Full, InvalidArgument},
    Result,
};
use reshard_memory::{Mapping, Memory, memory_limit};
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
    mm::{MapFlags, MprotectFlags, ProtFlags, mmap, mprotect},
};

const HUGE_PAGE: usize = 2 << 20;

#[track_caller]
fn assert_fails<T: Debug>(outcome: Result<T>, kind: ErrorKind, words: &str) {
    let error = outcome.unwrap_err();
    assert!(error.kind == kind && error.message.contains(words), "{error:?}");
}

/// Bytes that don't repeat from one page to the next.
fn pattern(len: usize) -> Vec<u8> {
    (0..len as u64).map(|at| (at.wrapping_mul(at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

fn map(memory: &Memory) -> Mapping {
    Mapping::open(memory.fd().unwrap().try_clone_to_owned().unwrap()).unwrap()
}

#[test]
fn memory_of_any_length_starts_as_zeros_and_keeps_its_bytes() {
    for len in [0, 1, 4097, HUGE_PAGE, 17 * HUGE_PAGE + 5] {
        let bytes = pattern(len);
        for mut memory in [Memory::private(len).unwrap(), Memory::shared(len).unwrap()] {
            assert!(memory.len() == len && memory.iter().all(|byte| *byte == 0));
            assert!(len < HUGE_PAGE || memory.as_ptr().addr() % HUGE_PAGE == 0);
            let mapping = memory.fd().map(|_| map(&memory));
            memory.copy_from_slice(&bytes);
            memory.populate();
            assert!(*memory == bytes);
            drop(memory);
            if let Some(mapping) = mapping {
                assert!(*mapping == bytes);
            }
        }
    }
}

#[test]
fn populating_loses_no_concurrent_write() {
    for memory in [Memory::private(64 << 20).unwrap(), Memory::shared(64 << 20).unwrap()] {
        thread::scope(|scope| {
            scope.spawn(|| memory.populate());
            for offset in (0..memory.len()).step_by(4096) {
                // SAFETY: the byte is inside the memory, and nothing borrows it.
                unsafe { memory.as_ptr().add(offset).write_volatile(1) };
            }
        });
        assert!(memory.iter().step_by(4096).all(|byte| *byte == 1));
    }
}

#[test]
fn a_receiver_can_only_read() {
    let memory = Memory::shared(4096).unwrap();
    let file = File::from(memory.fd().unwrap().try_clone_to_owned().unwrap());
    assert!(file.write_at(b"x", 0).is_err() && file.set_len(0).is_err() && file.set_len(8192).is_err());
    assert_eq!(
        fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 4096),
        Err(Errno::PERM)
    );
    // SAFETY: the kernel picks the address, and the result is never used.
    let writable = unsafe { mmap(ptr::null_mut(), 4096, ProtFlags::WRITE, MapFlags::SHARED, &file, 0) };
    assert_eq!(writable, Err(Errno::PERM));
    let mapping = map(&memory);
    // SAFETY: the range is the mapping's, and it stays readable.
    let upgraded = unsafe {
        mprotect(mapping.as_ptr().cast_mut().cast(), 4096, MprotectFlags::READ | MprotectFlags::WRITE)
    };
    assert_eq!(upgraded, Err(Errno::ACCESS));
}

#[test]
fn a_file_that_could_shrink_is_not_mapped() {
    assert_fails(Mapping::open(tempfile::tempfile().unwrap().into()), InvalidArgument, "sealed");
}

#[test]
fn more_memory_than_there_is_is_full() {
    for len in [memory_limit() as usize + 1, usize::MAX] {
        assert_fails(Memory::private(len), Full, "cannot allocate");
        assert_fails(Memory::shared(len), Full, "cannot allocate");
    }
}
