//! A test's messages to the runner, as one line of JSON each. `tests/browser/support/runner.js` writes them too.

use std::fs::File;
use std::io::Write;

use serde::{Deserialize, Serialize};

/// The environment variable with the path of the file to which a test appends its messages.
pub const MESSAGE_FILE_VARIABLE: &str = "LECTERN_TEST_MESSAGE_FILE";

/// One line of the message file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Message {
    /// The test needs this many cores. If it has fewer, it exits, and the runner starts it with them.
    CoreCount(usize),
    /// A stall of the host explains a timing violation.
    Invalid(String),
    /// This host cannot run the test.
    Skipped(String),
    /// Text for the summary, which does not change the verdict.
    Notice(String),
}

impl Message {
    /// Sends the message, and returns `false` if no runner started this process.
    pub(crate) fn send(&self) -> bool {
        let Some(path) = std::env::var_os(MESSAGE_FILE_VARIABLE) else {
            return false;
        };
        let line = serde_json::to_string(self).unwrap() + "\n";
        let mut file = File::options().append(true).open(path).unwrap();
        file.write_all(line.as_bytes()).unwrap();
        true
    }

    fn send_or_print(&self) {
        if !self.send() {
            // libtest hides what `eprintln!` prints in a test that passes.
            let thread = std::thread::current();
            let line = format!("{}: {self:?}\n", thread.name().unwrap_or("a test"));
            std::io::stderr().write_all(line.as_bytes()).unwrap();
        }
    }
}

/// Marks the calling test as invalid. It continues, and still fails if a later assertion does.
pub fn report_invalid(reason: &str) {
    Message::Invalid(reason.to_owned()).send_or_print();
}

/// Marks the calling test as skipped. The caller then returns.
pub fn report_skipped(reason: &str) {
    Message::Skipped(reason.to_owned()).send_or_print();
}

/// Adds `text` to the summary of the test run.
pub fn report_notice(text: &str) {
    Message::Notice(text.to_owned()).send_or_print();
}
