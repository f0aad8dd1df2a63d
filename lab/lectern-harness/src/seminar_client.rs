//! The HTTP form of the commands for chairing, and the view from which a scenario takes their targets.

use lectern_console::api::{PollIdText, QuestionIdText, StateResponse};
use lectern_trace::scenario::SeminarView;
use lectern_types::{ChairCommand, PollId, QuestionId};
use serde_json::{Value, json};

pub(crate) fn format_poll_path(id: PollId, resource: &str) -> String {
    format!("/api/polls/{}/{resource}", String::from(PollIdText(id)))
}

/// Returns the method, the path and the body of `command`.
pub(crate) fn build_chair_request(command: &ChairCommand) -> (&'static str, String, Value) {
    let select_method = |is_on: bool| if is_on { "PUT" } else { "DELETE" };
    let (method, path, body) = match command {
        ChairCommand::CallOn(id) => (
            select_method(id.is_some()),
            "/api/call".into(),
            id.map(|id| json!({ "question": QuestionIdText(id) })),
        ),
        ChairCommand::AskSpeaker(slot, action) => (
            select_method(action.is_some()),
            format!("/api/slots/{slot}/request"),
            action.map(|action| json!({ "action": action })),
        ),
        &ChairCommand::ReserveSlot(is_on) => {
            (select_method(is_on), "/api/reserved-slot".into(), None)
        }
        &ChairCommand::SetSeminarEnded(is_on) => {
            (select_method(is_on), "/api/seminar/end".into(), None)
        }
        ChairCommand::OpenPoll {
            kind,
            question,
            options,
        } => (
            "POST",
            "/api/polls".into(),
            Some(json!({ "kind": kind, "question": question, "options": options })),
        ),
        &ChairCommand::SetPollPhase(id, phase) => (
            "PUT",
            format_poll_path(id, "phase"),
            Some(json!({ "phase": phase })),
        ),
        ChairCommand::ReplyToQuestion(id, text) => (
            "POST",
            format!("/api/questions/{}/reply", String::from(QuestionIdText(*id))),
            Some(json!({ "text": text })),
        ),
        ChairCommand::ClearQuestions(ids) => {
            let to_texts =
                |ids: &Vec<QuestionId>| Vec::from_iter(ids.iter().copied().map(QuestionIdText));
            let body = json!({ "ids": ids.as_ref().map(to_texts) });
            ("DELETE", "/api/questions".into(), Some(body))
        }
        ChairCommand::UndoDismissal => ("POST", "/api/questions/undo".into(), None),
    };
    (method, path, body.unwrap_or_default())
}

pub(crate) fn build_seminar_view(state: &StateResponse) -> SeminarView {
    let questions = state.questions.iter();
    let mut grants = state.slots.iter().filter_map(|slot| slot.grant);
    SeminarView {
        questions: Vec::from_iter(questions.map(|entry| (entry.id.0, entry.text.is_empty()))),
        poll: state
            .poll
            .as_ref()
            .map(|poll| (poll.id.0, poll.options.len())),
        is_called: state.own.called,
        countdown: state.own.countdown.map(|own| own.countdown),
        speaker_slot: grants
            .find(|&grant| Some(grant) != state.own.grant)
            .map(|grant| grant.0.slot),
    }
}
