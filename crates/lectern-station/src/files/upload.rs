//! Copies a file that a user sends into the state directory.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use lectern_files::SpoolWriter;
use lectern_wire::file::{MAX_FILE_BYTES, check_file_name};

use super::{OutgoingFile, lock_mutex};
use crate::{StationError, StationHandle, draw_random_bytes};

const COPY_BUFFER_BYTES: usize = 1 << 18;

/// A file that a client is sending. Dropping it frees its storage. Its methods wait for the disk.
pub struct FileUpload {
    writer: SpoolWriter,
    directory: PathBuf,
}

impl FileUpload {
    /// Refuses a file of `byte_count` bytes if that is above the limit.
    pub fn check_size(byte_count: u64) -> Result<(), StationError> {
        if byte_count > MAX_FILE_BYTES {
            return Err(StationError::TooLarge(format!(
                "the file is larger than the limit of {} GiB",
                MAX_FILE_BYTES >> 30
            )));
        }
        Ok(())
    }

    /// Refuses a file whose remaining `byte_count` bytes do not fit the disk.
    pub fn check_space(&self, byte_count: u64) -> Result<(), StationError> {
        (self.writer.check_space(byte_count))
            .map_err(|error| describe_error(&self.directory, error))
    }

    /// Appends `data` to the file.
    pub fn write_data(&mut self, data: &[u8]) -> Result<(), StationError> {
        Self::check_size(self.writer.get_size() + data.len() as u64)?;
        (self.writer.write_data(data)).map_err(|error| describe_error(&self.directory, error))
    }
}

fn describe_error(directory: &Path, error: anyhow::Error) -> StationError {
    StationError::Unavailable(format!(
        "cannot copy the file to {directory:?} (--state-directory): {error:#}"
    ))
}

impl StationHandle {
    /// Starts a file that every station stores as `name`. It waits for the disk.
    pub fn start_file_upload(&self, name: &str) -> Result<FileUpload, StationError> {
        check_file_name(name).map_err(|reason| {
            StationError::InvalidInput(format!("the file name {name:?} {reason}"))
        })?;
        if !self.0.info.can_transmit {
            return Err(StationError::ReceiveOnly);
        }
        lock_mutex(&self.0.files.outgoing).check_capacity()?;
        let directory = self.0.files.spool_directory.clone().ok_or_else(|| {
            StationError::Unavailable(
                "this user has no home directory; set --state-directory".into(),
            )
        })?;
        let writer = fs::create_dir_all(&directory)
            .map_err(Into::into)
            .and_then(|()| SpoolWriter::create(&directory, name))
            .map_err(|error| describe_error(&directory, error))?;
        Ok(FileUpload { writer, directory })
    }

    /// Sends `upload` once and then for `repeat`, or for the default time. It waits for the disk.
    pub fn send_file_upload(
        &self,
        upload: FileUpload,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        let symbol_bytes = self.0.lock_driver().station.get_file_symbol_bytes();
        let spool = draw_random_bytes()
            .and_then(|nonce| {
                upload
                    .writer
                    .finish(symbol_bytes, u32::from_be_bytes(nonce))
            })
            .map_err(|error| describe_error(&upload.directory, error))?;
        self.add_spool(spool, repeat)
    }

    /// Sends a copy of `content` as `name`. See [`Self::send_file_upload`].
    pub fn send_file(
        &self,
        name: &str,
        mut content: impl Read,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        let mut upload = self.start_file_upload(name)?;
        let mut buffer = vec![0; COPY_BUFFER_BYTES];
        loop {
            match content.read(&mut buffer) {
                Ok(0) => return self.send_file_upload(upload, repeat),
                Ok(byte_count) => upload.write_data(&buffer[..byte_count])?,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    let message = format!("cannot read {name:?}: {error}");
                    return Err(StationError::Unavailable(message));
                }
            }
        }
    }
}
