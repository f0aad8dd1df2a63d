//! Gives a new file a name that is free, and that its file system accepts.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use tempfile::TempPath;

const SUBSTITUTE: char = '_';
/// Windows reserves these stems with any extension, and the last two with a digit.
const DEVICE_NAMES: [&str; 4] = ["CON", "PRN", "AUX", "NUL"];
const NUMBERED_DEVICE_NAMES: [&str; 2] = ["COM", "LPT"];

/// Returns `name` in a form that FAT, exFAT and NTFS accept. A name that they accept is unchanged.
pub fn make_name_portable(name: &str) -> String {
    let is_forbidden = |character: char| character < ' ' || "\\/:*?\"<>|".contains(character);
    let mut name = name.replace(is_forbidden, &SUBSTITUTE.to_string());
    if name.ends_with(['.', ' ']) {
        name.pop();
        name.push(SUBSTITUTE);
    }
    let stem = name.split('.').next().unwrap_or_default();
    let stem = stem.trim_end().to_ascii_uppercase();
    let unnumbered_stem = stem.strip_suffix(|digit| "0123456789¹²³".contains(digit));
    if DEVICE_NAMES.contains(&&*stem)
        || unnumbered_stem.is_some_and(|stem| NUMBERED_DEVICE_NAMES.contains(&stem))
    {
        name.insert(0, SUBSTITUTE);
    }
    name
}

/// Returns the distinct forms of `name` in order of preference: itself, its portable form, and that
/// in ASCII, for a FAT disk that is mounted with a narrow character set.
pub(crate) fn list_name_forms(name: &str) -> Vec<String> {
    let portable_name = make_name_portable(name);
    let ascii_name = portable_name.replace(|it: char| !it.is_ascii(), &SUBSTITUTE.to_string());
    let mut forms = vec![name.to_owned(), portable_name, ascii_name];
    forms.dedup();
    forms
}

/// Yields `notes.pdf`, `notes (2).pdf`, `notes (3).pdf` and so on.
pub(crate) fn iter_numbered_names(name: &str) -> impl Iterator<Item = String> {
    let (stem, extension) = name.split_at(name.rfind('.').unwrap_or(name.len()));
    let numbered_names = (2u64..).map(move |number| format!("{stem} ({number}){extension}"));
    std::iter::once(name.to_owned()).chain(numbered_names)
}

/// Calls `create_entry` with forms of `name` until it succeeds, and returns that form.
///
/// [`ErrorKind::AlreadyExists`] selects the next number, and any other error the next form, because
/// file systems disagree about the error for a forbidden name. The last form's error is returned.
pub fn create_with_free_name(
    name: &str,
    mut create_entry: impl FnMut(&str) -> io::Result<()>,
) -> io::Result<String> {
    let mut last_error = io::Error::from(ErrorKind::InvalidFilename);
    for form in list_name_forms(name) {
        for name in iter_numbered_names(&form) {
            last_error = match create_entry(&name) {
                Ok(()) => return Ok(name),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                Err(error) => error,
            };
            break;
        }
    }
    Err(last_error)
}

/// Renames `source` to `target`, or fails with [`ErrorKind::AlreadyExists`] and keeps `source`.
///
/// The test for `target` is atomic, except on a file system with neither `RENAME_NOREPLACE` nor hard
/// links, such as exFAT through FUSE.
pub fn rename_without_replacing(source: &Path, target: &Path) -> io::Result<()> {
    let mut path = TempPath::try_from_path(source)?;
    path.disable_cleanup(true);
    match path.persist_noclobber(target).map_err(io::Error::from) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => match target.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => fs::rename(source, target),
            Err(error) => Err(error),
            Ok(_) => Err(ErrorKind::AlreadyExists.into()),
        },
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn portable_name_differs_only_where_windows_forbids_it() {
        for (name, expected) in [
            ("Week 3: Fourier.pdf", "Week 3_ Fourier.pdf"),
            ("a*?\"<>|b", "a______b"),
            ("notes..", "notes._"),
            ("notes ", "notes_"),
            ("con.tar.gz", "_con.tar.gz"),
            ("Lpt1 .txt", "_Lpt1 .txt"),
            ("COM²", "_COM²"),
            ("COM10.txt", "COM10.txt"),
            ("Übung; [1] & 2+.pdf", "Übung; [1] & 2+.pdf"),
        ] {
            assert_eq!(make_name_portable(name), expected);
            assert_eq!(make_name_portable(expected), expected);
        }
    }

    #[test]
    fn refused_name_selects_the_next_form_and_a_used_one_the_next_number() {
        let create_entry = |name: &str| match name {
            "_bung_.pdf" => Err(ErrorKind::AlreadyExists.into()),
            "_bung_ (2).pdf" => Ok(()),
            _ => Err(ErrorKind::InvalidInput.into()),
        };
        let name = create_with_free_name("Übung?.pdf", create_entry);
        assert_eq!(name.unwrap(), "_bung_ (2).pdf");
        let error = create_with_free_name("a?", |_| Err(ErrorKind::StorageFull.into()));
        assert_eq!(error.unwrap_err().kind(), ErrorKind::StorageFull);
    }
}
