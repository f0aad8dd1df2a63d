//! Any bytes are indexed as a recording, possibly an empty one.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    lectern_record::read_contents(std::io::Cursor::new(bytes)).unwrap();
});
