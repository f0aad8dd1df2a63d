//! Copies a file that a user sends into the state directory.

use std::io::{self, Read};
use std::time::Duration;

use lectern_files::SpoolWriter;
use lectern_wire::file::{MAX_FILE_BYTES, check_file_name};

use super::copies::StoredCopy;
use super::outgoing::OutgoingFile;
use crate::disk::{DiskMonitor, spawn_disk_thread};
use crate::{StationError, StationHandle, draw_random_bytes, lock_mutex};

const COPY_BUFFER_BYTES: usize = 1 << 18;

/// A file that a client is sending. Dropping it frees its storage. Its methods wait for the disk.
pub struct FileUpload {
    /// `None` once the upload has ended.
    writer: Option<(SpoolWriter, StoredCopy)>,
    monitor: DiskMonitor,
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
        let (writer, _) = self.writer.as_ref().expect("the upload has not ended");
        access_disk(&self.monitor, || writer.check_space(byte_count))
    }

    /// Appends `data` to the file.
    pub fn write_data(&mut self, data: &[u8]) -> Result<(), StationError> {
        let (writer, _) = self.writer.as_mut().expect("the upload has not ended");
        Self::check_size(writer.get_size() + data.len() as u64)?;
        access_disk(&self.monitor, || writer.write_data(data))
    }
}

impl Drop for FileUpload {
    /// Closing the copy waits for the disk, and a server's thread drops an interrupted upload.
    fn drop(&mut self) {
        if let Some(writer) = self.writer.take() {
            _ = spawn_disk_thread(|| drop(writer));
        }
    }
}

fn access_disk<T>(
    monitor: &DiskMonitor,
    operation: impl FnOnce() -> anyhow::Result<T>,
) -> Result<T, StationError> {
    (monitor.run_operation(operation))
        .map_err(|error| StationError::Unavailable(monitor.describe_fault(error)))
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
        let (directory, name) = (self.0.state_directory.clone(), name.to_owned());
        let writer =
            (self.0.state_directory).start_upload(move || StoredCopy::create(&directory, &name))?;
        Ok(FileUpload {
            writer: Some(writer),
            monitor: self.0.state_directory.get_monitor().clone(),
        })
    }

    /// Sends `upload` once and then for `repeat`, or for the default time. It waits for the disk.
    pub fn send_file_upload(
        &self,
        mut upload: FileUpload,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        let symbol_bytes = self.0.lock_driver().station.get_file_symbol_bytes();
        let (writer, copy) = upload.writer.take().expect("the upload has not ended");
        let spool = access_disk(&upload.monitor, || {
            writer.sync_content()?;
            copy.sync_entry()?;
            writer.finish(symbol_bytes, u32::from_be_bytes(draw_random_bytes()?))
        })?;
        self.add_spool(spool, copy, repeat)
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
