//! Names for files that a user sends without choosing a name.

use lectern_wire::file::check_file_name;

const MAX_STEM_BYTES: usize = 180;

/// Returns the words of `title` with `extension`, as a name that stations and file systems accept.
pub fn build_file_name(title: &str, extension: &str) -> String {
    let is_separator = |character: char| {
        character.is_whitespace()
            || ":*?\"<>|".contains(character)
            || check_file_name(&format!("a{character}")).is_err()
    };
    let words = Vec::from_iter(title.split(is_separator).filter(|word| !word.is_empty()));
    let stem = words.join(" ");
    match stem[..stem.floor_char_boundary(MAX_STEM_BYTES)].trim_matches(['.', ' ']) {
        "" => format!("Untitled.{extension}"),
        stem => format!("{stem}.{extension}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_title_gives_a_valid_name_with_its_words() {
        for (title, expected_stem) in [
            ("I/O: \"why\"?\r", "I O why"),
            ("\u{2067}שלום\u{2069} 2", "שלום 2"),
            (". .hidden", "hidden"),
            (" /", "Untitled"),
            (
                &format!("a{}", "é".repeat(500)),
                &format!("a{}", "é".repeat(89)),
            ),
        ] {
            let name = build_file_name(title, "pdf");
            assert_eq!(name, format!("{expected_stem}.pdf"));
            assert_eq!(check_file_name(&name), Ok(()));
        }
    }
}
