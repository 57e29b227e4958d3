//! Connections between reshard's processes and the credentials that open them.
//!
//! A [`Url`] names a cluster and holds a credential. An [`Endpoint`] made from it connects and listens,
//! and every [`Connection`] that it hands out has had both sides prove their [`Access`].
//!
//! From the kernel up: `socket` makes system calls, `link` measures silence, `stream` adds a read buffer and
//! TLS, `connection` adds frames, and `handshake` opens a connection. Between hosts, `mux` lies under
//! `connection`, and gives each call a stream of a connection that it shares.

mod access;
mod address;
mod burden;
mod checksums;
mod coding;
mod connection;
mod create;
mod credential;
mod endpoint;
mod file_handle;
mod fork;
mod handshake;
mod host;
mod link;
mod listener;
mod lobby;
mod lock;
mod losses;
mod mux;
mod names;
mod open_dir;
mod pool;
mod replace;
mod role;
mod socket;
mod splice;
mod stream;
#[cfg(test)]
mod testing;
mod tls;
mod trust;
mod url;
mod versions;
mod voucher;
mod warrant;

pub use access::Access;
pub use address::{Address, Lane};
pub use connection::{Connection, MAX_FRAME_BYTES};
pub use create::create_dir;
pub use endpoint::Endpoint;
pub use file_handle::file_handle;
pub use fork::PerProcess;
pub use fork::SocketFd;
pub use host::{
    default_host_id, default_socket, host_name, is_damaged_metadata, knows_its_machine, make_private_dir,
    raise_file_limit, runtime_dir, thread_cpu_time, thread_niceness, try_thread_niceness,
};
pub use link::{Dialling, Link, RoundTrip, Transport};
pub use listener::{Greeted, Incoming, Listener, MAX_CONNECTIONS, share_of_files};
pub use lobby::{Door, Lobby, Seat};
pub use lock::FolderLock;
pub use mux::{Frame, HEADER_BYTES, Load, MAX_CALLS};
pub use open_dir::{OpenDir, shown};
pub use replace::{draft_name, replace_file};
pub use role::Role;
pub use socket::Traffic;
pub use url::Url;
pub use versions::{PROTOCOL_VERSIONS, Versions};
pub use voucher::Voucher;
