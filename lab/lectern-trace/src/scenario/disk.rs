//! What a starting station finds in its state directory.

use serde::{Deserialize, Serialize, Serializer};

/// The origin of a new process's state directory. Received files always stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// An empty directory.
    #[default]
    Empty,
    /// `keep_disk`: what the station's previous process left.
    Own,
    /// `restore_disk`: what the station had at its last `save_disk`, or else an empty directory.
    Saved,
    /// `disk_of`: a copy of what the station with this index has when the process starts.
    CopyOf(usize),
}

impl Disk {
    /// Writes the key of `kill` that selects this value.
    pub(super) fn serialize_key<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Empty => serializer.serialize_none(),
            Self::Own => serializer.collect_map([("keep_disk", true)]),
            Self::Saved => serializer.collect_map([("restore_disk", true)]),
            Self::CopyOf(index) => serializer.collect_map([("disk_of", index)]),
        }
    }
}
