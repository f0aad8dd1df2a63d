//! Finds missing slices in H.264 of any profile. No header says how many slices a picture has.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Seek, Write};

use lectern_picture::h264::{START_CODE, split_nal_units};
use nix::sys::memfd::{MFdFlags, memfd_create};

use crate::error::IngestError;
use crate::ffmpeg::arguments::split_arguments;
use crate::ffmpeg::log::LogParser;
use crate::ffmpeg::process::Process;

/// With slice threads, ffmpeg does not notice a missing slice.
const CHECK_OPTIONS: &str = "-threads 1 -xerror -probesize 32 -f h264 -i pipe:0 -f null -";

/// Returns whether ffmpeg reports a damaged picture in `chain`, whose access units are in Annex B
/// format and begin with a keyframe. It blocks until they are decoded.
pub fn has_incomplete_picture(chain: &[impl AsRef<[u8]>]) -> Result<bool, IngestError> {
    let descriptor = memfd_create(c"chain", MFdFlags::MFD_CLOEXEC);
    let mut file = File::from(descriptor.map_err(io::Error::from)?);
    for access_unit in chain {
        // ffmpeg begins a picture at each parameter set, which some encoders repeat before every slice.
        let mut written_units = HashSet::new();
        for nal_unit in split_nal_units(access_unit.as_ref()) {
            if written_units.insert(nal_unit) {
                file.write_all(&[&START_CODE, nal_unit].concat())?;
            }
        }
    }
    file.rewind()?;
    let arguments = Vec::from_iter(split_arguments(CHECK_OPTIONS));
    let mut process = Process::spawn(&arguments, file.into(), Vec::new())?;
    let mut log = LogParser::default();
    process
        .take_log()
        .for_each(|line| _ = log.parse_line(&line));
    Ok(log.has_new_damage)
}
