//! The generated decks that a scenario can name in place of a file.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use clap::ValueEnum;
use lectern_types::ScreenContent;

use crate::{DeckKind, create_deck};

/// Followed by the name of a [`DeckKind`], it names a generated deck.
const PREFIX: &str = "generated:";
/// The number of pages in a generated deck.
pub const GENERATED_PAGE_COUNT: usize = 20;

/// Returns the `screen` value that names the generated deck of `kind`.
pub fn get_deck_content(kind: DeckKind) -> ScreenContent {
    ScreenContent::Directory(Path::new(PREFIX).join(get_kind_name(kind)))
}

/// Returns `path`, unless it names a generated deck. That is written to a temporary file, which is
/// left in place because the evidence of a run refers to it.
pub fn resolve_deck_path(path: &Path) -> io::Result<PathBuf> {
    static WRITTEN_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

    let Ok(name) = path.strip_prefix(PREFIX) else {
        return Ok(path.to_owned());
    };
    let kind = DeckKind::from_str(&name.to_string_lossy(), false).map_err(|_| {
        io::Error::other("expected `generated:/ordinary` or `generated:/dense`".to_owned())
    })?;
    let (version, name) = (env!("CARGO_PKG_VERSION"), get_kind_name(kind));
    let user = std::env::var("USER").unwrap_or_default();
    let path = std::env::temp_dir().join(format!("lectern-{version}-{user}-{name}.pdf"));
    let mut written_paths = WRITTEN_PATHS
        .lock()
        .expect("no code panics with the lock held");
    if !written_paths.contains(&path) {
        // Another process may be reading the file, so it is replaced in one step.
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(&create_deck(kind, 0, GENERATED_PAGE_COUNT))?;
        file.persist(&path)?;
        written_paths.push(path.clone());
    }
    Ok(path)
}

fn get_kind_name(kind: DeckKind) -> String {
    let value = kind.to_possible_value().expect("no kind is hidden");
    value.get_name().to_owned()
}
