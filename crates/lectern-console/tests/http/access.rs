//! Other origins, forged hosts and clients without the token can neither watch nor act.

use lectern_console::AccessGuard;

use crate::support::{TOKEN, TestStation, WEBSOCKET_HEADERS};

const ACCEPTED_STATUSES: [u16; 6] = [200, 200, 200, 101, 101, 101];

fn probe_routes(station: &TestStation, headers: &[&str]) -> [u16; 6] {
    let headers = [headers, &WEBSOCKET_HEADERS].concat();
    [
        "GET /api/state",
        "GET /metrics",
        "POST /api/floor",
        "GET /api/events",
        "GET /api/streams/0-0000000000000001/screen",
        "GET /api/capture/audio",
    ]
    .map(|request| station.send_with_headers(request, &headers, "").status)
}

#[test]
fn loopback_console_refuses_other_origins_and_forged_hosts() {
    let station = TestStation::start(|_, _| {});
    let refused_headers: [&[&str]; 10] = [
        &[],
        &["Host: other.example"],
        &["Host: localhost.other.example"],
        &["Host: other.example@localhost"],
        &["Host: other.example", "Origin: http://other.example"],
        &["Host: localhost", "Origin: http://other.example"],
        &["Host: localhost:80", "Origin: http://localhost:81"],
        &["Host: localhost", "Origin: null"],
        &["Host: localhost", "Sec-Fetch-Site: same-site"],
        &[
            "Host: localhost",
            "Sec-Fetch-Site: cross-site",
            "Sec-Fetch-Mode: navigate",
        ],
    ];
    for headers in refused_headers {
        assert_eq!(probe_routes(&station, headers), [403; 6], "{headers:?}");
    }
    assert_eq!(
        station.send_request("GET /api/floor", "").parse_json()["floor"],
        "idle"
    );
    for host in ["localhost:8080", "127.0.0.1", "[::1]:8080"] {
        let headers = [&*format!("Host: {host}"), &format!("Origin: http://{host}")];
        assert_eq!(probe_routes(&station, &headers), ACCEPTED_STATUSES);
    }
}

#[test]
fn token_is_accepted_as_a_header_or_as_the_cookie_that_a_link_sets() {
    let station = TestStation::start(|_, config| config.token = Some(TOKEN.into()));
    let host = "Host: station.campus.example";
    let page = station.send_with_headers(&format!("GET /?token={TOKEN}"), &[host], "");
    let (cookie, attributes) = page
        .get_header("set-cookie")
        .unwrap()
        .split_once(';')
        .unwrap();
    assert!(attributes.contains("HttpOnly"));
    assert_eq!(probe_routes(&station, &["Host: localhost"]), [401; 6]);
    for credential in [
        format!("Authorization: Bearer {TOKEN}"),
        format!("Cookie: other=1; {cookie}"),
        format!("Cookie: campus=Liège; {cookie}"),
    ] {
        assert_eq!(
            probe_routes(&station, &[host, &credential]),
            ACCEPTED_STATUSES
        );
        assert_eq!(
            probe_routes(&station, &[host, &credential[..credential.len() - 1]]),
            [401; 6]
        );
        assert_eq!(
            probe_routes(
                &station,
                &[host, &credential, "Origin: http://other.example"]
            ),
            [403; 6]
        );
    }
}

#[test]
fn address_beyond_loopback_requires_a_valid_token() {
    let create_guard = |token: Option<&str>| {
        AccessGuard::new("0.0.0.0:80".parse().unwrap(), token.map(Into::into))
    };
    assert!(create_guard(Some(TOKEN)).is_ok());
    for (token, expected_text) in [
        (None, "--console-token-file"),
        (Some(""), "16 characters"),
        (Some("sixteen characters;"), "ASCII"),
    ] {
        assert!(
            create_guard(token)
                .err()
                .unwrap()
                .to_string()
                .contains(expected_text)
        );
    }
}

#[test]
fn console_with_a_token_refuses_directories_of_the_host() {
    let station = TestStation::start(|_, config| config.token = Some(TOKEN.into()));
    let request = format!("PUT /api/screen?token={TOKEN}");
    assert_eq!(
        station
            .send_request(&request, r#"{"screen": "./client"}"#)
            .status,
        403
    );
    for name in ["client", ".", ".."] {
        assert!(
            station
                .send_request(&request, &format!(r#"{{"screen": "{name}"}}"#))
                .status
                >= 400
        );
    }
    assert_eq!(
        station
            .send_request(&request, r#"{"screen": "static"}"#)
            .status,
        200
    );
}

#[test]
fn only_the_configured_origin_may_frame_the_page() {
    for (ancestor, expected_source) in [
        (None, "'none'"),
        (Some("http://127.0.0.1:8000/"), "http://127.0.0.1:8000"),
    ] {
        let station =
            TestStation::start(|_, config| config.frame_ancestor = ancestor.map(Into::into));
        let headers = [
            "Host: localhost",
            "Sec-Fetch-Site: cross-site",
            "Sec-Fetch-Mode: navigate",
        ];
        let page = station.send_with_headers("GET /", &headers, "");
        assert_eq!(page.status, 200);
        assert!(
            page.get_header("content-security-policy")
                .unwrap()
                .ends_with(&format!("frame-ancestors {expected_source}"))
        );
    }
}
