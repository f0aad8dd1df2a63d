//! Mutual exclusion in a slot.
//!
//! All stations hear one broadcast, so a run of echoes proves that every station without a
//! reception gap heard the sender. [`HolderState`] earns leases by runs, and [`SlotRecord`] makes a
//! station that had a gap wait until any lease that the gap could hide has expired.

mod channel;
mod echo;
mod foreign;
mod grant_record;
mod holder;
mod kept_slot;
mod release;
mod reservers;
mod slot_record;
mod uncertainty;

pub use channel::Channel;
pub use echo::{DelayFilter, Echo, EchoRun};
pub use grant_record::GrantRecord;
pub use holder::HolderState;
pub use release::Releases;
pub use slot_record::SlotRecord;
pub use uncertainty::EARLY_PRIORITY;
