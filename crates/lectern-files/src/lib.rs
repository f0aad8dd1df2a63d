//! Turns a file into the bodies of file packets, and such bodies into verified files on a disk.
//!
//! Everything here waits for a disk, so it runs outside the protocol thread. Its caller passes the time, and it has no
//! randomness, so the daemon and the simulator share it. `docs/protocol-files.md` has the formats.

mod code;
mod directory;
mod disk;
mod hashing;
mod marker;
mod names;
mod partial;
mod spool;
mod store;
mod symbol_file;
mod transfers;

pub use directory::{MARKER_DIRECTORY, ReceivedFile, get_descriptor_path};
pub use disk::check_free_space;
pub use names::{create_with_free_name, make_name_portable, rename_without_replacing};
pub use spool::{Spool, SpoolWriter};
pub use store::{DEFAULT_QUOTA_BYTES, FileStore, IncomingFile, IncomingState, StoreView};
pub use transfers::{copy_transfer_records, was_removed_from};
