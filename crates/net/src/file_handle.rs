//! The name by which a file system exports a file. Unlike an inode's number, it is not given to a later file.

use std::{fs::File, os::fd::AsRawFd};

use rustix::fs::fstatfs;

/// The kernel's `MAX_HANDLE_SZ`.
const MAX_BYTES: usize = 128;

/// The kernel's `struct file_handle`, with room for the longest.
#[repr(C)]
struct Handle {
    len: u32,
    kind: i32,
    bytes: [u8; MAX_BYTES],
}

/// A file's handle, if its file system has ones that outlast a mount, and this process may ask.
pub fn file_handle(file: &File) -> Option<Vec<u8>> {
    // FUSE numbers its files anew at each mount.
    if fstatfs(file).ok()?.f_type == libc::FUSE_SUPER_MAGIC {
        return None;
    }
    let (mut handle, mut mount) = (Handle { len: MAX_BYTES as u32, kind: 0, bytes: [0; MAX_BYTES] }, 0i32);
    // SAFETY: The path ends in a zero, both other pointers are to live values of the kernel's layouts, and it writes
    // no more of `bytes` than `len` allows.
    let failed = unsafe {
        let (fd, path) = (file.as_raw_fd(), c"".as_ptr());
        libc::syscall(
            libc::SYS_name_to_handle_at,
            fd,
            path,
            &raw mut handle,
            &raw mut mount,
            libc::AT_EMPTY_PATH,
        )
    };
    handle.bytes.get(..handle.len as usize).filter(|_| failed == 0).map(Vec::from)
}
