//! Any bytes are a log or an error.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = lectern_trace::write_json_lines(bytes, std::io::sink());
});
