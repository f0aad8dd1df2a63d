//! Keeps the users' choices of sources in the state directory.

use lectern_types::LocalTime;

use crate::diagnosis::Diagnosis;
use crate::disk::StateDirectory;
use crate::input::ChoiceRecord;
use crate::{DatedFile, RestoreResult, SourceChoices};

const FILE_NAME: &str = "sources";

pub(crate) struct ChoiceFile {
    file: DatedFile,
    /// The choices at the end of the previous process.
    pub earlier_choices: SourceChoices,
    /// Whether a client may repeat its request or capture after a restart. Otherwise nothing is written.
    pub is_needed: bool,
    /// The revision of the newest write, unless a read has cancelled that write.
    written_revision: Option<u64>,
}

impl ChoiceFile {
    pub fn open(directory: &StateDirectory) -> Self {
        Self {
            file: DatedFile::new(directory.open_file(FILE_NAME)),
            earlier_choices: SourceChoices::default(),
            is_needed: false,
            written_revision: None,
        }
    }

    /// Merges what an earlier process wrote into `record`, and starts to write each change of `record`.
    pub fn exchange_record(
        &mut self,
        now: LocalTime,
        record: &mut ChoiceRecord,
        diagnosis: &mut Diagnosis,
    ) {
        while let Some(result) = self.file.restore_content(|content| {
            let Ok(earlier) = serde_json::from_slice::<ChoiceRecord>(&content.bytes) else {
                return false;
            };
            self.earlier_choices = earlier.choices;
            record.merge_record(earlier);
            true
        }) {
            self.is_needed |= result != RestoreResult::Missing;
            self.written_revision = None;
            if result == RestoreResult::Damaged {
                diagnosis.report_damaged_file(now, FILE_NAME);
            }
        }
        let revision = Some(record.choices.revision);
        if self.is_needed && std::mem::replace(&mut self.written_revision, revision) != revision {
            let content = serde_json::to_vec(record).expect("the record has no map");
            self.file.write_content(&content);
        }
    }
}
