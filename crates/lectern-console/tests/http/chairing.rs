//! Refusals of the requests for chairing. The browser tests cover their effects.

use crate::support::TestStation;

#[test]
fn refusals_have_the_documented_status_and_name_their_cause() {
    let station = TestStation::start(|_, _| {});
    for (request, body, expected_status, expected_cause) in [
        ("PUT /api/reserved-slot", "", 409, "not the presenter"),
        ("PUT /api/seminar/end", "", 409, "not the presenter"),
        ("DELETE /api/questions", "", 409, "not the presenter"),
        ("POST /api/questions/undo", "", 409, "not the presenter"),
        ("POST /api/polls", r#"{"kind": "quiz"}"#, 400, "quiz"),
        ("PUT /api/call", r#"{"question": "x"}"#, 400, "question ID"),
        (
            "PUT /api/slots/4/request",
            r#"{"action": "mute"}"#,
            404,
            "slot",
        ),
        (
            "PUT /api/slots/1/request",
            r#"{"action": "unmute"}"#,
            400,
            "unmute",
        ),
        ("PUT /api/polls/1/answer", r#"{"option": 0}"#, 404, "poll"),
        ("PUT /api/polls/1/answer", "", 400, "option or counts"),
        ("GET /api/polls/1/results.csv", "", 404, "poll"),
        ("GET /api/polls/x", "", 400, "poll ID"),
        ("PUT /api/countdowns/1/shown", "", 404, "countdown"),
    ] {
        let response = station.send_request(request, body);
        assert_eq!(response.status, expected_status, "{request}");
        assert!(response.body.contains(expected_cause), "{}", response.body);
    }
}
