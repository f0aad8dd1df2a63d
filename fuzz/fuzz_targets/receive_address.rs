//! Any text that parses as a receive address is displayed as text that parses to the same address.

#![no_main]

use lectern_net::ReceiveAddress;
use libfuzzer_sys::fuzz_target;

fuzz_target!(|text: &str| {
    for text in [
        text,
        &format!("{text}@232.1.1.1:1"),
        &format!("{text}@[ff3e::1]:1"),
    ] {
        if let Ok(address) = text.parse::<ReceiveAddress>() {
            assert_eq!(address.to_string().parse(), Ok(address));
        }
    }
});
