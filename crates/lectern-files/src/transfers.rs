//! A files directory has an empty file for each transfer that it has stored, so that a removed file stays removed.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::SystemTime;

use lectern_wire::file::FileDescriptor;

use crate::directory::MARKER_DIRECTORY;
use crate::disk::sync_directory;
use crate::marker::{FileVersion, Marker};

pub(crate) const TRANSFER_DIRECTORY: &str = ".lectern/transfers";

/// Unlike the file ID, this does not depend on the symbol size, which can change during a transfer.
pub(crate) fn format_transfer_id(descriptor: &FileDescriptor) -> String {
    let prefix = format_content_id(&descriptor.hash, &descriptor.name);
    format!("{prefix}{:08x}", descriptor.transfer_nonce)
}

fn format_content_id(hash: &[u8], name: &str) -> String {
    format!("{:08x}", crc32fast::hash(&[hash, name.as_bytes()].concat()))
}

fn list_records(directory: &Path) -> io::Result<Vec<fs::DirEntry>> {
    list_entries(&directory.join(TRANSFER_DIRECTORY))
}

fn list_entries(directory: &Path) -> io::Result<Vec<fs::DirEntry>> {
    match directory.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.collect(),
    }
}

/// Returns `notes.pdf` for `notes (2).pdf`.
fn remove_name_number(name: &str) -> Option<String> {
    let (stem, rest) = name.rsplit_once(" (")?;
    Some(format!("{stem}{}", rest.split_once(')')?.1))
}

/// Returns the starts of the IDs of the transfers that may have delivered the file `name`.
fn list_content_ids(marker: &Marker, name: &str) -> Vec<String> {
    let sent_names = [name.to_owned()]
        .into_iter()
        .chain(remove_name_number(name));
    Vec::from_iter(sent_names.map(|name| format_content_id(&marker.hash, &name)))
}

/// Returns [`list_content_ids`] of each file of `source` that was written before `min_time`.
fn list_older_content_ids(source: &Path, min_time: Option<SystemTime>) -> io::Result<Vec<String>> {
    let mut ids = Vec::new();
    for entry in list_entries(&source.join(MARKER_DIRECTORY))? {
        let name = entry.file_name();
        if let Ok(metadata) = source.join(&name).symlink_metadata()
            && Some(metadata.modified()?) < min_time
            && let Some(marker) = Marker::parse(&fs::read(entry.path())?)
        {
            ids.extend(list_content_ids(&marker, &name.to_string_lossy()));
        }
    }
    Ok(ids)
}

/// Returns whether the file `name` of `source` is as it was received, and its user has removed it from the files directory `target`.
///
/// That is so if `target` has stored each of its transfers, and has no file of that name.
pub fn was_removed_from(source: &Path, name: &str, target: &Path) -> io::Result<bool> {
    let Some(marker) = Marker::parse(&fs::read(source.join(MARKER_DIRECTORY).join(name))?) else {
        return Ok(false);
    };
    let version = FileVersion::new(&source.join(name).symlink_metadata()?);
    if version != marker.version || target.join(name).try_exists()? {
        return Ok(false);
    }
    let prefixes = list_content_ids(&marker, name);
    let mut ids = Vec::from_iter(list_records(source)?.iter().map(fs::DirEntry::file_name));
    ids.retain(|id| (prefixes.iter()).any(|prefix| id.to_string_lossy().starts_with(prefix)));
    let directory = target.join(TRANSFER_DIRECTORY);
    Ok(!ids.is_empty() && ids.iter().all(|id| directory.join(id).exists()))
}

/// Records in the files directory `target` the transfers that `source` has stored, from `min_time` on if there is one.
///
/// A file from before `min_time` is not copied, and neither are its records, which would mark it as removed.
/// Without `min_time` the files have left `source`, and so do their records, which would mark them as removed.
pub fn copy_transfer_records(
    source: &Path,
    target: &Path,
    min_time: Option<SystemTime>,
) -> io::Result<()> {
    let directory = target.join(TRANSFER_DIRECTORY);
    let mut has_new_record = false;
    let older_ids = list_older_content_ids(source, min_time)?;
    for record in list_records(source)? {
        let name = record.file_name();
        let is_file_older = (older_ids.iter()).any(|id| name.to_string_lossy().starts_with(id));
        let path = directory.join(name);
        if !is_file_older
            && min_time <= Some(record.metadata()?.modified()?)
            && !path.try_exists()?
        {
            fs::create_dir_all(&directory)?;
            File::create(path)?;
            has_new_record = true;
        }
    }
    if has_new_record {
        directory.ancestors().take(2).try_for_each(sync_directory)?;
    }
    if min_time.is_none() {
        list_records(source)?
            .iter()
            .try_for_each(|record| fs::remove_file(record.path()))?;
    }
    Ok(())
}
