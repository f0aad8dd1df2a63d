//! Records seminars with known contents, exports them, and decodes the videos.

#[path = "../../../lectern-record/tests/support/encoding.rs"]
mod encoding;
#[path = "../../../lectern-record/tests/support/logs.rs"]
mod logs;

mod damage;
mod directory;
mod quota;
mod seminar_end;
mod support;
mod video;
