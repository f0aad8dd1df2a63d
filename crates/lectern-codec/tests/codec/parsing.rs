//! The text forms of settings and descriptors.

use lectern_codec::{PictureSize, ScreenContent};
use lectern_generator::ContentDescriptor;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

#[test]
fn invalid_values_are_named_in_the_error() {
    for text in [
        "",
        "1920",
        "0x0",
        "15x100",
        "4097x16",
        "4096x4096",
        "99999999999x1",
    ] {
        let message = text.parse::<PictureSize>().unwrap_err().to_string();
        assert!(
            message.starts_with(&format!("invalid size {text:?}")),
            "{message}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn descriptors_round_trip(text in "(slide|document|film|noise):[2-9][0-9]{1,2}x[2-9][0-9]{1,2}(:[1-9][0-9]{0,18}){2}|image:16x16:.*") {
        prop_assert_eq!(text.parse::<ContentDescriptor>()?.to_string(), text);
    }

    #[test]
    fn malformed_descriptors_are_refused(text in "(slide|film|.{0,4}):[0-9x]{0,12}:[^:]*") {
        prop_assert!(text.parse::<ContentDescriptor>().is_err());
    }

    #[test]
    fn screen_content_round_trips(text in "slides|static|scroll|motion|noise|off|.*/.*") {
        prop_assert_eq!(text.parse::<ScreenContent>()?.to_string(), text);
    }
}
