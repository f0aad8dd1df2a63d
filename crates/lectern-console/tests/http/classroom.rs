//! What a student can and cannot do. The routes come from the servers' own lists, so new ones are covered.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use lectern_console::{list_operator_paths, list_student_paths};
use serde_json::{Value, json};

use crate::support::{
    Response, STUDENT_TOKEN, TOKEN, TestStation, WEBSOCKET_HEADERS, send_request,
};

const METHODS: [&str; 7] = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"];
/// Everything that the classroom answers, other than with 404 or 405. `HEAD` goes with `GET`.
const STUDENT_REQUESTS: [&str; 13] = [
    "GET /",
    "GET /api/audio",
    "GET /api/events",
    "GET /api/files/received/{name}",
    "GET /api/state",
    "GET /api/streams/{grant}/{kind}",
    "GET /api/viewers",
    "GET /api/slots/{slot}/pages/{page}",
    "GET /api/polls/{id}/answer",
    "PUT /api/polls/{id}/answer",
    "GET /api/questions",
    "POST /api/questions",
    "DELETE /api/questions/{id}",
];

struct Hall {
    station: TestStation,
    address: SocketAddr,
}

struct Student {
    source: Ipv4Addr,
    address: SocketAddr,
    cookie: String,
}

impl Hall {
    fn start() -> Self {
        let station = TestStation::start(|options, config| {
            options.classroom = "127.0.0.1:0".parse().ok();
            config.token = Some(TOKEN.into());
        });
        Self {
            address: station.classroom.as_ref().unwrap().local_address(),
            station,
        }
    }

    /// Opens the link in a new browser at 127.0.0.`host`.
    fn add_student(&self, host: u8) -> Student {
        let mut student = Student {
            source: Ipv4Addr::new(127, 0, 0, host),
            address: self.address,
            cookie: String::new(),
        };
        let page = student.send("GET /", json!({}));
        student.cookie = page
            .get_header("set-cookie")
            .unwrap()
            .split(';')
            .next()
            .unwrap()
            .into();
        assert!(student.cookie.starts_with("lectern_student="));
        student
    }

    fn send_as_operator(&self, request: &str, body: Value) -> Response {
        self.station
            .send_request(&format!("{request}?token={TOKEN}"), &body.to_string())
    }

    fn read_as_operator(&self, path: &str) -> Value {
        self.send_as_operator(&format!("GET {path}"), json!({}))
            .parse_json()
    }
}

impl Student {
    fn send(&self, request: &str, body: Value) -> Response {
        let headers = [
            "Host: hall.example",
            &format!("Authorization: Bearer {STUDENT_TOKEN}"),
            &format!("Cookie: {}", self.cookie),
        ];
        send_request(
            self.source,
            self.address,
            request,
            &headers,
            &body.to_string(),
        )
    }

    fn ask(&self, name: &str, text: &str) -> Response {
        self.send("POST /api/questions", json!({"name": name, "text": text}))
    }

    fn list_statuses(&self) -> Vec<Value> {
        list_field(
            &self.send("GET /api/questions", json!({})).parse_json()["questions"],
            "status",
        )
    }
}

fn list_field(items: &Value, name: &str) -> Vec<Value> {
    items
        .as_array()
        .unwrap()
        .iter()
        .map(|item| item[name].clone())
        .collect()
}

/// Sends every method to every path of both listeners, and returns each request's pattern and response.
fn try_every_request(address: SocketAddr, token: Option<&str>) -> Vec<(String, Response)> {
    let pages = ["/", "/index.html", "/classroom.html"];
    let patterns: BTreeSet<_> = list_operator_paths()
        .into_iter()
        .chain(list_student_paths())
        .chain(pages)
        .collect();
    assert!(patterns.contains("/api/capture/{kind}"));
    let fill_parameter = |segment| match segment {
        "{grant}" => "0-01",
        "{kind}" => "audio",
        _ if str::starts_with(segment, '{') => "1",
        _ => segment,
    };
    let authorization = token.map(|token| format!("Authorization: Bearer {token}"));
    let headers: Vec<_> = WEBSOCKET_HEADERS
        .into_iter()
        .chain(["Host: localhost"])
        .chain(authorization.as_deref())
        .collect();
    let requests = patterns
        .into_iter()
        .flat_map(|pattern| METHODS.map(|method| (method, pattern)));
    requests
        .map(|(method, pattern)| {
            let path = pattern
                .split('/')
                .map(fill_parameter)
                .collect::<Vec<_>>()
                .join("/");
            let response = send_request(
                Ipv4Addr::LOCALHOST,
                address,
                &format!("{method} {path}"),
                &headers,
                "",
            );
            (format!("{method} {pattern}"), response)
        })
        .collect()
}

#[test]
fn every_route_refuses_a_client_without_its_own_listeners_token() {
    let hall = Hall::start();
    for (address, other_token) in [
        (hall.station.console.local_address(), STUDENT_TOKEN),
        (hall.address, TOKEN),
    ] {
        for token in [None, Some(other_token)] {
            for (request, response) in try_every_request(address, token) {
                assert_eq!(response.status, 401, "{request} with {token:?}");
            }
        }
    }
}

#[test]
fn student_token_reaches_only_the_student_routes_and_changes_nothing_on_air() {
    let hall = Hall::start();
    let own_status = hall.read_as_operator("/api/floor");
    // An operator's fixed path under `/api/questions/` is read as the ID of a student's question.
    let is_misread = |request: &str, response: &Response| {
        !request.ends_with("{id}")
            && response.status == 404
            && response
                .body
                .contains("is not the ID of a student's question")
    };
    let is_absent =
        |response: &Response| response.status == 405 || response.body.contains("no route matches");
    let answered: BTreeSet<_> = try_every_request(hall.address, Some(STUDENT_TOKEN))
        .into_iter()
        .filter(|(request, response)| {
            !is_absent(response) && !is_misread(request, response) && !request.starts_with("HEAD")
        })
        .map(|(request, _)| request)
        .collect();
    let expected = STUDENT_REQUESTS.into_iter().chain(["GET /classroom.html"]);
    assert_eq!(answered, expected.map(String::from).collect());
    assert_eq!(hall.read_as_operator("/api/floor"), own_status);
}

#[test]
fn student_state_has_nothing_that_was_not_on_air() {
    let hall = Hall::start();
    for (request, body) in [
        ("PUT /api/description", json!({"text": "private"})),
        ("POST /api/questions", json!({"text": "private"})),
    ] {
        assert_eq!(hall.send_as_operator(request, body).status, 200);
    }
    assert_eq!(hall.add_student(1).ask("private", "private").status, 200);
    let student = hall.add_student(1);
    let state = student.send("GET /api/state", json!({}));
    assert!(!state.body.contains("private"), "{}", state.body);
    let state = state.parse_json();
    assert_eq!(
        (&state["name"], &state["own"], &state["problems"]),
        (&json!("Namur"), &Value::Null, &Value::Null)
    );
    assert!(student.list_statuses().is_empty());
}

#[test]
fn question_goes_on_air_only_when_the_operator_sends_it_and_only_its_student_withdraws_it() {
    let hall = Hall::start();
    let (ada, bob) = (hall.add_student(1), hall.add_student(1));
    let question = ada.ask(" Ada\n", "Why\u{0}  <b>?").parse_json();
    let [ada_hand, repeated_hand, bob_hand] =
        [&ada, &ada, &bob].map(|student| student.ask("", "").parse_json()["id"].take());
    assert!(ada_hand == repeated_hand && ada_hand != bob_hand);
    let read_own_questions = || hall.read_as_operator("/api/floor")["questions"].take();
    assert_eq!(read_own_questions(), json!([]));
    assert_eq!(
        list_field(
            &hall.read_as_operator("/api/classroom")["questions"],
            "name"
        ),
        ["Ada", "A student", "A student"]
    );

    let decide = |method, id: &Value| {
        hall.send_as_operator(
            &format!("{method} /api/classroom/questions/{id}"),
            json!({}),
        )
        .status
    };
    assert_eq!(
        [
            decide("POST", &question["id"]),
            decide("POST", &question["id"]),
            decide("DELETE", &ada_hand)
        ],
        [200, 404, 200]
    );
    assert_eq!(list_field(&read_own_questions(), "text"), ["Ada: Why <b>?"]);
    assert_eq!(
        [ada.list_statuses(), bob.list_statuses()].concat(),
        ["sending", "declined", "waiting"]
    );

    let withdraw = |student: &Student| {
        student
            .send(
                &format!("DELETE /api/questions/{}", question["id"]),
                json!({}),
            )
            .status
    };
    assert_eq!(withdraw(&bob), 404);
    assert_eq!(list_field(&read_own_questions(), "status"), ["sending"]);
    assert_eq!(withdraw(&ada), 200);
    assert!(!list_field(&read_own_questions(), "status").contains(&json!("sending")));
}

#[test]
fn flood_is_limited_and_other_students_still_ask() {
    let hall = Hall::start();
    let flooder = hall.add_student(2);
    let statuses: Vec<_> = (0..200)
        .map(|index| flooder.ask("Eve", &index.to_string()).status)
        .collect();
    assert_eq!(
        (&statuses[..3], &statuses[3..]),
        (&[200; 3][..], &[429; 197][..])
    );
    assert_eq!(
        hall.add_student(2)
            .ask("Behind the same router", "Why?")
            .status,
        200
    );

    let accepted_count = (0..200)
        .filter(|_| hall.add_student(3).ask("Eve with new cookies", "").status == 200)
        .count();
    assert_eq!(accepted_count, 50);
    assert_eq!(hall.add_student(4).ask("Ada", "Why?").status, 200);
    assert_eq!(
        hall.send_as_operator("DELETE /api/classroom/questions", json!({}))
            .status,
        200
    );
    assert_eq!(
        hall.read_as_operator("/api/classroom")["questions"],
        json!([])
    );
}

#[test]
fn oversized_or_unknown_input_is_refused_with_its_cause() {
    let hall = Hall::start();
    let student = hall.add_student(1);
    for (body, expected_status, expected_text) in [
        (
            json!({"name": "é".repeat(33)}),
            400,
            "the name is 1 character too long for the limit of 64 bytes",
        ),
        (
            json!({"text": "a".repeat(401)}),
            400,
            "the question is 1 character too long for the limit of 400 bytes",
        ),
        (json!({"text": "a".repeat(5000)}), 413, "4096"),
        (json!({"asker": "Namur"}), 400, "asker"),
    ] {
        let response = student.send("POST /api/questions", body);
        assert!(
            response.status == expected_status && response.body.contains(expected_text),
            "{}",
            response.body
        );
    }
}

#[test]
fn decline_all_spares_a_question_that_the_operator_has_not_seen() {
    let hall = Hall::start();
    let [seen_id, _] = ["Seen?", "Unseen?"]
        .map(|text| hall.add_student(1).ask("Ada", text).parse_json()["id"].take());
    let response =
        hall.send_as_operator("DELETE /api/classroom/questions", json!({"ids": [seen_id]}));
    assert_eq!(response.status, 200);
    let questions = &hall.read_as_operator("/api/classroom")["questions"];
    assert_eq!(list_field(questions, "text"), ["Unseen?"]);
}

#[test]
fn student_cookie_is_renewed_while_it_is_used() {
    let hall = Hall::start();
    let student = hall.add_student(1);
    for request in ["GET /", "GET /api/questions"] {
        let response = student.send(request, json!({}));
        let cookie = response.get_header("set-cookie").unwrap_or_default();
        assert!(cookie.starts_with(&student.cookie) && cookie.contains("Max-Age=86400"));
    }
}
