//! Any text is a scenario or an error with a message.

#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| {
    for prefix in ["", "duration_s = 60\nstation_count = 8\n"] {
        if let Err(error) = lectern_trace::scenario::Scenario::parse(&format!("{prefix}{text}")) {
            assert!(!error.to_string().is_empty());
        }
    }
});
