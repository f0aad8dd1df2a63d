# An empty `screen_input` broadcast the images beside the configuration file

A model that tested release 0.4.0 from outside found it.

- **Symptom.** With `screen_input = ""`, the configuration file's directory was the deck.
- **Cause.** The inputs have their own parser, which took the empty text for a relative path.
- **Fix.** Every path option passes through `expand_home`, which refuses an empty or blank path. The same change names the line of a file that is not UTF-8.
- **Test.** `errors_name_the_key_and_the_line`, `error_names_the_line_that_is_not_utf_8` and `unquoted_name_keeps_its_digits` in `crates/lectern-station/src/config/file.rs`.
