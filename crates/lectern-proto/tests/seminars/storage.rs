//! A presenter confirms an entry only once its disk has it.

use lectern_types::*;

use crate::network::*;

#[test]
fn new_presenter_stores_a_holder_s_pending_submissions_before_it_confirms_them() {
    let mut network = Network::start();
    network.open_poll(LECTURER);
    network.request_floor(CAMPUS);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.ask_question(CAMPUS, "Why?");
    network.answer_poll(CAMPUS, [1, 0]);
    let get_statuses = |network: &Network| {
        let view = &network.hosts[CAMPUS].view;
        (
            view.own_questions[0].status,
            view.own_answer.as_ref().unwrap().status,
        )
    };
    network.hosts[SUCCESSOR].is_disk_stalled = true;
    network.take_role(SUCCESSOR);
    assert_eq!(
        get_statuses(&network),
        (QuestionStatus::Sending, AnswerStatus::Sending)
    );
    network.assert_shown(&[], &[], Some(PollPhase::Open));
    network.hosts[SUCCESSOR].is_disk_stalled = false;
    network.advance_s(3);
    assert_eq!(
        get_statuses(&network),
        (QuestionStatus::Queued, AnswerStatus::Counted)
    );
}
